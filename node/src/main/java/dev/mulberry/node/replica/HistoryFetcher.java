package dev.mulberry.node.replica;

import dev.mulberry.node.replica.CongestionControl.Link;
import dev.mulberry.node.replica.SourceRotation.Attempt;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.raft.RaftGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Requests a replica's missing events, from one source at a time, and stays with a source that delivers. */
final class HistoryFetcher {
    /** A range may take days, so the more urgent ones that had no source are requested again at this interval. */
    private static final long MAX_ROUND_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** While every source refuses, rounds start at this interval, or at an eighth of the time since the last page. */
    private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Replica replica;
    private final LogStartSurvey startSurvey;
    private final SourceRotation rotation = new SourceRotation();
    private final CongestionControl congestion = new CongestionControl();

    /** The last request, until it is answered or times out. */
    private @Nullable Attempt pendingAttempt;

    /** The range of the last request, if the log has changed since. */
    private @Nullable HistoryRange advancedRange;

    private int preferredSourceId = RaftGroup.NO_NODE;

    /** The start of the first round since the missing ranges last changed. */
    private long progressNanos = Long.MAX_VALUE;

    private long roundEndNanos = Long.MIN_VALUE;
    private long nextRoundNanos = Long.MIN_VALUE;
    private long requestDeadlineNanos = Long.MIN_VALUE;

    HistoryFetcher(Replica replica, LogStartSurvey startSurvey) {
        this.replica = replica;
        this.startSurvey = startSurvey;
    }

    long getDeadlineNanos() {
        return requestDeadlineNanos;
    }

    boolean isAwaitingAnswer() {
        return pendingAttempt != null;
    }

    /**
     * Returns the members of the group and the sources at other sites. The last one to deliver a page comes first,
     * except during a catch-up, whose urgency only the leader knows.
     */
    List<Integer> listSourceIds() {
        int firstSourceId =
                replica.isFetchingSnapshot() ? replica.getRaftGroup().getLeaderId() : preferredSourceId;
        return Stream.concat(replica.getPeerIds().stream(), replica.getCrossSiteTransfers().getSourceIds().stream())
                .sorted(Comparator.comparing(sourceId -> sourceId != firstSourceId))
                .toList();
    }

    /**
     * Requests one of {@code ranges}, which are ordered by urgency. Call it at the {@linkplain #getDeadlineNanos
     * deadline}.
     */
    void sendRequest(List<HistoryRange> ranges, long nowNanos) {
        if (pendingAttempt != null) {
            rotation.recordTimeout(pendingAttempt);
            pendingAttempt = null;
            congestion.resetWindow();
        }
        HistoryRange lastRange = advancedRange;
        advancedRange = null;
        if (lastRange != null && (nowNanos >= roundEndNanos || ranges.stream().noneMatch(lastRange::hasSameEnd))) {
            startRound(ranges, nowNanos);
        }
        List<Integer> sourceIds = listSourceIds();
        Optional<Attempt> attempt = rotation.findNextAttempt(sourceIds, ranges);
        if (attempt.isEmpty() && nowNanos >= nextRoundNanos) {
            startRound(ranges, nowNanos);
            attempt = rotation.findNextAttempt(sourceIds, ranges);
        }
        if (attempt.isPresent()) {
            sendAttempt(attempt.get(), nowNanos);
        } else {
            congestion.stopTimer();
            requestDeadlineNanos = nextRoundNanos;
        }
    }

    /** Forgets the last request, when no event is missing any more. */
    void stopFetching() {
        onProgress();
        congestion.stopTimer();
        congestion.resetWindow();
    }

    void onStoredPage(int sourceId, long nowNanos) {
        congestion.onStoredPage(nowNanos);
        rotation.recordPage(sourceId);
        preferredSourceId = sourceId;
        onProgress();
    }

    /** Restarts the timer, because the answer to the last request may be queued behind this page. */
    void onDuplicatePage(int sourceId, long nowNanos) {
        if (pendingAttempt != null && pendingAttempt.sourceId() == sourceId) {
            congestion.onPage(nowNanos);
            requestDeadlineNanos = congestion.startTimer(getLink(sourceId), nowNanos);
        }
    }

    /** Schedules the next request, because the missing ranges have changed. */
    void onProgress() {
        progressNanos = Long.MAX_VALUE;
        if (pendingAttempt != null) {
            advancedRange = pendingAttempt.range();
            pendingAttempt = null;
        }
        requestDeadlineNanos = Long.MIN_VALUE;
    }

    /**
     * Awaits {@code range} from the archive of {@code sourceId}. An archive is read oldest first, so a later range that
     * the source has reported as expired counts as refused. Requesting it again would interrupt the archive's stream
     * after each page.
     */
    void onArchiveRequested(int sourceId, HistoryRange range) {
        if (pendingAttempt != null
                && pendingAttempt.sourceId() == sourceId
                && pendingAttempt.range().origin() == range.origin()
                && pendingAttempt.range().fromIndex() > range.toIndex()) {
            rotation.recordRefusal(pendingAttempt);
            pendingAttempt = new Attempt(sourceId, range);
        }
    }

    void onUnavailable(int sourceId, HistoryUnavailable answer) {
        if (pendingAttempt != null && pendingAttempt.range().fromIndex() == answer.fromIndex()) {
            onRefusal(sourceId, answer.origin());
        }
    }

    /**
     * Turns to the next source without waiting for the timeout, if {@code sourceId} was last asked for events of
     * {@code origin}.
     */
    void onRefusal(int sourceId, int origin) {
        if (pendingAttempt != null
                && pendingAttempt.sourceId() == sourceId
                && pendingAttempt.range().origin() == origin) {
            rotation.recordRefusal(pendingAttempt);
            pendingAttempt = null;
            congestion.stopTimer();
            requestDeadlineNanos = Long.MIN_VALUE;
        }
    }

    private void startRound(List<HistoryRange> ranges, long nowNanos) {
        rotation.startRound(ranges);
        progressNanos = Math.min(progressNanos, nowNanos);
        nextRoundNanos = nowNanos + Math.clamp((nowNanos - progressNanos) / 8, MIN_ROUND_NANOS, MAX_ROUND_NANOS / 2);
        roundEndNanos = nowNanos + MAX_ROUND_NANOS;
    }

    private void sendAttempt(Attempt attempt, long nowNanos) {
        int sourceId = attempt.sourceId();
        Link link = getLink(sourceId);
        pendingAttempt = attempt;
        requestDeadlineNanos = congestion.startTimer(link, nowNanos);
        if (link == Link.LOCAL) {
            startSurvey.recordRequest(sourceId, attempt.range());
        }
        replica.sendTransferMessage(
                sourceId,
                new HistoryRequest(
                        attempt.range(), congestion.getWindowPageCount(link, replica.countDownloadsOfLoop())));
    }

    private Link getLink(int sourceId) {
        return replica.getCrossSiteTransfers().getSourceIds().contains(sourceId) ? Link.CROSS_SITE : Link.LOCAL;
    }
}
