package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.node.shipping.codec.Urgency;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving side of a shard's leader: a subscription and an importer for each origin log. */
final class ShardImporter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardImporter.class);

    private static final long ALARM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Shard shard;
    private final SiteLinkPair links;
    private final long[] sampledIndexes = new long[NodeId.MAX_SITE_COUNT];
    private final ShippingTicks ticks;
    private final OriginImporter[] importersByOrigin = new OriginImporter[NodeId.MAX_SITE_COUNT];
    private final CatchUpSpeed catchUp;
    private final LongAdder rejectedImportCounter;
    private final LongAdder futureTimestampCounter;
    private long nextAlarmNanos;
    private long importDeadlineNanos = Loop.NO_DEADLINE;
    private long quietFromNanos;
    private long earliestTickNanos;

    /** One bit for each origin that may have unproposed events. */
    private int queuedOriginMask;

    private boolean hasUrgentBatch;
    private boolean hasConfirmationRequest;

    ShardImporter(
            Shard shard,
            CommandWriter commands,
            SiteLinkPair links,
            ShippingTicks ticks,
            BooleanSupplier hasQueuedCancels) {
        this.ticks = ticks;
        this.shard = shard;
        this.links = links;
        BacklogAdmission admission = new BacklogAdmission(shard, hasQueuedCancels, this::onCreditGranted);
        catchUp = admission.getSpeed();
        Arrays.setAll(
                importersByOrigin,
                origin -> new OriginImporter(
                        shard,
                        commands,
                        origin,
                        new OriginSubscription(shard, links, origin),
                        admission,
                        importersByOrigin));
        Counters counters = shard.getNodeContext().getCounters();
        rejectedImportCounter = counters.getCounter("shipping_rejected_imports");
        futureTimestampCounter = counters.getCounter("shipping_future_timestamps");
    }

    OriginSubscription getSubscription(int origin) {
        return importersByOrigin[origin].getSubscription();
    }

    boolean isDelayedByTimestamp(int origin) {
        return importersByOrigin[origin].isDelayedByTimestamp();
    }

    void onEventBatch(int sourceSite, EventBatchDecoder batch, DirectBuffer events) {
        getSubscription(batch.origin()).onEventBatch(sourceSite, batch, events);
        queuedOriginMask |= 1 << batch.origin();
        hasUrgentBatch |= batch.urgency() != Urgency.NONE;
        hasConfirmationRequest |= batch.urgency() == Urgency.CONFIRM;
    }

    void onImport(int origin, ImportResult result) {
        OriginImporter importer = importersByOrigin[origin];
        // After a reset, commands that were proposed before it can still succeed and pass the importer's position.
        if (result != ImportResult.COMPLETE || shard.getEngine().getLastIndex(origin) > importer.getProposedIndex()) {
            rejectedImportCounter.increment();
            importer.resetToCommitted();
        }
    }

    /** Proposes what can be imported if that is due, and returns whether it was. */
    boolean importIfDue(long nowNanos) {
        if (queuedOriginMask == 0) {
            return false;
        }
        boolean isDue = hasUrgentBatch || nowNanos >= Math.min(importDeadlineNanos, quietFromNanos);
        if (isDue) {
            proposeImports(nowNanos);
        }
        if (queuedOriginMask != 0) {
            // Events that a round has left over wait for no peer.
            long tickNanos = Math.max(ticks.computeNextImportTick(nowNanos), isDue ? 0 : earliestTickNanos);
            importDeadlineNanos = Math.min(importDeadlineNanos, tickNanos);
        }
        return isDue;
    }

    long getDeadlineNanos() {
        return importDeadlineNanos;
    }

    /** Returns whether any window moved, which the sources must be told. */
    boolean advanceWindows() {
        boolean hasMoved = false;
        for (OriginImporter importer : importersByOrigin) {
            hasMoved |= importer.getSubscription().advanceWindow(importer.getConsumedIndex());
        }
        return hasMoved;
    }

    /** Discards the received events, which returns their memory to the node. */
    void close() {
        Arrays.stream(importersByOrigin).forEach(OriginImporter::resetToCommitted);
    }

    float getCatchUpSpeed() {
        return catchUp.getSpeed();
    }

    /**
     * Imports a site's backlog in step with the third site, at the lower of the two sites' speeds. This site's later
     * events depend on what it imports, so running ahead would stop the third site from importing and confirming them.
     */
    void updatePacers(long nowNanos) {
        ShardEngine engine = shard.getEngine();
        int localSite = shard.getNodeContext().getSite();
        for (int origin = 0; origin < importersByOrigin.length; origin++) {
            ImportPacer pacer = importersByOrigin[origin].getPacer();
            SiteLink thirdSite = links.getThirdSiteLink(origin);
            SiteProgress view = thirdSite.getView(origin);
            if (SiteMembership.isJoining(engine, localSite)) {
                // A replacement site has no orders to leave room for.
                pacer.setSpeed(Float.POSITIVE_INFINITY);
            } else if (!thirdSite.isConnected(engine, nowNanos)
                    || !engine.getShipping().isReachable(thirdSite.getSite())) {
                pacer.setSpeed(catchUp.getSpeed());
            } else if (view.connected() && !engine.getShipping().isReachable(origin)) {
                pacer.followSite(
                        getSharedSpeed(thirdSite),
                        view.log(),
                        LeaderSession.HEARTBEAT_INTERVAL_NANOS + thirdSite.getRoundTripNanos());
            } else {
                // A reachable origin awaits confirmations. A third site without a link gets only what is committed
                // here.
                pacer.setSpeed(getSharedSpeed(thirdSite));
            }
        }
    }

    /** Does the periodic checks. Called once per heartbeat interval. */
    void checkProgress(long nowNanos) {
        ShardEngine engine = shard.getEngine();
        catchUp.adjustSpeed(nowNanos);
        if (sampleBacklogProgress()
                && Arrays.stream(importersByOrigin).anyMatch(OriginImporter::hasUnproposedEvents)
                && Arrays.stream(importersByOrigin).noneMatch(OriginImporter::isDelayedByTimestamp)) {
            shard.getNodeContext().getHealth().recordCatchUp(nowNanos);
        }
        updatePacers(nowNanos);
        for (SiteLink link : links.toList()) {
            link.getRelayPreference().compareRoutes(link, links.getThirdSiteLink(link.getSite()), engine, nowNanos);
        }
        for (int origin = 0; origin < importersByOrigin.length; origin++) {
            OriginImporter importer = importersByOrigin[origin];
            importer.discardEventsOfRetiredSite();
            importer.getSubscription().checkProgress(nowNanos);
            if (importer.isDelayedByTimestamp()) {
                raiseTimestampAlarm(origin, nowNanos);
            }
        }
    }

    /** Returns whether a backlog has advanced since the last call. A blocked one causes no load. */
    private boolean sampleBacklogProgress() {
        boolean hasProgressed = false;
        for (SiteLink link : links.toList()) {
            int origin = link.getSite();
            long index = shard.getEngine().getLastIndex(origin);
            hasProgressed |=
                    index > sampledIndexes[origin] && getSubscription(origin).hasBacklog();
            sampledIndexes[origin] = index;
        }
        return hasProgressed;
    }

    private void onCreditGranted() {
        if (queuedOriginMask != 0) {
            importDeadlineNanos = Math.min(
                    importDeadlineNanos, shard.getLoopContext().getTimeSource().getMonotonicNanos());
            shard.requestPoll();
        }
    }

    /** Progress in one log may unblock another. */
    private void proposeImports(long nowNanos) {
        for (int mask = queuedOriginMask; mask != 0; mask &= mask - 1) {
            getFirstImporter(mask).getPacer().limitCredit(Math.min(importDeadlineNanos, nowNanos));
        }
        for (boolean hasProgressed = true; hasProgressed; ) {
            hasProgressed = false;
            for (int mask = queuedOriginMask; mask != 0; mask &= mask - 1) {
                hasProgressed |= getFirstImporter(mask).proposeNextEvents(nowNanos);
            }
        }
        if (hasConfirmationRequest) {
            earliestTickNanos = ticks.computeNextRequestTimeout(nowNanos);
        }
        hasUrgentBatch = false;
        hasConfirmationRequest = false;
        importDeadlineNanos = Loop.NO_DEADLINE;
        quietFromNanos = ticks.computeQuietStart(nowNanos);
        for (int mask = queuedOriginMask; mask != 0; mask &= mask - 1) {
            OriginImporter importer = getFirstImporter(mask);
            if (importer.hasUnproposedEvents()) {
                importDeadlineNanos =
                        Math.min(importDeadlineNanos, importer.getPacer().getDeadlineNanos(nowNanos));
            } else {
                queuedOriginMask &= ~Integer.lowestOneBit(mask);
            }
        }
    }

    private OriginImporter getFirstImporter(int originMask) {
        return importersByOrigin[Integer.numberOfTrailingZeros(originMask)];
    }

    private float getSharedSpeed(SiteLink link) {
        return Math.min(catchUp.getSpeed(), link.getCatchUpSpeed());
    }

    private void raiseTimestampAlarm(int origin, long nowNanos) {
        futureTimestampCounter.increment();
        if (nowNanos >= nextAlarmNanos) {
            nextAlarmNanos = nowNanos + ALARM_INTERVAL_NANOS;
            LOG.warn(
                    "Shard {} delays event {} of site {}: its timestamp is too far ahead of reference time",
                    shard.getShardId(),
                    importersByOrigin[origin].getProposedIndex() + 1,
                    NodeId.formatSiteName(origin));
        }
    }
}
