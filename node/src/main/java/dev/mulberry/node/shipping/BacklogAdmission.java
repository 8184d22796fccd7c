package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.BackgroundWork;
import dev.mulberry.node.shard.BackgroundCredit;
import dev.mulberry.node.shard.Shard;
import java.util.function.BooleanSupplier;

/**
 * Gives the backlogs of one shard the loop's background share, behind the early cancels that may name their postings.
 */
final class BacklogAdmission {

    private final CatchUpSpeed speed = new CatchUpSpeed();
    private final BackgroundCredit credit;
    private final BooleanSupplier hasQueuedCancels;
    private long rowsPerEvent;

    BacklogAdmission(Shard shard, BooleanSupplier hasQueuedCancels, Runnable grantListener) {
        this.hasQueuedCancels = hasQueuedCancels;
        credit = new BackgroundCredit(shard, BackgroundWork.BACKLOG_IMPORT, () -> {
            speed.endWait(shard.getLoopContext().getTimeSource().getMonotonicNanos());
            rowsPerEvent = computeRowsPerEvent(shard);
            grantListener.run();
        });
    }

    CatchUpSpeed getSpeed() {
        return speed;
    }

    boolean isHeldByCancels() {
        return hasQueuedCancels.getAsBoolean();
    }

    /** Returns whether the share has time for one more event, and if so charges for it. */
    boolean tryAcquireEvent(long nowNanos) {
        if (!credit.requestCredit()) {
            speed.beginWait(nowNanos);
            return false;
        }
        credit.spendRows(rowsPerEvent);
        return true;
    }

    /**
     * The followers apply each event too. That takes idle time on an idle site, but the time of the loops on a busy
     * one, and each loop follows as much of the other leaders' backlogs as they do of its own.
     */
    private static long computeRowsPerEvent(Shard shard) {
        int followerCount = shard.getNodeContext().getTopology().getReplicaCount() - 1;
        double pressure = shard.getLoopContext().getBusyPressure();
        return Math.round(BackgroundCredit.ROWS_PER_INPUT * (1 + followerCount * pressure));
    }
}
