package dev.mulberry.engine.ledger;

import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;
import java.util.concurrent.TimeUnit;

/**
 * The cancel watermarks of evicted {@link CancelScopes} in this site's log. The replacement of a covered order may
 * still be on its way.
 */
final class EvictedCutoffs {
    /** Two request timeouts of the client library: one for the cancel, and one for the replacement. */
    private static final long MAX_REPLACEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final int ENTRIES_PER_BUCKET = 4;

    private final int capacity;
    private final RecentTable cutoffs;

    /** The highest cut-off that {@link #cutoffs} has dropped. */
    private final Scalar droppedCutoff;

    EvictedCutoffs(StateStore store, int capacity) {
        this.capacity = capacity;
        cutoffs = new RecentTable(store, "evictedCutoffs.cutoffs", capacity, ENTRIES_PER_BUCKET);
        droppedCutoff = store.createScalar("evictedCutoffs.droppedCutoff");
    }

    void addCutoff(int accountId, int instrumentId, long cutoff) {
        if (cutoffs.getCount() == capacity) {
            droppedCutoff.set(Math.max(droppedCutoff.get(), cutoffs.getOldestValue()));
        }
        cutoffs.append(accountId, instrumentId, Math.max(cutoff, cutoffs.find(accountId, instrumentId)), /* time= */ 0);
    }

    boolean mayCoverOrder(int accountId, int instrumentId, long timestamp, long wallNanos) {
        return timestamp < cutoffs.find(accountId, instrumentId)
                || Math.max(timestamp, wallNanos - MAX_REPLACEMENT_DELAY_NANOS) < droppedCutoff.get();
    }
}
