package dev.mulberry.fix.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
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
    void makesAnExistingDirectoryPrivate() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        new Store(directory).close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                .isEqualTo("rwx------");
    }
}
