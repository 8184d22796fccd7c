package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.DirectBuffer;

/**
 * A leader's request for one origin log: from which site, from where, and how far.
 *
 * <p>The log comes from its origin while that link works, and otherwise through the third site. The window is counted
 * from the last consumed event, so a receiver that imports slowly slows its sender and memory does not depend on the
 * backlog. Like a TCP receive window it grows with the rate of consumption, as far as its events fit the queue. Every
 * kind of loss is repaired in one way: if the source has more and nothing arrives, the stream is restarted.
 */
final class OriginSubscription {
    private static final long STALL_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A backlog queues behind other shards' on disk and on the bulk connection, where a resend would add to it. */
    private static final long BACKLOG_STALL_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MISSED_HEARTBEAT_NANOS = LeaderSession.HEARTBEAT_INTERVAL_NANOS * 5 / 4;

    /** Exceeds the time in which a restart repairs a lost page. */
    private static final long SLOW_SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The time in which the relay must shorten a backlog. */
    private static final long RELAY_TRIAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A faster relay that has caused a backlog is avoided for this long, because each new attempt causes another. */
    private static final long PREFERENCE_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final int MAX_BACKOFF_SHIFT = 2;
    private static final int MAX_WINDOW_GROWTH = 16;
    private static final int QUEUE_BYTES_PER_EVENT = 64;

    private final Shard shard;
    private final SiteLinkPair links;
    private final int origin;
    private final int minWindowEvents;
    private final ImportQueue queue;
    private final LongAdder restartCounter;
    private final LongAdder relayedBatchCounter;

    private SiteLink source;
    private int streamId;
    private long windowEvents;
    private long limitIndex;
    private long checkedCommittedIndex;
    private long checkedReceivedIndex;
    private long progressNanos;
    private int backoffShift;

    /** Whether the backlog comes through the third site, because the direct link has fallen behind that site's. */
    private boolean isDirectSlow;

    /** When {@link #isDirectSlow} last seemed right. */
    private long sourceConfirmedNanos;

    /**
     * The events of the origin that had not arrived at {@link #sourceConfirmedNanos}, or the maximum if that is
     * unknown, as in a cut.
     */
    private long confirmedBacklogEvents;

    /** When the relay must have brought the backlog below {@link #trialBacklogEvents}. */
    private long trialEndNanos;

    private long trialBacklogEvents;
    private long preferenceSuspendedUntilNanos = Long.MIN_VALUE;

    OriginSubscription(Shard shard, SiteLinkPair links, int origin) {
        this.shard = shard;
        this.links = links;
        this.origin = origin;
        NodeContext node = shard.getNodeContext();
        minWindowEvents = node.getSettings().scaleSize(16_384, 128);
        queue = new ImportQueue(node.getHeapBudget(), minWindowEvents * MAX_WINDOW_GROWTH * QUEUE_BYTES_PER_EVENT);
        restartCounter = node.getCounters().getCounter("shipping_stream_restarts");
        relayedBatchCounter = node.getCounters().getCounter("shipping_relayed_batches");
        source = links.getLink(origin);
        windowEvents = getGuaranteedWindowEvents();
        checkedCommittedIndex = shard.getEngine().getLastIndex(origin);
    }

    ImportQueue getQueue() {
        return queue;
    }

    /** Returns the smallest window, which needs no borrowed memory. */
    private int getGuaranteedWindowEvents() {
        return Math.min(minWindowEvents, countFittingEvents(queue.getGuaranteedBytes()));
    }

    void onEventBatch(int sourceSite, EventBatchDecoder header, DirectBuffer events) {
        if (header.firstIndex() >= 1 && header.firstIndex() <= getLimitIndex()) {
            queue.addBatch(sourceSite, header, events);
            if (sourceSite != origin) {
                relayedBatchCounter.increment();
            }
        }
    }

    /** Moves the window in steps of a quarter, so that the source reads whole blocks. Returns whether it moved. */
    boolean advanceWindow(long consumedIndex) {
        if (queue.isOverflowing()) {
            // The window was sized for smaller events or for more memory, so the rest of it would be dropped too.
            boolean isOpen = limitIndex > queue.getReceivedIndex();
            limitIndex = Math.min(limitIndex, queue.getReceivedIndex());
            return isOpen;
        }
        if (consumedIndex + windowEvents - limitIndex < Math.max(1, windowEvents / 4)) {
            return false;
        }
        limitIndex = consumedIndex + windowEvents;
        return true;
    }

