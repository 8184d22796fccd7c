package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.node.runtime.DiskSpaceState;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the events that a replica's history lacks, and applies the sources' answers: it stores the events or, if the
 * node has a retention period, skips expired ones that no member retains.
 */
final class HistoryRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryRepair.class);
    private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MIN_RANGE_EVENT_COUNT = 16_384;

    private final Replica replica;
    private final ReplicaHistory history;
    private final DiskSpaceState disk;
    private final CoverageSurvey survey;
    private final HistoryWriter writer;
    private final GapSchedule gapSchedule;
    private final LogStartSurvey startSurvey;
    private final HistoryFetcher fetcher;
    private final ArchiveRequester archiveRequester;
    private final LocalArchiveFetcher localArchive;
    private final GapReporter gapReporter;
    private long nextExpiryNanos = Long.MIN_VALUE;

    HistoryRepair(Replica replica, NodeContext node, ReplicaHistory history) {
        this.replica = replica;
        this.history = history;
        disk = node.getDisk();
        writer = new HistoryWriter(replica.getGroup());
        gapSchedule =
                new GapSchedule(history.getOriginCount(), node.getSettings().scaleSize(MIN_RANGE_EVENT_COUNT, 16));
        startSurvey = new LogStartSurvey(replica, node);
        fetcher = new HistoryFetcher(replica, startSurvey);
        archiveRequester = new ArchiveRequester(replica, history, fetcher);
        survey = new CoverageSurvey(replica, history, archiveRequester);
        localArchive = new LocalArchiveFetcher(replica, history, archiveRequester::isRefusedBySources, this::fillGaps);
        gapReporter = new GapReporter(replica.getGroup(), history, startSurvey, survey, archiveRequester, disk);
    }

    CoverageSurvey getSurvey() {
        return survey;
    }

    Optional<StorageFault> describeGap() {
        return gapReporter.describeGap();
    }

    boolean isAwaitingAnswer() {
        return fetcher.isAwaitingAnswer();
    }

    void onData(int senderId, HistoryData data, long nowNanos) {
        int origin = data.origin();
        if (!history.isOpen(origin)) {
            return;
        }
        List<HistoryEvent> events = data.events();
        boolean hasSplitGap = gapSchedule.trySplitGap(origin, getLog(origin), events.getFirst());
        boolean hasFilledGap = fillGaps(origin, events);
        boolean hasAppended = history.appendFetchedEvents(origin, events);
        if (hasAppended) {
            disk.recordTransfer(countBytes(events));
        }
        if (hasFilledGap || hasAppended) {
            replica.incrementCounter("history_pages_fetched");
        }
        if (hasSplitGap || hasFilledGap || hasAppended) {
            fetcher.onStoredPage(senderId, nowNanos);
        } else {
            fetcher.onDuplicatePage(senderId, nowNanos);
        }
    }

    void onExpired(int senderId, HistoryExpired expired) {
        int origin = expired.origin();
        if (!history.isOpen(origin)) {
            return;
        }
        OriginLog log = getLog(origin);
        IndexAndHash start = expired.start();
        boolean maySkip = history.hasRetention() || log.isStartUnknown();
        if (maySkip && !log.isVerifiedThrough(start.index())) {
            log.verifyThrough(start.index(), () -> {
                onExpired(senderId, expired);
                replica.requestPoll();
            });
            return;
        }
        gapSchedule.recordArchivedIndex(origin, start.index());
        if (history.isExpected(origin, start.index()) && isMember(senderId)) {
            history.deferExpiredEvents(origin, start);
            fetcher.onProgress();
        } else if (log.isInGap(start.index())
                && log.getGaps().stream().noneMatch(gap -> gap.last().equals(start))) {
            log.splitGap(start);
            fetcher.onProgress();
        } else {
            resolveExpiredGaps(senderId, origin, start);
        }
    }

    void onUnavailable(int senderId, HistoryUnavailable unavailable) {
        int origin = unavailable.origin();
        fetcher.onUnavailable(senderId, unavailable);
        if (history.isOpen(origin)) {
            archiveRequester.recordRefusal(senderId, origin, unavailable.fromIndex());
            gapSchedule.splitAtPeerGapEnd(origin, getLog(origin), unavailable.gapEnd());
        }
    }

    void onArchiveMissing(int senderId, ArchiveMissing missing) {
        archiveRequester.onArchiveMissing(senderId, missing.origin());
    }

    void onMissing(int senderId, HistoryMissing missing) {
        if (history.isOpen(missing.origin())) {
            startSurvey.onMissing(senderId, missing);
            resolveUnknownStart(missing.origin());
        }
    }

    long poll(long nowNanos) {
        if (!history.needsFetch()) {
            fetcher.stopFetching();
            return Loop.NO_DEADLINE;
        }
        if (history.getFiles().isBacklogged() || history.getFiles().isRepairBacklogged()) {
            return nowNanos + BACKLOG_RETRY_NANOS;
        }
        if (nowNanos >= fetcher.getDeadlineNanos()) {
            replica.getCrossSiteTransfers()
                    .setRelayedSources(needsOwnSources() ? survey.getLeaderSources(nowNanos) : CrossSiteSources.NONE);
            fetcher.sendRequest(listMissingRanges(), nowNanos);
            IntStream.range(0, history.getOriginCount()).forEach(this::resolveUnknownStart);
        }
        if (history.hasRetention() && nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            IntStream.range(0, history.getOriginCount()).forEach(this::expireFirstGap);
        }
        long deadlineNanos = disk.getSpareBytes() > 0 ? localArchive.poll(nowNanos) : Loop.NO_DEADLINE;
        return Math.max(nowNanos, Math.min(deadlineNanos, fetcher.getDeadlineNanos()));
    }

    private boolean fillGaps(int origin, List<HistoryEvent> events) {
        boolean hasStoredEvents = writer.fillGaps(origin, getLog(origin), events::get, events.size());
        if (hasStoredEvents) {
            survey.onStoredPage();
            disk.recordTransfer(countBytes(events));
        }
        return hasStoredEvents;
    }

    private static long countBytes(List<HistoryEvent> events) {
        return events.stream().mapToLong(HistoryEvent::getLength).sum();
    }

    /**
     * Skips the gaps up to {@code sourceStart}, or else asks the source's archive for one of them. A new replica needs
     * no archive if its node has a retention period, because its peers keep the site's.
     */
    private void resolveExpiredGaps(int sourceId, int origin, IndexAndHash sourceStart) {
        OriginLog log = getLog(origin);
        List<HistoryGap> gaps = log.getGaps().stream()
                .filter(gap -> gap.last().index() <= sourceStart.index())
                .toList();
        if (gaps.isEmpty()) {
            return;
        }
        HistoryGap gap = gaps.getFirst();
        HistoryRange range = HistoryRange.ofGap(origin, gap);
        boolean needsArchive = !log.isStartUnknown()
                && !(history.hasRetention() && gap.cause() == HistoryGap.Cause.DEFERRED && isMember(sourceId));
        if (!survey.mayBeHeldByMember(range) && (!needsArchive || (history.hasRetention() && isLost(range)))) {
            if (needsArchive || gap.previous().index() > log.getStartPosition().index()) {
                LOGGER.warn(
                        "Events {} to {} of {} expired on the peers before this node stored them. Its archive will lack them, so keep another node's copy",
                        range.fromIndex(),
                        range.toIndex(),
                        ShardHistory.formatDirectory(replica.getGroup(), origin));
            }
            log.skipTo(gap.last());
            fetcher.onProgress();
        } else if (needsArchive) {
            archiveRequester.requestGap(
                    sourceId,
                    gaps.stream()
                            .map(other -> HistoryRange.ofGap(origin, other))
                            .toList());
        } else {
            fetcher.onRefusal(sourceId, origin);
        }
    }

    /**
     * Skips a log's first gap if the retention period covers it, and either no site has it or the disk has no space for
     * it. It would otherwise keep all later events from the archive.
     */
    private void expireFirstGap(int origin) {
        OriginLog log = getLog(origin);
        if (log.getGaps().isEmpty() || log.isStartUnknown()) {
            return;
        }
        HistoryGap gap = log.getGaps().getFirst();
        HistoryRange range = HistoryRange.ofGap(origin, gap);
        boolean lacksSpace = disk.getSpareBytes() < 0 && gap.cause() != HistoryGap.Cause.DAMAGED;
        if (!lacksSpace && (survey.mayBeHeldByMember(range) || !archiveRequester.isRefusedByEverySite(range))) {
            return;
        }
        long nextIndex = range.toIndex() + 1;
        for (HistoryGap other : log.getGaps()) {
            nextIndex = other.contains(nextIndex) ? other.last().index() + 1 : nextIndex;
        }
        log.read(HistoryQuery.ofRange(nextIndex, nextIndex, 1), page -> {
            if (page.getEventCount() == 0
                    || !replica.isExpired(
                            origin, range.toIndex(), page.getEvent(0).getTimestamp())) {
                return;
            }
            if (!log.isVerifiedThrough(range.toIndex())) {
                log.verifyThrough(range.toIndex(), () -> {});
            } else if (history.isOpen(origin) && getLog(origin).getGaps().indexOf(gap) == 0) {
                LOGGER.warn(
                        "Events {} to {} of {} expired before this node could fetch them. Its archive will lack them, so keep any other copy",
                        range.fromIndex(),
                        range.toIndex(),
                        ShardHistory.formatDirectory(replica.getGroup(), origin));
                getLog(origin).skipTo(gap.last());
            }
        });
    }

    /** A follower hears of an expiry only from a member, which has either archived the events or asked every site. */
    private boolean isLost(HistoryRange gap) {
        return replica.isLeader()
                ? archiveRequester.isRefusedByEverySite(gap)
                : archiveRequester.isRefusedBySources(gap);
    }

    /**
     * A follower gets the other sites' events through its leader, except those that only the leader's retention period
     * covers. It never asks them for the end of a log, which may be ahead of this site's.
     */
    private boolean needsOwnSources() {
        return !history.hasRetention()
                && !history.hasShortLog()
                && history.listGaps().stream().anyMatch(gapSchedule::isArchivedByPeer);
    }

    private boolean isMember(int nodeId) {
        return replica.getPeerIds().contains(nodeId);
    }

    /** Takes a log's first events for expired if no file says otherwise and no member is going to supply them. */
    private void resolveUnknownStart(int origin) {
        OriginLog log = getLog(origin);
        if (!log.isStartUnknown()) {
            return;
        }
        // This stores the events of a background batch, which can fill the gap.
        replica.acquireStateMachine();
        if (log.isStartUnknown()) {
            startSurvey
                    .findOldestStoredPosition(
                            origin, log.getGaps().getFirst().last(), replica.isUnknownPrefixExpired(origin))
                    .ifPresent(position -> {
                        log.skipTo(position);
                        fetcher.onProgress();
                    });
        }
    }

    /**
     * Returns the ranges of missing events, most urgent first. Those before a starting snapshot wait while a log is
     * short, and leave the disk's reserve untouched.
     */
    private List<HistoryRange> listMissingRanges() {
        List<HistoryRange> ranges = new ArrayList<>();
        if (disk.getCatchUpBudgetBytes() <= 0) {
            return ranges;
        }
        for (int origin = 0; origin < history.getOriginCount(); origin++) {
            OriginLog log = getLog(origin);
            if (log.getLastIndex() < history.getAppliedIndex(origin)) {
                ranges.add(new HistoryRange(origin, log.getLastIndex() + 1, Long.MAX_VALUE));
            }
            for (HistoryGap gap : log.getGaps()) {
                if (gap.cause() == HistoryGap.Cause.DAMAGED) {
                    ranges.add(HistoryRange.ofGap(origin, gap));
                }
            }
        }
        if (!history.hasShortLog() && disk.getSpareBytes() > 0) {
            ranges.addAll(gapSchedule.listRanges(history.getFiles()));
        }
        return ranges;
    }

    private OriginLog getLog(int origin) {
        return history.getFiles().getLog(origin);
    }
}
