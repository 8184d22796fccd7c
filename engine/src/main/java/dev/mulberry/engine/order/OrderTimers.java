package dev.mulberry.engine.order;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.matching.WaitingOrders.Phase;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaGranter;
import dev.mulberry.engine.policy.QuotaRequester;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.WorkBudget;

/** Sets the time of a waiting order's next attempt, within its quota wait and its account's pacing. */
final class OrderTimers {
    /** Resting orders poll on a common grid, so that they share entries. */
    static final long POLL_INTERVAL_NANOS = 250 * ShardClock.NANOS_PER_MILLI;

    private final ShardState state;
    private final ShardClock clock;
    private final WaitingOrders orders;
    private final Policies policies;
    private final QuotaRequester requester;
    private final AccountPacer pacer;

    OrderTimers(
            ShardState state, WaitingOrders orders, Policies policies, QuotaRequester requester, AccountPacer pacer) {
        this.state = state;
        clock = state.clock();
        this.orders = orders;
        this.policies = policies;
        this.requester = requester;
        this.pacer = pacer;
    }

    /**
     * Ends the competition of a resting order until its book changes. It {@code polls} if quota exists, because
     * whatever keeps it from that can end without such a change.
     */
    void restOrder(int row, boolean polls) {
        orders.setPhase(row, Phase.RESTED);
        orders.setFirstClaimIndex(row, 0);
        orders.resetClaimTimestamps(row);
        boolean isPolling = orders.getMinRetryNanos(row) != 0 && !orders.isGathering(row);
        if (!polls) {
            orders.resetRequestCount(row);
            orders.setTimer(row, WaitingOrders.NEVER);
        } else if (!isPolling || orders.getTimerNanos(row) > getWaitEndNanos(row)) {
            setPacedTimer(row, clock.computeNextTick(POLL_INTERVAL_NANOS));
            orders.setMinRetryNanos(row, Math.max(1, clock.getShardTimeNanos()));
        }
    }

    /** A resting order repeats an unanswered request ever more rarely, but only while its book does not change. */
    void setRetryTimer(int row, long timeNanos) {
        long delayNanos = setTimer(row, timeNanos);
        long minRetryNanos = requester.computePromptRetryNanos() + delayNanos;
        if (policies.hasContentionRules() && orders.isResting(row) && orders.getTimerNanos(row) > minRetryNanos) {
            orders.setMinRetryNanos(row, minRetryNanos);
        }
    }

    void suspendOrder(int row) {
        int accountId = orders.getAccountId(row);
        orders.setSuspended(row, true);
        orders.setTimer(row, clock.getShardTimeNanos() + pacer.getDelayNanos(accountId));
        extendDeadline(row, pacer.getDelayNanos(accountId));
        pacer.chargeRows(accountId, SearchLimit.LONG_WALK_ROWS);
    }

    /** Allows an attempt {@code delayNanos} from now. */
    void extendDeadline(int row, long delayNanos) {
        if (checksDeadlines()) {
            orders.raiseDeadline(row, clock.getElapsedNanos() + delayNanos);
        }
    }

    boolean checksDeadlines() {
        return state.controls().getRulesVersion() >= ShardClock.DEADLINE_RULES_VERSION;
    }

    /** Sets the timer of an order that competes for quota, and returns the delay that pacing has added. */
    long setTimer(int row, long timeNanos) {
        long delayNanos = setPacedTimer(row, timeNanos);
        if (state.controls().getRulesVersion() >= QuotaGranter.PRICED_WITHHOLDING_RULES_VERSION) {
            orders.markAwaitingQuota(row);
        }
        return delayNanos;
    }

    /** One posting can start the timers of any number of resting orders, so these are paced too. */
    private long setPacedTimer(int row, long timeNanos) {
        long delayNanos = 0;
        if (orders.isResting(row)) {
            delayNanos = pacer.getDelayNanos(orders.getAccountId(row));
            pacer.chargeRows(orders.getAccountId(row), WorkBudget.ROWS_PER_STEP);
        }
        orders.setTimer(row, Math.min(timeNanos, getWaitEndNanos(row)) + delayNanos);
        return delayNanos;
    }

    /** Returns the end of the order's quota wait. A resting order has one only while it awaits a better price. */
    long getWaitEndNanos(int row) {
        long protectionEndNanos = orders.getProtectionEndNanos(row);
        return protectionEndNanos != 0 ? protectionEndNanos : orders.getExpiryNanos(row);
    }
}
