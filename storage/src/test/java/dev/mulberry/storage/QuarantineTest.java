package dev.mulberry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MountedVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineTest {
    @Test
    void fileStaysOnTheDataVolumeIfItsCopyFails(@TempDir Path root) throws IOException {
        FileSystem fileSystem = new MountedVolume(root.resolve("quarantine"), true, _ -> {
                    throw new IOException("Input/output error");
                })
                .createFileSystem(root);

        for (String contents : List.of("first", "second")) {
            Files.writeString(root.resolve("damaged"), contents);
            Quarantine.moveFile(fileSystem, "damaged", "wal/1.log");
        }

        assertThat(root.resolve("damaged")).doesNotExist();
        assertThat(root.resolve("quarantine/wal")).isEmptyDirectory();
        assertThat(root.resolve("quarantine-local/wal/1.log")).hasContent("first");
        assertThat(root.resolve("quarantine-local/wal/1.log.~1~")).hasContent("second");
    }
}
