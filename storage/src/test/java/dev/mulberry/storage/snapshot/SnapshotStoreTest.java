package dev.mulberry.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
    private static final int GROUP = 5;
    private static final String PATH = "snapshots/5.snapshot";

    private final MemoryFileSystem disk = new MemoryFileSystem();
    private final SnapshotStore store = new SnapshotStore(disk);
    private final Random random = new Random(1);

    @Test
    void latestSnapshotSurvivesPowerLossUntilDeleted() throws IOException {
        writeSnapshot(store, 400_000);
        byte[] latest = writeSnapshot(store, 300_000);
        disk.losePower(random);
        assertThat(readSnapshot(store)).isEqualTo(latest);

        store.delete(GROUP);

        assertThat(readSnapshot(store)).isNull();
        assertThat(readChunk(0, 10)).isNull();
        assertThat(disk.listPaths("")).isEmpty();
    }

    @Test
    void scenario05FailedWriteKeepsThePreviousSnapshot() throws IOException {
        byte[] previous = writeSnapshot(store, 1000);

        disk.setFailNextSync(true);
        assertThatIOException().isThrownBy(() -> writeSnapshot(store, 1000));
        disk.setCapacityBytes(200_000);
        assertThatIOException().isThrownBy(() -> writeSnapshot(store, 400_000));

        assertThat(readSnapshot(store)).isEqualTo(previous);
    }

    @Test
    void scenario04EveryBitFlipAndTruncationIsDetected() throws IOException {
        writeSnapshot(store, 200);
        byte[] intact = disk.getContents(PATH);
        for (int bit = 0; bit < intact.length * 8; bit++) {
            disk.setContents(PATH, intact);
            disk.flipBit(PATH, bit);
            assertThatThrownBy(() -> readSnapshot(store)).isInstanceOf(CorruptDataException.class);
        }
        for (int length = 0; length < intact.length; length++) {
            disk.setContents(PATH, Arrays.copyOf(intact, length));
            assertThatThrownBy(() -> readSnapshot(store)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void transferredSnapshotTakesEffectOnlyWhenCommitted(@TempDir Path directory) throws IOException {
        SnapshotStore receiver = new SnapshotStore(new LocalFileSystem(directory));
        byte[] previous = writeSnapshot(receiver, 100);
        byte[] transferred = writeSnapshot(store, 5000);
        receiver.writeIncomingChunk(GROUP, 0, new byte[9000]);

        for (long offset = 0; offset < readChunk(0, 0).totalBytes(); offset += 700) {
            assertThatThrownBy(() -> receiver.readIncoming(GROUP, InputStream::readAllBytes))
                    .isInstanceOf(CorruptDataException.class);
            receiver.writeIncomingChunk(GROUP, offset, readChunk(offset, 700).bytes());
        }

        byte[] incoming = receiver.readIncoming(GROUP, InputStream::readAllBytes);
        assertThat(incoming).isEqualTo(transferred);
        assertThat(readSnapshot(receiver)).isEqualTo(previous);
        receiver.commitIncoming(GROUP);
        assertThat(readSnapshot(receiver)).isEqualTo(transferred);
    }

    @Test
    void recycledFilesHoldSnapshotsOfAnySize(@TempDir Path directory) throws IOException {
        for (SnapshotStore target : List.of(store, new SnapshotStore(new LocalFileSystem(directory)))) {
            for (int length : new int[] {600_000, 500_000, 10, 0, 700_000, 256 * 1024, 5}) {
                byte[] expected = writeSnapshot(target, length);
                assertThat(readSnapshot(target)).isEqualTo(expected);
            }
        }
    }

    @Test
    void contentsOfManyWritesSpanFrames() throws IOException {
        byte[] expected = new byte[1_000_000];
        random.nextBytes(expected);

        store.write(GROUP, output -> {
            for (int offset = 0; offset < expected.length; offset += 1000) {
                output.write(expected[offset]);
                output.write(expected, offset + 1, 999);
            }
        });

        assertThat(readSnapshot(store)).isEqualTo(expected);
    }

    @Test
    void chunksOfDifferentSnapshotsHaveDifferentIds() throws IOException {
        writeSnapshot(store, 100);
        long firstId = readChunk(0, 10).snapshotId();
        writeSnapshot(store, 100);

        SnapshotChunk beyondEnd = readChunk(5000, 10);

        assertThat(beyondEnd.snapshotId()).isNotEqualTo(firstId);
        assertThat(beyondEnd.bytes()).isEmpty();
    }

    private SnapshotChunk readChunk(long offset, int maxLength) throws IOException {
        return new OutgoingSnapshots(store, GROUP).readChunk(/* peerId= */ 1, offset, maxLength);
    }

    private byte[] writeSnapshot(SnapshotStore target, int length) throws IOException {
        byte[] contents = new byte[length];
        random.nextBytes(contents);
        target.write(GROUP, output -> output.write(contents));
        return contents;
    }

    private static byte[] readSnapshot(SnapshotStore source) throws IOException {
        return source.read(GROUP, InputStream::readAllBytes);
    }
}
