package dev.mulberry.node.control;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.control.ChangeLog.Prefix;
import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.control.codec.ChangeBatchEncoder;
import dev.mulberry.node.control.codec.ChangeLogHeadDecoder;
import dev.mulberry.node.control.codec.ChangeLogHeadEncoder;
import dev.mulberry.node.control.codec.FetchChangesDecoder;
import dev.mulberry.node.control.codec.FetchChangesEncoder;
import dev.mulberry.node.control.codec.FetchHeadEncoder;
import dev.mulberry.node.control.codec.RelayedHeadDecoder;
import dev.mulberry.node.control.codec.RelayedHeadEncoder;
import dev.mulberry.node.control.codec.SetSiteStateDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads changes through the cluster. Each site's control leader announces the head of its log to every node. The
 * nodes of its own site fetch what they lack into their {@link ReferenceState}; the leaders of the other sites fetch it
 * into their control groups. A log includes what its site imported, so any site relays for any other. A node that does
 * not hear its own leader asks the other nodes of its site in turn.
 *
 * <p>No cursor is stored. A fetch names a set of changes by its digest and the receiver skips those that it has, so a
 * new leader, or a site that lost its disks, resynchronizes by itself.
 */
final class ChangeExchange {
    private static final long ANNOUNCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long LEADER_TIMEOUT_NANOS = 2 * ANNOUNCE_INTERVAL_NANOS;
    private static final long HEAD_FETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_ANNOUNCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_SCHEDULE_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int BATCH_BYTES = 768 * 1024;

    /** What this node knows about one site's control group. */
    private static final class Source {
        int leaderId = NodeId.NONE;

        /**
         * The node that sent {@code head}, and serves the changes up to it: the leader, or a peer that relays for it.
         */
        int supplierId = NodeId.NONE;

        Prefix head = Prefix.EMPTY;
        int headSiteTransitionCount;

        /** The id of the last unpublished definition that the source has been seen to hold. */
        long heldDefinitionId;

        /** The part of the source's log that has been applied or proposed here. */
        Prefix cursor = Prefix.EMPTY;

        /** The {@code headSiteTransitionCount} of the last head that the cursor reached, or -1. */
        int reachedSiteTransitionCount = -1;

        /** The same for the last head that this node has applied. It is committed, so an election does not undo it. */
        int appliedSiteTransitionCount = -1;

        long nextFetchNanos;
        long headReceivedNanos;

        /** The time since which every head has had more changes than this node. */
        long behindSinceNanos;

        /**
         * Until then, the rest of the source's log is awaited, because it may reverse a change that was just imported.
         */
        long importDeadlineNanos;

        boolean isImportAwaited(long nowNanos) {
            return nowNanos < importDeadlineNanos && cursor.count() < head.count();
        }
    }

    private final NodeContext node;
    private final TimeSource timeSource;
    private final ControlSender sender;
    private final ControlGroup group;
    private final ReferenceState state;
    private final List<Source> sources;

    /** Until then, a leader that has just started awaits each other site's first head. See {@link #resetCursors}. */
    private final long firstHeadDeadlineNanos;

    private Prefix announcedHead = Prefix.EMPTY;
    private LeaseExchange.@Nullable Grant ownGrant;
    private long nextAnnounceNanos;
    private long leaderExpiryNanos;
    private long nextHeadFetchNanos;
    private int headFetchCount;
    private boolean synchronizedWithSite;
    private boolean upgradeRequired;

    ChangeExchange(NodeContext node, LoopContext loop, ControlGroup group, ReferenceState state) {
        this.node = node;
        this.timeSource = loop.getTimeSource();
        this.sender = new ControlSender(loop);
        this.group = group;
        this.state = state;
        leaderExpiryNanos = loop.getTimeSource().getMonotonicNanos();
        nextHeadFetchNanos = leaderExpiryNanos + LEADER_TIMEOUT_NANOS;
        firstHeadDeadlineNanos = leaderExpiryNanos + LEADER_TIMEOUT_NANOS;
        this.sources = Stream.generate(Source::new)
                .limit(node.getTopology().getSiteCount())
                .toList();
    }

    /** Returns the node that last announced itself as the control leader of {@code site}, or {@link NodeId#NONE}. */
    int getLeaderId(int site) {
        return site < 0 ? NodeId.NONE : sources.get(site).leaderId;
    }

    /** Returns whether, since this node started, its state has reached a head that its site's leader announced. */
    boolean isSynchronizedWithSite() {
        return synchronizedWithSite && state.isInstallationComplete();
    }

    /**
     * Returns whether the state ends at the leader's latest head, which never divides a command or an imported batch.
     */
    boolean isAtAnnouncedHead() {
        return state.getLog().getHead().equals(sources.get(node.getSite()).head);
    }

