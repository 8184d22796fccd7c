package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.node.intake.DiskReserveGuard;
import dev.mulberry.node.replica.CrossSiteSources;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.node.shipping.codec.Urgency;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.storage.history.OriginLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one leadership of a shard exchanges with the other two sites. It is discarded with the leadership.
 */
final class LeaderSession {
    static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * A shard that logs more than this per heartbeat has large batches anyway, and larger ones would delay its orders.
     */
    private static final int HOT_SHARD_BYTES = 64 * 1024;

    private record Peer(SiteLink link, SiteExporter exporter, ContactMonitor contact, RestrictionBarrier barrier) {}

    private final CommandWriter commands;
    private final int localSite;
    private final Shard shard;
    private final ShippingSender sender;
    private final RollbackCheck rollbackCheck;
    private final SiteLinkTable statusTable;
    private final SiteLinkPair links;
    private final ShippingTicks ticks;
    private final Peer[] peers;
    private final EarlyCancelReceiver earlyCancels;
    private final ShardImporter importer;
    private final SiteMembership membership;
    private final CommitMonitor commits;

    /** Null at a site that replaces no other. */
    private final @Nullable SnapshotJoin snapshotJoin;

    private long nextCheckNanos;
    private long intervalStartProposedBytes;
    private long checkProposedBytes;
    private boolean isHeartbeatDue;
    private boolean hasHeldBatches;
    private long lastFillIndex;

    /** The exporters are not touched before this time. */
    private long exportDeadlineNanos;

    /** Whether both exporters send new events at their deadlines, without being polled for them. */
    private boolean isSendScheduled;

    private final ConfirmationRequests confirmations;

    LeaderSession(
            Shard shard,
            ShippingSender sender,
            CommandWriter commands,
            DiskReserveGuard diskGuard,
            SiteLinkTable statusTable,
            long nowNanos) {
        this.shard = shard;
        this.sender = sender;
        this.commands = commands;
        localSite = shard.getNodeContext().getSite();
        this.statusTable = statusTable;
        ticks = new ShippingTicks(shard.getShardId());
        long sessionId = shard.getLoopContext().getRandom().nextLong(1, Long.MAX_VALUE);
        links = SiteLinkPair.createLinks(shard.getNodeContext().getSite(), sessionId, nowNanos);
        peers = links.toList().stream()
                .map(link -> new Peer(
                        link,
                        new SiteExporter(shard, sender, link, ticks, this::requestExporterPoll),
                        new ContactMonitor(shard, links, link.getSite(), nowNanos),
                        new RestrictionBarrier(shard, (batch, events) -> importBatch(link.getSite(), batch, events))))
                .toArray(Peer[]::new);
        earlyCancels = new EarlyCancelReceiver(shard, sender, commands, diskGuard);
        importer = new ShardImporter(shard, commands, links, ticks, earlyCancels::hasQueuedCancels);
        confirmations = new ConfirmationRequests(shard, sender, links);
        membership = new SiteMembership(shard);
        if (!membership.isIncarnationLogged()) {
            membership.proposeIncarnation();
        }
        snapshotJoin = shard.getNodeContext().getSiteState().getSiteIncarnation() > 0
                ? new SnapshotJoin(shard, links, membership)
                : null;
        commits = new CommitMonitor(shard, nowNanos);
        rollbackCheck = new RollbackCheck(shard, links);
        rollbackCheck.evaluateAnswers();
    }

