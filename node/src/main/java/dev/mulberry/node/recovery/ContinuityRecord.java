package dev.mulberry.node.recovery;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that the write-ahead log is the one that this host wrote last. It lives in memory that outlasts the process
 * but not the boot, so a restore of the data directory cannot change it. It holds a random lineage id, which is also in
 * the data directory; the number of the log's next batch; a flag for each group whose log has been continuous since its
 * replica last recovered; and the index of each group's snapshot. It also keeps the last batch numbers of earlier
 * lineages, which expose their old copies. Thread-safe after {@link #attachLog}.
 */
public final class ContinuityRecord {
    public static final int SIZE_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(ContinuityRecord.class);
    private static final String LINEAGE_PATH = "wal/lineage";
    private static final FormatHeader LINEAGE_FORMAT = new FormatHeader(LINEAGE_PATH, 0x4E494C4D, 1, Long.BYTES);
    private static final long NO_LINEAGE = 0;

    private static final byte UNVERIFIED = 0;
    private static final byte VERIFIED = 1;
    private static final byte BOOTSTRAPPED = 2;

    private static final int LINEAGE_OFFSET = 0;
    private static final int NEXT_BATCH_OFFSET = 8;
    private static final int EARLIER_LINEAGE_COUNT_OFFSET = 16;
    private static final int VERIFIED_FLAGS_OFFSET = 64;
    private static final int SNAPSHOT_INDEXES_OFFSET = VERIFIED_FLAGS_OFFSET + WriteAheadLog.MAX_GROUP_COUNT;

    /** A ring of slots fills the rest. Each has the layout of the first two fields. */
    private static final int EARLIER_LINEAGES_OFFSET =
            SNAPSHOT_INDEXES_OFFSET + WriteAheadLog.MAX_GROUP_COUNT * Long.BYTES;

    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final int SLOT_COUNT = (SIZE_BYTES - EARLIER_LINEAGES_OFFSET) / SLOT_BYTES;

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
        long recordedLineage = memory.getLong(LINEAGE_OFFSET);
        long missingBatchCount = findNextBatchNumber(lineage) - log.getNextBatchNumber();
        if (missingBatchCount > 0) {
            LOGGER.warn(
                    "The write-ahead log lacks {} batches that this host has synced: it is an old copy, or damaged",
                    missingBatchCount);
            log.markDamaged();
        }
        if (lineage == NO_LINEAGE || lineage != recordedLineage || missingBatchCount > 0) {
            addEarlierLineage(recordedLineage, memory.getLong(NEXT_BATCH_OFFSET));
            if (missingBatchCount <= 0) {
                addEarlierLineage(lineage, log.getNextBatchNumber());
            }
            startLineage(fileSystem, log.getNextBatchNumber());
        }
        // Replay may have found a batch that the previous process did not record, and this one will acknowledge it.
        storeNextBatchNumber(log.getNextBatchNumber());
        log.setSyncListener(this::storeNextBatchNumber);
    }

    public boolean isVerified(int group) {
        return memory.getByteVolatile(VERIFIED_FLAGS_OFFSET + group) == VERIFIED;
    }

    public void setVerified(int group, boolean isVerified) {
        memory.putByteVolatile(VERIFIED_FLAGS_OFFSET + group, isVerified ? VERIFIED : UNVERIFIED);
    }

    public boolean isBootstrapped(int group) {
        return memory.getByteVolatile(VERIFIED_FLAGS_OFFSET + group) == BOOTSTRAPPED;
    }

    /** The mark lasts until {@link #setVerified}. */
    public void markBootstrapped(int group) {
        memory.putByteVolatile(VERIFIED_FLAGS_OFFSET + group, BOOTSTRAPPED);
    }

    /**
     * Returns the index of the snapshot that {@code group} must have, because the log may lack the entries up to it.
     */
    public long getSnapshotIndex(int group) {
        return memory.getLongVolatile(SNAPSHOT_INDEXES_OFFSET + group * Long.BYTES);
    }

    /** Call it once the snapshot at {@code index} is durable, and with 0 before the snapshot is deleted. */
    public void setSnapshotIndex(int group, long index) {
        memory.putLongVolatile(SNAPSHOT_INDEXES_OFFSET + group * Long.BYTES, index);
    }

    /** Returns the highest next batch number that this host has seen in {@code lineage}, or 0. */
    private long findNextBatchNumber(long lineage) {
        if (lineage == NO_LINEAGE) {
            return 0;
        }
        return IntStream.concat(IntStream.of(0), IntStream.range(0, SLOT_COUNT).map(ContinuityRecord::getSlotOffset))
                .filter(offset -> memory.getLong(offset + LINEAGE_OFFSET) == lineage)
                .mapToLong(offset -> memory.getLong(offset + NEXT_BATCH_OFFSET))
                .max()
                .orElse(0);
    }

    private void addEarlierLineage(long lineage, long nextBatchNumber) {
        if (lineage != NO_LINEAGE) {
            int offset = getSlotOffset(memory.getAndAddLong(EARLIER_LINEAGE_COUNT_OFFSET, 1));
            memory.putLongVolatile(offset + LINEAGE_OFFSET, NO_LINEAGE);
            memory.putLongVolatile(offset + NEXT_BATCH_OFFSET, nextBatchNumber);
            memory.putLongVolatile(offset + LINEAGE_OFFSET, lineage);
        }
    }

    private static int getSlotOffset(long slotNumber) {
        return EARLIER_LINEAGES_OFFSET + Math.floorMod(slotNumber, SLOT_COUNT) * SLOT_BYTES;
    }

    /** A release store suffices, because the appenders' positions are published by later release stores. */
    private void storeNextBatchNumber(long nextBatchNumber) {
        memory.putLongRelease(NEXT_BATCH_OFFSET, nextBatchNumber);
    }

    /** The record matches no directory until the last store, so a crash at any point leaves the disk unverified. */
    private void startLineage(FileSystem fileSystem, long nextBatchNumber) throws IOException {
        memory.putLongVolatile(LINEAGE_OFFSET, NO_LINEAGE);
        memory.setMemory(VERIFIED_FLAGS_OFFSET, EARLIER_LINEAGES_OFFSET - VERIFIED_FLAGS_OFFSET, (byte) 0);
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
