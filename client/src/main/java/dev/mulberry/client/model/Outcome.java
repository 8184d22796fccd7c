package dev.mulberry.client.model;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.List;

/**
 * What has happened to a request so far.
 *
 * @param type the type of its latest report; {@code REJECTED} also for a rejection that was not logged, and
 *     {@code CANCEL_PENDING} for an accepted mass cancel
 * @param detail the explanation of a rejection or of a repeated mass cancel, or empty
 */
public record Outcome(Request request, ReportType type, Reason reason, String detail, List<Report> reports) {
    /** The {@code detail} of a mass cancel that was accepted as a repeat. */
    public static final String REPEATED_DETAIL =
            "the site had applied a mass cancel with this requestId before, so this copy ended nothing";

    /** Returns whether this mass cancel ended nothing, because the site had applied one with its id before. */
    public boolean isRepeatedMassCancel() {
        return request instanceof MassCancel && detail.equals(REPEATED_DETAIL);
    }

    public boolean isRejected() {
        return type == ReportType.REJECTED;
    }

    public List<Report> getFills() {
        return reports.stream().filter(Report::isFill).toList();
    }

    /**
     * Returns what this request itself filled, which is 0 for a cancel. {@link Resolution} has the total of its target.
     */
    public long getFilledQuantity() {
        return getFills().stream().mapToLong(Report::quantity).sum();
    }
}