    /** Returns the lease that this node's last announcement as the leader gives it. */
    Optional<LeaseExchange.Grant> findOwnGrant() {
        return Optional.ofNullable(ownGrant);
    }

    /** Returns whether announcements of this site's leader arrive without a relay. */
    boolean hearsOwnLeader(long nowNanos) {
        return nowNanos < leaderExpiryNanos;
    }

    /** Returns whether this leader has imported the whole log of a second site, if the cluster has one. */
    boolean hasCaughtUpWithAnotherSite() {
        return sources.size() == 1
                || (isSiteAdmitted()
                        && streamOtherActiveSites().anyMatch(source -> source.reachedSiteTransitionCount >= 0));
    }

    /**
     * Returns whether the join order of this site, if it is a replacement, has been imported. Until then the site
     * offers no changes: an order to retire its predecessor names every installation that the other sites know.
     */
    boolean isSiteAdmitted() {
        return state.getData().getSiteState(node.getSite()).incarnation()
                >= node.getSiteState().getSiteIncarnation();
    }

    /**
     * Returns whether this leader has imported every other active site's log up to a point at which that site knew the
     * current retire and join orders. No change of an earlier writer can arrive after that.
     */
    boolean holdsAllEarlierWrites() {
        int siteTransitionCount = state.countSiteTransitions();
        return streamOtherActiveSites().allMatch(source -> source.reachedSiteTransitionCount == siteTransitionCount);
    }

    /**
     * Returns how many retire and join orders {@code site} held in the part of its log that this leader has imported,
     * or -1.
     */
    int getSiteTransitionCount(int site) {
        return sources.get(site).reachedSiteTransitionCount;
    }

    /** Returns whether a second site, if there is one, holds every unpublished definition. There must be one. */
    boolean areDefinitionsConfirmed() {
        return streamOtherActiveSites().findAny().isEmpty()
                || streamOtherActiveSites()
                        .anyMatch(source -> source.heldDefinitionId == state.getLastUnpublishedChangeId());
    }

    /** Takes a prefix of the log of {@code source}. A log that has a change has all that its author had before it. */
    private void recordHeldPrefix(Source source, Prefix prefix) {
        if (state.hasUnpublishedDefinitions()
                && state.getLog().startsWith(prefix)
                && state.getLog().findLastIndex(state.getLastUnpublishedChangeId()) < prefix.count()) {
            source.heldDefinitionId = state.getLastUnpublishedChangeId();
        }
    }

    /** Returns whether this node has met a change that only a newer release can apply. */
    boolean isUpgradeRequired() {
        return upgradeRequired || state.isBlocked();
    }

    List<String> listProblems(long nowNanos) {
        return streamOtherActiveSites()
                .filter(source -> hearsOwnLeader(nowNanos)
                        && nowNanos - source.headReceivedNanos < STALL_TIMEOUT_NANOS
                        && source.headReceivedNanos - source.behindSinceNanos > STALL_TIMEOUT_NANOS)
                .map(
                        source -> "it has lacked operator changes of site "
                                + NodeId.formatSiteName(NodeId.getSite(source.leaderId))
                                + " for over 5 s, and imports no event that follows a missing halt, close or disable. Check the links between the sites' control leaders, and that site's clocks.")
                .toList();
    }

    /**
     * Forgets progress that rested on proposals, which a change of leadership may have discarded. A new leader's first
     * announcement renews the {@link ControlLease}s, so it awaits the changes that other sites have made meanwhile.
     */
    void resetCursors(long nowNanos) {
        for (Source source : sources) {
            source.cursor = Prefix.EMPTY;
            source.reachedSiteTransitionCount = source.appliedSiteTransitionCount;
        }
        streamOtherActiveSites()
                .filter(source -> nowNanos - source.headReceivedNanos < 2 * LEADER_TIMEOUT_NANOS
                        && !state.getLog().startsWith(source.head))
                .forEach(source -> source.importDeadlineNanos = nowNanos + MAX_ANNOUNCE_DELAY_NANOS);
    }

    void onHead(int senderId, ChangeLogHeadDecoder head, long nowNanos) {
        int site = NodeId.getSite(senderId);
        if (isAcceptedSource(site, head.installationId())) {
            Source source = sources.get(site);
            if (site != node.getSite() && source.leaderId == NodeId.NONE && nowNanos < firstHeadDeadlineNanos) {
                source.importDeadlineNanos = nowNanos + MAX_ANNOUNCE_DELAY_NANOS;
            }
            source.leaderId = senderId;
            source.supplierId = senderId;
            if (site == node.getSite()) {
                leaderExpiryNanos = nowNanos + LEADER_TIMEOUT_NANOS;
                nextHeadFetchNanos = leaderExpiryNanos;
            }
            source.head = new Prefix(head.count(), head.digest());
            source.headSiteTransitionCount = head.siteTransitionCount();
            if (head.count() <= state.getLog().getHead().count()
                    || nowNanos - source.headReceivedNanos > 2 * LEADER_TIMEOUT_NANOS) {
                source.behindSinceNanos = nowNanos;
            }
            source.headReceivedNanos = nowNanos;
            recordHeldPrefix(source, source.head);
            if (state.getLog().startsWith(source.head)) {
                source.appliedSiteTransitionCount = source.headSiteTransitionCount;
            }
            fetchIfBehind(site, nowNanos);
        }
    }

