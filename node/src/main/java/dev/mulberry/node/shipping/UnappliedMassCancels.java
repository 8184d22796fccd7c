package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.node.shard.Shard;
import java.util.LinkedHashMap;

/**
 * The early mass cancels that this leader has proposed and not yet applied. Both peers send each one, and send it again
 * at every scan, while the engine can refuse only those that it has applied. Without this set, a queue that is longer
 * than the scan interval would grow with each scan.
 */
final class UnappliedMassCancels {
    private final Shard shard;

    /** In the order of proposal: the value of {@link Shard#getProposedBytes} after each. */
    private final LinkedHashMap<PendingMassCancel, Long> proposedBytesByMassCancel = new LinkedHashMap<>();

    UnappliedMassCancels(Shard shard) {
        this.shard = shard;
    }

    boolean containsMassCancel(PendingMassCancel massCancel) {
        removeApplied();
        return proposedBytesByMassCancel.containsKey(massCancel);
    }

    /** Records {@code massCancel}, which is the last proposed command. */
    void addMassCancel(PendingMassCancel massCancel) {
        proposedBytesByMassCancel.put(massCancel, shard.getProposedBytes());
    }

    private void removeApplied() {
        while (!proposedBytesByMassCancel.isEmpty()
                && proposedBytesByMassCancel.firstEntry().getValue()
                        <= shard.getProposedBytes() - shard.getUnappliedBytes()) {
            proposedBytesByMassCancel.pollFirstEntry();
        }
    }

    /** Must follow the loss of leadership, after which an unapplied command may never commit. */
    void clear() {
        proposedBytesByMassCancel.clear();
    }
}
