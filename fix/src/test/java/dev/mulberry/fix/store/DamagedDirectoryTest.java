package dev.mulberry.fix.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged directory either opens with every synced transaction, or is refused at every start. */
@Timeout(120)
class DamagedDirectoryTest {
    private static final String SESSION = "session";
    private static final byte TEXT_PARAMETER_TYPE = 1;

    /** Enough for the redo log to release its first segments. */
    private static final int PADDING_TRANSACTION_COUNT = 100;

    @TempDir
    private Path runningDirectory;

    /** A copy of the files of the open store, which is what a killed process leaves. */
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesADatabaseThatHasLostWhatTheRedoLogHasReleased(boolean damagesFirstFrame) throws Exception {
        long orderOffset = writeOrder(PADDING_TRANSACTION_COUNT);

        flipBit(directory.resolve("sessions.db-wal"), (damagesFirstFrame ? 0 : orderOffset) + 1000);

        assertRefused("sessions.db ends at transaction");
    }

    @Test
    void repairsADatabaseFromARedoLogThatStillHoldsWhatItHasLost() throws Exception {
        long orderOffset = writeOrder(0);

        flipBit(directory.resolve("sessions.db-wal"), orderOffset + 1000);

        assertOpensWhole();
    }

    @Test
    void opensAnIntactDirectoryWhoseRedoLogHasReleasedSegments() throws Exception {
        writeOrder(PADDING_TRANSACTION_COUNT);

        assertOpensWhole();
    }

    @Test
    void refusesAMissingRedoLog() throws Exception {
        writeOrder(0);

        for (Path file : listFiles(directory.resolve("wal"))) {
            Files.delete(file);
        }

        assertRefused("has lost synced records");
    }

    @Test
    void refusesDamageToTheLastSyncedTransaction() throws Exception {
        try (RedoLog log = new RedoLog(directory, 0, _ -> {})) {
            log.appendTransaction(
                    1, List.of(new Write("key", Statement.PUT_PROPERTY, List.of(SESSION, "order", "placed"))));
            log.sync();
        }

        for (Path file : listFiles(directory.resolve("wal"))) {
            int offset = Files.readString(file, ISO_8859_1).indexOf("placed");
            if (offset >= 0) {
                flipBit(file, offset);
            }
        }

        assertRefused("has lost synced records");
    }

    /** Release 0.5.0 numbers empty transactions without logging them, so the first one in its log is above 1. */
    @Test
    void opensADirectoryOfRelease050ThatWasKilledBeforeItsDatabaseHeldATransaction() throws IOException {
        try (Database database = Database.openForWriting(directory.resolve("sessions.db"))) {
            new Write("key", Statement.PUT_PROPERTY, List.of("", "applied_transaction", "0")).applyTo(database);
            database.commit();
        }
        writeRedoLogOfRelease050();

        assertOpensWhole();
    }

    @Test
    void refusesADirectoryOfRelease050WithoutItsDatabase() throws IOException {
        writeRedoLogOfRelease050();

        assertRefused("sessions.db ends at transaction");
    }

    @Test
    void neverReturnsARowThatWasDamagedInTheDatabaseFile() throws Exception {
        writeOrder(PADDING_TRANSACTION_COUNT);
        // Closing the last connection moves the rows from sessions.db-wal into sessions.db.
        new Store(directory).close();
        Path file = directory.resolve("sessions.db");

        flipBit(file, Files.readString(file, ISO_8859_1).indexOf("placed"));

        try {
            assertOpensWhole();
        } catch (CorruptDataException | IllegalStateException e) {
            // A query wraps the checked exception.
            assertThat(e instanceof CorruptDataException ? e : e.getCause())
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining("sessions.db is damaged");
            assertRefused("sessions.db is damaged");
        }
    }

    /** SQLite reports a failed read of an intact page as damage too. */
    @Test
    void opensADatabaseThatIsIntactAgain() throws Exception {
        writeOrder(PADDING_TRANSACTION_COUNT);
        new Store(directory).close();
        Path file = directory.resolve("sessions.db");
        int offset = Files.readString(file, ISO_8859_1).indexOf("placed");
        flipBit(file, offset);
        assertThatThrownBy(this::assertOpensWhole).hasMessageContaining("sessions.db is damaged");
        assertRefused("sessions.db is damaged");

        flipBit(file, offset);

        assertOpensWhole();
        assertThat(directory.resolve("sessions.db-damaged")).doesNotExist();
    }

