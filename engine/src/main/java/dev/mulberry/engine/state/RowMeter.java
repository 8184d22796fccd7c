package dev.mulberry.engine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.BitUtil;

/**
 * Counts the rows that accounts hold in one engine. It is not replicated state, and no result may depend on it.
 *
 * <p>Any thread may read the counts. They are not synchronized, so a reader may see slightly old values.
 */
public final class RowMeter {
    /** Accounts whose ids are equal in these bits share a count, which bounds the array. */
    private static final int ACCOUNT_MASK = (1 << 16) - 1;

    private record MeteredPool(RowPool pool, IntUnaryOperator accountIdByRow) {}

    private final List<MeteredPool> pools = new ArrayList<>();
    private volatile int[] rowCountsByAccount = {};

    RowMeter() {}

    /** Includes {@code pool}, whose owner calls {@link #addRows} for each row that it allocates or frees. */
    public void addPool(RowPool pool, IntUnaryOperator accountIdByRow) {
        pools.add(new MeteredPool(pool, accountIdByRow));
    }

    public void addRows(int accountId, int delta) {
        int slot = accountId & ACCOUNT_MASK;
        int[] counts = rowCountsByAccount;
        if (slot >= counts.length) {
            counts = Arrays.copyOf(counts, BitUtil.findNextPositivePowerOfTwo(slot + 1));
            rowCountsByAccount = counts;
        }
        counts[slot] += delta;
    }

    /** Counts the rows that a snapshot has restored. */
    public void countRestoredRows() {
        for (MeteredPool metered : pools) {
            for (int row = 1; row <= metered.pool().getLastRow(); row++) {
                if (metered.pool().isLive(row)) {
                    addRows(metered.accountIdByRow().applyAsInt(row), 1);
                }
            }
        }
    }

    public int getAccountRowCount(int accountId) {
        int[] counts = rowCountsByAccount;
        return (accountId & ACCOUNT_MASK) < counts.length ? counts[accountId & ACCOUNT_MASK] : 0;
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
            count += pools.get(index).pool().getLastRow();
        }
        return count;
    }
}
