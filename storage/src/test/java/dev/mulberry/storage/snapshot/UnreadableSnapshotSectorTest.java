package dev.mulberry.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class UnreadableSnapshotSectorTest {
    private static final String PATH = "snapshots/0.snapshot";

    @Test
    void readErrorIsReportedAsDamage() throws IOException {
        MemoryFileSystem disk = new MemoryFileSystem();
        SnapshotStore store = new SnapshotStore(disk);
        store.write(0, output -> output.write(new byte[100]));
        int fileBytes = disk.getContents(PATH).length;

        for (int position = 0; position < fileBytes; position++) {
            disk.failReadsAt(PATH, position);

            assertThatThrownBy(() -> store.read(0, InputStream::readAllBytes)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> new OutgoingSnapshots(store, 0).readChunk(1, 0, fileBytes))
                    .isInstanceOf(CorruptDataException.class);
        }
    }
}