    void onHeartbeat(int source, Heartbeat heartbeat, long nowNanos) {
        Peer peer = getPeer(Address.getSite(source));
        SiteLink link = peer.link;
        if (!membership.isAdmittedBy(
                        heartbeat.sites().get(shard.getNodeContext().getSite()))
                || !link.isNewer(heartbeat, nowNanos)) {
            return;
        }
        boolean isNewSession = link.isNewSession(heartbeat);
        boolean hasContactResumed = !isNewSession && !link.hasRecentContact(nowNanos);
        link.recordHeartbeat(Address.getNodeId(source), heartbeat, nowNanos);
        if (hasContactResumed) {
            for (int origin = 0; origin < NodeId.MAX_SITE_COUNT; origin++) {
                importer.getSubscription(origin).onSiteHeardAgain(link.getSite(), nowNanos);
            }
        }
        isHeartbeatDue |= isNewSession || hasContactResumed;
        peer.exporter.applyRequests(isNewSession);
        requestExport();
        importer.updatePacers(nowNanos);
        rollbackCheck.evaluateAnswers();
    }

    EarlyCancelReceiver getEarlyCancels() {
        return earlyCancels;
    }

    void onCancelAcknowledgement(int sourceSite, long sequence, boolean isFromScan, long nowNanos) {
        getPeer(sourceSite).exporter.getCancelForwarder().onAcknowledgement(sequence, isFromScan, nowNanos);
        requestExport();
    }

    void onEventBatch(int sourceSite, EventBatchDecoder batch, DirectBuffer events) {
        RestrictionBarrier barrier = getPeer(sourceSite).barrier;
        barrier.addBatch(batch, events);
        hasHeldBatches |= barrier.hasHeldBatches();
    }

    /** The sender may have been retired while its batch was held. */
    private void importBatch(int sourceSite, EventBatchDecoder batch, DirectBuffer events) {
        if (membership.mayImport()
                && !shard.getEngine().getShipping().isRetired(sourceSite, batch.senderIncarnation())) {
            if (events.capacity() > 0) {
                importer.onEventBatch(sourceSite, batch, events);
            }
            if (batch.urgency() == Urgency.CONFIRM) {
                confirmations.onRequest(
                        sourceSite,
                        importer.getSubscription(sourceSite).getQueue().getReceivedIndex());
            }
            recordConfirmation(batch.importedPosition());
        }
    }

    void onEvent(int origin, long index, Event event) {
        EventType type = event.getType();
        if (type == EventType.FILL && origin == localSite) {
            lastFillIndex = index;
        } else if (SiteExporter.mayBeUrgent(type)) {
            for (Peer peer : peers) {
                isSendScheduled &= !peer.exporter.onEvent(origin, event);
            }
        }
        if (!isSendScheduled) {
            requestExport();
        }
    }

    /** Makes the next call of {@link #poll} or {@link #publishResults} poll the exporters. */
    void requestExport() {
        exportDeadlineNanos = 0;
    }

    void onImport(int origin, ImportResult result) {
        importer.onImport(origin, result);
    }

    long poll(long nowNanos) {
        if (hasHeldBatches) {
            hasHeldBatches = false;
            for (Peer peer : peers) {
                peer.barrier.releaseBatches();
                hasHeldBatches |= peer.barrier.hasHeldBatches();
            }
        }
        if (nowNanos >= nextCheckNanos) {
            nextCheckNanos = ticks.computeNextCheck(shard.getLoopContext().getNodeBusyShare(), nowNanos);
            runPeriodicChecks(nowNanos);
            requestExport();
            isHeartbeatDue = true;
        }
        earlyCancels.proposeQueuedCancels();
        boolean hasImported = importer.importIfDue(nowNanos);
        if (snapshotJoin != null && snapshotJoin.isHoldingImports()) {
            snapshotJoin.proposeChunks();
        } else if (hasImported || isHeartbeatDue) {
            isHeartbeatDue |= importer.advanceWindows();
        }
        long deadlineNanos = Math.min(Math.min(nextCheckNanos, importer.getDeadlineNanos()), pollExporters(nowNanos));
        if (isHeartbeatDue) {
            isHeartbeatDue = false;
            for (Peer peer : peers) {
                sendHeartbeat(peer.link, nowNanos);
            }
        }
        return deadlineNanos;
    }

    long publishResults(long nowNanos) {
        confirmations.answerRequests();
        long deadlineNanos = pollExporters(nowNanos);
        return earlyCancels.canProposeQueuedCancels() ? nowNanos : deadlineNanos;
    }