    void onFetchHead(int senderId, long nowNanos) {
        Prefix head = sources.get(node.getSite()).head;
        if (hearsOwnLeader(nowNanos) && state.getLog().startsWith(head)) {
            sender.sendMessage(
                    Address.ofControl(senderId),
                    sender.beginMessage(new RelayedHeadEncoder())
                            .count(head.count())
                            .digest(head.digest()));
        }
    }

    void onRelayedHead(int senderId, RelayedHeadDecoder head, long nowNanos) {
        if (NodeId.getSite(senderId) == node.getSite() && !hearsOwnLeader(nowNanos)) {
            Source source = sources.get(node.getSite());
            source.supplierId = senderId;
            source.head = new Prefix(head.count(), head.digest());
            fetchIfBehind(node.getSite(), nowNanos);
        }
    }

    void onFetch(int senderId, FetchChangesDecoder fetch) {
        boolean mayRelay = synchronizedWithSite && NodeId.getSite(senderId) == node.getSite();
        if (!(group.isLeader() || mayRelay) || !isSiteAdmitted()) {
            return;
        }
        ChangeLog log = group.isLeader() ? group.getLog() : state.getLog();
        Prefix start = Stream.of(
                        new Prefix(fetch.cursorCount(), fetch.cursorDigest()),
                        new Prefix(fetch.ownCount(), fetch.ownDigest()))
                .filter(log::startsWith)
                .max(Comparator.comparingInt(Prefix::count))
                .orElse(Prefix.EMPTY);
        ChangeBatchEncoder batch = sender.beginMessage(new ChangeBatchEncoder())
                .installationId(state.getOwnInstallationId())
                .startCount(start.count())
                .startDigest(start.digest());
        ChangeBatchEncoder.ChangesEncoder rows = batch.changesCount(ChangeBatchEncoder.ChangesEncoder.countMaxValue());
        int batchBytes = node.getSettings().scaleSize(BATCH_BYTES, 256);
        for (int index = start.count();
                index < log.getChanges().size() && batch.encodedLength() < batchBytes;
                index++) {
            DirectBuffer change = log.getChanges().get(index).getBuffer();
            rows.next().putChange(change, 0, change.capacity());
        }
        rows.resetCountToIndex();
        sender.sendMessage(Address.ofControl(senderId), batch);
    }

    void onBatch(int senderId, ChangeBatchDecoder batch, long nowNanos) {
        int site = NodeId.getSite(senderId);
        if (!isAcceptedSource(site, batch.installationId()) || !fetchesFrom(site)) {
            return;
        }
        Source source = sources.get(site);
        Prefix start = new Prefix(batch.startCount(), batch.startDigest());
        if (!start.equals(source.cursor) && !state.getLog().startsWith(start)) {
            return;
        }
        boolean mayRetireSource = group.hasUnappliedChanges()
                || RetirementProposal.findOpenConsent(state, node.getSite())
                        .filter(consent -> consent.target() == site)
                        .isPresent();
        Prefix previousCursor = source.cursor;
        source.cursor = start;
        recordHeldPrefix(source, start);
        for (ChangeBatchDecoder.ChangesDecoder row : batch.changes()) {
            Change change = new Change(ControlMessage.copyField(row::wrapChange));
            if (!change.isSupported()) {
                upgradeRequired = true;
                return;
            }
            if (site == node.getSite()) {
                state.applyChange(change);
            } else if (mayRetireSource && isNewRetireOrder(change, site)) {
                // If the source is retired, its order is void. Otherwise the next head has the order fetched again.
                source.nextFetchNanos = nowNanos;
                return;
            } else if (isFutureScheduleStep(change) || !group.proposeChange(change)) {
                return;
            } else if (!group.getLog().containsChange(change.getId()) && nowNanos >= source.importDeadlineNanos) {
                source.importDeadlineNanos = nowNanos + MAX_ANNOUNCE_DELAY_NANOS;
            }
            source.cursor = source.cursor.withChange(change);
            if (state.hasUnpublishedDefinitions() && change.getId() == state.getLastUnpublishedChangeId()) {
                source.heldDefinitionId = change.getId();
            }
        }
        if (!source.cursor.equals(previousCursor)) {
            source.nextFetchNanos = nowNanos;
            fetchIfBehind(site, nowNanos);
        }
    }

