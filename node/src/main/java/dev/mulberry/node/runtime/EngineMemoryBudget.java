package dev.mulberry.node.runtime;

import dev.mulberry.engine.EngineMemory;
import dev.mulberry.engine.state.RowPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Divides a part of the heap among the accounts and the engines of one node. Heaps may differ between replicas, so a leader
 * asks before it proposes a request, and the engines never do. Thread-safe. See journal/engine-memory.md.
 *
 * <p>A posting, a waiting order of any site and a pending request each take a row. An account may add a row while it holds
 * fewer than the node has left. One account thus gets half of the limit, and there is always room for a smaller one.
 */
public final class EngineMemoryBudget {
    /** A row takes up to 336 bytes. Three sites that are cut off from each other can each reach the limit. */
    private static final int HEAP_BYTES_PER_ROW = 1600;

    /** A retained request takes 32 bytes. */
    private static final int HEAP_BYTES_PER_REQUEST = 160;

    private static final int GUARANTEED_ROWS_PER_ACCOUNT = 16;

    /** Free rows are reused only within their table, so the tables together may exceed the limit by this factor. */
    private static final int ALLOCATION_FACTOR = 2;

    /** A table is small below this fraction of its shard's even share of the limit. */
    private static final int SMALL_TABLE_DIVISOR = 4;

    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Whether a request may add a row. */
    public enum Verdict {
        ADMITTED,
        ACCOUNT_AT_LIMIT,
        NODE_AT_LIMIT
    }

    private final AtomicReferenceArray<@Nullable EngineMemory> enginesByShard;
    private final long rowLimit;
    private final long requestLimit;
    private final long smallTableRowCount;
    private volatile long nextRefreshNanos;
    private volatile long liveRowCount;
    private volatile long allocatedRowCount;
    private volatile long retainedRequestCount;

    public EngineMemoryBudget(long heapBytes, int shardCount) {
        enginesByShard = new AtomicReferenceArray<>(shardCount);
        rowLimit = heapBytes / HEAP_BYTES_PER_ROW;
        requestLimit = heapBytes / HEAP_BYTES_PER_REQUEST;
        smallTableRowCount = rowLimit / shardCount / SMALL_TABLE_DIVISOR;
    }

    public void setEngine(int shardId, EngineMemory engine) {
        enginesByShard.set(shardId, engine);
    }

    /** Sums the engines' counts again if the totals, which the other methods use, are over 20 ms old. */
    public void refreshTotals(long nowNanos) {
        if (nowNanos < nextRefreshNanos) {
            return;
        }
        nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
        long liveRows = 0;
        long allocatedRows = 0;
        long requests = 0;
        for (int shardId = 0; shardId < enginesByShard.length(); shardId++) {
            EngineMemory engine = enginesByShard.get(shardId);
            if (engine != null) {
                liveRows += engine.meter().getLiveRowCount();
                allocatedRows += engine.meter().getAllocatedRowCount();
                requests += engine.retainedRequestCount().getAsInt();
            }
        }
        liveRowCount = liveRows;
        allocatedRowCount = allocatedRows;
        retainedRequestCount = requests;
    }

    public long getRowLimit() {
        return rowLimit;
    }

    public long getLiveRowCount() {
        return liveRowCount;
    }

    /** Returns whether {@code table} has so few rows that all tables like it fit beside the limit. */
    public boolean isSmall(RowPool table) {
        return table.getCount() < smallTableRowCount;
    }

    /** Checks one more row of the account in {@code table}, against a limit that is raised by {@code extraRowCount}. */
    public Verdict checkRow(int accountId, RowPool table, long extraRowCount) {
        long freeRowCount = rowLimit + extraRowCount - liveRowCount;
        boolean tableHasRoom = allocatedRowCount < ALLOCATION_FACTOR * rowLimit + extraRowCount
                || table.getCount() < table.getLastRow()
                || isSmall(table);
        if (tableHasRoom && liveRowCount < freeRowCount) {
            return Verdict.ADMITTED;
        }
        long accountRowCount = countAccountRows(accountId);
        if (accountRowCount < GUARANTEED_ROWS_PER_ACCOUNT) {
            return Verdict.ADMITTED;
        }
        if (accountRowCount >= freeRowCount) {
            return Verdict.ACCOUNT_AT_LIMIT;
        }
        return tableHasRoom ? Verdict.ADMITTED : Verdict.NODE_AT_LIMIT;
    }

    /** Returns false if the node retains its limit of requests, and {@code engine} more than its even share. */
    public boolean hasRoomForRequest(EngineMemory engine) {
        return retainedRequestCount < requestLimit
                || engine.retainedRequestCount().getAsInt() < requestLimit / enginesByShard.length();
    }

    private long countAccountRows(int accountId) {
        long count = 0;
        for (int shardId = 0; shardId < enginesByShard.length(); shardId++) {
            EngineMemory engine = enginesByShard.get(shardId);
            count += engine == null ? 0 : engine.meter().getAccountRowCount(accountId);
        }
        return count;
    }
}
