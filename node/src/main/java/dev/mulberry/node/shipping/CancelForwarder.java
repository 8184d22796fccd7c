package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.request.MassCancels;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets cancels overtake a backlog. While another site is behind, it is sent every pending cancel and mass cancel that it has not
 * acknowledged, outside the log and on the live connection, and cancels the targets at once. That is always safe,
 * and a lost message costs only time, since the cancel itself follows in the log.
 */
final class CancelForwarder {
    private static final int SCAN_STEP_ROWS = 256;

    /** A scope has up to eight mass cancels of clients, and an unsolicited one. */
    private static final int SCAN_STEP_SCOPES = SCAN_STEP_ROWS / 9;

    private static final long RESCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** No copy of a mass cancel may be logged ahead of its account's tombstones: a third site could import it without them. */
    private final Set<Integer> accountIdsWithTombstones = new HashSet<>();

    /** The accounts that stay in {@link #accountIdsWithTombstones} when the current scan of the pending cancels ends. */
    private final Set<Integer> rescannedAccountIds = new HashSet<>();

    private final Shard shard;
    private final ShippingSender sender;
    private final SiteLink link;
    private final List<PendingCancel> unsentCancels = new ArrayList<>();
    private final List<PendingMassCancel> unsentMassCancels = new ArrayList<>();

    private boolean isActive;

    /** A scan visits the pending cancels, and then the scopes of mass cancels. */
    private boolean isScanningScopes;

    /** Whether {@link #accountIdsWithTombstones} is complete. */
    private boolean hasAllCancels;

    private int scanCursor;
    private long nextScanNanos;

    CancelForwarder(Shard shard, ShippingSender sender, SiteLink link) {
        this.shard = shard;
        this.sender = sender;
        this.link = link;
    }

    /** Starts forwarding with a scan of all pending cancels, continues it, or stops it. */
    void setActive(boolean isReceiverBehind) {
        if (!isActive) {
            scanCursor = 0;
            isScanningScopes = false;
            hasAllCancels = false;
            nextScanNanos = 0;
        }
        isActive = isReceiverBehind;
    }

    void onCancelPending(int origin, Event event) {
        if (isActive && origin != link.getSite()) {
            unsentCancels.add(new PendingCancel(
                    event.getAccountId(), event.getRequestId(), event.getInstrumentId(), event.getTargetRequestId()));
            if (unsentCancels.size() >= SCAN_STEP_ROWS) {
                flushCancels();
            }
        }
    }

    void onMassCancelled(int origin, Event event) {
        if (isActive && hasAllCancels && origin != link.getSite()) {
            long acceptanceTimestamp =
                    event.getTimestamp() - TimeUnit.MILLISECONDS.toNanos(event.get(EventField.AGE_MILLIS));
            addMassCancel(new PendingMassCancel(
                    event.getAccountId(), event.getRequestId(), event.getInstrumentId(), acceptanceTimestamp));
        }
    }

    void onAccountWithdrawn(int origin, Event event) {
        if (isActive && origin != link.getSite()) {
            long cutoff = event.get(EventField.getTimestampField(link.getSite()));
            addMassCancel(new PendingMassCancel(
                    event.getAccountId(), MassCancels.UNSOLICITED, Protocol.ALL_INSTRUMENTS, cutoff - 1));
        }
    }

    private void addMassCancel(PendingMassCancel massCancel) {
        unsentMassCancels.add(massCancel);
        if (unsentMassCancels.size() >= SCAN_STEP_ROWS) {
            flushCancels();
        }
    }

    /** Returns whether some cancel that was pending when forwarding started has not been sent yet. */
    boolean isInFirstScan() {
        return isActive && nextScanNanos == 0;
    }

    boolean isScanDue(long nowNanos) {
        return isActive && nowNanos >= nextScanNanos;
    }

    void scanNextRows(long nowNanos) {
        if (!isScanningScopes) {
            if (scanCursor == 0) {
                rescannedAccountIds.clear();
            }
            scanCursor =
                    shard.getEngine().scanPendingCancels(link.getSite(), scanCursor, SCAN_STEP_ROWS, unsentCancels);
            isScanningScopes = scanCursor == 0;
            if (!isScanningScopes) {
                return;
            }
            hasAllCancels = true;
            accountIdsWithTombstones.retainAll(rescannedAccountIds);
        }
        scanCursor = shard.getEngine()
                .scanPendingMassCancels(link.getSite(), scanCursor, SCAN_STEP_SCOPES, unsentMassCancels);
        if (scanCursor == 0) {
            isScanningScopes = false;
            nextScanNanos = nowNanos + RESCAN_INTERVAL_NANOS;
        }
    }

    void flushCancels() {
        if (unsentCancels.isEmpty() && unsentMassCancels.isEmpty()) {
            return;
        }
        int destination = Address.ofShard(link.getLeaderNodeId(), shard.getShardId());
        if (!unsentCancels.isEmpty()) {
            unsentCancels.stream()
                    .filter(cancel -> !shard.getEngine()
                            .hasPosting(cancel.accountId(), cancel.targetRequestId(), cancel.instrumentId()))
                    .forEach(cancel -> {
                        accountIdsWithTombstones.add(cancel.accountId());
                        rescannedAccountIds.add(cancel.accountId());
                    });
            sender.sendEarlyCancels(destination, unsentCancels);
            unsentCancels.clear();
        }
        unsentMassCancels.replaceAll(massCancel ->
                massCancel.withFollowsTombstone(accountIdsWithTombstones.contains(massCancel.accountId())));
        if (!unsentMassCancels.isEmpty()) {
            sender.sendEarlyMassCancels(destination, unsentMassCancels);
            unsentMassCancels.clear();
        }
    }
}
