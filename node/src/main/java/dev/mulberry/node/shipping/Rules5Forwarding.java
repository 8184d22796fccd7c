package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The part of {@link CancelForwarder} for mass cancels of rules version 5, which a cluster runs until its last site is
 * upgraded. No copy of one may be logged ahead of its account's tombstones: a third site could import it without them.
 */
final class Rules5Forwarding {
    private final Set<Integer> accountIdsWithTombstones = new HashSet<>();

    /**
     * The accounts that stay in {@link #accountIdsWithTombstones} when the current scan of the pending cancels ends.
     */
    private final Set<Integer> rescannedAccountIds = new HashSet<>();

    /** Whether {@link #accountIdsWithTombstones} is complete. */
    private boolean hasAllCancels;

    void reset() {
        hasAllCancels = false;
    }

    void beginCancelScan() {
        rescannedAccountIds.clear();
    }

    void endCancelScan() {
        hasAllCancels = true;
        accountIdsWithTombstones.retainAll(rescannedAccountIds);
    }

    void recordTombstones(ShardEngine engine, List<PendingCancel> cancels) {
        for (PendingCancel cancel : cancels) {
            if (!engine.getShipping().hasPosting(cancel.accountId(), cancel.targetRequestId(), cancel.instrumentId())) {
                accountIdsWithTombstones.add(cancel.accountId());
                rescannedAccountIds.add(cancel.accountId());
            }
        }
    }

    /** Adds a MASS_CANCELLED event to {@code massCancels}, unless the first scan has yet to find it. */
    void addEvent(Event event, List<PendingMassCancel> massCancels) {
        if (hasAllCancels) {
            long acceptanceTimestamp =
                    event.getTimestamp() - TimeUnit.MILLISECONDS.toNanos(event.get(EventField.AGE_MILLIS));
            massCancels.add(new PendingMassCancel(
                    event.getAccountId(), event.getRequestId(), event.getInstrumentId(), acceptanceTimestamp));
        }
    }

    /** Marks the mass cancels that may follow a tombstone. Until that is known, it leaves them to a later scan. */
    void markTombstones(List<PendingMassCancel> massCancels) {
        massCancels.removeIf(massCancel -> massCancel.isOfRules5() && !hasAllCancels);
        massCancels.replaceAll(massCancel -> massCancel.withFollowsTombstone(
                massCancel.isOfRules5() && accountIdsWithTombstones.contains(massCancel.accountId())));
    }
}
