package dev.mulberry.storage.wal;

import static dev.mulberry.storage.wal.LogFixture.listSerials;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogReplayTest {
    private static final int BLOCK_BYTES = 512;

    private final MemoryFileSystem disk = new MemoryFileSystem();

    /** After 403 batches the torn one lies inside a recycled segment; after 400 it is that segment's first. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 400, 403})
    void scenario04LastRecordTornAtEveryOffsetIsDroppedAlone(int committedCount) throws IOException {
        LogFixture run = new LogFixture(disk);
        for (int i = 0; i < committedCount; i++) {
            run.log.release(0, run.appender.getAppendedPosition());
            run.commitRecords(0, 1);
        }
        MemoryFileSystem before = disk.copy();
        String path = commitAndFindPath(run, 600);
        int start = committedCount % 8 * BLOCK_BYTES;
        int end = start + BatchHeader.SIZE_BYTES + RecordHeader.SIZE_BYTES + 600;

        for (int offset = start; offset < end; offset++) {
            byte[] torn = before.getContents(path);
            System.arraycopy(disk.getContents(path), 0, torn, 0, offset);
            boolean isComplete = Arrays.equals(torn, start, end, disk.getContents(path), start, end);
            MemoryFileSystem tornDisk = before.copy();
            tornDisk.setContents(path, torn);

            LogFixture recovered = new LogFixture(tornDisk);
            assertThat(recovered.nextSerial).as("offset %d", offset).isEqualTo(committedCount + (isComplete ? 1 : 0));
            assertThat(recovered.log.wasDamaged()).isFalse();
            assertLogContinues(recovered, tornDisk);
        }
    }

    @Test
    void scenario04BitFlipInMidLogIsReportedAndEndsTheReplay() throws IOException {
        LogFixture run = new LogFixture(disk);
        String[] paths = new String[20];
        for (int i = 0; i < paths.length; i++) {
            paths[i] = commitAndFindPath(run, 16);
        }
        for (int serial = 0; serial < paths.length - 1; serial++) {
            for (int offset = 0; offset < BatchHeader.SIZE_BYTES + RecordHeader.SIZE_BYTES + 16; offset++) {
                MemoryFileSystem damaged = disk.copy();
                damaged.flipBit(paths[serial], 8L * (serial % 8 * BLOCK_BYTES + offset) + offset % 8);

                LogFixture recovered = new LogFixture(damaged);
                assertThat(recovered.replayedSerials).isEqualTo(listSerials(0, serial));
                assertThat(recovered.log.wasDamaged())
                        .as("record %d offset %d", serial, offset)
                        .isTrue();
                assertLogContinues(recovered, damaged);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void scenario04MissingSegmentIsReported(int firstLostSerial) throws IOException {
        LogFixture run = new LogFixture(disk);
        run.commitRecords(0, firstLostSerial);
        String path = commitAndFindPath(run, 100);
        run.commitRecords(0, 10);
        disk.delete(path);

        LogFixture recovered = new LogFixture(disk);

        assertThat(recovered.replayedSerials).isEqualTo(listSerials(0, firstLostSerial));
        assertThat(recovered.log.wasDamaged()).isTrue();
    }

    @Test
    void newestSegmentWithAZeroedFirstBlockIsReported() throws IOException {
        LogFixture run = new LogFixture(disk);
        run.commitRecords(0, 8);
        String path = commitAndFindPath(run, 50);
        run.commitRecords(0, 5);
        byte[] contents = disk.getContents(path);
        Arrays.fill(contents, 0, BLOCK_BYTES, (byte) 0);
        disk.setContents(path, contents);

        assertThat(new LogFixture(disk).log.wasDamaged()).isTrue();
        assertThat(new LogFixture(disk).log.wasDamaged()).as("second start").isTrue();
    }

    @Test
    void batchesBehindAZeroedBlockNeverReturn() throws IOException {
        LogFixture run = new LogFixture(disk);
        String path = commitAndFindPath(run, 50);
        run.commitRecords(0, 5);
        byte[] contents = disk.getContents(path);
        Arrays.fill(contents, 0, BLOCK_BYTES, (byte) 0);
        disk.listPaths("").forEach(anyPath -> disk.setContents(anyPath, contents));

        assertLogContinues(new LogFixture(disk), disk);
    }

    @ParameterizedTest
    @ValueSource(strings = {"notes.txt", ".DS_Store", "20270108.log", "99.log"})
    void leavesAForeignFileUnchanged(String name) throws IOException {
        assertFileIsIgnored("wal/" + name, "Written by an operator.".repeat(10).getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void doesNotReuseAForeignFileOfZeros() throws IOException {
        assertFileIsIgnored("wal/ballast", new byte[LogFixture.SEGMENT_BYTES]);
    }

    @Test
    void doesNotReplayAnOldCopyOfASegment() throws IOException {
        LogFixture run = new LogFixture(disk);
        byte[] oldCopy = disk.getContents(commitAndFindPath(run, 100));
        run.commitRecords(0, 3);
        disk.setContents("wal/0 copy.log", oldCopy);

        assertThat(new LogFixture(disk).replayedSerials).isEqualTo(listSerials(0, 4));
        assertThat(disk.getContents("wal/0 copy.log")).isEqualTo(oldCopy);
    }

    @Test
    void randomCrashesKeepEveryDurableUnreleasedRecord() throws IOException {
        Random random = new Random(1);
        long releasedCount = 0;
        long durableCount = 0;
        for (int crash = 0; crash < 3000; crash++) {
            LogFixture run = new LogFixture(disk);
            long firstSerial = run.nextSerial - run.replayedSerials.size();
            assertThat(run.replayedSerials).isEqualTo(listSerials(firstSerial, run.nextSerial));
            assertThat(firstSerial).isLessThanOrEqualTo(releasedCount);
            assertThat(run.nextSerial).isGreaterThanOrEqualTo(durableCount);
            assertThat(run.log.wasDamaged()).isFalse();
            if (random.nextInt(6) == 0) {
                releasedCount = run.nextSerial;
                run.commitRecords(0, 1);
                run.log.release(0, 0);
            }
            run.commitRecords(0, random.nextInt(20));
            durableCount = run.nextSerial;
            run.appendRecord(0, 16 + random.nextInt(5000));
            run.log.writeBatch();
            if (random.nextBoolean()) {
                disk.losePower(random);
            }
        }
    }

    @Test
    void fuzzedFilesReplayOnlyAContiguousRange() throws IOException {
        LogFixture run = new LogFixture(disk);
        for (int i = 0; i < 5; i++) {
            run.log.release(0, run.appender.getAppendedPosition());
            run.commitRecords(0, 45);
        }
        for (int seed = 0; seed < 2000; seed++) {
            MemoryFileSystem damaged = disk.copy();
            Random random = new Random(seed);
            for (int i = random.nextInt(5); i >= 0; i--) {
                damaged.damageRandomFile(SegmentFiles.DIRECTORY, random);
            }
            LogFixture recovered = new LogFixture(damaged);
            List<Long> serials = recovered.replayedSerials;
            assertThat(serials)
                    .as("seed %d", seed)
                    .isEqualTo(listSerials(recovered.nextSerial - serials.size(), recovered.nextSerial));
            assertLogContinues(recovered, damaged);
        }
    }

    /** Restarts the log beside the file, and writes until every segment file has been reused. */
    private void assertFileIsIgnored(String path, byte[] contents) throws IOException {
        new LogFixture(disk).commitRecords(0, 3);
        disk.setContents(path, contents.clone());

        LogFixture run = new LogFixture(disk);
        for (int i = 0; i < 400; i++) {
            run.log.release(0, run.appender.getAppendedPosition());
            run.commitRecords(0, 1);
        }

        assertThat(run.replayedSerials).isEqualTo(listSerials(0, 3));
        assertThat(disk.getContents(path)).isEqualTo(contents);
    }

    private String commitAndFindPath(LogFixture run, int length) throws IOException {
        MemoryFileSystem before = disk.copy();
        run.appendRecord(0, length);
        run.runWriter();
        return disk.listPaths("").stream()
                .filter(path -> !Arrays.equals(before.getContents(path), disk.getContents(path)))
                .findFirst()
                .orElseThrow();
    }

    /** Checks that a record committed after recovery survives, and that nothing discarded returns with it. */
    private static void assertLogContinues(LogFixture recovered, MemoryFileSystem recoveredDisk) throws IOException {
        recovered.appendRecord(0, 77);
        recovered.runWriter();
        LogFixture next = new LogFixture(recoveredDisk);
        long firstSerial = recovered.nextSerial - 1 - recovered.replayedSerials.size();
        assertThat(next.replayedSerials).isEqualTo(listSerials(firstSerial, recovered.nextSerial));
    }
}
