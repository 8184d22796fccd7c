package dev.mulberry.node.feed;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.runtime.FairScheduler;
import dev.mulberry.node.runtime.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time that one shard loop spends on queries and replays, over all its shards, to roughly a third. A step that
 * overdraws the budget of its period is paid for by the following periods.
 */
final class ReadScheduler {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final int ROWS_PER_PERIOD = 4096;

    private final FairScheduler scheduler = new FairScheduler();
    private final WorkBudget budget = scheduler.getBudget();
    private long period;

    void addJob(int accountId, Runnable job) {
        scheduler.addJob(accountId, job);
    }

    void spendRows(long rowCount) {
        budget.spendRows(rowCount);
    }

    /** Runs the jobs that the budget allows, and returns the next deadline. */
    long poll(long nowNanos) {
        if (!scheduler.hasJobs()) {
            return Loop.NO_DEADLINE;
        }
        long elapsedPeriodCount = nowNanos / PERIOD_NANOS - period;
        if (elapsedPeriodCount > 0) {
            long overdrawnRowCount = budget.getSpentRowCount() - elapsedPeriodCount * ROWS_PER_PERIOD;
            period += elapsedPeriodCount;
            budget.reset(ROWS_PER_PERIOD);
            budget.spendRows(Math.max(0, overdrawnRowCount));
        }
        scheduler.runJobs();
        return scheduler.hasJobs() ? (period + 1) * PERIOD_NANOS : Loop.NO_DEADLINE;
    }
}
