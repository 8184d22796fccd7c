package dev.mulberry.storage.wal;

import static dev.mulberry.storage.wal.LogFixture.listSerials;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.UnreplicatedFileSystem;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnreadableLogSectorTest {
    private static final int RECORD_COUNT = 20;

    /** One more batch may have been in the block after the log's end, or in the first block of an unused file. */
    @Test
    void replayReturnsAPrefixAndReportsEveryLoss() throws IOException {
        MemoryFileSystem intact = new MemoryFileSystem();
        LogFixture writer = new LogFixture(intact);
        writer.commitRecords(0, RECORD_COUNT);
        for (String path : SegmentFiles.listPaths(intact)) {
            for (int position = 0; position < LogFixture.SEGMENT_BYTES; position += intact.getBlockBytes()) {
                MemoryFileSystem disk = intact.copy();
                disk.failReadsAt(path, position);

                LogFixture run = new LogFixture(disk);

                int replayedCount = run.replayedSerials.size();
                assertThat(run.replayedSerials).isEqualTo(listSerials(0, replayedCount));
                assertThat(run.log.wasDamaged())
                        .as("%s at %d", path, position)
                        .isEqualTo(
                                replayedCount < RECORD_COUNT || position == 0 || followsBatch(intact, path, position));
            }
        }
    }

    /** Batches that one start could not read must not replace those that were committed after it. */
    @ParameterizedTest
    @CsvSource({"1, 0", "4, 0", "4, 1", "4, 3"})
    void laterCommitsSurviveTheEndOfAReadError(int lastBatchCount, int unreadableBlockIndex) throws IOException {
        MemoryFileSystem disk = new MemoryFileSystem();
        for (int batchCount : new int[] {1, 1, lastBatchCount}) {
            new LogFixture(disk).commitRecords(0, batchCount);
        }
        SegmentFiles.listPaths(disk)
                .forEach(path -> disk.failReadsAt(path, (long) unreadableBlockIndex * disk.getBlockBytes()));
        LogFixture damaged = new LogFixture(disk);
        assertThat(damaged.log.wasDamaged()).isTrue();
        damaged.log.recordLoss(List.of(), new UnsafeBuffer(new byte[1]));
        damaged.nextSerial = 100;
        damaged.commitRecords(0, 1);
        SegmentFiles.listPaths(disk).forEach(path -> disk.failReadsAt(path, -1));

        LogFixture run = new LogFixture(disk);

        assertThat(run.replayedSerials)
                .isEqualTo(Stream.concat(damaged.replayedSerials.stream(), Stream.of(100L))
                        .toList());
        assertThat(run.log.wasDamaged()).isFalse();
    }

    @Test
    void unreplicatedLogNamesTheFileAndReportsNoDamage() throws IOException {
        MemoryFileSystem disk = new MemoryFileSystem();
        new LogFixture(disk).commitRecords(0, RECORD_COUNT);
        new LogFixture(new UnreplicatedFileSystem(disk));
        disk.failReadsAt("wal/15.log", 600);

        assertThatThrownBy(() -> new LogFixture(new UnreplicatedFileSystem(disk)))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("wal/15.log");
        assertThat(new LogFixture(disk.copy()).log.wasDamaged()).isFalse();
    }

    private static boolean followsBatch(MemoryFileSystem disk, String path, int position) throws IOException {
        return BatchHeader.decode(disk.getContents(path), position - disk.getBlockBytes(), position) != null;
    }
}
