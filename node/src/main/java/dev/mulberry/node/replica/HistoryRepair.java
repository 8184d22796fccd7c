package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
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
 * Lists the events that a replica's history lacks, and applies the peers' answers: it stores the events, or skips those
 * that have expired.
 */
final class HistoryRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryRepair.class);
    private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MIN_RANGE_EVENT_COUNT = 16_384;

    private final Replica replica;
    private final ReplicaHistory history;
    private final HistoryWriter writer;
    private final GapSchedule gapSchedule;
    private final LogStartSurvey startSurvey;
    private final HistoryFetcher fetcher;
    private final ArchiveRequester archiveRequester;
    private final GapReporter gapReporter;

    HistoryRepair(Replica replica, NodeContext node, ReplicaHistory history) {
        this.replica = replica;
        this.history = history;
        writer = new HistoryWriter(replica.getGroup());
        gapSchedule =
                new GapSchedule(history.getOriginCount(), node.getSettings().scaleSize(MIN_RANGE_EVENT_COUNT, 16));
        startSurvey = new LogStartSurvey(replica, node);
        fetcher = new HistoryFetcher(replica, startSurvey);
        archiveRequester = new ArchiveRequester(replica, fetcher);
        gapReporter = new GapReporter(replica.getGroup(), history, startSurvey);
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
        boolean hasFilledGap = writer.fillGaps(origin, getLog(origin), events::get, events.size());
        boolean hasAppended = history.appendFetchedEvents(origin, events);
        if (hasFilledGap) {
            archiveRequester.resetRequests(origin);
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
        if (!log.isVerifiedThrough(start.index())) {
            log.verifyThrough(start.index(), () -> {
                onExpired(senderId, expired);
                replica.requestPoll();
            });
            return;
        }
        gapSchedule.recordArchivedIndex(origin, start.index());
        resolveExpiredGaps(senderId, origin, start);
        if (history.isExpected(origin, start.index()) && log.getGaps().isEmpty()) {
            if (log.getLastIndex() > 0) {
                warnOfSkippedEvents(
                        origin, log.getLastIndex() + 1, start, "expired on the peers before this node stored them");
            }
            history.skipExpiredEvents(origin, start);
            fetcher.onProgress();
        }
    }

    void onUnavailable(int senderId, HistoryUnavailable unavailable) {
        int origin = unavailable.origin();
        fetcher.onUnavailable(senderId, unavailable);
        if (history.isOpen(origin)) {
            gapSchedule.splitAtPeerGapEnd(origin, getLog(origin), unavailable.gapEnd());
        }
    }

    void onArchiveMissing(int senderId, ArchiveMissing missing) {
        archiveRequester.onRefusal(senderId, missing.origin());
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
            fetcher.sendRequest(listMissingRanges(), nowNanos);
            IntStream.range(0, history.getOriginCount()).forEach(this::resolveUnknownStart);
        }
        return Math.max(nowNanos, fetcher.getDeadlineNanos());
    }

    /**
     * Repairs the gaps before a peer's start from the peers' archives, so that this node's is complete too. Failing
     * that, it skips them. A new replica skips them at once, because its peers keep the site's archive.
     */
    private void resolveExpiredGaps(int peerId, int origin, IndexAndHash peerStart) {
        OriginLog log = getLog(origin);
        for (HistoryGap gap : log.getGaps()) {
            if (gap.getFirstIndex() > peerStart.index()) {
                break;
            }
            IndexAndHash end = peerStart.index() < gap.last().index() ? peerStart : gap.last();
            if (!log.isStartUnknown() && gap.cause() != HistoryGap.Cause.DEFERRED) {
                if (gap.cause() == HistoryGap.Cause.INHERITED && !end.equals(gap.last())) {
                    log.splitGap(end);
                    fetcher.onProgress();
                    return;
                }
                if (archiveRequester.tryRequestRange(
                        peerId, HistoryRange.ofGap(origin, gap), gap.cause() == HistoryGap.Cause.INHERITED)) {
                    return;
                }
                warnOfSkippedEvents(
                        origin,
                        gap.getFirstIndex(),
                        end,
                        "are damaged or missing, and no peer's archive supplied them");
            }
            log.skipTo(end);
            fetcher.onProgress();
        }
        archiveRequester.resetRequests(origin);
    }

    private void warnOfSkippedEvents(int origin, long firstIndex, IndexAndHash last, String cause) {
        LOGGER.warn(
                "Events {} to {} of {} {}. This node's archive will lack them, so keep another node's copy",
                firstIndex,
                last.index(),
                ShardHistory.formatDirectory(replica.getGroup(), origin),
                cause);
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
     * short.
     */
    private List<HistoryRange> listMissingRanges() {
        List<HistoryRange> ranges = new ArrayList<>();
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
        if (!history.hasShortLog()) {
            ranges.addAll(gapSchedule.listRanges(history.getFiles()));
        }
        return ranges;
    }

    private OriginLog getLog(int origin) {
        return history.getFiles().getLog(origin);
    }
}