    /** The store is open during the damage, and has not read the page yet. */
    @ParameterizedTest
    @CsvSource({"sqlite_autoindex_requests_2, first-buy", "requests, placed"})
    void failsAQueryThatReadsADamagedIndexOrRowAndRefusesLaterStarts(String treeName, String text) throws Exception {
        try (Store store = new Store(directory)) {
            store.addWrite(
                    new RowKey(Statement.PUT_REQUEST, SESSION, 1L),
                    Statement.PUT_REQUEST,
                    SESSION,
                    1L,
                    "first-buy",
                    0L,
                    "placed");
            StoreFixtures.commitAndWait(store);
        }
        new Store(directory).close();
        Path file = directory.resolve("sessions.db");

        try (Store store = new Store(directory)) {
            int pageOffset = store.getReader()
                    .queryRows(
                            row -> row.getInt(1),
                            "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = ?",
                            treeName)
                    .getFirst();
            flipBit(file, Files.readString(file, ISO_8859_1).indexOf(text, pageOffset));

            assertThatThrownBy(() -> store.getReader()
                            .queryRows(
                                    row -> row.getString(1),
                                    "SELECT json FROM requests WHERE session = ? AND cl_ord_id = 'first-buy'",
                                    SESSION))
                    .hasMessageContaining("sessions.db is damaged");
            assertThatThrownBy(() -> store.commitTransaction(() -> {})).hasMessageContaining("sessions.db is damaged");
        }
        assertRefused("sessions.db is damaged");
    }

    /** Logs the order as transaction 5, with one end record. */
    private void writeRedoLogOfRelease050() throws IOException {
        ExpandableArrayBuffer record = new ExpandableArrayBuffer();
        record.putLong(0, 5);
        record.putByte(Long.BYTES, (byte) List.of(Statement.values()).indexOf(Statement.PUT_PROPERTY));
        int length = Long.BYTES + 1;
        for (String parameter : List.of(SESSION, "order", "placed")) {
            record.putByte(length++, TEXT_PARAMETER_TYPE);
            length += record.putStringUtf8(length, parameter);
        }
        try (WriteAheadLog log = WriteAheadLog.open(new LocalFileSystem(directory), 64L << 20, (_, _, _, _) -> {})) {
            WalAppender appender = log.createAppender(() -> {});
            appender.append(0, record, 0, length);
            appender.append(0, record, 0, Long.BYTES);
            appender.flush();
            while (log.writeBatch()) {
                log.syncBatch();
            }
        }
    }

    /** Returns the offset in {@code sessions.db-wal} at which the order's commit starts. */
    private long writeOrder(int paddingTransactionCount) throws Exception {
        try (Store store = new Store(runningDirectory)) {
            long orderOffset = Files.size(runningDirectory.resolve("sessions.db-wal"));
            SessionProperties properties = new SessionProperties(store, SESSION);
            properties.writeText("order", "placed");
            for (int round = 0; round < 2; round++) {
                for (int index = 0; index < paddingTransactionCount; index++) {
                    properties.writeText("padding", "x".repeat(60_000));
                    store.commitTransaction(() -> {});
                }
                properties.writeText("round " + round, "done");
                StoreFixtures.commitAndWait(store);
                while (store.getReader().readProperty(SESSION, "round " + round).isEmpty()) {
                    Thread.sleep(20);
                }
            }
            Files.createDirectory(directory.resolve("wal"));
            for (Path file : listFiles(runningDirectory)) {
                Files.copy(file, directory.resolve(runningDirectory.relativize(file)));
            }
            return orderOffset;
        }
    }

    private void assertOpensWhole() throws IOException {
        for (int start = 0; start < 2; start++) {
            try (Store store = new Store(directory)) {
                assertThat(new SessionProperties(store, SESSION).readText("order"))
                        .contains("placed");
            }
        }
    }

    private void assertRefused(String expectedCause) {
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> new Store(directory).close())
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining(expectedCause);
        }
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static void flipBit(Path file, long offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[Math.toIntExact(offset)] ^= 1;
        Files.write(file, bytes);
    }
}
