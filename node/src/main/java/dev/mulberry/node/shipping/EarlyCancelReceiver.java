package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.node.intake.DiskReserveGuard;
import dev.mulberry.node.runtime.BackgroundWork;
import dev.mulberry.node.shard.BackgroundCredit;
import dev.mulberry.node.shard.Shard;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Proposes what the other sites' {@link CancelForwarder}s send to one leadership, each cancel once. New cancels and
 * mass cancels are proposed on arrival. Those of a scan, which can be a million after a partition, wait for the loop's
 * background share, and the backlog waits behind them. A message is acknowledged when its cancels are proposed: a
 * sender starts over with the next leader.
 */
final class EarlyCancelReceiver {
    /** The engine's rows for a command with two events, and for the imports of those at the other sites. */
    private static final int ROWS_PER_CANCEL = 24;

    /**
     * Four times the windows of both peers. Only release 0.6.0 can exceed it, and that sends a dropped cancel again
     * after 5 s.
     */
    private static final int MAX_QUEUED_BATCH_COUNT = 8 * CancelForwarder.MAX_UNACKNOWLEDGED_COUNT;

    private record QueuedBatch(int source, EarlyCancelBatch batch) {}

    private final ArrayDeque<QueuedBatch> queue = new ArrayDeque<>();
    private final Shard shard;
    private final ShippingSender sender;
    private final CommandWriter commands;
    private final DiskReserveGuard diskGuard;
    private final BackgroundCredit credit;
    private final UnappliedCommands<PendingCancel> unappliedCancels;
    private final UnappliedCommands<PendingMassCancel> unappliedMassCancels;
    private final LongAdder proposalCounter;

    EarlyCancelReceiver(Shard shard, ShippingSender sender, CommandWriter commands, DiskReserveGuard diskGuard) {
        this.shard = shard;
        this.sender = sender;
        this.commands = commands;
        this.diskGuard = diskGuard;
        credit = new BackgroundCredit(shard, BackgroundWork.EARLY_CANCELS, shard::requestPoll);
        unappliedCancels = new UnappliedCommands<>(shard);
        unappliedMassCancels = new UnappliedCommands<>(shard);
        proposalCounter = shard.getNodeContext().getCounters().getCounter("shipping_early_cancels");
    }

    void onCancels(int source, EarlyCancelBatch batch) {
        if (!batch.isFromScan()) {
            proposeBatch(source, batch);
        } else if (batch.sequence() != EarlyCancelBatch.NO_SEQUENCE) {
            queueBatch(source, batch);
        } else {
            // Release 0.6.0 repeats every pending cancel, and would fill the queue with those that have been applied.
            List<PendingCancel> neededCancels =
                    batch.cancels().stream().filter(this::needsCancel).toList();
            if (!neededCancels.isEmpty()) {
                queueBatch(source, new EarlyCancelBatch(batch.sequence(), /* isFromScan= */ true, neededCancels));
            }
        }
    }

    void onMassCancel(PendingMassCancel massCancel) {
        if (shard.getEngine().getShipping().needsEarlyMassCancel(massCancel)
                && !unappliedMassCancels.containsCommand(massCancel)
                && diskGuard.admitEarlyMassCancel(massCancel.accountId(), massCancel.instrumentId())) {
            proposeCommand(commands.writeEarlyMassCancel(massCancel));
            unappliedMassCancels.addCommand(massCancel);
        }
    }

    boolean hasQueuedCancels() {
        return !queue.isEmpty();
    }

    /** Returns whether {@link #proposeQueuedCancels} has work. Call after entries have been applied. */
    boolean canProposeQueuedCancels() {
        return hasQueuedCancels() && credit.requestCredit();
    }

    void proposeQueuedCancels() {
        while (canProposeQueuedCancels()) {
            QueuedBatch queued = queue.remove();
            int proposedCount = proposeBatch(queued.source(), queued.batch());
            credit.spendRows(queued.batch().cancels().size() + (long) ROWS_PER_CANCEL * proposedCount);
        }
    }

    private void queueBatch(int source, EarlyCancelBatch batch) {
        if (queue.size() < MAX_QUEUED_BATCH_COUNT) {
            queue.add(new QueuedBatch(source, batch));
        }
    }

    /** Returns the number of cancels that were needed. */
    private int proposeBatch(int source, EarlyCancelBatch batch) {
        int proposedCount = 0;
        for (PendingCancel cancel : batch.cancels()) {
            if (needsCancel(cancel)) {
                proposeCommand(commands.writeEarlyCancel(
                        cancel.accountId(), cancel.requestId(), cancel.instrumentId(), cancel.targetRequestId()));
                unappliedCancels.addCommand(cancel);
                proposedCount++;
            }
        }
        if (batch.sequence() != EarlyCancelBatch.NO_SEQUENCE) {
            sender.sendCancelAcknowledgement(source, batch);
        }
        return proposedCount;
    }

    private boolean needsCancel(PendingCancel cancel) {
        return shard.getEngine()
                        .getShipping()
                        .needsEarlyCancel(cancel.accountId(), cancel.targetRequestId(), cancel.instrumentId())
                && !unappliedCancels.containsCommand(cancel);
    }

    private void proposeCommand(int length) {
        proposalCounter.increment();
        shard.propose(commands.getBuffer(), 0, length);
    }
}
