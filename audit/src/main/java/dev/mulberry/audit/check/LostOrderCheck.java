package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Restarted;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import java.util.List;
import java.util.Map;

/** Checks the outcome of the orders that a site had answered before it was retired. */
record LostOrderCheck(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById) {
    void checkOrders(SessionLog session) {
        boolean restartedLater = false;
        for (Observation observation : session.observations().reversed()) {
            restartedLater |= observation instanceof Restarted;
            if (observation instanceof Sent(long _, int site, Order order) && shard.wasRetired(site)) {
                checkOrder(order, RequestTrace.getTrace(tracesById, order.requestId()), restartedLater);
            }
        }
    }

    private void checkOrder(Order order, RequestTrace trace, boolean restartedLater) {
        List<Report> answers = trace.getAnswers().stream().map(Received::report).toList();
        if (answers.isEmpty() || !isFromRetiredIncarnation(answers.getFirst().eventId())) {
            return;
        }
        // After a restart the library no longer knows the order, and the application has only the cut-off.
        boolean endedByCutOff = shard.isVoid(answers.getFirst().eventId())
                && (restartedLater || !trace.rejections().isEmpty());
        boolean endedByReport =
                trace.reports().stream().anyMatch(received -> received.report().terminal());
        long survivingQuantity = answers.stream()
                .filter(report -> report.isFill() && !shard.isVoid(report.eventId()))
                .mapToLong(Report::quantity)
                .sum();
        boolean quantityCorrect = answers.stream()
                .filter(report -> report.reason() == Reason.SITE_RETIRED)
                .allMatch(report -> report.filledQuantity() == survivingQuantity);
        findings.verifyRule(Rule.LOST_ORDER_ENDS, (endedByCutOff || endedByReport) && quantityCorrect, trace::toString);
        long minQuantity = RequestCheck.getMinQuantity(order);
        if (survivingQuantity > 0 && minQuantity > 1) {
            findings.verifyRule(Rule.MINIMUM_SURVIVES_CUT_OFF, survivingQuantity >= minQuantity, trace::toString);
        }
    }

    private boolean isFromRetiredIncarnation(EventId eventId) {
        return shard.incidents()
                .retirements()
                .contains(new Retirement(eventId.origin(), LogPosition.getIncarnation(eventId.position())));
    }
}
