package dev.mulberry.node.runtime;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.engine.state.WorkBudget;
import java.util.concurrent.TimeUnit;

/**
 * Runs the work of one loop that no order waits for, such as replays, queries and sweeps. It takes one short slice of
 * each iteration, and in the long run a third of the loop's time. Owners of jobs share that time equally. See
 * journal/decisions/background-share.md.
 *
 * <p>A job costs its measured time, or {@link #NANOS_PER_ROW} for each row that it has spent if that is more. The rows
 * make the limits hold in virtual time, and the measurement makes them hold on a slow host. A job is never interrupted,
 * so one that has more than a slice of work must add its remainder as a new job.
 */
public final class BackgroundScheduler {
    public static final long NANOS_PER_ROW = 80;

    /** The most that one {@link #poll} adds to a short iteration, apart from the excess of its last job. */
    public static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** The inverse of the share of the loop's time. */
    static final int SHARE_DIVISOR = 3;

    /** While no job waits, unused time accumulates up to this amount. */
    static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    public static final long FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A longer measurement is a pause of the thread, for which later jobs must not wait. */
    private static final long MAX_MEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final FairScheduler scheduler = new FairScheduler();
    private final WorkBudget budget = scheduler.getBudget();
    private final EngineSpeed engineSpeed = new EngineSpeed();
    private final TimeSource timeSource;

    /** The time by which the share has paid for all work so far. No job starts before it. */
    private long paidUntilNanos = Long.MIN_VALUE;

    /**
     * The time from which the jobs that the previous slice left could have run, or {@link Loop#NO_DEADLINE} if it left
     * none.
     */
    private long readyNanos = Loop.NO_DEADLINE;

    /** The cost of the work since the previous {@link #poll} ended. */
    private long sliceCostNanos;

    private long failoverEndNanos = Long.MIN_VALUE;
    private boolean jobRunning;

    public BackgroundScheduler(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    public EngineSpeed getEngineSpeed() {
        return engineSpeed;
    }

    public boolean hasJobs() {
        return scheduler.hasJobs();
    }

    /**
     * Queues a job behind those of {@code ownerId}, which is an account id, or a negative number for work of the node
     * itself.
     */
    public void addJob(int ownerId, Runnable job) {
        scheduler.addJob(ownerId, job);
    }

    /** Like {@link #addJob}, but runs the job at once if no other waits and this iteration's slice has time left. */
    public void runOrAddJob(int ownerId, Runnable job) {
        boolean isFirst = !scheduler.hasJobs() && !jobRunning;
        scheduler.addJob(ownerId, job);
        long nowNanos = timeSource.getMonotonicNanos();
        if (isFirst && sliceCostNanos < SLICE_NANOS && nowNanos >= paidUntilNanos) {
            runNextJob(nowNanos);
        }
    }

    /**
     * Lets only the slices limit the jobs of the next {@link #FAILOVER_NANOS}, because a failed node's sessions wait
     * for their replays.
     */
    public void beginFailover() {
        paidUntilNanos = timeSource.getMonotonicNanos();
        failoverEndNanos = paidUntilNanos + FAILOVER_NANOS;
    }

    /**
     * Charges the running job. Outside a job, it charges background work that could not wait, and so delays later jobs.
     */
    public void spendRows(long rowCount) {
        if (jobRunning) {
            budget.spendRows(rowCount);
        } else {
            chargeTime(rowCount * NANOS_PER_ROW, timeSource.getMonotonicNanos());
        }
    }

    /**
     * Runs the rest of this iteration's slice, and returns the next deadline. After any job that is the present, so
     * that the loop sends the job's output. Call once per iteration, after the work that orders wait for.
     */
    public long poll() {
        long deadlineNanos = scheduler.hasJobs() ? runSlice() : Loop.NO_DEADLINE;
        sliceCostNanos = 0;
        return deadlineNanos;
    }

    private long runSlice() {
        long nowNanos = timeSource.getMonotonicNanos();
        if (nowNanos < paidUntilNanos) {
            return paidUntilNanos;
        }
        // With a fixed slice, the long iterations of a saturated loop would starve the jobs.
        long sliceNanos = Math.clamp((nowNanos - readyNanos) / SHARE_DIVISOR, SLICE_NANOS, MAX_MEASURED_NANOS);
        do {
            nowNanos = runNextJob(nowNanos);
        } while (scheduler.hasJobs() && sliceCostNanos < sliceNanos && nowNanos >= paidUntilNanos);
        readyNanos = scheduler.hasJobs() ? Math.max(nowNanos, paidUntilNanos) : Loop.NO_DEADLINE;
        return nowNanos;
    }

    /** Returns the time at which the job ended. */
    private long runNextJob(long startNanos) {
        budget.reset(0);
        jobRunning = true;
        try {
            scheduler.runNextJob();
        } finally {
            jobRunning = false;
        }
        long endNanos = timeSource.getMonotonicNanos();
        long measuredNanos = Math.min(endNanos - startNanos, MAX_MEASURED_NANOS);
        chargeTime(Math.max(budget.getSpentRowCount() * NANOS_PER_ROW, measuredNanos), endNanos);
        return endNanos;
    }

    private void chargeTime(long costNanos, long nowNanos) {
        sliceCostNanos += costNanos;
        if (nowNanos >= failoverEndNanos) {
            long creditStartNanos = Math.min(readyNanos, nowNanos - SHARE_DIVISOR * MAX_CREDIT_NANOS);
            paidUntilNanos = Math.max(paidUntilNanos, creditStartNanos) + SHARE_DIVISOR * costNanos;
        }
    }
}