    /** A transition is permanent, so one of a site whose clocks are fast waits until a clock here reaches it. */
    private boolean isFutureScheduleStep(Change change) {
        long latestNanos =
                Math.max(timeSource.getWallNanos(), node.getClockGuard().getMaxImportTimestamp());
        return !group.getLog().containsChange(change.getId())
                && ScheduleChanges.readStepNanos(change) > latestNanos + MAX_SCHEDULE_LEAD_NANOS;
    }

    /** Returns whether {@code change} retires a site other than {@code sourceSite}, and this site lacks it. */
    private boolean isNewRetireOrder(Change change, int sourceSite) {
        ControlMessage message = change.getMessage();
        if (message.getTemplateId() != SetSiteStateDecoder.TEMPLATE_ID
                || state.getLog().containsChange(change.getId())) {
            return false;
        }
        SetSiteStateDecoder order = message.decode(new SetSiteStateDecoder());
        return order.retired() != 0 && order.site() != sourceSite;
    }

    long poll(long nowNanos) {
        if (nowNanos >= nextHeadFetchNanos) {
            List<Integer> nodeIds = node.getTopology().getNodeIds(node.getSite());
            nextHeadFetchNanos = nowNanos + HEAD_FETCH_INTERVAL_NANOS;
            sender.sendMessage(
                    Address.ofControl(nodeIds.get(Math.floorMod(headFetchCount++, nodeIds.size()))),
                    sender.beginMessage(new FetchHeadEncoder()));
        }
        return Math.min(nextHeadFetchNanos, announceHead(nowNanos));
    }

    private long announceHead(long nowNanos) {
        // An import that is proposed but unapplied is missing from the head, and the writer relies on complete heads.
        if (!group.isLeader() || !isSiteAdmitted() || group.hasUnappliedChanges()) {
            return Loop.NO_DEADLINE;
        }
        if (sources.stream().anyMatch(source -> source.isImportAwaited(nowNanos))
                || (nowNanos < firstHeadDeadlineNanos
                        && streamOtherActiveSites().anyMatch(source -> source.leaderId == NodeId.NONE))) {
            return nowNanos + HEAD_FETCH_INTERVAL_NANOS;
        }
        Prefix head = group.getLog().getHead();
        if (nowNanos >= nextAnnounceNanos || !head.equals(announcedHead)) {
            announcedHead = head;
            ownGrant = new LeaseExchange.Grant(head, nowNanos + ControlLease.DURATION.toNanos());
            nextAnnounceNanos = nowNanos + ANNOUNCE_INTERVAL_NANOS;
            ChangeLogHeadEncoder message = sender.beginMessage(new ChangeLogHeadEncoder())
                    .installationId(state.getOwnInstallationId())
                    .count(head.count())
                    .digest(head.digest())
                    .siteTransitionCount(state.countSiteTransitions());
            node.getTopology().getNodeIds().forEach(nodeId -> sender.sendMessage(Address.ofControl(nodeId), message));
        }
        return nextAnnounceNanos;
    }

    private void fetchIfBehind(int site, long nowNanos) {
        // A late batch can reach a restarted node before any head, when there is nothing to compare with.
        if (!fetchesFrom(site) || sources.get(site).supplierId == NodeId.NONE) {
            return;
        }
        Source source = sources.get(site);
        if (source.cursor.equals(source.head) || state.getLog().startsWith(source.head)) {
            source.cursor = source.head;
            source.reachedSiteTransitionCount = source.headSiteTransitionCount;
            synchronizedWithSite |= site == node.getSite();
        } else if (nowNanos >= source.nextFetchNanos) {
            source.nextFetchNanos = nowNanos + FETCH_TIMEOUT_NANOS;
            Prefix ownHead = state.getLog().getHead();
            sender.sendMessage(
                    Address.ofControl(source.supplierId),
                    sender.beginMessage(new FetchChangesEncoder())
                            .cursorCount(source.cursor.count())
                            .cursorDigest(source.cursor.digest())
                            .ownCount(ownHead.count())
                            .ownDigest(ownHead.digest()));
        }
    }

    private boolean fetchesFrom(int site) {
        return site == node.getSite() || group.isLeader();
    }

    private boolean isAcceptedSource(int site, long installationId) {
        return site == node.getSite() || (site < sources.size() && state.isActive(site, installationId));
    }

    private Stream<Source> streamOtherActiveSites() {
        return IntStream.range(0, sources.size())
                .filter(site -> site != node.getSite()
                        && !state.getData().getSiteState(site).retired())
                .mapToObj(sources::get);
    }
}
