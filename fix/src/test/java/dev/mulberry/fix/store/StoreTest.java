package dev.mulberry.fix.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTest {
    @TempDir
    private Path directory;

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
    void failsOnceTheRedoLogHasHungForOver25Seconds() throws IOException {
        CompletableFuture<Boolean> logBlocked = new CompletableFuture<>();
        CompletableFuture<Boolean> logReleased = new CompletableFuture<>();
        try (Store store = new Store(directory)) {
            store.commitTransaction(() -> {
                logBlocked.complete(true);
                logReleased.join();
            });
            logBlocked.join();

            int secondCount = 0;
            while (!store.getFailure().isDone() && secondCount < 60) {
                store.checkDiskTimeout();
                secondCount++;
            }

            logReleased.complete(true);
            assertThat(secondCount).isEqualTo(26);
            assertThat(store.getFailure().join()).hasMessageContaining("over 25 s");
        }
    }

    @Test
    void syncsThroughTheDrivesCache() throws IOException {
        try (Database database = Database.openForWriting(directory.resolve("sessions.db"))) {
            assertThat(database.queryRows(row -> row.getInt(1), "PRAGMA fullfsync"))
                    .containsExactly(1);
            assertThat(database.queryRows(row -> row.getInt(1), "PRAGMA synchronous"))
                    .containsExactly(2);
        }
    }

    @Test
    void makesAnExistingDirectoryPrivate() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        new Store(directory).close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                .isEqualTo("rwx------");
    }
}
