package dev.mulberry.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalFileTest {
    @TempDir
    Path directory;

    /** The first sync of a file always forces it, because the previous process may have left unsynced writes. */
    @ParameterizedTest
    @CsvSource({"Linux, 1", "Mac OS X, 3"})
    void forcesEveryDirectWriteWhereDsyncDoesNotFlushTheDrive(String systemName, int expectedForceCount)
            throws IOException {
        Path path = directory.resolve("0.log");
        Path recordingFile = directory.resolve("forces.jfr");
        String actualSystemName = System.getProperty("os.name");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            System.setProperty("os.name", systemName);
            try (LocalFile file = new LocalFile(path, OpenMode.DIRECT, new WritebackBackoff(() -> 0))) {
                for (int i = 0; i < 3; i++) {
                    file.write(0, new byte[LocalFileSystem.BLOCK_BYTES], 0, LocalFileSystem.BLOCK_BYTES);
                    file.sync();
                }
            } finally {
                System.setProperty("os.name", actualSystemName);
            }
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .filteredOn(event -> path.toString().equals(event.getString("path")))
                .hasSize(expectedForceCount);
    }
}
