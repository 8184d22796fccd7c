package dev.mulberry.storage.wal;

import static dev.mulberry.storage.wal.LogFixture.listSerials;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import org.junit.jupiter.api.Test;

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

    @Test
    void readabilityCheckNamesTheFileAndReportsNoDamage() throws IOException {
        MemoryFileSystem disk = new MemoryFileSystem();
        new LogFixture(disk).commitRecords(0, RECORD_COUNT);
        WriteAheadLog.requireReadableFiles(disk);
        disk.failReadsAt("wal/15.log", 600);

        assertThatThrownBy(() -> WriteAheadLog.requireReadableFiles(disk))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("wal/15.log");
        assertThat(new LogFixture(disk.copy()).log.wasDamaged()).isFalse();
    }

    private static boolean followsBatch(MemoryFileSystem disk, String path, int position) throws IOException {
        return BatchHeader.decode(disk.getContents(path), position - disk.getBlockBytes(), position) != null;
    }
}
