package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Incidents.Limit;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Connected;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Reason;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Checks a session's requests against the quantity and rate limits of its account. */
record LimitCheck(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById) {
    void checkLimits(SessionLog session) {
        Optional<Limit> limit = shard.incidents().limits().stream()
                .filter(candidate -> candidate.accountId() == session.accountId())
                .findAny();
        checkRejections(session, limit.orElse(new Limit(session.accountId(), Long.MAX_VALUE, Long.MAX_VALUE)));
        limit.ifPresent(found -> checkExecutions(session, found));
    }

    /** A stall can deliver any number of requests at once, so only the first burst is certain to be within the rate. */
    private void checkRejections(SessionLog session, Limit limit) {
        long sentCount = 0;
        for (Observation observation : session.observations()) {
            sentCount += observation instanceof Sent ? 1 : 0;
            if (observation instanceof Rejected(long _, long requestId, Reason reason)
                    && (reason == Reason.RATE_LIMIT || reason == Reason.QUANTITY_LIMIT)) {
                RequestTrace trace = RequestTrace.getTrace(tracesById, requestId);
                boolean exceeded = reason == Reason.RATE_LIMIT
                        ? sentCount > limit.maxRequestsPerSecond()
                        : trace.getRequest() instanceof Order order && order.quantity() > limit.maxQuantity();
                findings.verifyRule(Rule.LIMIT_REFUSES_ONLY_EXCESS, exceeded, () -> limit + " " + trace);
            }
        }
    }

    /** The rate is per node, so it bounds the orders that are both first sent and answered on one connection. */
    private void checkExecutions(SessionLog session, Limit limit) {
        Map<Long, Order> openOrdersById = new HashMap<>();
        long startNanos = Long.MAX_VALUE;
        long executedCount = 0;
        for (Observation observation : session.observations()) {
            if (observation instanceof Connected) {
                openOrdersById.clear();
                startNanos = Long.MAX_VALUE;
                executedCount = 0;
            } else if (observation instanceof Sent sent
                    && sent.request() instanceof Order order
                    && RequestTrace.getTrace(tracesById, order.requestId())
                            .getFirstCopy()
                            .equals(sent)) {
                openOrdersById.put(order.requestId(), order);
                startNanos = Math.min(startNanos, sent.wallNanos());
            } else if (observation instanceof Received received
                    && openOrdersById.containsKey(received.report().requestId())) {
                Order order = openOrdersById.remove(received.report().requestId());
                long orderCount = ++executedCount;
                double elapsedSeconds = (received.wallNanos() - startNanos) / 1e9;
                findings.verifyRule(
                        Rule.LIMIT_IS_ENFORCED,
                        order.quantity() <= limit.maxQuantity()
                                && orderCount <= limit.maxRequestsPerSecond() * (elapsedSeconds + 1),
                        () -> order + " is order " + orderCount + " within " + elapsedSeconds + " s of " + limit);
            }
        }
    }
}
