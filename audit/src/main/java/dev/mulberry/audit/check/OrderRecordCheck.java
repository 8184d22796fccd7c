package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.RecordedFields;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.ClientReference;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Compares the first event of each request that has a client reference with what was sent. */
record OrderRecordCheck(ShardRecord shard, Findings findings) {
    void checkHistory(Map<Long, RequestTrace> tracesById) {
        Set<Integer> accountIds =
                shard.incidents().controls().firmsByAccountId().keySet();
        Set<Long> startedIds = new HashSet<>();
        for (HistoryEvent event : shard.history()) {
            RequestTrace trace = accountIds.contains(event.accountId()) ? tracesById.get(event.requestId()) : null;
            if (trace != null && startedIds.add(event.requestId())) {
                switch (trace.getRequest()) {
                    case Order order -> checkEvent(event, order.clientReference(), hasTerms(event, order), trace);
                    case Post post -> checkEvent(event, post.clientReference(), hasTerms(event, post), trace);
                    default -> {}
                }
            }
        }
    }

    private void checkEvent(HistoryEvent event, ClientReference reference, boolean hasTerms, RequestTrace trace) {
        RecordedFields fields = event.recorded();
        if (!reference.equals(ClientReference.NONE)) {
            findings.verifyRule(
                    Rule.ORDER_RECORD_MATCHES_REQUEST,
                    hasTerms
                            && fields != null
                            && reference.clientOrderId().equals(fields.clientOrderId())
                            && reference.clientAccount().equals(fields.clientAccount())
                            && reference.parties().equals(fields.parties()),
                    () -> event + " is the first event of " + trace);
        }
    }

    private static boolean hasTerms(HistoryEvent event, Order order) {
        RecordedFields fields = event.recorded();
        return fields != null
                && event.book().side() == order.side()
                && fields.limitPrice() == order.price()
                && fields.orderQuantity() == order.quantity()
                && fields.timeInForce() == order.timeInForce()
                && event.book().minQuantity() == order.minQuantity()
                && fields.quotaWaitMillis() == order.quotaWaitMillis()
                && fields.priceProtectionBps() == order.priceProtectionBps();
    }

    private static boolean hasTerms(HistoryEvent event, Post post) {
        return event.book().side() == post.side()
                && event.price() == post.price()
                && event.quantity() == post.quantity();
    }
}
