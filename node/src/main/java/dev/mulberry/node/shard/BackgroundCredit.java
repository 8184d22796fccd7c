package dev.mulberry.node.shard;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.BackgroundWork;

/**
 * The rows of background work that one user in a shard's leader may start. A job cannot do such work itself, because
 * most of it is done when a command is applied. A job of the loop's {@link BackgroundScheduler} therefore pays for the
 * work in advance, and grants credit.
 *
 * <p>A grant also waits until all but the last few have been applied. A slow follower or disk, or a queue of orders,
 * thus slows the work, and an order waits behind a bounded amount of it. See journal/decisions/background-share.md.
 */
public final class BackgroundCredit {
    /** One slice of the scheduler. */
    public static final long GRANT_ROWS = BackgroundScheduler.SLICE_NANOS / BackgroundScheduler.NANOS_PER_ROW;

    /** The cost of a command or an imported event, besides the rows that the engine counts. */
    public static final int ROWS_PER_INPUT = WorkBudget.ROWS_PER_STEP + WorkBudget.ROWS_PER_EVENT;

    private static final int MAX_UNAPPLIED_GRANT_COUNT = 4;

    private final Shard shard;
    private final BackgroundWork work;
    private final Runnable grantListener;

    /** A ring: the value of {@link Shard#getProposedBytes} when each of the last grants had been spent. */
    private final long[] proposedBytesByGrant = new long[MAX_UNAPPLIED_GRANT_COUNT];

    private int ringIndex;
    private long balanceRows;
    private boolean isGrantPending;

    /** @param grantListener runs after each grant, possibly within {@link #requestCredit} */
    public BackgroundCredit(Shard shard, BackgroundWork work, Runnable grantListener) {
        this.shard = shard;
        this.work = work;
        this.grantListener = grantListener;
    }

    /** Returns whether a step may start. If not, call again after the listener has run or an entry has been applied. */
    public boolean requestCredit() {
        if (balanceRows <= 0 && !isGrantPending && isOldestGrantApplied()) {
            proposedBytesByGrant[ringIndex] = shard.getProposedBytes();
            ringIndex = (ringIndex + 1) % MAX_UNAPPLIED_GRANT_COUNT;
            isGrantPending = true;
            shard.getBackgroundScheduler().runOrAddJob(work.getOwnerId(), this::grantCredit);
        }
        return balanceRows > 0;
    }

    /** Records a step. The next grant also pays for what exceeds the balance. */
    public void spendRows(long rowCount) {
        balanceRows -= rowCount;
    }

    private boolean isOldestGrantApplied() {
        return shard.getProposedBytes() - shard.getUnappliedBytes()
                >= proposedBytesByGrant[(ringIndex + 1) % MAX_UNAPPLIED_GRANT_COUNT];
    }

    private void grantCredit() {
        double pressure = shard.getLoopContext().getBusyPressure();
        BackgroundScheduler scheduler = shard.getBackgroundScheduler();
        long costRows = BackgroundWork.computeCost(GRANT_ROWS - balanceRows, pressure);
        // An export only copies events, so its cost does not follow the engine's.
        scheduler.spendRows(
                work == BackgroundWork.BACKLOG_EXPORT
                        ? costRows
                        : scheduler.getEngineSpeed().scaleRows(costRows));
        balanceRows = GRANT_ROWS;
        isGrantPending = false;
        grantListener.run();
    }
}
