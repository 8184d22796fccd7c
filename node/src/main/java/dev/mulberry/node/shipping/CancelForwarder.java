package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lets cancels overtake a backlog. While another site is behind, it is sent every pending cancel and mass cancel that
 * it has not acknowledged, outside the log and on the live connection, and cancels the targets at once. That is always
 * safe, and a lost message costs only time, since the cancel itself follows in the log.
 *
 * <p>The receiver logs a mass cancel as its own. That event acknowledges it, so that later scans omit it.
 */
final class CancelForwarder {
    private static final int SCAN_STEP_ROWS = 256;

    /** A scope usually yields one mass cancel, and at most 64 and an account withdrawal. */
    private static final int SCAN_STEP_SCOPES = 28;

    private static final long RESCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Rules5Forwarding rules5Forwarding = new Rules5Forwarding();
    private final Shard shard;
    private final ShippingSender sender;
    private final SiteLink link;
    private final List<PendingCancel> unsentCancels = new ArrayList<>();
    private final List<PendingMassCancel> unsentMassCancels = new ArrayList<>();

    private boolean isActive;

    /** A scan visits the pending cancels, and then the scopes of mass cancels. */
    private boolean isScanningScopes;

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
            rules5Forwarding.reset();
            nextScanNanos = 0;
        }
        isActive = isReceiverBehind;
    }

    /** Returns whether {@link #onCancelEvent} takes events of {@code type}. */
    static boolean isCancel(EventType type) {
        return type == EventType.CANCEL_PENDING
                || type == EventType.MASS_CANCEL_APPLIED
                || type == EventType.ACCOUNT_WITHDRAWN
                || type == EventType.MASS_CANCELLED;
    }

    /** Sends a local or imported event ahead. The receiver logs its own copy, and so relays it to the third site. */
    void onCancelEvent(int origin, Event event) {
        if (!isActive || origin == link.getSite()) {
            return;
        }
        int accountId = event.getAccountId();
        long requestId = event.getRequestId();
        int instrumentId = event.getInstrumentId();
        switch (event.getType()) {
            case CANCEL_PENDING ->
                unsentCancels.add(new PendingCancel(accountId, requestId, instrumentId, event.getTargetRequestId()));
            case MASS_CANCEL_APPLIED -> {
                if (PendingMassCancel.maySendAhead(requestId)) {
                    unsentMassCancels.add(PendingMassCancel.createApplied(
                            accountId, requestId, instrumentId, event.get(EventField.SENDER_ID)));
                }
            }
            case ACCOUNT_WITHDRAWN ->
                unsentMassCancels.add(PendingMassCancel.createAccountWithdrawal(
                        accountId, event.get(EventField.getTimestampField(link.getSite()))));
            case MASS_CANCELLED -> rules5Forwarding.addEvent(event, unsentMassCancels);
            default -> throw new IllegalArgumentException("not a cancel: " + event);
        }
        if (Math.max(unsentCancels.size(), unsentMassCancels.size()) >= SCAN_STEP_ROWS) {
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
                rules5Forwarding.beginCancelScan();
            }
            scanCursor =
                    shard.getEngine().scanPendingCancels(link.getSite(), scanCursor, SCAN_STEP_ROWS, unsentCancels);
            isScanningScopes = scanCursor == 0;
            if (!isScanningScopes) {
                return;
            }
            rules5Forwarding.endCancelScan();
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
            rules5Forwarding.recordTombstones(shard.getEngine(), unsentCancels);
            sender.sendEarlyCancels(destination, unsentCancels);
            unsentCancels.clear();
        }
        unsentMassCancels.replaceAll(rules5Forwarding::markTombstones);
        if (!unsentMassCancels.isEmpty()) {
            sender.sendEarlyMassCancels(destination, unsentMassCancels);
            unsentMassCancels.clear();
        }
    }
}
