package dev.mulberry.fix.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.session.MessageStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Data directories of earlier releases, and other helpers for tests of stored state. */
public final class StoreFixtures {
    private StoreFixtures() {}

    public static InputStream openFixture(String name) {
        return StoreFixtures.class.getResourceAsStream("/dev/mulberry/fix/" + name);
    }

    /** Returns {@code directory}. */
    public static Path unpackFixture(String name, Path directory) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(openFixture(name))) {
            Files.createDirectory(directory.resolve("wal"));
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Files.copy(zip, directory.resolve(entry.getName()));
            }
        }
        return directory;
    }

    /** Reads the database without replaying the redo log, whatever its format version. */
    public static List<Long> listAppliedOrderIds(Path directory) throws IOException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("sessions.db"));
                ResultSet rows = connection.createStatement().executeQuery("SELECT id FROM orders")) {
            List<Long> ids = new ArrayList<>();
            while (rows.next()) {
                ids.add(rows.getLong(1));
            }
            return ids;
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    /** Leaves the directory as a crash does when a batch's rows are committed and its transaction number is not. */
    public static void forgetAppliedTransactions(Path directory) throws IOException {
        try (Database database = Database.openForWriting(directory.resolve("sessions.db"))) {
            assertThat(database.update("DELETE FROM properties WHERE name = 'applied_transaction'"))
                    .isOne();
            database.commit();
        }
    }

    public static void commitAndWait(Store store) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        store.commitTransaction(() -> durable.complete(true));
        assertThat(CompletableFuture.anyOf(durable, store.getFailure()).join()).isEqualTo(true);
    }

    /** Every sequence number must have a stored message, and no two the same, because pages can overlap. */
    public static List<String> readAllMessages(MessageStore messages) {
        Set<String> texts = new LinkedHashSet<>();
        while (texts.addAll(messages.readMessagePage(texts.size() + 1))) {
            assertThat(texts.size()).isLessThan(messages.getNextOutboundSequence());
        }
        return List.copyOf(texts);
    }
}
