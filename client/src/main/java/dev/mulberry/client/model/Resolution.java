package dev.mulberry.client.model;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.List;

/**
 * What the target of a final cancel did, at all sites. It can no longer start or fill.
 *
 * @param reports the target's own reports, which for a posting include its fills; empty if no site logged it
 */
public record Resolution(List<Report> reports) {
    /**
     * Combines a {@code CANCELLED} report with the answer to a later status query for its target.
     *
     * @throws MulberryException with {@code OUTCOME_UNKNOWN} if {@code statusReports} are evidently incomplete
     */
    public static Resolution of(Report cancelled, List<Report> statusReports) {
        long targetId = cancelled.targetRequestId();
        if (statusReports.stream().noneMatch(report -> report.eventId().equals(cancelled.eventId()))) {
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "this site's history lacks " + cancelled.eventId() + ", the final cancel of request " + targetId);
        }
        Resolution resolution = new Resolution(statusReports.stream()
                .filter(report -> report.requestId() == targetId)
                .toList());
        boolean logged = cancelled.reason() == Reason.NONE || cancelled.reason() == Reason.TARGET_CLOSED;
        long statedQuantity =
                statusReports.stream().mapToLong(Report::filledQuantity).max().orElseThrow();
        if ((logged && resolution.reports.isEmpty()) || resolution.getFilledQuantity() < statedQuantity) {
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "reports of request " + targetId + " are archived; read them from an export");
        }
        return resolution;
    }

    /** Returns false if the target changed nothing, so that it is safe to send it again under a new id. */
    public boolean hasRun() {
        boolean rejected = reports.stream().anyMatch(report -> report.type() == ReportType.REJECTED);
        return reports.stream()
                .map(Report::type)
                .anyMatch(type -> type == ReportType.AMEND_PENDING ? !rejected : type != ReportType.REJECTED);
    }

    public long getFilledQuantity() {
        return reports.stream()
                .filter(Report::isFill)
                .mapToLong(Report::quantity)
                .sum();
    }
}
