package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundWork;
import dev.mulberry.node.shard.BackgroundCredit;
import dev.mulberry.node.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lets cancels overtake a backlog. While another site is behind, it is sent every pending cancel and mass cancel that
 * it has not acknowledged, outside the log and on the live connection, and cancels the targets at once. That is always
 * safe, and a lost message costs only time, since the cancel itself follows in the log.
 *
 * <p>The pending cancels are scanned once, as fast as the {@link EarlyCancelReceiver} acknowledges them, and again only
 * after a loss. Release 0.6.0 acknowledges nothing, so until all sites are upgraded the scan has no window and is
 * repeated every 5 s.
 *
 * <p>The receiver logs a mass cancel as its own. That event acknowledges it, so that later scans omit it.
 */
final class CancelForwarder {
    /** The window of a scan, in messages. It lets a shard send 58,000 cancels a second at a round trip of 70 ms. */
    static final int MAX_UNACKNOWLEDGED_COUNT = 16;

    /** A cluster reaches this rules version only when every site acknowledges. */
    private static final int ACKNOWLEDGING_RULES_VERSION = 6;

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

    private final BackgroundCredit credit;
    private final CancelWindow scanWindow;
    private final CancelWindow liveWindow;
    private boolean isActive;
    private int requestedOriginMask;
    private boolean hasScannedCancels;
    private boolean hasScannedScopes;
    private boolean isCancelScanDue;
    private int cancelCursor;
    private int scopeCursor;
    private long nextCancelScanNanos;
    private long nextScopeScanNanos;

    CancelForwarder(Shard shard, ShippingSender sender, SiteLink link, Runnable pollRequester) {
        this.shard = shard;
        this.sender = sender;
        this.link = link;
        credit = new BackgroundCredit(shard, BackgroundWork.EARLY_CANCELS, pollRequester);
        scanWindow = new CancelWindow(getNowNanos());
        liveWindow = new CancelWindow(getNowNanos());
    }

    /** Starts forwarding with a scan of all pending cancels, continues it, or stops it. */
    void setActive(boolean isReceiverBehind) {
        if (isReceiverBehind && !isActive) {
            hasScannedCancels = false;
            hasScannedScopes = false;
            isCancelScanDue = true;
            cancelCursor = 0;
            scopeCursor = 0;
            nextCancelScanNanos = 0;
            nextScopeScanNanos = 0;
            scanWindow.clear();
            liveWindow.clear();
            rules5Forwarding.reset();
        }
        isActive = isReceiverBehind;
    }

    /**
     * Sets the logs that the receiver requests from this site. The new cancels of the others have not been sent ahead.
     */
    void setRequestedOrigins(int originMask) {
        isCancelScanDue |= (originMask & ~requestedOriginMask) != 0;
        requestedOriginMask = originMask;
    }

    void onAcknowledgement(long sequence, boolean isFromScan, long nowNanos) {
        (isFromScan ? scanWindow : liveWindow).onAcknowledgement(sequence, nowNanos);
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
        return isActive && !(hasScannedCancels && hasScannedScopes);
    }

    /**
     * Scans as far as the window and the background share allow. Must be called at least once per heartbeat interval.
     */
    void continueScans(long nowNanos) {
        if (!isActive) {
            return;
        }
        boolean isAcknowledged = shard.getEngine().getRulesVersion() >= ACKNOWLEDGING_RULES_VERSION;
        boolean hasScanLoss = scanWindow.takeLoss(nowNanos);
        boolean hasLiveLoss = liveWindow.takeLoss(nowNanos);
        isCancelScanDue |= hasScanLoss || hasLiveLoss || !isAcknowledged;
        while (true) {
            boolean canScanCancels = (cancelCursor != 0 || (isCancelScanDue && nowNanos >= nextCancelScanNanos))
                    && (!isAcknowledged || scanWindow.getUnacknowledgedCount() < MAX_UNACKNOWLEDGED_COUNT);
            if (!(canScanCancels || nowNanos >= nextScopeScanNanos) || !credit.requestCredit()) {
                return;
            }
            credit.spendRows(SCAN_STEP_ROWS);
            if (canScanCancels) {
                scanNextCancels(nowNanos);
            } else {
                scanNextScopes(nowNanos);
            }
        }
    }

    void flushCancels() {
        if (!unsentCancels.isEmpty()) {
            sendCancels(unsentCancels, /* isFromScan= */ false);
            unsentCancels.clear();
        }
        if (!unsentMassCancels.isEmpty()) {
            rules5Forwarding.markTombstones(unsentMassCancels);
            if (!unsentMassCancels.isEmpty()) {
                sender.sendEarlyMassCancels(getDestination(), unsentMassCancels);
                unsentMassCancels.clear();
            }
        }
    }

    private void scanNextCancels(long nowNanos) {
        if (cancelCursor == 0) {
            isCancelScanDue = false;
            rules5Forwarding.beginCancelScan();
        }
        List<PendingCancel> cancels = new ArrayList<>();
        cancelCursor = shard.getEngine()
                .getShipping()
                .scanPendingCancels(link.getSite(), cancelCursor, SCAN_STEP_ROWS, cancels);
        if (!cancels.isEmpty()) {
            sendCancels(cancels, /* isFromScan= */ true);
        }
        if (cancelCursor == 0) {
            rules5Forwarding.endCancelScan();
            hasScannedCancels = true;
            nextCancelScanNanos = nowNanos + RESCAN_INTERVAL_NANOS;
        }
    }

    private void scanNextScopes(long nowNanos) {
        scopeCursor = shard.getEngine()
                .getShipping()
                .scanPendingMassCancels(link.getSite(), scopeCursor, SCAN_STEP_SCOPES, unsentMassCancels);
        flushCancels();
        if (scopeCursor == 0) {
            hasScannedScopes = true;
            nextScopeScanNanos = nowNanos + RESCAN_INTERVAL_NANOS;
        }
    }

    private void sendCancels(List<PendingCancel> cancels, boolean isFromScan) {
        rules5Forwarding.recordTombstones(shard.getEngine(), cancels);
        long sequence = (isFromScan ? scanWindow : liveWindow).addMessage(getNowNanos());
        sender.sendEarlyCancels(getDestination(), new EarlyCancelBatch(sequence, isFromScan, cancels));
    }

    private int getDestination() {
        return Address.ofShard(link.getLeaderNodeId(), shard.getShardId());
    }

    private long getNowNanos() {
        return shard.getLoopContext().getTimeSource().getMonotonicNanos();
    }
}
