package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.message.Framing;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.order.FixRequest.Kind;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.field.MsgType;
import quickfix.field.NoQuoteEntries;
import quickfix.field.NoQuoteSets;
import quickfix.field.PossResend;
import quickfix.field.QuoteCancelType;
import quickfix.field.QuoteEntryID;
import quickfix.field.QuoteID;
import quickfix.field.QuoteSetID;

/**
 * Turns a dealer's quotes into postings. A session has one quote per instrument, with one posting per side. A new size
 * cancels the side's posting and posts another, so it means "open now" whatever has filled; a new price alone is an amend.
 */
final class QuoteTranslator {
    /** Bounds one step, because a message is consumed as a whole. */
    private static final int MAX_ENTRY_COUNT = 100;

    /** Bounds the work of a report, which looks at all unanswered requests of its posting. */
    private static final int MAX_UNANSWERED_REPRICE_COUNT = 128;

    private static final String CANCEL_SYMBOLS = "1";
    private static final String CANCEL_ALL = "4";

    /** One instrument of a message, and what is done for it. */
    private record Change(InboundFields quoteSet, InboundFields entry, List<Long> requestIds, List<Long> orderIds) {
        Change(InboundFields quoteSet, InboundFields entry) {
            this(quoteSet, entry, new ArrayList<>(), new ArrayList<>());
        }
    }

    private final OrderStore orders;
    private final VenueRequests venue;
    private final PendingQuotes pendingQuotes;
    private final InstrumentDirectory directory;
    private final Consumer<OutboundMessage> output;

    QuoteTranslator(
            OrderStore orders,
            VenueRequests venue,
            PendingQuotes pendingQuotes,
            InstrumentDirectory directory,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.pendingQuotes = pendingQuotes;
        this.directory = directory;
        this.output = output;
    }

    void onMessage(InboundMessage message) {
        // Dealers reuse QuoteIDs, so only PossResend makes one a repeat. No ClOrdID can contain the delimiter.
        String repeatKey = message.getType() + Framing.SOH + message.getText(QuoteID.FIELD);
        if (orders.findRequest(repeatKey).isPresent()) {
            if (message.getHeader().isFlagSet(PossResend.FIELD) && !isCancel(message)) {
                return;
            }
            repeatKey = "";
        }
        try {
            translateMessage(message, repeatKey);
        } catch (RequestRefusal refusal) {
            QuoteAnswers.answerBatch(QuoteBatch.of(message, List.of()), refusal).ifPresent(output);
        }
    }