    /** Chooses the source, sizes the window and restarts a stalled stream. Called once per heartbeat interval. */
    void checkProgress(long nowNanos) {
        long committedIndex = shard.getEngine().getLastIndex(origin);
        long intervalCount = 1 + source.getRoundTripNanos() / LeaderSession.HEARTBEAT_INTERVAL_NANOS;
        int maxWindowEvents =
                Math.min(minWindowEvents * MAX_WINDOW_GROWTH, countFittingEvents(queue.getCapacityBytes()));
        windowEvents = Math.clamp(
                3 * intervalCount * (committedIndex - checkedCommittedIndex),
                getGuaranteedWindowEvents(),
                maxWindowEvents);
        checkedCommittedIndex = committedIndex;

        boolean hasProgressed = queue.getReceivedIndex() != checkedReceivedIndex;
        long expectedIndex = Math.min(getLimitIndex(), getSourceProgress().committedIndex());
        if (hasProgressed || queue.getReceivedIndex() >= expectedIndex) {
            checkedReceivedIndex = queue.getReceivedIndex();
            backoffShift = 0;
            progressNanos = nowNanos;
        }
        checkRelayThroughput(nowNanos);
        compareSources(hasProgressed, nowNanos);
        SiteLink bestSource = chooseSource(hasProgressed, nowNanos);
        boolean isNewSource = bestSource.getSite() != source.getSite();
        if (isNewSource || (source.hasRecentContact(nowNanos) && nowNanos - progressNanos > getStallTimeoutNanos())) {
            source = bestSource;
            backoffShift = isNewSource ? 0 : Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
            restartStream(nowNanos);
        }
    }

    /** Restarts a stream from {@code site}, which lost whatever was in flight while that site was not heard. */
    void onSiteHeardAgain(int site, long nowNanos) {
        if (site == source.getSite()) {
            restartStream(nowNanos);
        }
    }

    /** Returns the source's copy of the log, as of its latest heartbeat. */
    LogProgress getSourceProgress() {
        return source.getView(origin).log();
    }

    boolean hasBacklog() {
        return getLimitIndex() > 0 && isBehind(getSourceProgress());
    }

    boolean isDiverged() {
        return queue.isDiverged()
                && source.getSite() == origin
                && getSourceProgress().committedIndex() > queue.getReceivedIndex();
    }

    /** Returns the progress to report to {@code receiverSite}. */
    LogProgress createProgress(int receiverSite) {
        ShardEngine engine = shard.getEngine();
        return new LogProgress(
                InitialImportCheck.findConfirmableIndex(shard, origin),
                engine.getLastTimestamp(origin),
                Math.max(queue.getReceivedIndex(), engine.getLastIndex(origin)),
                streamId,
                receiverSite == source.getSite() ? getLimitIndex() : 0,
                isDiverged());
    }

    private int countFittingEvents(int capacityBytes) {
        return Math.max(1, capacityBytes / queue.getMeanEventBytes());
    }

    /** A site requests its own log only as a replacement, and then only what its predecessors wrote. */
    private long getLimitIndex() {
        if (origin != shard.getNodeContext().getSite()) {
            return limitIndex;
        }
        long cutoffIndex = source.getView(origin).predecessorCutoffIndex();
        return shard.getEngine().getLastIndex(origin) < cutoffIndex ? Math.min(limitIndex, cutoffIndex) : 0;
    }

    /**
     * When a site fails, the other two hold different prefixes of its log, and the one with less cannot confirm the
     * other's events. So the relay is used after a single missed heartbeat if it has recent events that are not
     * arriving directly.
     */
    private SiteLink chooseSource(boolean hasProgressed, long nowNanos) {
        ShardEngine engine = shard.getEngine();
        SiteLink direct = links.getLink(origin);
        SiteLink relay = links.getThirdSiteLink(direct.getSite());
        LogProgress relayCopy = relay.getView(origin).log();
        boolean isRelayAhead = relayCopy.committedIndex() > queue.getReceivedIndex() && !isBehind(relayCopy);
        boolean isDirectStalled = !hasProgressed && !direct.hasContactSince(nowNanos - MISSED_HEARTBEAT_NANOS);
        // Until a replacement has joined, it may not have the end of its predecessor's log.
        boolean isOriginRetired =
                origin == direct.getSite() && engine.getShipping().isRetired(origin, engine.getIncarnation(origin));
        boolean isDirectUnusable = isOriginRetired
                || (isDirectStalled && isRelayAhead)
                || isDirectSlow
                || isRelayFaster(direct, nowNanos)
                || direct.isTimedOut(nowNanos)
                || direct.isRetired(engine);
        return isDirectUnusable && relay.isConnected(engine, nowNanos) ? relay : direct;
    }

