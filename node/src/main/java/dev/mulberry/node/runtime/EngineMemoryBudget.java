package dev.mulberry.node.runtime;

import dev.mulberry.engine.EngineMemory;
import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.RowPool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Divides the engine memory among the accounts and the engines of one node. Its size may differ between replicas, so a
 * leader asks before it proposes a request, and the engines never do. Thread-safe. See
 * journal/decisions/engine-memory.md.
 *
 * <p>A posting, a waiting order of any site and a pending request each take a row. An account may add a row while it
 * holds fewer than the node has left. One account thus gets half of the limit, and there is always room for a smaller
 * one. Cancels can exceed that half, so the pending rows of other accounts count only beyond
 * {@link #UNCOUNTED_PENDING_FACTOR}. A cancelled posting is a pending row too: it stays while a site is partitioned,
 * and must not keep its dealer from posting the replacement.
 */
public final class EngineMemoryBudget {
    /** A row takes up to 336 bytes. Rows and retained requests each get half of the memory. */
    private static final int BYTES_PER_ROW = 640;

    /** A retained request takes 32 bytes. */
    private static final int BYTES_PER_REQUEST = 64;

    private static final int GUARANTEED_ROWS_PER_ACCOUNT = 16;

    /**
     * Free rows that share a page with a live one are reused only within their table, so the tables together may exceed
     * the limit by this factor.
     */
    private static final int ALLOCATION_FACTOR = 2;

    /** A posting that is cancelled by a mass cancel and singly has a row for each, and one in the overflow table. */
    private static final int PENDING_ROWS_PER_TARGET = 3;

    /**
     * Pending rows beyond this multiple of the limit count against every request. A check with an {@code extraRowCount}
     * of at most the limit admits none beyond it.
     */
    private static final int UNCOUNTED_PENDING_FACTOR = PENDING_ROWS_PER_TARGET + 2;

    /** A replaced posting has the row of its replacement, its own and that of its cancel. */
    private static final int ROWS_PER_REPLACED_POSTING = 3;

    /** A table is small below this fraction of its shard's even share of the limit. */
    private static final int SMALL_TABLE_DIVISOR = 4;

    /** Accounts with few retained requests may exceed the limit by this fraction. */
    private static final int REQUEST_ALLOWANCE_DIVISOR = 4;

    /**
     * A refresh takes a loop 250 µs. At 500,000 new rows a second, its interval lets the totals miss 3% of the limit.
     */
    private static final long REFRESH_NANOS_PER_ROW = 60;

    private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Whether a request may add a row. */
    public enum Verdict {
        ADMITTED,
        ACCOUNT_AT_LIMIT,
        NODE_AT_LIMIT
    }

    @FunctionalInterface
    private interface AccountCounter {
        int getCount(RowMeter meter, int accountId);
    }

    private final AtomicReferenceArray<@Nullable EngineMemory> enginesByShard;
    private final long rowLimit;
    private final long requestLimit;
    private final long smallTableRowCount;
    private volatile long nextRefreshNanos;
    private volatile long liveRowCount;
    private volatile long pendingRowCount;
    private volatile long cancelledPostingCount;
    private volatile long allocatedRowCount;
    private volatile long retainedRequestCount;

    /**
     * For each account that goes on sending beyond its allowance, the requests that it retained when it reached that.
     */
    private final Map<Integer, Long> allowedCountsByAccountId = new ConcurrentHashMap<>();

    /** The retained requests of those accounts beyond their allowances. */
    private volatile long excessRequestCount;

    public EngineMemoryBudget(long memoryBytes, int shardCount) {
        enginesByShard = new AtomicReferenceArray<>(shardCount);
        rowLimit = memoryBytes / BYTES_PER_ROW;
        requestLimit = memoryBytes / BYTES_PER_REQUEST;
        smallTableRowCount = rowLimit / shardCount / SMALL_TABLE_DIVISOR;
    }

    public void setEngine(int shardId, EngineMemory engine) {
        enginesByShard.set(shardId, engine);
    }

    /**
     * Sums the engines' counts again if the totals, which the other methods use, are older than the refresh interval.
     */
    public void refreshTotals(long nowNanos) {
        if (nowNanos < nextRefreshNanos) {
            return;
        }
        nextRefreshNanos = nowNanos
                + Math.clamp(rowLimit * REFRESH_NANOS_PER_ROW, MIN_REFRESH_INTERVAL_NANOS, MAX_REFRESH_INTERVAL_NANOS);
        long liveRows = 0;
        long pendingRows = 0;
        long cancelledPostings = 0;
        long allocatedRows = 0;
        long requests = 0;
        for (int shardId = 0; shardId < enginesByShard.length(); shardId++) {
            EngineMemory engine = enginesByShard.get(shardId);
            if (engine != null) {
                liveRows += engine.meter().getLiveRowCount();
                pendingRows += engine.pendingRowCount().getAsInt();
                cancelledPostings += engine.meter().getCancelledPostingCount();
                allocatedRows += engine.meter().getAllocatedRowCount();
                requests += engine.retainedRequestCount().getAsInt();
            }
        }
        liveRowCount = liveRows;
        pendingRowCount = pendingRows;
        cancelledPostingCount = cancelledPostings;
        allocatedRowCount = allocatedRows;
        if (requests < requestLimit) {
            allowedCountsByAccountId.clear();
        }
        excessRequestCount = allowedCountsByAccountId.isEmpty() ? 0 : countExcessRequests();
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

    /**
     * Checks one more row of the account in {@code table}, against a limit that is raised by {@code extraRowCount},
     * which only pending requests get.
     */
    public Verdict checkRow(int accountId, RowPool table, long extraRowCount) {
        // Against a raised limit, only the pending requests that a known target can explain are uncounted.
        long maxUncountedRowCount = extraRowCount > 0
                ? PENDING_ROWS_PER_TARGET * Math.clamp(liveRowCount - pendingRowCount, 0, rowLimit)
                : UNCOUNTED_PENDING_FACTOR * rowLimit;
        long uncountedRowCount = Math.min(pendingRowCount + cancelledPostingCount, maxUncountedRowCount);
        long raisedLimit = rowLimit + extraRowCount;
        boolean tableHasRoom = table.getFreeCount() > 0
                || isSmall(table)
                || mayAllocateRow(accountId, extraRowCount + uncountedRowCount);
        if (tableHasRoom && liveRowCount < raisedLimit - liveRowCount) {
            return Verdict.ADMITTED;
        }
        long accountRowCount = countAccountRows(accountId);
        if (accountRowCount < GUARANTEED_ROWS_PER_ACCOUNT) {
            return Verdict.ADMITTED;
        }
        if (accountRowCount >= raisedLimit - Math.max(accountRowCount, liveRowCount - uncountedRowCount)) {
            return Verdict.ACCOUNT_AT_LIMIT;
        }
        return tableHasRoom ? Verdict.ADMITTED : Verdict.NODE_AT_LIMIT;
    }

    /**
     * Returns false if the node retains its limit of requests, {@code engine} more than its even share, and the account
     * more than is left of the allowance. Cancels are never refused, so an account's excess does not count against the
     * others.
     */
    public boolean hasRoomForRequest(EngineMemory engine, int accountId) {
        if (retainedRequestCount < requestLimit
                || engine.retainedRequestCount().getAsInt() < requestLimit / enginesByShard.length()) {
            return true;
        }
        return countRequests(accountId) < computeFreeRequestCount();
    }

    /** Call for each request of any kind. */
    public void recordRequester(int accountId) {
        if (retainedRequestCount < requestLimit) {
            return;
        }
        long requestCount = countRequests(accountId);
        if (requestCount < computeFreeRequestCount()) {
            allowedCountsByAccountId.remove(accountId);
        } else {
            allowedCountsByAccountId.merge(accountId, requestCount, Math::min);
        }
    }

    /**
     * Omits the cancelled postings and their cancels, as far as an account needs that to replace all of its postings
     * once.
     */
    private long countAccountRows(int accountId) {
        long rowCount = sumAccountCounts(accountId, RowMeter::getAccountRowCount);
        long cancelledCount = sumAccountCounts(accountId, RowMeter::getAccountCancelledPostingCount);
        return Math.max(
                rowCount - (ROWS_PER_REPLACED_POSTING - 1) * cancelledCount, rowCount / ROWS_PER_REPLACED_POSTING);
    }

    private long computeFreeRequestCount() {
        return requestLimit + requestLimit / REQUEST_ALLOWANCE_DIVISOR - (retainedRequestCount - excessRequestCount);
    }

    private long countExcessRequests() {
        return allowedCountsByAccountId.entrySet().stream()
                .mapToLong(entry -> Math.max(0, countRequests(entry.getKey()) - entry.getValue()))
                .sum();
    }

    private long countRequests(int accountId) {
        return sumAccountCounts(accountId, RowMeter::getAccountRequestCount);
    }

    /** As with live rows, an account may have allocated as many as are left. */
    private boolean mayAllocateRow(int accountId, long extraRowCount) {
        long unallocatedRowCount = ALLOCATION_FACTOR * rowLimit + extraRowCount - allocatedRowCount;
        return allocatedRowCount < unallocatedRowCount
                || sumAccountCounts(accountId, RowMeter::getAccountAllocatedRowCount) < unallocatedRowCount;
    }

    private long sumAccountCounts(int accountId, AccountCounter counter) {
        long count = 0;
        for (int shardId = 0; shardId < enginesByShard.length(); shardId++) {
            EngineMemory engine = enginesByShard.get(shardId);
            count += engine == null ? 0 : counter.getCount(engine.meter(), accountId);
        }
        return count;
    }
}
