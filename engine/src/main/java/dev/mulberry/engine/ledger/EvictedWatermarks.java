package dev.mulberry.engine.ledger;

import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.protocol.Protocol;
import java.util.concurrent.TimeUnit;

/**
 * The cancel watermarks of evicted {@link CancelScopes} in this site's log. The replacement of a covered order may
 * still be on its way.
 */
final class EvictedWatermarks {
    /** Two request timeouts of the client library: one for the cancel, and one for the replacement. */
    private static final long MAX_REPLACEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final int ENTRIES_PER_BUCKET = 4;

    private final int capacity;
    private final RecentTable watermarks;

    /** The highest watermark that {@link #watermarks} has dropped. */
    private final Scalar droppedWatermark;

    EvictedWatermarks(StateStore store, int capacity) {
        this.capacity = capacity;
        watermarks = new RecentTable(store, "evictedCutoffs.cutoffs", capacity, ENTRIES_PER_BUCKET);
        droppedWatermark = store.createScalar("evictedCutoffs.droppedCutoff");
    }

    void addWatermark(int accountId, int instrumentId, long watermark) {
        if (watermarks.getCount() == capacity) {
            droppedWatermark.set(Math.max(droppedWatermark.get(), watermarks.getOldestValue()));
        }
        watermarks.append(
                accountId, instrumentId, Math.max(watermark, watermarks.find(accountId, instrumentId)), /* time= */ 0);
    }

    boolean mayCoverOrder(int accountId, int instrumentId, long timestamp, long wallNanos) {
        return timestamp < watermarks.find(accountId, instrumentId)
                || timestamp < watermarks.find(accountId, Protocol.ALL_INSTRUMENTS)
                || Math.max(timestamp, wallNanos - MAX_REPLACEMENT_DELAY_NANOS) < droppedWatermark.get();
    }
}
