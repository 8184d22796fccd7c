package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.fix.recovery.ReportCursor;
import dev.mulberry.fix.session.MessageStore;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.fix.store.StoreFixtures;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.SessionID;

class OrderStoreTest {
    private static final String SESSION = "session";
    private static final Terms TERMS = new Terms(new Instrument(0, "BOND", 0), Side.BUY, 1, 10, 0, TimeInForce.DAY);

    @TempDir
    private Path directory;

    private final Random random = new Random(1);
    private final Set<Long> openIds = new TreeSet<>();
    private final List<Fill> unconfirmedFills = new ArrayList<>();

    private long lastId;

    /** Rows move from memory to the database meanwhile, and each restart finds the last ones only in the redo log. */
    @Test
    void agreesWithAModelAcrossCrashes() throws IOException {
        for (int run = 0; run < 4; run++) {
            try (Store store = new Store(directory)) {
                OrderStore orders = new OrderStore(store, SESSION);
                for (int transaction = 0; transaction < 1_000; transaction++) {
                    assertMatchesModel(orders);
                    changeOrders(orders);
                    StoreFixtures.commitAndWait(store);
                }
                openIds.forEach(orders::closeRequest);
            }
        }
    }

    /** To a gateway whose clock is fast, every new fill looks old. */
    @Test
    void takesAFillForOldHistoryOnlyInAReplayFromTheBeginning() throws IOException {
        try (Store store = new Store(directory)) {
            ReportCursor session = new ReportCursor(new SessionProperties(store, SESSION));

            session.recordLogon(session.readResumePoint(), ResumeToken.PRESENT);
            assertThat(session.precedesFirstLogon(createReport(Duration.ofHours(1))))
                    .isFalse();

            session.recordLogon(session.readResumePoint(), ResumeToken.PRESENT);
            assertThat(session.precedesFirstLogon(createReport(Duration.ofHours(1))))
                    .isTrue();
            assertThat(session.precedesFirstLogon(createReport(Duration.ofSeconds(119))))
                    .isFalse();
        }
    }

