package dev.mulberry.node.shipping;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.node.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the received events of one origin log as import commands: always the longest prefix that may be imported
 * now.
 *
 * <p>Commands are applied in the order of proposal, so a dependency on another log is satisfied as soon as that log has
 * been <em>proposed</em> far enough. Imports are thus pipelined, and no event enters the command log twice.
 *
 * <p>A <em>match</em> is the consecutive fills of one order, with the quota moves between them. It goes into one
 * command, at least up to the order's minimum. Otherwise the loss of the origin could leave a fill-or-kill order partly
 * filled.
 */
final class OriginImporter {
    /** Bounds the time that applying one command takes. */
    private static final int MAX_COMMAND_EVENTS = 64;

    /**
     * Bounds the proposed and unapplied events, which count towards the limit at which a shard refuses orders. Half of
     * the queue's guaranteed memory bounds them too.
     */
    private static final int MAX_UNAPPLIED_EVENTS = 8192;

    /** A match is split here, beyond the {@link Matcher#MAX_FILLS_TO_MINIMUM} fills that reach its order's minimum. */
    private static final int MAX_MATCH_BYTES = Shard.MAX_COMMAND_BYTES - 2 * EventCodec.MAX_EVENT_BYTES;

    private final Shard shard;
    private final int origin;
    private final OriginSubscription subscription;
    private final ImportQueue queue;
    private final OriginImporter[] importersByOrigin;
    private final BacklogAdmission admission;
    private final ImportPacer pacer;
    private final PendingImport pending;
    private final Event nextEvent = new Event();

    private long requiredIndex;

    private boolean isDelayedByTimestamp;
    private boolean isInsideMatch;

    /** Stays set through the last second of a backlog, which would otherwise be imported in one burst. */
    private boolean isCatchingUp;

    /** {@code importersByOrigin} holds the importers of all three logs by the time of the first poll. */
    OriginImporter(
            Shard shard,
            CommandWriter commands,
            int origin,
            OriginSubscription subscription,
            BacklogAdmission admission,
            OriginImporter[] importersByOrigin) {
        this.shard = shard;
        this.admission = admission;
        pacer = new ImportPacer(admission::tryAcquireEvent);
        this.origin = origin;
        this.subscription = subscription;
        this.queue = subscription.getQueue();
        this.importersByOrigin = importersByOrigin;
        pending = new PendingImport(shard, commands, origin);
        resetToCommitted();
    }

    /** Discards the received events and continues from the engine's import cursor. */
    void resetToCommitted() {
        long index = shard.getEngine().getLastIndex(origin);
        long runningHash = shard.getEngine().getRunningHash(origin);
        isDelayedByTimestamp = false;
        isInsideMatch = false;
        pending.resetTo(index, runningHash);
        queue.resetTo(index, runningHash);
    }

    /**
     * Discards the received events if a retired site sent them. Its replacement continues the log with other events.
     */
    void discardEventsOfRetiredSite() {
        ReceivedBatch batch = queue.peekBatch();
        if (pending.isFromRetiredSite()
                || (batch != null
                        && shard.getEngine()
                                .getShipping()
                                .isRetired(batch.getSourceSite(), batch.getSourceIncarnation()))) {
            resetToCommitted();
        }
    }

    boolean hasUnproposedEvents() {
        return queue.getReceivedIndex() > getProposedIndex();
    }

    OriginSubscription getSubscription() {
        return subscription;
    }

    /** Returns the last event that has left the queue, where the receive window starts. */
    long getConsumedIndex() {
        return pending.getLastIndex();
    }

    long getProposedIndex() {
        return pending.getProposedIndex();
    }

    /** Returns whether the next event's timestamp is too far ahead of reference time. */
    boolean isDelayedByTimestamp() {
        return isDelayedByTimestamp;
    }

    ImportPacer getPacer() {
        return pacer;
    }

    /** Proposes at most one command, and returns whether it made progress. */
    boolean proposeNextEvents(long nowNanos) {
        if (shard.getNodeContext().getDisk().isShardImportPaused(shard.getShardId())) {
            return false;
        }
        ReceivedBatch batch = queue.peekBatch();
        isCatchingUp &= batch != null;
        if (isInsideMatch && hasMatchEnded(batch)) {
            isInsideMatch = false;
            pending.proposeCommand();
            return true;
        }
        // The third site's commands end only where this one's may, and its later events depend on them.
        long relayIndex = subscription.getRelayProgress().committedIndex();
        if (relayIndex > getProposedIndex() && relayIndex <= pending.getLastIndex()) {
            pending.proposeThrough(relayIndex);
            isInsideMatch = pending.getSizeBytes() > 0;
            return true;
        }
        return batch != null && consumeEvents(batch, nowNanos);
    }

    /**
     * No event follows the fills of an order that goes on waiting. But the source's log never ends inside a match, and
     * no match contains an IMPORTED event, which may itself be waiting for these fills.
     */
    private boolean hasMatchEnded(@Nullable ReceivedBatch batch) {
        return batch == null
                ? pending.getLastIndex() == subscription.getSourceProgress().committedIndex()
                : EventCodec.readType(batch.getEvents(), batch.getPosition()) == EventType.IMPORTED
                        || isFirstFill(batch);
    }