    /** Ends the session, so that a history read that completes later sends nothing. */
    void close() {
        for (Peer peer : peers) {
            peer.exporter.suspendSending();
        }
        importer.close();
        if (snapshotJoin != null) {
            snapshotJoin.close();
        }
        shard.getCrossSiteTransfers().setSources(CrossSiteSources.NONE);
        statusTable.publishStatuses(shard.getShardId(), List.of());
    }

    private long pollExporters(long nowNanos) {
        if (nowNanos >= exportDeadlineNanos) {
            exportDeadlineNanos = Loop.NO_DEADLINE;
            isSendScheduled = true;
            for (Peer peer : peers) {
                long confirmationIndex = peer.link.getSite() == confirmations.getConfirmingSite() ? lastFillIndex : 0;
                long deadlineNanos = peer.exporter.poll(confirmationIndex, nowNanos);
                exportDeadlineNanos = Math.min(exportDeadlineNanos, deadlineNanos);
                isSendScheduled &= peer.exporter.isSendScheduled();
            }
        }
        return exportDeadlineNanos;
    }

    private void requestExporterPoll() {
        requestExport();
        shard.requestPoll();
    }

    /** The position may name the log of another incarnation, or one that this site lost in a rollback. */
    private void recordConfirmation(long importedPosition) {
        if (importedPosition > 0
                && rollbackCheck.hasPassed()
                && LogPosition.getIncarnation(importedPosition)
                        == shard.getEngine()
                                .getIncarnation(shard.getNodeContext().getSite())) {
            shard.raiseConfirmedIndex(LogPosition.getIndex(importedPosition));
        }
    }

    private void runPeriodicChecks(long nowNanos) {
        boolean isHot = shard.getProposedBytes() - intervalStartProposedBytes > HOT_SHARD_BYTES;
        intervalStartProposedBytes = shard.getProposedBytes();
        ticks.setLoadPressure(isHot ? 0 : shard.getLoopContext().getLoadPressure());
        importer.checkProgress(nowNanos);
        commits.checkProgress(nowNanos);
        if (shard.getRaftGroup().mayBeDeposed(nowNanos) && shard.getUnappliedBytes() == 0) {
            // The commit of this command, which changes nothing, confirms the leadership of an idle shard.
            shard.propose(commands.getBuffer(), 0, commands.writeConfirmation(0));
        }
        List<SiteLink> survivors = links.toList().stream()
                .filter(link -> link.isConnected(shard.getEngine(), nowNanos) && !isRetired(link))
                .toList();
        shard.getCrossSiteTransfers().setSources(createSources(survivors));
        if (snapshotJoin != null) {
            snapshotJoin.checkProgress(survivors, nowNanos);
        }
        confirmations.chooseConfirmingSite(nowNanos);
        rollbackCheck.evaluateAnswers();
        for (Peer peer : peers) {
            if (!peer.link.hasRecentContact(nowNanos)) {
                peer.exporter.suspendSending();
            }
        }
        // These decisions read the committed state, so they wait until the previous ones have been applied.
        if (shard.getProposedBytes() - shard.getUnappliedBytes() >= checkProposedBytes) {
            for (Peer peer : peers) {
                membership.proposeChanges(
                        peer.link, links.getThirdSiteLink(peer.link.getSite()).getSite());
                peer.contact.proposeChanges(
                        !isImportBlocked()
                                && shard.getNodeContext().getClockGuard().hasReference()
                                && !importer.isDelayedByTimestamp(peer.link.getSite()),
                        nowNanos);
            }
            proposeConfirmation();
            checkProposedBytes = shard.getProposedBytes();
        }
        if (!isChangingLeader(links.first(), nowNanos) && !isChangingLeader(links.second(), nowNanos)) {
            statusTable.publishStatuses(
                    shard.getShardId(), List.of(createStatus(peers[0], nowNanos), createStatus(peers[1], nowNanos)));
        }
    }

