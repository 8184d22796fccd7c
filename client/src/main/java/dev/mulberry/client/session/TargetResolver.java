package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * Reads what the target of a final cancel did. A search takes time in proportion to the account's events on the
 * instrument, and most targets are recent. So if this process generated the target's id, and sent a posting to one site
 * only, the search covers growing periods before the cancel until it finds the first report. Any other target may have
 * run elsewhere at any earlier time.
 */
public final class TargetResolver {
    private static final List<Duration> SEARCH_PERIODS =
            List.of(Duration.ofSeconds(1), Duration.ofMinutes(1), Duration.ofMinutes(30), Duration.ofDays(1));

    /** The documented limit for the clocks of an account. */
    private static final Duration MAX_CLOCK_ID_LEAD = Duration.ofSeconds(20);

    /** A dealer can have millions of fills in 20 s. */
    private static final Duration MAX_DEALER_CLOCK_ID_LEAD = Duration.ofSeconds(1);

    private static final Set<ReportType> DEALER_REPORT_TYPES =
            Set.of(ReportType.POSTED, ReportType.AMEND_PENDING, ReportType.AMENDED);

    /** The nonzero tags of the target's first reports. */
    private final Map<Integer, Integer> tagsByOrigin = new HashMap<>();

    private final Cancel cancel;
    private final Report cancelled;
    private final LongPredicate generatedIds;
    private final PostingSites postingSites;
    private final Function<Query<List<Report>>, CompletableFuture<List<Report>>> querySender;

    /**
     * @param cancelled the final report of {@code cancel}
     * @param generatedIds accepts only ids that this process has generated from its clock
     */
    public TargetResolver(
            Cancel cancel,
            Report cancelled,
            LongPredicate generatedIds,
            PostingSites postingSites,
            Function<Query<List<Report>>, CompletableFuture<List<Report>>> querySender) {
        this.cancel = cancel;
        this.cancelled = cancelled;
        this.generatedIds = generatedIds;
        this.postingSites = postingSites;
        this.querySender = querySender;
    }

    /**
     * Searches for the target's reports.
     *
     * @param senderTag the tag with which this session sent the target, or 0 if it did not, or knows that it ran
     */
    public CompletableFuture<Resolution> resolveTarget(int senderTag) {
        long targetId = cancel.targetRequestId();
        boolean isBounded = cancelled.reason() == Reason.UNKNOWN_TARGET
                || (generatedIds.test(targetId) && !postingSites.mayHaveSentToTwoSites(targetId));
        int firstPeriodIndex = isBounded ? 0 : SEARCH_PERIODS.size();
        return searchPeriod(firstPeriodIndex).thenApply(reports -> {
            Resolution resolution = Resolution.of(cancelled, reports);
            return ranOnlyForOtherSenders(resolution, senderTag) ? new Resolution(List.of()) : resolution;
        });
    }

    /** Returns whether another process generated the same id, and each start of the target has its tag. */
    private boolean ranOnlyForOtherSenders(Resolution resolution, int senderTag) {
        return senderTag != Protocol.NO_SENDER_TAG
                && !tagsByOrigin.isEmpty()
                && !tagsByOrigin.containsValue(senderTag)
                && resolution.reports().stream()
                        .filter(this::startsTarget)
                        .allMatch(start ->
                                tagsByOrigin.containsKey(start.eventId().origin()));
    }

    private void recordTag(ExecutionReportDecoder report) {
        if (report.requestId() == cancel.targetRequestId() && report.senderTag() != Protocol.NO_SENDER_TAG) {
            tagsByOrigin.put((int) report.origin(), report.senderTag());
        }
    }

    private CompletableFuture<List<Report>> searchPeriod(int periodIndex) {
        boolean isWholeHistory = periodIndex == SEARCH_PERIODS.size();
        long minTimestamp = isWholeHistory
                ? 0
                : cancelled.timestamp() - SEARCH_PERIODS.get(periodIndex).toNanos();
        return readReports(minTimestamp).thenCompose(reports -> {
            if (isWholeHistory || cancelled.reason() == Reason.UNKNOWN_TARGET) {
                return CompletableFuture.completedFuture(reports);
            }
            if (reports.stream().noneMatch(this::startsTarget)) {
                return searchPeriod(periodIndex + 1);
            }
            long earliestTimestamp = findEarliestStart(reports);
            return earliestTimestamp < minTimestamp
                    ? readReports(earliestTimestamp)
                    : CompletableFuture.completedFuture(reports);
        });
    }

    private CompletableFuture<List<Report>> readReports(long minTimestamp) {
        return querySender.apply(
                new RequestStatusQuery(cancel.instrument(), cancel.targetRequestId(), minTimestamp, this::recordTag));
    }

    /**
     * Returns the timestamp at which the id was generated at the earliest. Another process may have resent it since.
     */
    private long findEarliestStart(List<Report> reports) {
        boolean isDealer = reports.stream().anyMatch(report -> DEALER_REPORT_TYPES.contains(report.type()));
        return TimeUnit.MICROSECONDS.toNanos(cancel.targetRequestId())
                - (isDealer ? MAX_DEALER_CLOCK_ID_LEAD : MAX_CLOCK_ID_LEAD).toNanos();
    }

    /** A rejection does not count, because an earlier copy may have run at another site. */
    private boolean startsTarget(Report report) {
        return report.requestId() == cancel.targetRequestId()
                && switch (report.type()) {
                    case POSTED, AMEND_PENDING, AMENDED -> true;
                    case QUEUED, RESTING -> report.filledQuantity() == 0;
                    case EXPIRED -> report.filledQuantity() == 0 && !report.queued();
                    case FILL -> report.filledQuantity() == report.quantity() && !report.queued();
                    default -> false;
                };
    }
}