    private boolean isRelayFaster(SiteLink direct, long nowNanos) {
        return origin == direct.getSite()
                && direct.getRelayPreference().isRelayPreferred()
                && nowNanos >= preferenceSuspendedUntilNanos
                && !isBehind(direct.getView(origin).log());
    }

    /**
     * Returns the log to the direct link if the relay cannot keep up. Its round trip stays short however saturated its
     * route is.
     */
    private void checkRelayThroughput(long nowNanos) {
        SiteLink direct = links.getLink(origin);
        LogProgress originCopy = direct.getView(origin).log();
        if (source.getSite() != direct.getSite()
                && direct.getRelayPreference().isRelayPreferred()
                && isBehind(originCopy)) {
            preferenceSuspendedUntilNanos = nowNanos + PREFERENCE_SUSPENSION_NANOS;
        }
        if (!isDirectSlow || nowNanos >= trialEndNanos) {
            long backlogEvents = countBacklogEvents();
            isDirectSlow &= backlogEvents < trialBacklogEvents;
            trialBacklogEvents = backlogEvents;
            trialEndNanos = nowNanos + RELAY_TRIAL_NANOS;
        }
    }

    /**
     * The third site imports a backlog in step with this one, so a slow link would delay both. A backlog that forms
     * without a cut, or does not shrink after one, although the window is open, shows a saturated link. In all cases
     * the relay is preferred once it has stayed ahead for a while, and until the backlog ends or the relay has stayed
     * idle for as long.
     */
    private void compareSources(boolean hasProgressed, long nowNanos) {
        SiteLink direct = links.getLink(origin);
        LogProgress relayCopy = getRelayProgress();
        boolean hasRelayBacklog = LogProgress.isBacklog(
                relayCopy.committedTimestamp(), direct.getView(origin).log().committedTimestamp());
        long backlogEvents = countBacklogEvents();
        boolean isWindowOpen = getLimitIndex() - queue.getReceivedIndex() > windowEvents / 2;
        boolean isDirectSaturated =
                isWindowOpen && direct.getView(shard.getNodeContext().getSite()).reachable();
        boolean isBacklogGrowing = isWindowOpen && backlogEvents >= confirmedBacklogEvents;
        boolean isRelayWaiting = relayCopy.committedIndex() > queue.getReceivedIndex()
                && (hasRelayBacklog || isDirectSaturated || isBacklogGrowing);
        // An origin that sends nothing may be sending its cancels first, so growth counts only at an arrival.
        boolean mayChangeSource = isDirectSlow || hasRelayBacklog || isDirectSaturated || hasProgressed;
        boolean hasDirectBacklog = isBehind(direct.getView(origin).log());
        boolean isSourceLagging = isDirectSlow ? !hasProgressed : isRelayWaiting;
        if (!hasDirectBacklog || !isSourceLagging) {
            isDirectSlow &= hasDirectBacklog;
            sourceConfirmedNanos = nowNanos;
            confirmedBacklogEvents = backlogEvents;
        } else if (mayChangeSource && nowNanos - sourceConfirmedNanos >= SLOW_SOURCE_TIMEOUT_NANOS) {
            isDirectSlow = !isDirectSlow;
            sourceConfirmedNanos = nowNanos;
            confirmedBacklogEvents = backlogEvents;
        }
        if (!hasDirectBacklog || !direct.hasRecentContact(nowNanos)) {
            confirmedBacklogEvents = Long.MAX_VALUE;
        }
    }

    private long countBacklogEvents() {
        return links.getLink(origin).getView(origin).log().committedIndex() - queue.getReceivedIndex();
    }

    /** Returns the third site's copy of the log, as of its latest heartbeat. */
    LogProgress getRelayProgress() {
        return links.getThirdSiteLink(links.getLink(origin).getSite())
                .getView(origin)
                .log();
    }

    private boolean isBehind(LogProgress otherCopy) {
        return LogProgress.isBacklog(shard.getEngine().getLastTimestamp(origin), otherCopy.committedTimestamp());
    }

    private long getStallTimeoutNanos() {
        long marginNanos = hasBacklog() ? BACKLOG_STALL_MARGIN_NANOS : STALL_MARGIN_NANOS;
        return 2 * source.getRoundTripNanos() + (marginNanos << backoffShift);
    }

    private void restartStream(long nowNanos) {
        // Recent events overtake the end of a backlog. Fetching them again would take the bandwidth that drains it.
        if (!hasBacklog()
                || !queue.isBelowHalfCapacity()
                || !links.getLink(origin).isConnected(shard.getEngine(), nowNanos)) {
            queue.discardBatchesAfterGap();
        }
        streamId++;
        progressNanos = nowNanos;
        restartCounter.increment();
    }
}
