package dev.mulberry.fix.order;

import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Answers each quote message once the venue has answered all requests that it caused. What is awaited follows from the stored
 * requests and orders, so a later connection continues where this one ends.
 */
final class PendingQuotes {
    private static final class Batch {
        private FixRequest row;
        private int awaitedCount;

        Batch(FixRequest row) {
            this.row = row;
        }

        QuoteBatch getQuotes() {
            return Objects.requireNonNull(row.quotes());
        }
    }

    private record AwaitedRequest(FixRequest request, Batch batch, int entryIndex) {}

    private final Map<Long, List<AwaitedRequest>> awaitedByOrderId = new HashMap<>();
    private final OrderStore orders;
    private final VenueRequests venue;
    private final Consumer<OutboundMessage> output;

    PendingQuotes(OrderStore orders, VenueRequests venue, Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.output = output;
    }

    void trackBatch(FixRequest row) {
        Batch batch = new Batch(row);
        List<QuoteBatch.Entry> entries = batch.getQuotes().entries();
        for (int index = 0; index < entries.size(); index++) {
            for (long requestId : entries.get(index).requestIds()) {
                // A request is absent once it has been closed for longer than the retention.
                FixRequest request = orders.findRequest(requestId).orElse(null);
                AwaitedRequest awaited = request == null ? null : new AwaitedRequest(request, batch, index);
                if (awaited != null && !settleRequest(awaited)) {
                    batch.awaitedCount++;
                    awaitedByOrderId
                            .computeIfAbsent(awaited.request().orderId(), _ -> new ArrayList<>())
                            .add(awaited);
                }
            }
        }
        answerIfComplete(batch);
    }

    int countAwaitedRequests(long orderId) {
        return awaitedByOrderId.getOrDefault(orderId, List.of()).size();
    }

    /** A side that has traded out or been cancelled needs neither a new price nor a cancel, so that is no rejection. */
    void onRequestRejected(FixRequest request, RequestRefusal refusal) {
        if (request.createsOrder() || refusal.getReason() != Reason.TARGET_CLOSED) {
            awaitedByOrderId.getOrDefault(request.orderId(), List.of()).stream()
                    .filter(awaited -> awaited.request().id() == request.id())
                    .forEach(awaited -> rejectEntry(awaited, refusal));
        }
    }

    /** Call after any change to the order or to one of its requests. */
    void onOrderChanged(long orderId) {
        List<AwaitedRequest> awaitedRequests = awaitedByOrderId.remove(orderId);
        if (awaitedRequests == null) {
            return;
        }
        for (AwaitedRequest awaited : awaitedRequests) {
            if (settleRequest(awaited)) {
                awaited.batch().awaitedCount--;
                answerIfComplete(awaited.batch());
            } else {
                awaitedByOrderId
                        .computeIfAbsent(orderId, _ -> new ArrayList<>())
                        .add(awaited);
            }
        }
    }

    /** Returns whether the request's outcome is known, and rejects its entry if its posting ended without having been live. */
    private boolean settleRequest(AwaitedRequest awaited) {
        FixRequest request = awaited.request();
        FixOrder order = orders.findOrder(request.orderId()).orElse(null);
        if (order == null) {
            return true;
        }
        if (!request.createsOrder()) {
            return orders.findOpenRequest(request.id()).isEmpty() || order.state() == FixOrder.State.PENDING_CANCEL;
        }
        boolean wasLive = order.termsEventId() != null || order.filledQuantity() > 0;
        if (!wasLive && !order.canFill()) {
            rejectEntry(awaited, new RequestRefusal(Reason.UNAVAILABLE, "the quote was cancelled before it was live"));
        }
        return wasLive || !order.canFill();
    }

    /** Cancels the entry's other side too, so that a rejected quote always leaves its instrument unquoted. */
    private void rejectEntry(AwaitedRequest awaited, RequestRefusal refusal) {
        Batch batch = awaited.batch();
        QuoteBatch.Entry entry = batch.getQuotes().entries().get(awaited.entryIndex());
        if (entry.rejection() == null) {
            batch.row = batch.row.withQuotes(batch.getQuotes().withRejection(awaited.entryIndex(), refusal));
            orders.addRequest(batch.row);
            entry.orderIds()
                    .forEach(orderId -> orders.findOrder(orderId)
                            .filter(FixOrder::isCurrentQuote)
                            .ifPresent(order -> venue.cancelOrder(
                                    orders.saveOrder(order.withState(FixOrder.State.PENDING_CANCEL)))));
        }
    }

    private void answerIfComplete(Batch batch) {
        if (batch.awaitedCount == 0) {
            orders.closeRequest(batch.row.id());
            QuoteAnswers.answerBatch(batch.getQuotes(), /* refusal= */ null).ifPresent(output);
        }
    }
}
