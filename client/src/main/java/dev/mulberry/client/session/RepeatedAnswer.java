package dev.mulberry.client.session;

import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ReportType;

/**
 * How much of its earlier answer a resent request has received. The node repeats the reports that the stream has
 * passed, and the stream delivers the others. Either part can arrive first.
 */
final class RepeatedAnswer {
    private final boolean isOrder;
    private long lastTimestamp;
    private long filledQuantity;
    private boolean hasWaitReport;
    private boolean resting;
    private boolean ended;

    private long firstStreamedTimestamp = Long.MAX_VALUE;
    private long requiredFilledQuantity;
    private boolean requiresWaitReport;

    RepeatedAnswer(boolean isOrder) {
        this.isOrder = isOrder;
    }

    /**
     * Returns whether the outcome of an order needs a report that precedes {@code report}: a fill, or {@code RESTING}.
     */
    static boolean needsEarlierReports(ExecutionReportDecoder report) {
        return getPreviousFilledQuantity(report) > 0 || isFillOfWaitingOrder(report);
    }

    void recordStreamedReport(ExecutionReportDecoder report) {
        ended |= report.flags().terminal();
        if (!hasStreamedReport()) {
            firstStreamedTimestamp = report.timestamp();
            requiredFilledQuantity = isOrder ? getPreviousFilledQuantity(report) : 0;
            requiresWaitReport = isFillOfWaitingOrder(report);
        }
    }

    /** Records {@code report}, and returns true, if it is the next one that the request lacks. */
    boolean acceptRepeatedReport(ExecutionReportDecoder report) {
        // The final report can come from another site, with the timestamp of the previous one.
        if ((report.timestamp() <= lastTimestamp && !report.flags().terminal())
                || report.timestamp() >= firstStreamedTimestamp
                || (isOrder && getPreviousFilledQuantity(report) > filledQuantity)) {
            return false;
        }
        lastTimestamp = report.timestamp();
        filledQuantity = Math.max(0, report.filledQuantity());
        resting |= report.reportType() == ReportType.RESTING;
        hasWaitReport |= resting || report.reportType() == ReportType.QUEUED;
        return true;
    }

    /**
     * Returns whether the repeated part has reached the streamed part, so that the stream delivers all that remains.
     */
    boolean isComplete() {
        return hasStreamedReport()
                && filledQuantity >= requiredFilledQuantity
                && (hasWaitReport || !requiresWaitReport);
    }

    boolean hasStreamedReport() {
        return firstStreamedTimestamp != Long.MAX_VALUE;
    }

    /** Returns whether the stream has delivered the final report. */
    boolean hasEnded() {
        return ended;
    }

    boolean isResting() {
        return resting;
    }

    private static boolean isFillOfWaitingOrder(ExecutionReportDecoder report) {
        return report.reportType() == ReportType.FILL
                && report.flags().queued()
                && !report.flags().terminal();
    }

    static long getPreviousFilledQuantity(ExecutionReportDecoder report) {
        return report.filledQuantity() - (report.reportType() == ReportType.FILL ? report.quantity() : 0);
    }
}
