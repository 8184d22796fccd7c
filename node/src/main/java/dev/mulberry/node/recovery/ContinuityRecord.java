package dev.mulberry.node.recovery;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that the write-ahead log is the one that this host wrote last. It lives in memory that outlasts the process
 * but not the boot, so a restore of the data directory cannot change it. It holds a random lineage id, which is also in
 * the data directory; the number of the log's next batch; and a flag for each group whose log has been continuous since
 * its replica last recovered. Thread-safe after {@link #attachLog}.
 */
public final class ContinuityRecord {
    public static final int SIZE_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(ContinuityRecord.class);
    private static final String LINEAGE_PATH = "wal/lineage";
    private static final FormatHeader LINEAGE_FORMAT = new FormatHeader(LINEAGE_PATH, 0x4E494C4D, 1, Long.BYTES);
    private static final long NO_LINEAGE = 0;

    private static final int LINEAGE_OFFSET = 0;
    private static final int NEXT_BATCH_OFFSET = 8;
    private static final int VERIFIED_FLAGS_OFFSET = 64;

    private final AtomicBuffer memory;
    private final RandomGenerator random;

    /**
     * {@code memory} has {@link #SIZE_BYTES}, which are zero after a boot. {@code random} must not repeat the sequence
     * of an earlier start.
     */
    public ContinuityRecord(AtomicBuffer memory, RandomGenerator random) {
        this.memory = memory;
        this.random = random;
    }

    /** Returns an empty record on the heap, for a node whose disk is in the same process. */
    public static ContinuityRecord createInMemory(RandomGenerator random) {
        return new ContinuityRecord(new UnsafeBuffer(new byte[SIZE_BYTES]), random);
    }

    /**
     * Keeps the flags only if {@code log}, which was just opened, has the recorded lineage and every recorded batch.
     * From then on it records each sync. Blocks.
     */
    public void attachLog(FileSystem fileSystem, WriteAheadLog log) throws IOException {
        long lineage = readLineage(fileSystem);
        boolean isSameLineage = lineage != NO_LINEAGE && lineage == memory.getLong(LINEAGE_OFFSET);
        long missingBatchCount = memory.getLong(NEXT_BATCH_OFFSET) - log.getNextBatchNumber();
        if (isSameLineage && missingBatchCount > 0) {
            LOGGER.warn(
                    "The write-ahead log lacks {} batches that this host has synced: it is an old copy, or damaged",
                    missingBatchCount);
            log.markDamaged();
        }
        if (!isSameLineage || missingBatchCount > 0) {
            startLineage(fileSystem, log.getNextBatchNumber());
        }
        // Replay may have found a batch that the previous process did not record, and this one will acknowledge it.
        storeNextBatchNumber(log.getNextBatchNumber());
        log.setSyncListener(this::storeNextBatchNumber);
    }

    public boolean isVerified(int group) {
        return memory.getByteVolatile(VERIFIED_FLAGS_OFFSET + group) != 0;
    }

    public void setVerified(int group, boolean isVerified) {
        memory.putByteVolatile(VERIFIED_FLAGS_OFFSET + group, (byte) (isVerified ? 1 : 0));
    }

    /** A release store suffices, because the appenders' positions are published by later release stores. */
    private void storeNextBatchNumber(long nextBatchNumber) {
        memory.putLongRelease(NEXT_BATCH_OFFSET, nextBatchNumber);
    }

    /** The record matches no directory until the last store, so a crash at any point leaves the disk unverified. */
    private void startLineage(FileSystem fileSystem, long nextBatchNumber) throws IOException {
        memory.putLongVolatile(LINEAGE_OFFSET, NO_LINEAGE);
        memory.setMemory(VERIFIED_FLAGS_OFFSET, WriteAheadLog.MAX_GROUP_COUNT, (byte) 0);
        long lineage = random.nextLong(1, Long.MAX_VALUE);
        LINEAGE_FORMAT.replaceFile(fileSystem, LINEAGE_PATH, fields -> fields.putLong(lineage));
        storeNextBatchNumber(nextBatchNumber);
        memory.putLongVolatile(LINEAGE_OFFSET, lineage);
    }

    private static long readLineage(FileSystem fileSystem) {
        try {
            return fileSystem.exists(LINEAGE_PATH)
                    ? LINEAGE_FORMAT.readFile(fileSystem, LINEAGE_PATH).getLong()
                    : NO_LINEAGE;
        } catch (IOException e) {
            LOGGER.warn("The disk counts as unverified, because {} is unreadable: {}", LINEAGE_PATH, e.getMessage());
            return NO_LINEAGE;
        }
    }
}