    @Test
    void opensADatabaseOfFormatVersion1() throws IOException {
        try (InputStream fixture = StoreFixtures.openFixture("sessions-1.db")) {
            Files.copy(fixture, directory.resolve("sessions.db"));
        }

        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, SESSION);
            lastId = 1;
            openIds.add(1L);
            assertThat(readSentMessages(store)).containsExactly("first");
            assertMatchesModel(orders);
            assertThat(removeFillsThrough(orders, new EventId(0, 0, 1))).containsExactly(createFill(Side.BUY));
        }
    }

    /** Release 0.3.0 wrote it. The second order is only in the redo log. */
    @Test
    void opensADirectoryOfFormatVersion3() throws IOException {
        assertThat(StoreFixtures.listAppliedOrderIds(StoreFixtures.unpackFixture("store-3.zip", directory)))
                .containsExactly(1L);

        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, SESSION);
            assertThat(readSentMessages(store)).containsExactly("message 1", "message 2");
            while (lastId < 2) {
                openIds.add(++lastId);

                assertThat(orders.findOrder(lastId)).contains(createOrderInDoubt());
                assertThat(removeFillsThrough(orders, new EventId(0, 0, lastId)))
                        .containsExactly(createFill(Side.BUY));
            }
            assertMatchesModel(orders);
        }
    }

    /** A gateway of release 0.4.0 wrote it, and was killed after a trader bought 4 of a dealer's 10. */
    @Test
    void opensADirectoryOfRelease040() throws IOException {
        try (Store store = new Store(StoreFixtures.unpackFixture("gateway-0.4.0.zip", directory))) {
            OrderStore orders = new OrderStore(store, new SessionId("dealer-1", /* dropCopy= */ false).toString());

            assertThat(PagedTasks.collectRows(orders::scanOpenOrders))
                    .map(order -> order.clOrdId() + " " + order.computeLeavesQuantity())
                    .containsExactly("offer 6");
            assertThat(orders.findQuote("BOND1", Side.SELL)).isEmpty();
        }
    }

    @Test
    @Timeout(60)
    void deletesMoreExpiredRowsThanOneBatchHoldsAndKeepsThoseOfOpenOrders() throws Exception {
        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, SESSION);
            for (lastId = 1; lastId <= 5_000; lastId++) {
                orders.addRequest(createRequest());
                orders.closeRequest(lastId);
                orders.saveOrder(
                        lastId == 7
                                ? createOrderInDoubt()
                                : createOrderInDoubt().withState(FixOrder.State.CANCELLED));
            }

            orders.deleteExpiredRows(Instant.now().plus(Duration.ofDays(8)));
            StoreFixtures.commitAndWait(store);

            List<Long> remainingIds;
            do {
                Thread.sleep(20);
                remainingIds = store.getReader()
                        .queryRows(row -> row.getLong(1), "SELECT id FROM orders UNION ALL SELECT id FROM requests");
            } while (remainingIds.size() != 2);
            assertThat(remainingIds).containsOnly(7L);
        }
    }

    /**
     * Mostly rising ClOrdIDs take the path that needs no query. Characters above 127 must sort as they do in SQLite.
     */
    @Test
    void recognizesEveryRepeatedClOrdIdAcrossCrashes() throws IOException {
        Set<String> usedIds = new HashSet<>();
        for (int run = 0; run < 3; run++) {
            try (Store store = new Store(directory)) {
                OrderStore orders = new OrderStore(store, SESSION);
                int counter = 0;
                for (int index = 0; index < 2_000; index++) {
                    counter = random.nextInt(20) == 0 ? random.nextInt(10_000) : counter + random.nextInt(-1, 4);
                    String clOrdId = Integer.toString(counter).replace('7', 'é');
                    boolean unused = usedIds.add(clOrdId);
                    assertThat(orders.findRequest(clOrdId).isEmpty())
                            .as(clOrdId)
                            .isEqualTo(unused);
                    if (unused) {
                        orders.addRequest(
                                new FixRequest(++lastId, FixRequest.Kind.ORDER, clOrdId, 0, lastId, 0, TERMS));
                    }
                }
                StoreFixtures.commitAndWait(store);
            }
        }
    }

    @Test
    @Timeout(60)
    void replayingABatchThatTheDatabaseHoldsRepeatsNothing() throws Exception {
        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, SESSION);
            MessageStore messages = new MessageStore(store, SESSION, new SessionProperties(store, SESSION));
            while (lastId < 3) {
                openIds.add(++lastId);
                orders.addRequest(createRequest());
                orders.saveOrder(createOrderInDoubt());
                orders.getUnconfirmedFills().addFill(createFill(Side.BUY));
                messages.appendMessage("message " + lastId);
            }
            StoreFixtures.commitAndWait(store);
            while (StoreFixtures.listAppliedOrderIds(directory).isEmpty()) {
                Thread.sleep(20);
            }
        }
        StoreFixtures.forgetAppliedTransactions(directory);

        try (Store store = new Store(directory)) {
            assertMatchesModel(new OrderStore(store, SESSION));
            assertThat(readSentMessages(store)).containsExactly("message 1", "message 2", "message 3");
            assertThat(store.getReader().queryRows(row -> row.getLong(1), "SELECT position FROM unconfirmed_fills"))
                    .containsExactly(1L, 2L, 3L);
        }
    }

    /** Releases up to 0.4.0 took the key from QuickFIX/J. */
    @Test
    void aDropCopyKeepsItsKeyInTheStore() {
        assertThat(new SessionId("desk", /* dropCopy= */ true))
                .hasToString(new SessionID("FIX.4.4", "MULBERRY", "", "desk", "DROPCOPY").toString());
    }

    @Test
    void visitsALargeSessionInBoundedPagesBeforeAndAfterARestart() throws IOException {
        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, SESSION);
            while (lastId < 500) {
                openIds.add(++lastId);
                orders.addRequest(createRequest());
                orders.saveOrder(createOrderInDoubt());
                for (Side side : lastId % 3 == 0 ? List.of(Side.SELL) : List.of(Side.SELL, Side.BUY)) {
                    unconfirmedFills.add(createFill(side));
                    orders.getUnconfirmedFills().addFill(createFill(side));
                }
            }
            assertMatchesModel(orders);
            StoreFixtures.commitAndWait(store);
        }
        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, SESSION);
            assertMatchesModel(orders);
            assertThat(removeFillsThrough(orders, new EventId(0, 0, lastId)))
                    .containsExactlyInAnyOrderElementsOf(unconfirmedFills);
        }
    }

    private void changeOrders(OrderStore orders) {
        openIds.add(++lastId);
        orders.addRequest(createRequest());
        orders.saveOrder(FixOrder.createPending(lastId, "id-" + lastId, TERMS, null));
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
            assertThat(removeFillsThrough(orders, last)).isEqualTo(expected);
            unconfirmedFills.removeAll(expected);
        }
    }

    private static List<Fill> removeFillsThrough(OrderStore orders, EventId last) {
        return PagedTasks.collectRows(visitor -> orders.getUnconfirmedFills().removeFillsThrough(last, visitor));
    }

    private static List<String> readSentMessages(Store store) {
        return StoreFixtures.readAllMessages(new MessageStore(store, SESSION, new SessionProperties(store, SESSION)));
    }

    private void assertMatchesModel(OrderStore orders) {
        assertThat(orders.getLastRequestId()).isEqualTo(lastId);
        assertThat(PagedTasks.collectRows(orders::scanOpenOrders))
                .map(FixOrder::id)
                .containsExactlyElementsOf(openIds);
        assertThat(PagedTasks.collectRows(orders::scanOpenRequests))
                .map(FixRequest::id)
                .containsExactlyElementsOf(openIds);
        long id = random.nextLong(1, lastId + 2);
        assertThat(orders.findOrder("id-" + id).map(FixOrder::canFill))
                .isEqualTo(id > lastId ? Optional.empty() : Optional.of(openIds.contains(id)));
    }

    private static Report createReport(Duration age) {
        UnsafeBuffer buffer = new UnsafeBuffer(
                new byte[ExecutionReportEncoder.BLOCK_LENGTH + ExecutionReportEncoder.counterpartyFirmHeaderLength()]);
        new ExecutionReportEncoder()
                .wrap(buffer, 0)
                .reportType(ReportType.FILL)
                .side(Side.BUY)
                .timestamp(
                        Duration.ofMillis(System.currentTimeMillis()).minus(age).toNanos());
        return Report.copyOf(new ExecutionReportDecoder()
                .wrap(buffer, 0, ExecutionReportDecoder.BLOCK_LENGTH, ExecutionReportDecoder.SCHEMA_VERSION));
    }

    private FixRequest createRequest() {
        return new FixRequest(lastId, FixRequest.Kind.ORDER, "id-" + lastId, 0, lastId, 0, TERMS);
    }

    private FixOrder createOrderInDoubt() {
        return FixOrder.createPending(lastId, "id-" + lastId, TERMS, null)
                .withTermsEvent(new EventId(0, 0, lastId), /* timestamp= */ 0)
                .withFill(1, 1)
                .withInDoubtQuantity(3);
    }

    private Fill createFill(Side side) {
        return new Fill(new EventId(0, 0, lastId), 1, lastId, "id-" + lastId, "BOND", side, 1, 1, 1, null, null, null);
    }
}
