package dev.mulberry.engine.legacy;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.RowQueue;

/**
 * The columns of a deferred cancel that tell how long it has waited. Only mass cancels of rules versions 4 and 5 use
 * that.
 */
public final class DeferralAges {
    public static final int COLUMN_COUNT = 5;

    /** Under earlier rules a deferred mass cancel dates from its event. */
    static final int FIRST_RULES_VERSION = 5;

    private static final int AGE_MILLIS = 0;

    /** The hybrid time of the acceptance. Without a valid clock, it is that of the last event. */
    private static final int ACCEPTANCE_TIMESTAMP = 1;

    private static final int ACCEPTANCE_SHARD_NANOS = 2;

    /** Which clock measures the deferral. It is 0 before {@link #FIRST_RULES_VERSION}. */
    private static final int DEFERRAL_CLOCK = 3;

    /** An upper bound of the time of the acceptance, or {@code UNSTAMPED}. */
    private static final int LATEST_ACCEPTANCE_NANOS = 4;

    private static final int HYBRID_CLOCK = 1;
    private static final int SHARD_CLOCK = 2;

    /** Over a millisecond, so that a monotonic clock that runs 0.1% fast overstates no age. */
    private static final long SHARD_NANOS_PER_AGE_MILLI = 1_001_000;

    private final ShardClock clock;
    private final Controls controls;
    private final RowQueue queue;
    private final int firstColumn;

    public DeferralAges(ShardState state, RowQueue queue, int firstColumn) {
        clock = state.clock();
        controls = state.controls();
        this.queue = queue;
        this.firstColumn = firstColumn;
    }

    /** Records that this site accepts the cancel in {@code row} now, with {@code ageMillis}. */
    public void recordLocalAcceptance(int row, long ageMillis) {
        setCell(row, AGE_MILLIS, ageMillis);
        if (controls.getRulesVersion() >= FIRST_RULES_VERSION) {
            setCell(row, ACCEPTANCE_TIMESTAMP, readHybridTime(clock));
            setCell(row, LATEST_ACCEPTANCE_NANOS, clock.getLatestTimeNanos());
            setCell(row, ACCEPTANCE_SHARD_NANOS, clock.getShardTimeNanos());
            setCell(
                    row,
                    DEFERRAL_CLOCK,
                    clock.getWallNanos() == HybridTimestamp.UNSTAMPED ? SHARD_CLOCK : HYBRID_CLOCK);
        }
    }

    void recordRemoteAcceptance(int row, long acceptanceTimestamp) {
        setCell(row, ACCEPTANCE_TIMESTAMP, acceptanceTimestamp);
        setCell(row, DEFERRAL_CLOCK, HYBRID_CLOCK);
    }

    /** Returns the age of the cancel in {@code row}, its deferral included. */
    public long computeAgeMillis(int row) {
        long deferralMillis = computeDeferralMillis(row);
        return Math.min(getCell(row, AGE_MILLIS), Long.MAX_VALUE - deferralMillis) + deferralMillis;
    }

    static long readHybridTime(ShardClock clock) {
        return Math.max(clock.getLastTimestamp(), clock.getWallNanos());
    }

    /**
     * Never exceeds the advance of hybrid time, which stands still after clocks were set back. A higher age would spare
     * earlier postings.
     */
    private long computeDeferralMillis(int row) {
        boolean precedesUpgrade = getCell(row, DEFERRAL_CLOCK) == 0;
        if (precedesUpgrade && clock.getUpgradeTimestamp() == 0) {
            return 0;
        }
        long startTimestamp = precedesUpgrade ? clock.getUpgradeTimestamp() : getCell(row, ACCEPTANCE_TIMESTAMP);
        long startShardNanos = precedesUpgrade ? clock.getUpgradeShardNanos() : getCell(row, ACCEPTANCE_SHARD_NANOS);
        long hybridMillis = Math.max(0, readHybridTime(clock) - startTimestamp) / ShardClock.NANOS_PER_MILLI;
        long shardMillis = (clock.getShardTimeNanos() - startShardNanos) / SHARD_NANOS_PER_AGE_MILLI;
        // Unlike shard time, this includes the time without a leader.
        long latestNanos = getCell(row, LATEST_ACCEPTANCE_NANOS);
        long wallMillis = latestNanos == HybridTimestamp.UNSTAMPED
                ? 0
                : (clock.getWallNanos() - latestNanos) / ShardClock.NANOS_PER_MILLI;
        return getCell(row, DEFERRAL_CLOCK) == HYBRID_CLOCK
                ? hybridMillis
                : Math.min(hybridMillis, Math.max(shardMillis, wallMillis));
    }

    private long getCell(int row, int column) {
        return queue.get(row, firstColumn + column);
    }

    private void setCell(int row, int column, long value) {
        queue.set(row, firstColumn + column, value);
    }
}