    /** A site whose log differs from this one's, because either was rolled back or retired, is no source. */
    private CrossSiteSources createSources(List<SiteLink> survivors) {
        int incarnation = SiteMembership.getAdmittedIncarnation(shard.getEngine(), localSite);
        List<Integer> nodeIds = survivors.stream()
                .filter(link -> getCondition(link.getSite()).isLocalLogValid()
                        && !importer.getSubscription(link.getSite()).isDiverged()
                        && !link.getView(localSite).isRetired(incarnation))
                .map(SiteLink::getLeaderNodeId)
                .toList();
        return new CrossSiteSources(
                nodeIds,
                nodeIds.size()
                        == links.toList().stream()
                                .filter(link -> !isRetired(link))
                                .count());
    }

    /** The engine of a replacement learns of a retirement late, so the other survivor's word counts too. */
    private boolean isRetired(SiteLink link) {
        int site = link.getSite();
        return link.isRetired(shard.getEngine())
                || links.getThirdSiteLink(site)
                        .getView(site)
                        .isRetired(link.getView(site).incarnation());
    }

    /**
     * The first heartbeat of a site's new leader is no answer. A status would show the direct route, but not a rollback
     * that the site knows of.
     */
    private boolean isChangingLeader(SiteLink link, long nowNanos) {
        return link.isConnected(shard.getEngine(), nowNanos) && !link.hasAnswered();
    }

    /** The stable history ends at the confirmed index. It is logged, so that the next leader does not show less. */
    private void proposeConfirmation() {
        long index = 0;
        for (Peer peer : peers) {
            SiteProgress view = rollbackCheck.findValidView(peer.link);
            if (rollbackCheck.hasPassed() && view != null) {
                index = Math.max(index, view.log().committedIndex());
            }
        }
        if (index > shard.getEngine().getConfirmedIndex(localSite)
                && index <= shard.getEngine().getLastIndex(localSite)) {
            int length = commands.writeConfirmation(index);
            shard.propose(commands.getBuffer(), 0, length);
        }
    }

    /** Until the other site's leader answers, every node of that site gets the heartbeat, and followers ignore it. */
    private void sendHeartbeat(SiteLink link, long nowNanos) {
        if (!membership.isAdmittedBy(link.getView(shard.getNodeContext().getSite()))) {
            return;
        }
        List<SiteProgress> views = new ArrayList<>(NodeId.MAX_SITE_COUNT);
        for (int site = 0; site < NodeId.MAX_SITE_COUNT; site++) {
            views.add(createView(site, link.getSite(), nowNanos));
        }
        sender.sendHeartbeat(
                link.hasRecentContact(nowNanos) && !link.isRetired(shard.getEngine())
                        ? List.of(link.getLeaderNodeId())
                        : shard.getNodeContext().getTopology().getNodeIds(link.getSite()),
                link.createHeartbeat(
                        shard.getRaftGroup().getTerm(),
                        shard.getEngine().getRulesVersion(),
                        views,
                        importer.getCatchUpSpeed(),
                        links.getThirdSiteLink(link.getSite()),
                        nowNanos));
    }

    private SiteProgress createView(int site, int receiverSite, long nowNanos) {
        ShardEngine engine = shard.getEngine();
        NodeContext node = shard.getNodeContext();
        int incarnation = SiteMembership.getAdmittedIncarnation(engine, site);
        boolean isRemote = site != node.getSite();
        boolean canImport = !isImportBlocked();
        return new SiteProgress(
                incarnation,
                engine.getShipping().isRetired(site, incarnation),
                incarnation == 0 ? 0 : engine.getCutoffIndex(site, incarnation - 1),
                isRemote
                        && links.getLink(site).isConnected(engine, nowNanos)
                        && node.getClockGuard().hasReference()
                        && canImport,
                engine.getShipping().isReachable(site),
                isRemote
                        ? getPeer(site).contact.isSilent(nowNanos)
                        : !(rollbackCheck.hasPassed() && shard.canStamp() && canImport) || hasDeferredCancel(),
                !isRemote && shard.getRaftGroup().mayBeDeposed(nowNanos),
                importer.getSubscription(site).createProgress(receiverSite));
    }