    private void translateMessage(InboundMessage message, String repeatKey) throws RequestRefusal {
        if (!venue.isDealer()) {
            throw new RequestRefusal(Reason.NOT_PERMITTED, "only a dealer can quote");
        }
        if (message.getText(QuoteCancelType.FIELD).equals(CANCEL_ALL)) {
            venue.sendMassCancel("", /* instrument= */ null, QuoteBatch.of(message, List.of()));
            return;
        }
        List<Change> changes = listChanges(message);
        if (changes.isEmpty() || changes.size() > MAX_ENTRY_COUNT) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "expected 1 to " + MAX_ENTRY_COUNT + " quote entries, got " + changes.size());
        }
        List<QuoteBatch.Entry> entries = new ArrayList<>();
        for (Change change : changes) {
            QuoteBatch.Rejection rejection = applyChange(message, change);
            entries.add(new QuoteBatch.Entry(
                    change.quoteSet().getText(QuoteSetID.FIELD),
                    change.entry().getText(QuoteEntryID.FIELD),
                    change.entry().getSymbol(),
                    change.requestIds(),
                    change.orderIds(),
                    rejection));
        }
        pendingQuotes.trackBatch(venue.storeQuoteBatch(repeatKey, QuoteBatch.of(message, entries)));
    }

    private static List<Change> listChanges(InboundMessage message) throws RequestRefusal {
        if (message.getType().equals(MsgType.QUOTE)) {
            return List.of(new Change(message, message));
        }
        message.requireValue(
                QuoteCancelType.FIELD, "QuoteCancelType must be 1 (symbols) or 4 (all)", "", CANCEL_SYMBOLS);
        List<Change> changes = new ArrayList<>();
        for (InboundFields quoteSet : isCancel(message) ? List.of(message) : message.listEntries(NoQuoteSets.FIELD)) {
            quoteSet.listEntries(NoQuoteEntries.FIELD).forEach(entry -> changes.add(new Change(quoteSet, entry)));
        }
        return changes;
    }

    /** A refused quote still withdraws the previous one, whose prices the dealer no longer stands by. */
    private QuoteBatch.@Nullable Rejection applyChange(InboundMessage message, Change change) {
        Map<Side, FixOrder> previousSides = new EnumMap<>(Side.class);
        QuoteBatch.Rejection rejection = null;
        try {
            String symbol = change.entry().parseSymbol();
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                orders.findQuote(symbol, side)
                        .filter(FixOrder::isCurrentQuote)
                        .ifPresent(order -> previousSides.put(side, order));
            }
            if (!isCancel(message)) {
                placeSides(message, change, previousSides);
            }
        } catch (RequestRefusal refusal) {
            rejection = QuoteBatch.Rejection.of(refusal);
        }
        previousSides.values().forEach(order -> withdrawSide(order, change));
        return rejection;
    }

    /** Empties {@code previousSides}. Cancels come first, so that no old side can trade beside a new one. */
    private void placeSides(InboundMessage message, Change change, Map<Side, FixOrder> previousSides)
            throws RequestRefusal {
        List<Terms> sides = QuoteParser.parseSides(message, change.quoteSet(), change.entry(), directory);
        if (!sides.isEmpty()
                && sides.stream().allMatch(terms -> isReprice(terms) && !previousSides.containsKey(terms.side()))) {
            throw new RequestRefusal(Reason.UNKNOWN_TARGET, "there is no quote to reprice, so a price needs a size");
        }
        if (sides.stream().anyMatch(QuoteTranslator::isReprice)
                && previousSides.values().stream()
                        .anyMatch(order ->
                                pendingQuotes.countAwaitedRequests(order.id()) >= MAX_UNANSWERED_REPRICE_COUNT)) {
            throw new RequestRefusal(
                    Reason.OVERLOADED, "the quote has " + MAX_UNANSWERED_REPRICE_COUNT + " unanswered price changes");
        }
        Map<Side, FixOrder> keptSides = new EnumMap<>(Side.class);
        for (Terms terms : sides) {
            FixOrder previous = previousSides.get(terms.side());
            if (previous != null && (isReprice(terms) || isUnchanged(previous, terms, message))) {
                keptSides.put(terms.side(), previous);
                previousSides.remove(terms.side());
            }
        }
        previousSides.values().forEach(order -> withdrawSide(order, change));
        previousSides.clear();
        sides.forEach(terms -> placeSide(message, change, terms, keptSides.get(terms.side())));
    }

    private void placeSide(InboundMessage message, Change change, Terms terms, @Nullable FixOrder kept) {
        if (kept == null && isReprice(terms)) {
            return;
        }
        FixOrder order = kept != null ? kept : venue.sendNewOrder("", terms, Booking.parseBooking(message));
        if (kept == null) {
            change.requestIds().add(order.id());
        } else if (isReprice(terms)) {
            change.requestIds().add(venue.sendRequest(Kind.AMEND, "", order, terms));
        }
        change.orderIds().add(order.id());
        orders.saveQuote(order.withQuote(
                message.getText(QuoteID.FIELD),
                new FixOrder.QuoteSide(
                        change.entry().getText(QuoteEntryID.FIELD), terms.price(), /* withdrawn= */ false)));
    }

    private void withdrawSide(FixOrder order, Change change) {
        change.requestIds()
                .add(venue.sendRequest(Kind.CANCEL, "", orders.saveOrder(order.withQuoteWithdrawn()), order.terms()));
    }

    /** Such a side keeps its time priority. A mass cancel or an amend that is in flight rules it out. */
    private boolean isUnchanged(FixOrder previous, Terms terms, InboundMessage message) {
        return previous.state() == FixOrder.State.ACCEPTED
                && venue.followsAllMassCancels(previous.id())
                && Objects.requireNonNull(previous.quote()).requestedPrice() == terms.price()
                && previous.terms().price() == terms.price()
                && previous.terms().minQuantity() == terms.minQuantity()
                && previous.computeLeavesQuantity() == terms.quantity()
                && previous.inDoubtQuantity() == 0
                && Objects.equals(previous.booking(), Booking.parseBooking(message));
    }

    private static boolean isReprice(Terms terms) {
        return terms.quantity() == Protocol.UNCHANGED;
    }

    private static boolean isCancel(InboundMessage message) {
        return message.getType().equals(MsgType.QUOTE_CANCEL);
    }
}
