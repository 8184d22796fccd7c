package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads what the target of a final cancel did. A search takes time in proportion to the account's events on the instrument, and
 * most targets are recent, so it covers growing periods before the cancel until it finds the target's first report.
 */
public final class TargetResolver {
    private static final List<Duration> SEARCH_PERIODS =
            List.of(Duration.ofSeconds(1), Duration.ofMinutes(1), Duration.ofMinutes(30), Duration.ofDays(1));

    private final Cancel cancel;
    private final Report cancelled;
    private final Function<Query<List<Report>>, CompletableFuture<List<Report>>> querySender;

    /** @param cancelled the final report of {@code cancel} */
    public TargetResolver(
            Cancel cancel,
            Report cancelled,
            Function<Query<List<Report>>, CompletableFuture<List<Report>>> querySender) {
        this.cancel = cancel;
        this.cancelled = cancelled;
        this.querySender = querySender;
    }

    public CompletableFuture<Resolution> resolveTarget() {
        return searchPeriod(0);
    }

    private CompletableFuture<Resolution> searchPeriod(int periodIndex) {
        boolean isWholeHistory = periodIndex == SEARCH_PERIODS.size();
        long minTimestamp = isWholeHistory
                ? 0
                : cancelled.timestamp() - SEARCH_PERIODS.get(periodIndex).toNanos();
        return querySender
                .apply(new RequestStatusQuery(cancel.instrument(), cancel.targetRequestId(), minTimestamp))
                .thenCompose(reports -> isWholeHistory
                                || cancelled.reason() == Reason.UNKNOWN_TARGET
                                || reports.stream().anyMatch(this::startsTarget)
                        ? CompletableFuture.completedFuture(Resolution.of(cancelled, reports))
                        : searchPeriod(periodIndex + 1));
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
