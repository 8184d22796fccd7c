package dev.mulberry.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuityRecordTest {
    private static final int GROUP = 3;
    private static final int LOG_BYTES = 1 << 16;

    private final RandomGenerator random = new SplittableRandom(1);
    private final byte[] memory = new byte[ContinuityRecord.SIZE_BYTES];
    private final MemoryFileSystem disk = new MemoryFileSystem();
    private final ContinuityRecord record = new ContinuityRecord(new UnsafeBuffer(memory), random);
    private WriteAheadLog log;

    @BeforeEach
    void startVerifiedLog() throws IOException {
        log = openLog(disk, record);
        record.setVerified(GROUP, true);
        writeBatch(() -> {});
        log.syncBatch();
    }

    @Test
    void restartKeepsTheFlags() throws IOException {
        assertThat(openLog(disk, record).wasDamaged()).isFalse();

        assertThat(record.isVerified(GROUP)).isTrue();
        assertThat(record.isVerified(GROUP + 1)).isFalse();
    }

    @Test
    void olderCopyCountsAsDamagedAlsoAtALaterStart() throws IOException {
        MemoryFileSystem backup = disk.copy();
        writeBatch(() -> {});
        log.syncBatch();

        assertThat(openLog(backup, record).wasDamaged()).isTrue();

        assertThat(record.isVerified(GROUP)).isFalse();
        assertThat(openLog(backup, record).wasDamaged()).isTrue();
    }

    @Test
    void olderCopyCountsAsDamagedAtEachRestoreAndTheCurrentDiskDoesNot() throws IOException {
        MemoryFileSystem backup = disk.copy();
        writeBatch(() -> {});
        log.syncBatch();

        for (int restoreCount = 0; restoreCount < 100; restoreCount++) {
            assertThat(openLog(backup.copy(), record).wasDamaged()).isTrue();
        }

        assertThat(openLog(disk, record).wasDamaged()).isFalse();
        assertThat(record.isVerified(GROUP)).isFalse();
    }

    @Test
    void olderCopyCountsAsDamagedAfterAStartOnAnEmptyDisk() throws IOException {
        MemoryFileSystem backup = disk.copy();
        writeBatch(() -> {});
        log.syncBatch();
        openLog(new MemoryFileSystem(), record);

        assertThat(openLog(backup, record).wasDamaged()).isTrue();
    }

    @Test
    void olderCopyCountsAsDamagedIfTheCurrentDiskHasStartedSinceTheReboot() throws IOException {
        MemoryFileSystem backup = disk.copy();
        writeBatch(() -> {});
        log.syncBatch();
        ContinuityRecord recordAfterReboot = ContinuityRecord.createInMemory(random);
        openLog(disk, recordAfterReboot);

        assertThat(openLog(backup, recordAfterReboot).wasDamaged()).isTrue();
    }

    @Test
    void copyThatAnotherHostHasContinuedIsUnverified() throws IOException {
        MemoryFileSystem copy = disk.copy();
        log = openLog(copy, ContinuityRecord.createInMemory(random));
        writeBatch(() -> {});
        log.syncBatch();

        assertThat(openLog(copy, record).wasDamaged()).isFalse();

        assertThat(record.isVerified(GROUP)).isFalse();
    }

    @Test
    void snapshotIndexBelongsToItsLineage() throws IOException {
        record.setSnapshotIndex(GROUP, 70);

        openLog(disk, record);
        assertThat(record.getSnapshotIndex(GROUP)).isEqualTo(70);

        openLog(new MemoryFileSystem(), record);
        assertThat(record.getSnapshotIndex(GROUP)).isZero();
    }

    @Test
    void damagedLineageFileLeavesTheLogIntactButUnverified() throws IOException {
        disk.flipBit("wal/lineage", 70);

        assertThat(openLog(disk, record).wasDamaged()).isFalse();

        assertThat(record.isVerified(GROUP)).isFalse();
    }

    @Test
    void batchThatOnlyReplayMadeDurableIsRecorded() throws IOException {
        MemoryFileSystem backup = disk.copy();
        writeBatch(() -> {});

        openLog(disk, record);
        assertThat(record.isVerified(GROUP)).isTrue();

        assertThat(openLog(backup, record).wasDamaged()).isTrue();
    }

    /** A writer with asynchronous I/O exports its batches. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchIsRecordedBeforeItsAppenderIsNotified(boolean isExported) throws IOException {
        MemoryFileSystem backup = disk.copy();
        List<byte[]> memoryAtNotification = new ArrayList<>();
        Runnable listener = () -> memoryAtNotification.add(memory.clone());
        if (isExported) {
            appendRecord(listener);
            log.collectBatch();
            log.exportBatch(new UnsafeBuffer(new byte[log.getBatchBytes()]));
            log.completeExportedBatch();
        } else {
            writeBatch(listener);
            log.syncBatch();
        }

        ContinuityRecord recordAtNotification =
                new ContinuityRecord(new UnsafeBuffer(memoryAtNotification.getFirst()), random);

        assertThat(openLog(backup, recordAtNotification).wasDamaged()).isTrue();
    }

    private void writeBatch(Runnable durabilityListener) throws IOException {
        appendRecord(durabilityListener);
        assertThat(log.writeBatch()).isTrue();
    }

    private void appendRecord(Runnable durabilityListener) {
        WalAppender appender = log.createAppender(durabilityListener);
        appender.append(GROUP, new UnsafeBuffer(new byte[8]), 0, 8);
    }

    private static WriteAheadLog openLog(MemoryFileSystem fileSystem, ContinuityRecord continuity) throws IOException {
        WriteAheadLog opened = WriteAheadLog.open(fileSystem, LOG_BYTES, (_, _, _, _) -> {});
        continuity.attachLog(fileSystem, opened);
        return opened;
    }
}
