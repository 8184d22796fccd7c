package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class StoreTest {
    private static final String SESSION = "session";
    private static final Terms TERMS = new Terms(new Instrument(0, "BOND", 0), Side.BUY, 1, 10, 0, TimeInForce.DAY);

    @TempDir
    private Path directory;

    private final Random random = new Random(1);
    private final Set<Long> openIds = new TreeSet<>();
    private final List<Fill> unconfirmedFills = new ArrayList<>();
    private final List<String> sentMessages = new ArrayList<>();
    private long lastId;

    /** Rows move from memory to the database meanwhile, and each restart finds the last ones only in the redo log. */
    @Test
    void agreesWithAModelAcrossCrashes() throws IOException {
        for (int run = 0; run < 4; run++) {
            try (Store store = new Store(directory)) {
                SessionStore session = new SessionStore(store, SESSION);
                for (int transaction = 0; transaction < 1_000; transaction++) {
                    assertMatchesModel(session);
                    changeOrders(session.getOrders());
                    changeMessages(session);
                    CompletableFuture<Boolean> durable = new CompletableFuture<>();
                    store.commitTransaction(() -> durable.complete(true));
                    assertThat(CompletableFuture.anyOf(durable, store.getFailure())
                                    .join())
                            .isEqualTo(true);
                }
                session.reset();
            }
        }
    }

    /** To a gateway whose clock is fast, every new fill looks old. */
    @Test
    void takesAFillForOldHistoryOnlyInAReplayFromTheBeginning() throws IOException {
        try (Store store = new Store(directory)) {
            SessionStore session = new SessionStore(store, SESSION);
            session.recordLogon(session.readResumePoint());
            assertThat(session.precedesFirstLogon(createReport(Duration.ofHours(1))))
                    .isFalse();

            session.recordLogon(session.readResumePoint());
            assertThat(session.precedesFirstLogon(createReport(Duration.ofHours(1))))
                    .isTrue();
            assertThat(session.precedesFirstLogon(createReport(Duration.ofSeconds(119))))
                    .isFalse();
        }
    }

    @Test
    void opensADatabaseOfFormatVersion1() throws IOException {
        try (InputStream fixture = StoreTest.class.getResourceAsStream("sessions-1.db")) {
            Files.copy(fixture, directory.resolve("sessions.db"));
        }

        try (Store store = new Store(directory)) {
            SessionStore session = new SessionStore(store, SESSION);
            lastId = 1;
            openIds.add(1L);
            sentMessages.add("first");
            assertMatchesModel(session);
            assertThat(session.getOrders().getUnconfirmedFills().removeFillsThrough(new EventId(0, 0, 1)))
                    .containsExactly(createFill(Side.BUY));
        }
    }

    /** Release 0.3.0 wrote it with {@link #writeFixture}. The second order is only in the redo log. */
    @Test
    void opensADirectoryOfFormatVersion3() throws IOException {
        try (ZipInputStream zip = new ZipInputStream(StoreTest.class.getResourceAsStream("store-3.zip"))) {
            Files.createDirectory(directory.resolve("wal"));
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Files.copy(zip, directory.resolve(entry.getName()));
            }
        }
        try (Database database = Database.openForReading(directory.resolve("sessions.db"))) {
            assertThat(database.queryRows(row -> row.getLong(1), "SELECT id FROM orders"))
                    .containsExactly(1L);
        }

        try (Store store = new Store(directory)) {
            SessionStore session = new SessionStore(store, SESSION);
            while (lastId < 2) {
                openIds.add(++lastId);
                sentMessages.add("message " + lastId);
                assertThat(session.getOrders().findOrder(lastId)).contains(createOrderInDoubt());
                assertThat(session.getOrders().getUnconfirmedFills().removeFillsThrough(new EventId(0, 0, lastId)))
                        .containsExactly(createFill(Side.BUY));
            }
            assertMatchesModel(session);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "fixture.path", matches = ".+")
    void writeFixture() throws IOException {
        for (lastId = 1; lastId <= 2; lastId++) {
            try (Store store = new Store(Path.of(System.getProperty("fixture.path")))) {
                SessionStore session = new SessionStore(store, SESSION);
                session.getOrders().addRequest(createRequest());
                session.getOrders().saveOrder(createOrderInDoubt());
                session.getOrders().getUnconfirmedFills().addFill(createFill(Side.BUY));
                changeMessages(session);
                store.commitTransaction(() -> {});
            }
        }
    }

    @Test
    void refusesADamagedRedoLogAtEveryStart() throws IOException {
        try (RedoLog log = new RedoLog(directory, 0, _ -> {})) {
            for (int number = 1; number <= 3; number++) {
                log.appendTransaction(number, List.of());
                log.sync();
            }
        }
        for (String name : directory.resolve("wal").toFile().list()) {
            try (RandomAccessFile file =
                    new RandomAccessFile(directory.resolve("wal", name).toFile(), "rw")) {
                file.seek(4096);
                file.writeLong(0);
            }
        }

        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> new Store(directory)).hasMessageContaining("has lost synced records");
        }
    }

    @Test
    void makesAnExistingDirectoryPrivate() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        new Store(directory).close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                .isEqualTo("rwx------");
    }

    private void changeOrders(OrderStore orders) {
        openIds.add(++lastId);
        orders.addRequest(createRequest());
        orders.saveOrder(FixOrder.createPending(lastId, "id-" + lastId, TERMS));
        for (long id : List.copyOf(openIds)) {
            if (random.nextInt(20) == 0) {
                openIds.remove(id);
                orders.closeRequest(id);
                orders.saveOrder(orders.findOrder(id).orElseThrow().withState(FixOrder.State.CANCELLED));
            }
        }
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            unconfirmedFills.add(createFill(side));
            orders.getUnconfirmedFills().addFill(createFill(side));
            EventId last = new EventId(0, 0, Math.max(0, lastId - random.nextInt(100)));
            List<Fill> expected = unconfirmedFills.stream()
                    .filter(fill -> fill.eventId().position() <= last.position())
                    .toList();
            assertThat(orders.getUnconfirmedFills().removeFillsThrough(last)).isEqualTo(expected);
            unconfirmedFills.removeAll(expected);
        }
    }

    private void changeMessages(SessionStore session) {
        if (random.nextInt(100) == 0) {
            sentMessages.clear();
            session.reset();
        }
        sentMessages.add("message " + lastId);
        session.set(session.getNextSenderMsgSeqNum(), sentMessages.getLast());
        session.incrNextSenderMsgSeqNum();
    }

    private void assertMatchesModel(SessionStore session) {
        OrderStore orders = session.getOrders();
        List<String> messages = new ArrayList<>();
        session.get(1, session.getNextSenderMsgSeqNum() - 1, messages);
        assertThat(messages).isEqualTo(sentMessages);
        assertThat(orders.readLastRequestId()).isEqualTo(lastId);
        assertThat(orders.listOpenOrders()).map(FixOrder::id).containsExactlyElementsOf(openIds);
        assertThat(orders.listOpenRequests()).map(FixRequest::id).containsExactlyElementsOf(openIds);
        long id = random.nextLong(1, lastId + 2);
        assertThat(orders.findOrder("id-" + id).map(FixOrder::canFill))
                .isEqualTo(id > lastId ? Optional.empty() : Optional.of(openIds.contains(id)));
    }

    private static Report createReport(Duration age) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[ExecutionReportEncoder.BLOCK_LENGTH]);
        new ExecutionReportEncoder()
                .wrap(buffer, 0)
                .reportType(ReportType.FILL)
                .side(Side.BUY)
                .timestamp(
                        Duration.ofMillis(System.currentTimeMillis()).minus(age).toNanos());
        return Report.copyOf(
                new ExecutionReportDecoder().wrap(buffer, 0, buffer.capacity(), ExecutionReportDecoder.SCHEMA_VERSION));
    }

    private FixRequest createRequest() {
        return new FixRequest(lastId, FixRequest.Kind.ORDER, "id-" + lastId, 0, lastId, 0, TERMS);
    }

    private FixOrder createOrderInDoubt() {
        return FixOrder.createPending(lastId, "id-" + lastId, TERMS)
                .withTermsEvent(new EventId(0, 0, lastId))
                .withFill(1, 1)
                .withInDoubtQuantity(3);
    }

    private Fill createFill(Side side) {
        return new Fill(new EventId(0, 0, lastId), 1, lastId, "id-" + lastId, "BOND", side, 1, 1, 1);
    }
}
