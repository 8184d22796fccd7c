package dev.mulberry.fix.order;

import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecType;
import quickfix.field.Text;

/**
 * Answers each quote message once the venue has answered all requests that it caused, and the sides that it replaces
 * can no longer trade on top of its sizes. What is awaited follows from the stored requests and orders, so a later
 * connection continues where this one ends.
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

    private record PendingEntry(Batch batch, int index, Set<Long> orderIds) {
        QuoteBatch.Entry getEntry() {
            return batch.getQuotes().entries().get(index);
        }
    }

    private final Map<Long, List<PendingEntry>> entriesByOrderId = new HashMap<>();
    private final OrderStore orders;
    private final VenueRequests venue;
    private final SiteNotices sites;
    private final ReplacedSides replacedSides;
    private final Consumer<OutboundMessage> output;

    PendingQuotes(
            OrderStore orders,
            VenueRequests venue,
            VenueSession venueSession,
            SiteNotices sites,
            StepQueue reportSteps,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.sites = sites;
        this.replacedSides = new ReplacedSides(orders, venue, venueSession, sites, reportSteps, this::settleEntries);
        this.output = output;
    }

    ReplacedSides getReplacedSides() {
        return replacedSides;
    }

    /** Call once a second. */
    void runTimers() {
        for (FixOrder side : replacedSides.pollStalledSides()) {
            output.accept(Answers.describeOrder(side, ExecType.RESTATED)
                    .set(ExecRestatementReason.FIELD, ExecRestatementReason.OTHER)
                    .set(Text.FIELD, "ANSWER_PENDING: with earlier quotes, another site may fill more than the size"));
        }
        replacedSides.measureOverdueSides();
    }

    void trackBatch(FixRequest row) {
        Batch batch = new Batch(row);
        List<QuoteBatch.Entry> entries = batch.getQuotes().entries();
        batch.awaitedCount = entries.size();
        for (int index = 0; index < entries.size(); index++) {
            // Releases up to 0.5.0 kept an unchanged side without a request.
            Set<Long> orderIds = new HashSet<>(entries.get(index).orderIds());
            listRequests(entries.get(index)).forEach(request -> orderIds.add(request.orderId()));
            PendingEntry pending = new PendingEntry(batch, index, orderIds);
            orderIds.forEach(orderId -> entriesByOrderId
                    .computeIfAbsent(orderId, _ -> new ArrayList<>())
                    .add(pending));
            settleEntry(pending);
        }
    }

    int countPendingEntries(long orderId) {
        return listPendingEntries(orderId).size();
    }

    /** A side that has traded out or been cancelled needs neither a new price nor a cancel, so that is no rejection. */
    void onRequestRejected(FixRequest request, RequestRefusal refusal) {
        if (request.createsOrder() || refusal.getReason() != Reason.TARGET_CLOSED) {
            findEntry(request.orderId(), request.id()).ifPresent(pending -> rejectEntry(pending, refusal));
        }
    }

    /** Returns {@code order} with the QuoteID of the quote that caused {@code amendId}, if one did. */
    FixOrder applyReprice(FixOrder order, long amendId) {
        return findEntry(order.id(), amendId)
                .map(pending -> order.withRepriceApplied(
                        amendId,
                        pending.batch().getQuotes().quoteId(),
                        pending.getEntry().entryId()))
                .orElse(order);
    }

    /**
     * Records which unanswered entries a fill at {@code price} may belong to, and returns {@code order} as that fill's
     * report shows it. Another site fills at an entry's price until it has imported the next one.
     */
    FixOrder recordFill(FixOrder order, long price) {
        FixOrder.QuoteSide quote = order.quote();
        if (quote == null) {
            return order;
        }
        long currentId = Math.max(order.id(), quote.appliedRepriceId());
        FixOrder reported = order;
        for (PendingEntry pending : listPendingEntries(order.id())) {
            FixRequest request = findUnrefusedRequest(pending.getEntry(), order).orElse(null);
            if (request == null || request.id() > currentId) {
                continue;
            }
            Terms terms = Objects.requireNonNull(request.terms());
            if (request.id() == currentId || terms.price() == price) {
                saveEntry(pending, pending.getEntry().withTrade());
            }
            if (terms.price() == price && order.terms().price() != price) {
                reported = order.withReplacement(
                                order.liveRequestId(),
                                order.clOrdId(),
                                order.terms()
                                        .withPriceAndQuantity(
                                                price, order.terms().quantity()))
                        .withRepriceApplied(
                                request.id(),
                                pending.batch().getQuotes().quoteId(),
                                pending.getEntry().entryId());
            }
        }
        return reported;
    }

    /** Call after any change to the order or to one of its requests. */
    void onOrderChanged(long orderId) {
        settleEntries(orderId);
        replacedSides.onOrderChanged(orderId);
    }

    private void settleEntries(long orderId) {
        List.copyOf(listPendingEntries(orderId)).forEach(this::settleEntry);
    }

    /** Does nothing until the entry's outcome is known. For a rejected entry, that includes whether it has traded. */
    private void settleEntry(PendingEntry pending) {
        boolean settled = true;
        for (FixRequest request : listRequests(pending.getEntry())) {
            settled &= settleRequest(pending, request);
        }
        if (hasUnrecordedTrade(pending)) {
            saveEntry(pending, pending.getEntry().withTrade());
        }
        QuoteBatch.Entry entry = pending.getEntry();
        QuoteBatch.Rejection rejection = entry.rejection();
        if (rejection != null) {
            cancelRejectedSides(entry);
        }
        if (!settled
                || (rejection != null
                        ? canTrade(entry)
                        : !listSides(entry).stream().allMatch(replacedSides::checkSizeOrSubscribe))) {
            return;
        }
        if (rejection == null) {
            reportReducedSides(entry);
        } else if (entry.traded()) {
            reportRejectedSides(entry, rejection);
        }
        for (long orderId : pending.orderIds()) {
            listPendingEntries(orderId).remove(pending);
            entriesByOrderId.remove(orderId, List.of());
        }
        Batch batch = pending.batch();
        if (--batch.awaitedCount == 0) {
            orders.closeRequest(batch.row.id());
            QuoteAnswers.answerBatch(batch.getQuotes(), /* refusal= */ null, sites.describePendingSites())
                    .ifPresent(output);
        }
    }

    /**
     * Returns whether the request's outcome is known, and rejects its entry if its posting ended without having been
     * live.
     */
    private boolean settleRequest(PendingEntry pending, FixRequest request) {
        FixOrder order = orders.findOrder(request.orderId()).orElse(null);
        if (order == null) {
            return true;
        }
        boolean wasLive = order.termsEventId() != null || order.filledQuantity() > 0;
        if (request.kind() == FixRequest.Kind.AMEND && !wasLive && !order.canFill()) {
            rejectEntry(pending, new RequestRefusal(Reason.UNKNOWN_TARGET, "the repriced quote was never live"));
        }
        if (!request.createsOrder()) {
            // The cancel of a side that has ended can stay open until a partition heals.
            return orders.findOpenRequest(request.id()).isEmpty()
                    || order.state() == FixOrder.State.PENDING_CANCEL
                    || (request.kind() == FixRequest.Kind.CANCEL && !order.canFill());
        }
        if (!wasLive && !order.canFill()) {
            rejectEntry(pending, new RequestRefusal(Reason.UNAVAILABLE, "the quote was cancelled before it was live"));
        }
        return wasLive || !order.canFill();
    }

    private void rejectEntry(PendingEntry pending, RequestRefusal refusal) {
        if (pending.getEntry().rejection() == null) {
            saveEntry(pending, pending.getEntry().withRejection(refusal));
            cancelRejectedSides(pending.getEntry());
        }
    }

    /**
     * Leaves the instrument unquoted. A side that a later quote reprices stays only if it never had this entry's price,
     * because only a final cancel shows that no other site has filled at that.
     */
    private void cancelRejectedSides(QuoteBatch.Entry entry) {
        for (FixOrder order : listSides(entry)) {
            boolean isRepriced =
                    followsEntry(Objects.requireNonNull(order.quote()).sentRepriceId(), entry);
            boolean wasApplied = findUnrefusedRequest(entry, order)
                    .filter(request -> orders.findOpenRequest(request.id()).isEmpty())
                    .isPresent();
            if (order.isCurrentQuote() && (!isRepriced || wasApplied)) {
                venue.cancelOrder(orders.saveOrder(order.withQuoteRejected()));
            }
        }
    }

    /**
     * Returns the posting or reprice that gives {@code side} the entry's terms, unless the venue refused the reprice.
     */
    private Optional<FixRequest> findUnrefusedRequest(QuoteBatch.Entry entry, FixOrder side) {
        return listRequests(entry).stream()
                .filter(request -> request.orderId() == side.id()
                        && request.kind() != FixRequest.Kind.CANCEL
                        && request.refusal() == null)
                .findAny();
    }

    /**
     * Releases up to 0.5.0 stored neither an entry's trades nor a side's reprices, so any fill of such a side may have
     * this QuoteID.
     */
    private boolean hasUnrecordedTrade(PendingEntry pending) {
        return !pending.getEntry().traded()
                && listSides(pending.getEntry()).stream()
                        .anyMatch(order -> order.filledQuantity() > 0
                                && Objects.requireNonNull(order.quote()).sentRepriceId() == 0);
    }

    private boolean canTrade(QuoteBatch.Entry entry) {
        return listSides(entry).stream()
                .anyMatch(order -> order.canFill()
                        && (findUnrefusedRequest(entry, order).isPresent()
                                || !followsEntry(
                                        Objects.requireNonNull(order.quote()).appliedRepriceId(), entry)));
    }

    private void reportReducedSides(QuoteBatch.Entry entry) {
        for (FixOrder side : listSides(entry)) {
            long withheldQuantity =
                    Objects.requireNonNull(side.quote()).size() - side.terms().quantity();
            if (withheldQuantity > 0 && side.isCurrentQuote()) {
                output.accept(Answers.describeOrder(side, ExecType.RESTATED)
                        .set(ExecRestatementReason.FIELD, ExecRestatementReason.PARTIAL_DECLINE_OF_ORDERQTY)
                        .set(
                                Text.FIELD,
                                "WITHHELD: another site may fill " + withheldQuantity + " of an earlier quote"));
            }
        }
    }

    /** The answer will call the entry accepted, so each of its sides needs a report of its end. */
    private void reportRejectedSides(QuoteBatch.Entry entry, QuoteBatch.Rejection rejection) {
        for (FixOrder order : listSides(entry)) {
            if (order.state() == FixOrder.State.REJECTED) {
                FixOrder ended = orders.saveOrder(order.withState(FixOrder.State.CANCELLED));
                output.accept(Answers.describeOrder(ended, ExecType.CANCELED).set(Text.FIELD, rejection.text()));
            }
        }
    }

    private void saveEntry(PendingEntry pending, QuoteBatch.Entry entry) {
        Batch batch = pending.batch();
        batch.row = batch.row.withQuotes(batch.getQuotes().withEntry(pending.index(), entry));
        orders.addRequest(batch.row);
    }

    private Optional<PendingEntry> findEntry(long orderId, long requestId) {
        return listPendingEntries(orderId).stream()
                .filter(pending -> pending.getEntry().requestIds().contains(requestId))
                .findAny();
    }

    private List<PendingEntry> listPendingEntries(long orderId) {
        return entriesByOrderId.getOrDefault(orderId, List.of());
    }

    /** A request is absent once it has been closed for longer than the retention. */
    private List<FixRequest> listRequests(QuoteBatch.Entry entry) {
        return entry.requestIds().stream()
                .flatMap(requestId -> orders.findRequest(requestId).stream())
                .toList();
    }

    private List<FixOrder> listSides(QuoteBatch.Entry entry) {
        return entry.orderIds().stream()
                .flatMap(orderId -> orders.findOrder(orderId).stream())
                .toList();
    }

    private static boolean followsEntry(long requestId, QuoteBatch.Entry entry) {
        return entry.requestIds().stream().allMatch(entryRequestId -> entryRequestId < requestId);
    }
}