    private SiteLinkStatus createStatus(Peer peer, long nowNanos) {
        ShardEngine engine = shard.getEngine();
        int site = peer.link.getSite();
        int incarnation = engine.getIncarnation(site);
        List<Long> cutoffIndexes = new ArrayList<>();
        for (int closed = 0; engine.getCutoffIndex(site, closed) != ShardEngine.NO_CUTOFF; closed++) {
            cutoffIndexes.add(engine.getCutoffIndex(site, closed));
        }
        return new SiteLinkStatus(
                shard.getShardId(),
                localSite,
                site,
                incarnation,
                getCondition(site),
                peer.contact.getRoute(nowNanos),
                peer.link.getRoundTripNanos(),
                Math.max(
                        0,
                        importer.getSubscription(site).getSourceProgress().committedIndex()
                                - engine.getLastIndex(site)),
                Math.max(
                        0,
                        engine.getLastIndex(localSite)
                                - Math.max(
                                        engine.getImportedIndex(site, localSite),
                                        peer.link.getView(localSite).log().committedIndex())),
                engine.getShipping().isReachable(site)
                        ? 0
                        : engine.getShipping().getTotalShare(site)
                                + engine.getShipping().getTotalReserve(site),
                List.copyOf(cutoffIndexes),
                isImportBlocked(),
                peer.exporter.isDeliveryDelayed(),
                shard.getHistory().hasGaps() || shard.isInInitialImport(),
                listIndexes(log -> log.getStartPosition().index()),
                listIndexes(OriginLog::getPrefixEndIndex));
    }

    private List<Long> listIndexes(Function<OriginLog, Long> indexOfLog) {
        return IntStream.range(0, NodeId.MAX_SITE_COUNT)
                .mapToObj(shard.getHistory()::getLog)
                .map(indexOfLog)
                .toList();
    }

    /** Another site takes a heartbeat that is not silent as proof that the log holds every accepted cancel. */
    private boolean hasDeferredCancel() {
        return shard.getEngine().getMemory().deferredCancels().getCount() > 0;
    }

    private boolean isImportBlocked() {
        return shard.getNodeContext().getDisk().isShardImportPaused(shard.getShardId()) || commits.isStalled();
    }

    private SiteLinkStatus.Condition getCondition(int site) {
        ShardEngine engine = shard.getEngine();
        if (engine.getShipping().isRetired(localSite, SiteMembership.getAdmittedIncarnation(engine, localSite))) {
            return SiteLinkStatus.Condition.LOCAL_SITE_RETIRED;
        }
        if (rollbackCheck.isRolledBack()) {
            return SiteLinkStatus.Condition.LOCAL_SITE_ROLLED_BACK;
        }
        if (engine.getShipping().isRetired(site, engine.getIncarnation(site))) {
            return SiteLinkStatus.Condition.RETIRED;
        }
        if (importer.getSubscription(site).isDiverged()) {
            return SiteLinkStatus.Condition.DIVERGED;
        }
        if (getPeer(site).exporter.isArchiveMissing()) {
            return SiteLinkStatus.Condition.ARCHIVE_MISSING;
        }
        if (importer.isDelayedByTimestamp(site)) {
            return SiteLinkStatus.Condition.FUTURE_TIMESTAMP;
        }
        return engine.getShipping().isReachable(site)
                ? SiteLinkStatus.Condition.HEALTHY
                : SiteLinkStatus.Condition.UNREACHABLE;
    }

    private Peer getPeer(int remoteSite) {
        return peers[0].link.getSite() == remoteSite ? peers[0] : peers[1];
    }
}
