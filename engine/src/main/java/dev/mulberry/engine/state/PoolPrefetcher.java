package dev.mulberry.engine.state;

import java.util.Arrays;

/**
 * Loads the next free row of each pool that is in frequent use, which is about a fifth of an engine's pools. It changes
 * no state.
 */
public final class PoolPrefetcher {
    private static final int CALLS_PER_SELECTION = 256;

    /** A pool is selected if it allocated this many rows since the previous selection. */
    private static final int MIN_ALLOCATION_COUNT = CALLS_PER_SELECTION / 4;

    /** The first {@link #selectedCount} are selected. */
    private RowPool[] pools = {};

    private int selectedCount;
    private int callCount;

    PoolPrefetcher() {}

    /** The loop also loads the pools' objects, with overlapping misses. */
    public void addFreeRows(CacheLineLoader loader) {
        if (++callCount % CALLS_PER_SELECTION == 0) {
            selectPools();
        }
        for (int index = 0; index < selectedCount; index++) {
            loader.addLine(pools[index].getFreeRowAddress());
        }
    }

    void addPool(RowPool pool) {
        pools = Arrays.copyOf(pools, pools.length + 1);
        pools[pools.length - 1] = pool;
    }

    private void selectPools() {
        selectedCount = 0;
        for (int index = 0; index < pools.length; index++) {
            RowPool pool = pools[index];
            if (pool.takeAllocationCount() >= MIN_ALLOCATION_COUNT) {
                pools[index] = pools[selectedCount];
                pools[selectedCount++] = pool;
            }
        }
    }
}
