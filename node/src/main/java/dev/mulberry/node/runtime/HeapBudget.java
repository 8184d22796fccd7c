package dev.mulberry.node.runtime;

import dev.mulberry.raft.RaftSettings;
import dev.mulberry.storage.history.HistorySettings;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sizes the caches and queues that a node has for each shard, so that together they fit its heap. The default heap
 * gives every cache its full size. See journal/decisions/heap-budget.md. Thread-safe.
 */
public final class HeapBudget {
    /** The fraction of the heap for the recent history blocks of all origin logs. */
    private static final int HISTORY_TAIL_DIVISOR = 10;

    /** The fraction of the heap for the applied entries that every replica keeps. */
    private static final int RETAINED_ENTRIES_DIVISOR = 16;

    /** The fraction of the heap for the guaranteed parts of all import queues, and again for what they borrow. */
    private static final int IMPORT_DIVISOR = 16;

    /** Fewer blocks would make readers of recent events wait for the disk, so a smaller tail has smaller blocks. */
    private static final int MIN_TAIL_BLOCK_COUNT = 4;

    /** A log holds up to six chunks beyond its entries. */
    private static final int MIN_RETAINED_CHUNK_COUNT = 16;

    private static final int MIN_BLOCK_BYTES = 64;

    private final NodeSettings settings;
    private final long heapBytes;
    private final int shardCount;
    private final int siteCount;
    private final AtomicLong freeImportBytes;

    public HeapBudget(NodeSettings settings, int siteCount, int shardCount) {
        this.settings = settings;
        this.siteCount = siteCount;
        this.shardCount = shardCount;
        heapBytes = settings.heapBytes() / settings.bufferScale();
        freeImportBytes = new AtomicLong(heapBytes / IMPORT_DIVISOR);
    }

    public HistorySettings createHistorySettings() {
        HistorySettings full = settings.createHistorySettings();
        // One more block is the last that was read from disk.
        long logBytes = heapBytes / HISTORY_TAIL_DIVISOR / siteCount / shardCount;
        int blockBytes =
                (int) Math.min(full.blockBytes(), Math.max(MIN_BLOCK_BYTES, logBytes / (MIN_TAIL_BLOCK_COUNT + 1)));
        return full.withTail(
                blockBytes, Math.clamp(logBytes / blockBytes - 1, MIN_TAIL_BLOCK_COUNT, full.tailBlockCount()));
    }

    public RaftSettings createRaftSettings() {
        RaftSettings full = RaftSettings.DEFAULTS.divideSizes(settings.bufferScale());
        int retainedBytes = (int) Math.min(full.retainedBytes(), heapBytes / RETAINED_ENTRIES_DIVISOR / shardCount);
        return full.withRetention(retainedBytes, retainedBytes / MIN_RETAINED_CHUNK_COUNT);
    }

    /** Returns what the import queue of one origin log may hold without borrowing. */
    public int getGuaranteedImportBytes() {
        int logCount = Math.max(1, siteCount - 1) * shardCount;
        return (int) Math.min(Integer.MAX_VALUE, heapBytes / IMPORT_DIVISOR / logCount);
    }

    /** Returns what all import queues together may still borrow. */
    public long getFreeImportBytes() {
        return Math.max(0, freeImportBytes.get());
    }

    /** Records that an import queue has borrowed {@code deltaBytes}, or has returned them if they are negative. */
    public void addBorrowedImportBytes(int deltaBytes) {
        freeImportBytes.addAndGet(-deltaBytes);
    }
}
