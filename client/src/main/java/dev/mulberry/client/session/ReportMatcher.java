package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;

/**
 * Decides whether a report answers a request. A session receives the reports of its whole account, and another process
 * can have used the same id, so the report must also agree with the request's type, arguments and site.
 */
public final class ReportMatcher {
    private ReportMatcher() {}

    /**
     * Returns whether {@code report} is an answer to {@code request}, which was sent to {@code site}. Returns false for
     * a mass cancel, because one shard's report says nothing of the other shards.
     */
    public static boolean answersRequest(ExecutionReportDecoder report, Request request, int site) {
        boolean namesTarget = request instanceof Order && report.reportType() == ReportType.CANCELLED;
        if ((namesTarget ? report.targetRequestId() : report.requestId()) != request.requestId()
                || !request.coversInstrument(report.instrumentId())
                || report.flags().maker()) {
            return false;
        }
        if (request instanceof Order order) {
            // The surviving sites report the end of a retired site's orders.
            return (report.origin() == site || report.reason() == Reason.SITE_RETIRED) && matchesOrder(report, order);
        }
        if (request instanceof Post post) {
            return report.origin() == site && matchesPost(report, post);
        }
        if (request instanceof Amend amend) {
            return report.targetRequestId() == amend.targetRequestId() && matchesAmend(report, amend);
        }
        return request instanceof Cancel cancel
                && report.targetRequestId() == cancel.targetRequestId()
                && report.reportType() != ReportType.AMEND_PENDING
                && report.reportType() != ReportType.AMENDED;
    }

    private static boolean matchesOrder(ExecutionReportDecoder report, Order order) {
        boolean hasSideAndQuantity = report.side() == order.side()
                && report.filledQuantity() + report.remainingQuantity() == order.quantity();
        return switch (report.reportType()) {
            case FILL ->
                hasSideAndQuantity
                        && (order.side() == Side.BUY
                                ? report.price() <= order.price()
                                : report.price() >= order.price());
            case QUEUED, RESTING, EXPIRED, CANCELLED -> hasSideAndQuantity && report.price() == order.price();
            case REJECTED -> report.targetRequestId() == 0;
            default -> false;
        };
    }

    private static boolean matchesPost(ExecutionReportDecoder report, Post post) {
        return switch (report.reportType()) {
            case POSTED ->
                report.side() == post.side() && report.price() == post.price() && report.quantity() == post.quantity();
            case REJECTED -> report.targetRequestId() == 0;
            default -> false;
        };
    }

    /**
     * A reduction can end above its quantity because of fills, and at the price of an amend that ran while it was
     * pending.
     */
    private static boolean matchesAmend(ExecutionReportDecoder report, Amend amend) {
        return switch (report.reportType()) {
            case AMEND_PENDING, AMENDED ->
                amend.quantity() == Protocol.UNCHANGED
                        ? report.price() == amend.price()
                        : report.quantity() >= amend.quantity();
            case REJECTED -> true;
            default -> false;
        };
    }
}