    /**
     * Returns whether the event at the cursor is an order's first fill, where a match that must reach a minimum starts.
     */
    private boolean isFirstFill(ReceivedBatch batch) {
        return decodeNextEvent(batch, EventType.FILL)
                && nextEvent.get(EventField.QUANTITY) == nextEvent.get(EventField.FILLED_QUANTITY);
    }

    /** Decodes the event at the cursor into {@link #nextEvent}, unless it is malformed or not of {@code type}. */
    private boolean decodeNextEvent(ReceivedBatch batch, EventType type) {
        return EventCodec.readType(batch.getEvents(), batch.getPosition()) == type
                && EventCodec.decode(batch.getEvents(), batch.getPosition(), batch.getSizeBytes(), nextEvent);
    }

    /**
     * Proposes the admitted events of {@code batch}, except those of an unfinished match. Returns whether there were
     * any.
     */
    private boolean consumeEvents(ReceivedBatch batch, long nowNanos) {
        long maxTimestamp = shard.getNodeContext().getClockGuard().getMaxImportTimestamp();
        long newestTimestamp = subscription.getSourceProgress().committedTimestamp();
        int maxUnappliedEvents = Math.clamp(
                shard.getNodeContext().getHeapBudget().getGuaranteedImportBytes() / 2 / queue.getMeanEventBytes(),
                MAX_COMMAND_EVENTS,
                MAX_UNAPPLIED_EVENTS);
        long maxIndex = Math.min(
                getProposedIndex() + MAX_COMMAND_EVENTS, shard.getEngine().getLastIndex(origin) + maxUnappliedEvents);
        if (isCatchingUp && !isInsideMatch && batch.getNextIndex() > maxIndex) {
            admission.getSpeed().beginWait(nowNanos);
        }
        int startOffset = batch.getPosition();
        int endOffset = startOffset;
        long endIndex = 0;
        while (batch.hasNextEvent()
                && (isInsideMatch ? !isFirstFill(batch) : batch.getNextIndex() <= maxIndex)
                && admitNextEvent(batch, maxTimestamp, newestTimestamp, nowNanos)) {
            isInsideMatch = mayMatchContinue(batch)
                    && pending.getSizeBytes() + batch.getPosition() - startOffset < MAX_MATCH_BYTES;
            batch.skipEvent();
            if (!isInsideMatch) {
                endOffset = batch.getPosition();
                endIndex = batch.getNextIndex() - 1;
            }
        }
        if (endOffset > startOffset) {
            pending.proposeWithEvents(batch, startOffset, endOffset, endIndex);
        }
        if (batch.getPosition() > endOffset) {
            pending.addEvents(batch, endOffset, batch.getPosition(), batch.getNextIndex() - 1);
        }
        return batch.getPosition() > startOffset;
    }

    /** Returns whether a later fill may belong to the same match as the event at the cursor. */
    private boolean mayMatchContinue(ReceivedBatch batch) {
        EventType type = EventCodec.readType(batch.getEvents(), batch.getPosition());
        return (type == EventType.TRANSFER || type == EventType.RELEASE)
                ? isInsideMatch
                : EventCodec.isPartialFill(batch.getEvents(), batch.getPosition());
    }

    private boolean admitNextEvent(ReceivedBatch batch, long maxTimestamp, long newestTimestamp, long nowNanos) {
        long index = batch.getNextIndex();
        long timestamp = EventCodec.readTimestamp(batch.getEvents(), batch.getPosition());
        isDelayedByTimestamp = timestamp > maxTimestamp && maxTimestamp != HybridTimestamp.UNSTAMPED;
        boolean isBacklog = LogProgress.isBacklog(timestamp, newestTimestamp);
        isCatchingUp |= isBacklog;
        if (timestamp > maxTimestamp || !checkDependencies(batch)) {
            return false;
        }
        if (isInsideMatch || (isBacklog && index <= requiredIndex)) {
            return true;
        }
        return !(isBacklog && (admission.isHeldByCancels() || pacer.isBeyondLimit(index, timestamp)))
                && pacer.tryAcquire(timestamp, isCatchingUp, nowNanos);
    }

    /** A malformed event passes here, because the engine rejects it. */
    private boolean checkDependencies(ReceivedBatch batch) {
        if (!decodeNextEvent(batch, EventType.IMPORTED)) {
            return true;
        }
        return checkDependency(0, nextEvent.get(EventField.INDEX_A))
                && checkDependency(1, nextEvent.get(EventField.INDEX_B))
                && checkDependency(2, nextEvent.get(EventField.INDEX_C));
    }

    /** A reachable site is waiting for confirmations, so what its events depend on is exempted from pacing. */
    private boolean checkDependency(int otherOrigin, long index) {
        OriginImporter other = importersByOrigin[otherOrigin];
        if (otherOrigin == origin
                || index <= other.getProposedIndex()
                || index <= shard.getEngine().getLastIndex(otherOrigin)) {
            return true;
        }
        if (shard.getEngine().getShipping().isReachable(origin)) {
            other.requiredIndex = index;
        }
        return false;
    }
}
