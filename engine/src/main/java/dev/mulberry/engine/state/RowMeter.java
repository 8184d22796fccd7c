package dev.mulberry.engine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Counts the rows and the retained requests that accounts hold in one engine. It is not replicated state, and no result
 * may depend on it.
 *
 * <p>Any thread may read the counts. They are not synchronized, so a reader may see slightly old values.
 */
public final class RowMeter {
    /** A released row keeps this fraction of its memory, in hash buckets and side tables. */
    private static final int RELEASED_ROW_DIVISOR = 32;

    private record MeteredPool(RowPool pool, IntUnaryOperator accountIdByRow) {}

    private final List<MeteredPool> pools = new ArrayList<>();
    private final AccountCounts rowCounts = new AccountCounts();
    private final AccountCounts cancelledCounts = new AccountCounts();
    private final AccountCounts peakRowCounts = new AccountCounts();
    private final AccountCounts requestCounts = new AccountCounts();

    private Runnable restoreListener = () -> {};
    private int cancelledPostingCount;

    RowMeter() {}

    /** Includes {@code pool}, whose owner calls {@link #addRows} for each row that it allocates or frees. */
    public void addPool(RowPool pool, IntUnaryOperator accountIdByRow) {
        pools.add(new MeteredPool(pool, accountIdByRow));
    }

    public void addRows(int accountId, int delta) {
        int rowCount = rowCounts.addCount(accountId, delta);
        peakRowCounts.addCount(accountId, Math.max(0, rowCount - peakRowCounts.getCount(accountId)));
    }

    /** Counts postings that keep their rows until a pending cancel is final. */
    public void addCancelledPostings(int accountId, int delta) {
        cancelledCounts.addCount(accountId, delta);
        cancelledPostingCount += delta;
    }

    /** Sets what calls {@link #addCancelledPostings} for the rows that a snapshot has restored. */
    public void setRestoreListener(Runnable listener) {
        restoreListener = listener;
    }

    public int getCancelledPostingCount() {
        return cancelledPostingCount;
    }

    public int getAccountCancelledPostingCount(int accountId) {
        return cancelledCounts.getCount(accountId);
    }

    public void addRequests(int accountId, int delta) {
        requestCounts.addCount(accountId, delta);
    }

    /** Loads the request counts of the first {@code count} accounts, with overlapping misses. */
    public void loadRequestCounts(int[] accountIds, int count, CacheLineLoader loader) {
        loader.consumeValue(requestCounts.sumCounts(accountIds, count));
    }

    /** Counts the rows that a snapshot has restored. */
    public void countRestoredRows() {
        restoreListener.run();
        for (MeteredPool metered : pools) {
            for (int row = 1; row <= metered.pool().getLastRow(); row++) {
                if (metered.pool().isLive(row)) {
                    addRows(metered.accountIdByRow().applyAsInt(row), 1);
                }
            }
        }
    }

    public int getAccountRowCount(int accountId) {
        return rowCounts.getCount(accountId);
    }

    /** Returns the account's rows, plus the free ones that it may have left behind since this engine was created. */
    public int getAccountAllocatedRowCount(int accountId) {
        int peakRowCount = peakRowCounts.getCount(accountId);
        return peakRowCount == 0
                ? 0
                : Math.min(peakRowCount, getAccountRowCount(accountId) + getAllocatedRowCount() - getLiveRowCount());
    }

    public int getAccountRequestCount(int accountId) {
        return requestCounts.getCount(accountId);
    }

    public int getLiveRowCount() {
        int count = 0;
        for (int index = 0; index < pools.size(); index++) {
            count += pools.get(index).pool().getCount();
        }
        return count;
    }

    /** Includes the free rows, which a pool keeps for reuse. */
    public int getAllocatedRowCount() {
        int count = 0;
        for (int index = 0; index < pools.size(); index++) {
            RowPool pool = pools.get(index).pool();
            int residentCount = pool.getCount() + pool.getFreeCount();
            count += residentCount + (pool.getLastRow() - residentCount) / RELEASED_ROW_DIVISOR;
        }
        return count;
    }
}
