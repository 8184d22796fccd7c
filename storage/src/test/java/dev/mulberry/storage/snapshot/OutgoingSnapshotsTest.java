package dev.mulberry.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutgoingSnapshotsTest {
    private static final int GROUP = 5;
    private static final int PEER_ID = 2;
    private static final int SNAPSHOT_BYTES = 5000;
    private static final int CHUNK_BYTES = 700;

    private final MemoryFileSystem disk = new MemoryFileSystem();
    private final OutgoingSnapshots outgoing = new OutgoingSnapshots(new SnapshotStore(disk), GROUP);
    private final Random random = new Random(1);

    @Test
    void transferFinishesAlthoughACheckpointAndAnotherTransferFollowEachChunk(@TempDir Path directory)
            throws IOException {
        SnapshotStore store = new SnapshotStore(new LocalFileSystem(directory));
        OutgoingSnapshots sender = new OutgoingSnapshots(store, GROUP);
        SnapshotStore receiver = new SnapshotStore(disk);
        byte[] expected = writeSnapshot(sender);

        long offset = 0;
        SnapshotChunk chunk;
        do {
            chunk = sender.readChunk(PEER_ID, offset, CHUNK_BYTES);
            receiver.writeIncomingChunk(GROUP, offset, chunk.bytes());
            offset += chunk.bytes().length;
            byte[] latest = writeSnapshot(sender);
            assertThat(store.<byte[]>read(GROUP, InputStream::readAllBytes)).isEqualTo(latest);
            sender.readChunk(PEER_ID + 1, 0, Integer.MAX_VALUE);
        } while (offset < chunk.totalBytes());

        assertThat(receiver.<byte[]>readIncoming(GROUP, InputStream::readAllBytes))
                .isEqualTo(expected);
    }

    @Test
    void offsetZeroStartsATransferOfTheCurrentFile() throws IOException {
        long firstId = startTransfer();
        writeSnapshot(outgoing);

        assertThat(readSnapshotId(0)).isNotEqualTo(firstId);
    }

    @Test
    void idleTransferEndsAtTheSecondCheckpoint() throws IOException {
        long firstId = startTransfer();
        writeSnapshot(outgoing);
        writeSnapshot(outgoing);

        assertThat(readSnapshotId(CHUNK_BYTES)).isNotEqualTo(firstId);
    }

    @Test
    void nearlyFullDiskKeepsNoReplacedFile() throws IOException {
        long firstId = startTransfer();
        disk.setCapacityBytes(disk.getUsedBytes() + 3 * SNAPSHOT_BYTES);
        writeSnapshot(outgoing);

        assertThat(readSnapshotId(CHUNK_BYTES)).isNotEqualTo(firstId);
    }

    private long startTransfer() throws IOException {
        writeSnapshot(outgoing);
        return readSnapshotId(0);
    }

    private long readSnapshotId(long offset) throws IOException {
        return outgoing.readChunk(PEER_ID, offset, CHUNK_BYTES).snapshotId();
    }

    private byte[] writeSnapshot(OutgoingSnapshots target) throws IOException {
        byte[] contents = new byte[SNAPSHOT_BYTES];
        random.nextBytes(contents);
        target.writeSnapshot(output -> output.write(contents));
        return contents;
    }
}
