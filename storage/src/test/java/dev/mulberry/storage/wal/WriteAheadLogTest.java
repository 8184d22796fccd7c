package dev.mulberry.storage.wal;

import static dev.mulberry.storage.wal.LogFixture.SEGMENT_BYTES;
import static dev.mulberry.storage.wal.LogFixture.SEGMENT_COUNT;
import static dev.mulberry.storage.wal.LogFixture.listSerials;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteAheadLogTest {
    private final MemoryFileSystem disk = new MemoryFileSystem();
    private LogFixture run;

    @BeforeEach
    void openLog() throws IOException {
        run = new LogFixture(disk);
    }

    @Test
    void oneSyncMakesTheRecordsOfAllAppendersDurable() throws IOException {
        int[] wakeCount = {0};
        WalAppender other = run.log.createAppender(() -> wakeCount[0]++);
        long position = run.appendRecord(0, 50);
        long otherPosition = other.append(1, new UnsafeBuffer(new byte[9]), 0, 9);

        assertThat(run.log.writeBatch()).isTrue();
        assertThat(run.appender.getDurablePosition()).isZero();
        run.log.syncBatch();

        assertThat(run.appender.getDurablePosition()).isEqualTo(position);
        assertThat(other.getDurablePosition()).isEqualTo(otherPosition);
        run.commitRecords(0, 1);
        assertThat(wakeCount[0]).isOne();
    }

    @Test
    void releasedSegmentsAreReusedAndNotReplayed() throws IOException {
        for (int i = 0; i < 100; i++) {
            run.log.release(0, run.appender.getAppendedPosition());
            run.commitRecords(0, 20);
        }

        assertThat(disk.getUsedBytes())
                .isEqualTo(SEGMENT_COUNT * SEGMENT_BYTES + disk.getContents("wal/manifest").length);
        assertThat(new LogFixture(disk).replayedSerials)
                .containsSequence(listSerials(1980, 2000))
                .hasSizeLessThan(40);
    }

    @Test
    void logGrowsForALateGroupAndThenAppliesBackpressure() throws IOException {
        long latePosition = run.appendRecord(7, 100);
        while (run.appender.getFreeBytes() > 0) {
            run.commitRecords(0, 1);
            run.log.release(0, run.appender.getAppendedPosition());
        }
        assertThat(run.log.isCheckpointOverdue(7)).isTrue();
        assertThat(run.log.isCheckpointOverdue(0)).isFalse();
        assertThat(new LogFixture(disk.copy()).replayedSerials).isEqualTo(listSerials(0, run.nextSerial));

        run.log.release(7, latePosition);

        assertThat(run.log.isCheckpointOverdue(7)).isFalse();
        assertThat(run.appender.getFreeBytes()).isPositive();
    }

    @Test
    void onlyTheFirstBatchAndThoseThatNeedANewFileCannotBeExported() throws IOException {
        run.commitRecords(0, 1);
        int batchCount = 1;
        run.appendRecord(0, 100);
        while (run.log.collectBatch() && run.log.canExportBatch()) {
            UnsafeBuffer batch = new UnsafeBuffer(new byte[run.log.getBatchBytes()]);
            long position = run.log.exportBatch(batch);
            try (StorageFile file = disk.open(run.log.getSegmentPath(), OpenMode.DIRECT)) {
                file.write(position, batch.byteArray(), 0, batch.capacity());
                file.sync();
            }
            run.log.completeExportedBatch();
            batchCount++;
            run.appendRecord(0, 100);
        }

        assertThat(batchCount).isEqualTo(SEGMENT_COUNT * SEGMENT_BYTES / disk.getBlockBytes());
        assertThatIllegalStateException().isThrownBy(() -> run.log.exportBatch(new UnsafeBuffer(new byte[512])));
        LogFixture next = new LogFixture(disk);
        assertThat(next.replayedSerials).isEqualTo(listSerials(0, batchCount));
        next.appendRecord(0, 100);
        next.log.collectBatch();
        assertThat(next.log.canExportBatch()).isFalse();
    }

    /** The second half of each file then keeps the batches of the larger log. */
    @Test
    void logWhoseSizeIsHalvedKeepsEveryUnreleasedRecord() throws IOException {
        MemoryFileSystem resizedDisk = new MemoryFileSystem();
        LogFixture current = new LogFixture(resizedDisk, 2 * SEGMENT_BYTES);
        for (int restart = 0; restart < 20; restart++) {
            long firstUnreleasedSerial = 0;
            for (int round = 0; round < 10; round++) {
                firstUnreleasedSerial = current.nextSerial;
                current.log.release(0, current.appender.getAppendedPosition());
                current.commitRecords(0, 30 + restart);
            }
            LogFixture next = new LogFixture(resizedDisk);

            assertThat(next.replayedSerials)
                    .containsSequence(listSerials(firstUnreleasedSerial, current.nextSerial))
                    .endsWith(current.nextSerial - 1);
            assertThat(next.log.wasDamaged()).isFalse();
            current = next;
        }
    }

    @Test
    void replayedRecordsStayPinnedUntilReleased() throws IOException {
        run.commitRecords(3, 1);
        LogFixture next = new LogFixture(disk);
        assertThat(next.log.getPinnedSegmentCount(3)).isOne();

        next.log.release(3, 0);

        assertThat(next.log.getPinnedSegmentCount(3)).isZero();
    }

    @Test
    void hungDiskExhaustsFreeBytesButLosesNoRecord() throws IOException {
        while (run.appender.getFreeBytes() > 0) {
            run.appendRecord(0, 300);
        }
        run.appendRecord(0, 3 * SEGMENT_BYTES);
        run.runWriter();

        assertThat(new LogFixture(disk).replayedSerials).isEqualTo(listSerials(0, run.nextSerial));
    }

    @Test
    void scenario05NothingBecomesDurableAfterAFailedSync() throws IOException {
        run.commitRecords(0, 2);
        long durablePosition = run.appender.getDurablePosition();
        disk.setFailNextSync(true);

        assertThatIOException().isThrownBy(() -> run.commitRecords(0, 1));

        assertThatIllegalStateException().isThrownBy(run.log::syncBatch);
        assertThatIllegalStateException().isThrownBy(() -> run.commitRecords(0, 1));
        assertThat(run.appender.getDurablePosition()).isEqualTo(durablePosition);
        assertThat(new LogFixture(disk).replayedSerials).containsExactly(0L, 1L);
    }

    @Test
    void scenario05PrewrittenLogCommitsOnAFullDiskUntilItMustGrow() {
        disk.setCapacityBytes(disk.getUsedBytes());

        assertThatIOException().isThrownBy(() -> run.commitRecords(0, 1000));

        assertThat(run.nextSerial - 1).isEqualTo(SEGMENT_COUNT * SEGMENT_BYTES / disk.getBlockBytes());
        assertThat(run.appender.getDurablePosition()).isLessThan(run.appender.getAppendedPosition());
    }

    @Test
    void concurrentAppendersKeepTheirOrderOnARealDisk(@TempDir Path directory) throws IOException {
        int recordCount = 200_000;
        LocalFileSystem localDisk = new LocalFileSystem(directory);
        try (WriteAheadLog log = WriteAheadLog.open(localDisk, 1 << 20, (_, _, _, _) -> {})) {
            CompletableFuture<Void> loops =
                    CompletableFuture.allOf(startLoop(log, 0, recordCount), startLoop(log, 1, recordCount));
            boolean isDone;
            do {
                isDone = loops.isDone();
                while (log.writeBatch()) {
                    log.syncBatch();
                }
            } while (!isDone);
            loops.join();
        }
        int[] counts = new int[2];
        RecordHandler checkOrder =
                (group, buffer, offset, _) -> assertThat(buffer.getInt(offset)).isEqualTo(counts[group]++);
        WriteAheadLog.open(localDisk, 1 << 20, checkOrder).close();
        assertThat(counts).containsOnly(recordCount);
    }

    private static CompletableFuture<Void> startLoop(WriteAheadLog log, int group, int recordCount) {
        WalAppender appender = log.createAppender(() -> {});
        Runnable loop = () -> {
            UnsafeBuffer record = new UnsafeBuffer(new byte[64]);
            for (int i = 0; i < recordCount; i++) {
                record.putInt(0, i);
                appender.append(group, record, 0, 4 + i % 60);
            }
        };
        return CompletableFuture.runAsync(loop, Thread.ofPlatform()::start);
    }
}
