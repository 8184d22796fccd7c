package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.Urgency;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides when to send to one other site. Events wait for the next of the {@link ShippingTicks}, unless an order is
 * waiting for them to reach that site. A cancel waits only on a busy shard, where each would cost a write and an entry
 * at both peers.
 */
final class SiteExporter {
    private static final long LATENESS_PER_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Shard shard;
    private final SiteLink link;
    private final ShippingTicks ticks;
    private final int localSite;
    private final OutboundStream[] streamsByOrigin = new OutboundStream[NodeId.MAX_SITE_COUNT];
    private final ImportLag[] lagsByOrigin = new ImportLag[NodeId.MAX_SITE_COUNT];
    private final CancelForwarder cancelForwarder;
    private final DeferredMassCancelForwarder deferredForwarder;
    private long sendDeadlineNanos = Loop.NO_DEADLINE;
    private long quietFromNanos;
    private boolean hasUrgentEvent;
    private boolean hasCancel;

    SiteExporter(Shard shard, ShippingSender sender, SiteLink link, ShippingTicks ticks, Runnable pollRequester) {
        this.ticks = ticks;
        this.shard = shard;
        this.link = link;
        localSite = shard.getNodeContext().getSite();
        Arrays.setAll(streamsByOrigin, origin -> new OutboundStream(shard, sender, link, origin, pollRequester));
        Arrays.setAll(lagsByOrigin, _ -> new ImportLag());
        cancelForwarder = new CancelForwarder(shard, sender, link, pollRequester);
        deferredForwarder = new DeferredMassCancelForwarder(shard, sender, link);
    }

    /** Follows the requests in the link's latest heartbeat. */
    void applyRequests(boolean isNewSession) {
        ShardEngine engine = shard.getEngine();
        long nowNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos();
        boolean isReceiverBehind = false;
        int requestedOriginMask = 0;
        for (int origin = 0; origin < streamsByOrigin.length; origin++) {
            LogProgress request = link.getView(origin).log();
            streamsByOrigin[origin].applyRequest(request, isNewSession);
            boolean isOverdue =
                    lagsByOrigin[origin].checkOverdue(request.committedIndex(), engine.getLastIndex(origin), nowNanos);
            requestedOriginMask |= request.limitIndex() > 0 ? 1 << origin : 0;
            isReceiverBehind |= request.limitIndex() > 0 && (isOverdue || link.isBehind(engine, origin));
        }
        if (isNewSession) {
            // Starts a new scan, because the previous leader may have lost the cancels that it was sent.
            cancelForwarder.setActive(false);
            deferredForwarder.restartScan();
        }
        cancelForwarder.setActive(isReceiverBehind);
        cancelForwarder.setRequestedOrigins(requestedOriginMask);
        if (link.isRetired(engine)) {
            suspendSending();
        }
    }

    void suspendSending() {
        for (OutboundStream stream : streamsByOrigin) {
            stream.suspendSending();
        }
        cancelForwarder.setActive(false);
    }

    CancelForwarder getCancelForwarder() {
        return cancelForwarder;
    }

    boolean isArchiveMissing() {
        return hasStream(OutboundStream::isArchiveMissing);
    }

    boolean isDeliveryDelayed() {
        return hasStream(OutboundStream::isDeliveryDelayed);
    }

    /**
     * Returns whether events of {@code type} may have to be sent before the next tick, and so need {@link #onEvent}.
     */
    static boolean mayBeUrgent(EventType type) {
        return switch (type) {
            case REDUCTION_STARTED,
                    ORDER_QUEUED,
                    QUOTA_REQUESTED,
                    FIRM_QUOTA_REQUESTED,
                    FILLS_CLAIMED,
                    EARLIER_FILLS_CLAIMED,
                    TRANSFER,
                    RELEASE -> true;
            default -> CancelForwarder.isCancel(type);
        };
    }

    /** Takes an event that {@link #mayBeUrgent}, and returns whether it needs a poll. */
    boolean onEvent(int origin, Event event) {
        if (CancelForwarder.isCancel(event.getType())) {
            if (!isRequested(origin)) {
                return false;
            }
            hasCancel = true;
            cancelForwarder.onCancelEvent(origin, event);
            return true;
        }
        hasUrgentEvent |= isUrgent(event) && isRequested(origin);
        return hasUrgentEvent;
    }

    /** Returns whether new events will be sent at the deadline of the last poll, without another. */
    boolean isSendScheduled() {
        return sendDeadlineNanos != Loop.NO_DEADLINE;
    }

    /** @param confirmationIndex the last local event whose confirmation this site is asked for, or 0 */
    long poll(long confirmationIndex, long nowNanos) {
        cancelForwarder.continueScans(nowNanos);
        // The backlog waits, because it may start with the target of one of these cancels.
        if (cancelForwarder.isInFirstScan()) {
            cancelForwarder.flushCancels();
            return deferredForwarder.poll(nowNanos);
        }
        hasUrgentEvent |= hasCancel && nowNanos >= quietFromNanos;
        if (hasUrgentEvent || nowNanos >= sendDeadlineNanos) {
            // The answer to a batch between ticks would cost a write of its own.
            sendBatches(nowNanos >= sendDeadlineNanos ? confirmationIndex : 0, nowNanos);
            sendDeadlineNanos = hasSendableEvents() ? nowNanos : Loop.NO_DEADLINE;
        }
        cancelForwarder.flushCancels();
        if (sendDeadlineNanos == Loop.NO_DEADLINE && hasSendableEvents()) {
            sendDeadlineNanos = ticks.computeNextSendTick(nowNanos);
        }
        long deadlineNanos = Math.min(sendDeadlineNanos, deferredForwarder.poll(nowNanos));
        for (OutboundStream stream : streamsByOrigin) {
            deadlineNanos = Math.min(deadlineNanos, stream.pollBacklog(nowNanos));
        }
        return deadlineNanos;
    }

    private void sendBatches(long confirmationIndex, long nowNanos) {

        // A saturated loop polls rarely, and would fall behind at one batch per poll.
        long batchCount = 1 + Math.max(0, nowNanos - sendDeadlineNanos) / LATENESS_PER_BATCH_NANOS;
        Urgency urgency = hasUrgentEvent ? Urgency.IMPORT : Urgency.NONE;
        for (int origin = 0; origin < streamsByOrigin.length; origin++) {
            OutboundStream stream = streamsByOrigin[origin];
            for (int count = 0; count < batchCount && stream.hasSendableEvents(); count++) {
                boolean needsConfirmation = origin == localSite && stream.getNextIndex() <= confirmationIndex;
                stream.sendNextBatch(needsConfirmation ? Urgency.CONFIRM : urgency);
            }
        }
        hasUrgentEvent = false;
        hasCancel = false;
        quietFromNanos = ticks.computeQuietStart(nowNanos);
    }

    private boolean hasSendableEvents() {
        return hasStream(OutboundStream::hasSendableEvents);
    }

    private boolean hasStream(Predicate<OutboundStream> condition) {
        for (OutboundStream stream : streamsByOrigin) {
            if (condition.test(stream)) {
                return true;
            }
        }
        return false;
    }

    private boolean isRequested(int origin) {
        return link.getView(origin).log().limitIndex() > 0;
    }

    /** A queued order may be waiting for a release of its own site's reserve, which either peer can acknowledge. */
    private boolean isUrgent(Event event) {
        boolean namesRecipient = event.getType() == EventType.TRANSFER || event.getType() == EventType.RELEASE;
        return !namesRecipient || event.get(EventField.SITE) == link.getSite();
    }
}
