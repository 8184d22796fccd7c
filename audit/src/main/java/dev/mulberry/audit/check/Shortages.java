package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the expiries for lack of quantity of orders that would have taken any size of any posting, on instruments
 * that were never halted.
 */
record Shortages(Map<Long, RequestTrace> tracesById, Set<Integer> haltedInstrumentIds, Controls controls) {
    /** The {@code reason} is SOLD_OUT or NO_LOCAL_QUOTA. */
    record Shortage(Order order, Reason reason) {
        boolean acceptsPrice(long price) {
            return order.side() == Side.BUY ? price <= order.price() : price >= order.price();
        }
    }

    @Nullable
    Shortage findShortage(HistoryEvent event) {
        RequestTrace trace = event.type().equals("ORDER_EXPIRED") ? tracesById.get(event.requestId()) : null;
        if (trace == null
                || !(trace.getRequest() instanceof Order order)
                || RequestCheck.getMinQuantity(order) > 1
                || haltedInstrumentIds.contains(order.instrument().id())) {
            return null;
        }
        for (Received received : trace.reports()) {
            Reason reason = received.report().reason();
            if (received.report().eventId().equals(event.eventId())
                    && (reason == Reason.SOLD_OUT || reason == Reason.NO_LOCAL_QUOTA)) {
                return new Shortage(order, reason);
            }
        }
        return null;
    }
}
