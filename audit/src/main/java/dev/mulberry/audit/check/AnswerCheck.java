package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the reasons and totals of final reports against what the final history says of their requests and targets. */
final class AnswerCheck {
    private final ShardRecord shard;
    private final Findings findings;
    private final Set<Long> executedIds = new HashSet<>();
    private final Set<Long> rejectedIds = new HashSet<>();
    private final Map<Long, Long> closeTimestampsById = new HashMap<>();
    private final Map<Long, Long> highestAmendIdsByTarget = new HashMap<>();

    AnswerCheck(ShardRecord shard, Findings findings) {
        this.shard = shard;
        this.findings = findings;
    }

    void checkAnswers(Collection<RequestTrace> traces) {
        // The FIX gateway's accounts can use the same request ids.
        Set<Integer> accountIds =
                shard.sessions().stream().map(ShardRecord.SessionLog::accountId).collect(Collectors.toSet());
        List<HistoryEvent> history = shard.history().stream()
                .filter(event -> accountIds.contains(event.accountId()))
                .toList();
        Set<Long> targetIds =
                history.stream().map(event -> event.book().targetRequestId()).collect(Collectors.toSet());
        for (HistoryEvent event : history) {
            if (targetIds.contains(event.requestId())) {
                recordOwnEvent(event);
            }
            recordTargetEvent(event);
        }
        for (RequestTrace trace : traces) {
            List<Report> reports = trace.reports().stream()
                    .map(Received::report)
                    .filter(report -> !shard.isVoid(report.eventId()))
                    .toList();
            reports.forEach(report -> checkReason(trace, report));
            if (trace.getRequest() instanceof Order) {
                checkOrderTotals(trace, reports);
            }
        }
    }

    private void recordOwnEvent(HistoryEvent event) {
        (event.type().equals("REJECTED") ? rejectedIds : executedIds).add(event.requestId());
        if (event.type().equals("POSTING_CLOSED") || event.type().equals("REJECTED")) {
            closeTimestampsById.merge(event.requestId(), event.timestamp(), Math::min);
        }
    }

    private void recordTargetEvent(HistoryEvent event) {
        long targetId = event.book().targetRequestId();
        switch (event.type()) {
            case "CANCEL_PENDING", "CANCELLED" -> closeTimestampsById.merge(targetId, event.timestamp(), Math::min);
            case "REDUCTION_STARTED", "REPRICED", "AMENDED" ->
                highestAmendIdsByTarget.merge(targetId, event.requestId(), Math::max);
            default -> {}
        }
    }

    private void checkReason(RequestTrace trace, Report report) {
        if (report.type() == ReportType.CANCELLED
                && report.targetRequestId() == trace.getRequest().requestId()) {
            findings.verifyRule(Rule.CANCEL_REASON_IS_TRUE, isCancelReasonTrue(report), trace::toString);
        } else if (report.type() == ReportType.REJECTED && trace.getRequest() instanceof Amend) {
            findings.verifyRule(Rule.AMEND_REASON_IS_TRUE, isAmendReasonTrue(report), trace::toString);
        }
    }

    private boolean isCancelReasonTrue(Report report) {
        long targetId = report.targetRequestId();
        return switch (report.reason()) {
            case NONE -> executedIds.contains(targetId);
            case TARGET_CLOSED -> executedIds.contains(targetId) || rejectedIds.contains(targetId);
            case UNKNOWN_TARGET -> !executedIds.contains(targetId);
            case OUTCOME_UNKNOWN -> report.filledQuantity() == Protocol.UNKNOWN_QUANTITY;
            default -> false;
        };
    }

    private boolean isAmendReasonTrue(Report report) {
        long targetId = report.targetRequestId();
        return switch (report.reason()) {
            case TARGET_CLOSED -> closeTimestampsById.getOrDefault(targetId, Long.MAX_VALUE) < report.timestamp();
            // The ids are equal for a reduction that had started.
            case STALE_AMEND -> highestAmendIdsByTarget.getOrDefault(targetId, 0L) >= report.requestId();
            default -> report.reason() != Reason.NONE;
        };
    }

    private void checkOrderTotals(RequestTrace trace, List<Report> reports) {
        long filledQuantity = 0;
        boolean ended = false;
        for (Report report : reports) {
            filledQuantity += report.isFill() ? report.quantity() : 0;
            // LOST_ORDER_ENDS covers an expiry at a retired site.
            if (report.filledQuantity() != Protocol.UNKNOWN_QUANTITY && report.reason() != Reason.SITE_RETIRED) {
                findings.verifyRule(
                        Rule.ORDER_TOTAL_IS_EXACT,
                        report.filledQuantity() == filledQuantity && !(ended && report.isFill()),
                        trace::toString);
            }
            ended |= report.type() == ReportType.CANCELLED;
        }
    }
}
