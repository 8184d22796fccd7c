package dev.mulberry.engine.order;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.Table;

/**
 * Limits the rate at which one account's orders spend the work budget on long searches and timers. Each account has a
 * virtual clock that its work advances. While that clock is ahead, the account's further work is scheduled later, so
 * other accounts' goes first.
 */
final class AccountPacer {
    /** A row takes about 80 ns, so an account gets about a sixth of a thread. */
    private static final long NANOS_PER_ROW = 500;

    private static final long MAX_BURST_NANOS = 2 * ShardClock.NANOS_PER_MILLI;

    private final ShardClock clock;
    private final Table virtualNanos;

    /** Saves reading an account's row while no clock is ahead. */
    private long maxVirtualNanos;

    AccountPacer(ShardState state) {
        clock = state.clock();
        virtualNanos = state.store().createTable("accountPacer.virtualNanos", 1);
        state.store()
                .addScalar("accountPacer.maxVirtualNanos", () -> maxVirtualNanos, value -> maxVirtualNanos = value);
    }

    boolean isThrottled(int accountId) {
        long limitNanos = clock.getShardTimeNanos() + MAX_BURST_NANOS;
        return maxVirtualNanos > limitNanos && virtualNanos.get(accountId, 0) > limitNanos;
    }

    /** Returns how far the account's clock is ahead, in whole milliseconds so that timers share entries. */
    long getDelayNanos(int accountId) {
        long delayNanos = Math.max(0, virtualNanos.get(accountId, 0) - clock.getShardTimeNanos());
        return delayNanos - delayNanos % ShardClock.NANOS_PER_MILLI;
    }

    /**
     * Advances the account's clock by {@code rowCount} rows. A negative count returns rows that were charged in
     * advance.
     */
    void chargeRows(int accountId, long rowCount) {
        long nanos = Math.max(virtualNanos.get(accountId, 0), clock.getShardTimeNanos()) + rowCount * NANOS_PER_ROW;
        virtualNanos.set(accountId, 0, nanos);
        maxVirtualNanos = Math.max(maxVirtualNanos, nanos);
    }
}
