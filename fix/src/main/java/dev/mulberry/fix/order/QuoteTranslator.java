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
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
 * Turns a dealer's quotes into postings. A session has one quote per instrument, with one posting per side. A size
 * cancels the side's posting and posts another, so it means "open now" whatever has filled. That holds for an unchanged
 * size too, because a fill may be on its way from another site; the venue then keeps the time priority. A price alone
 * is an amend. {@link ReplacedSides} accounts for what other sites fill of the cancelled posting.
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
    private final InstrumentChecks instrumentChecks;
    private final FieldRules fieldRules;
    private final Consumer<OutboundMessage> output;

    QuoteTranslator(
            OrderStore orders,
            VenueRequests venue,
            PendingQuotes pendingQuotes,
            InstrumentDirectory directory,
            InstrumentChecks instrumentChecks,
            FieldRules fieldRules,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.pendingQuotes = pendingQuotes;
        this.directory = directory;
        this.instrumentChecks = instrumentChecks;
        this.fieldRules = fieldRules;
        this.output = output;
    }

    void onMessage(InboundMessage message) {
        if (isCancel(message) && !claimCancel(message)) {
            return;
        }
        // Dealers reuse QuoteIDs, so only PossResend makes one a repeat.
        String repeatKey = formatRepeatKey(message);
        if (orders.findRequest(repeatKey).isPresent()) {
            if (message.getHeader().isFlagSet(PossResend.FIELD)) {
                output.accept(QuoteAnswers.rejectRepeat(message));
                return;
            }
            repeatKey = "";
        }
        try {
            translateMessage(message, repeatKey);
        } catch (RequestRefusal refusal) {
            QuoteAnswers.answerBatch(QuoteBatch.of(message, List.of()), refusal, "")
                    .ifPresent(output);
        }
    }

    /**
     * Returns false for the PossDup of a QuoteCancel that ran out of sequence. That copy has an answer, and a second
     * run would end the postings that other sessions have placed since.
     */
    private boolean claimCancel(InboundMessage cancel) {
        Instant firstSendingTime =
                cancel.getOriginalSendingTime() != null ? cancel.getOriginalSendingTime() : cancel.getSendingTime();
        String key = formatRepeatKey(cancel) + Framing.SOH + cancel.getSequence() + Framing.SOH + firstSendingTime;
        if (orders.findRequest(key).isPresent()) {
            return !cancel.isPossibleRepeat();
        }
        if (cancel.isOutOfSequence()) {
            venue.storeRefusal(key, 0, new RequestRefusal(Reason.REQUEST_ID_REUSED, "the QuoteCancel has run"));
        }
        return true;
    }

    /** A message repeats only one with the same QuoteID, symbols and terms. No ClOrdID can contain the delimiter. */
    private static String formatRepeatKey(InboundMessage message) {
        String key = message.getType() + Framing.SOH + message.getText(QuoteID.FIELD);
        if (!isCancel(message)) {
            return key + Framing.SOH + QuoteParser.hashTerms(message);
        }
        Set<String> symbols = new TreeSet<>();
        message.collectSymbols(symbols);
        return key + Framing.SOH + message.getText(QuoteCancelType.FIELD) + symbols;
    }

    private void translateMessage(InboundMessage message, String repeatKey) throws RequestRefusal {
        if (!venue.isDealer()) {
            throw new RequestRefusal(Reason.NOT_PERMITTED, "only a dealer can quote");
        }
        if (message.getText(QuoteCancelType.FIELD).equals(CANCEL_ALL)) {
            venue.sendMassCancel(
                    repeatKey, /* instrument= */ null, QuoteBatch.of(message, List.of()), /* route= */ null);
            return;
        }
        List<Change> changes = listChanges(message);
        if (changes.isEmpty() || isCancel(message)) {
            requireEntryCount(changes.size());
        }
        List<QuoteBatch.Entry> entries = new ArrayList<>();
        for (Change change : changes) {
            QuoteBatch.Rejection rejection =
                    isCancel(message) ? cancelQuote(change) : replaceQuote(message, change, changes.size());
            entries.add(new QuoteBatch.Entry(
                    change.quoteSet().getText(QuoteSetID.FIELD),
                    change.entry().getText(QuoteEntryID.FIELD),
                    change.entry().getSymbol(),
                    change.requestIds(),
                    change.orderIds(),
                    rejection,
                    /* traded= */ false));
        }
        QuoteBatch batch = QuoteBatch.of(message, entries);
        boolean unknownResend = !isCancel(message) && message.mayRepeatOtherConnection();
        pendingQuotes.trackBatch(venue.storeQuoteBatch(
                repeatKey, unknownResend ? batch.withUnknownResend(message.getSequence()) : batch));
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

    private static void requireEntryCount(int entryCount) throws RequestRefusal {
        if (entryCount == 0 || entryCount > MAX_ENTRY_COUNT) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT, "expected 1 to " + MAX_ENTRY_COUNT + " quote entries, got " + entryCount);
        }
    }

    private QuoteBatch.@Nullable Rejection cancelQuote(Change change) {
        try {
            String givenSymbol = change.entry().parseSymbol();
            List<String> symbols = change.entry().listPossibleSymbols().stream()
                    .filter(symbol -> directory.findBySymbol(symbol) != null
                            || !listLastSides(symbol).isEmpty())
                    .toList();
            if (symbols.isEmpty()) {
                throw new RequestRefusal(Reason.UNKNOWN_INSTRUMENT, "Symbol '" + givenSymbol + "' was not found");
            }
            withdrawSides(listLastSides(symbols.getFirst()), change);
            return null;
        } catch (RequestRefusal refusal) {
            return QuoteBatch.Rejection.of(refusal);
        }
    }

    /** A refused quote still withdraws the previous one, whose prices the dealer no longer stands by. */
    private QuoteBatch.@Nullable Rejection replaceQuote(InboundMessage message, Change change, int entryCount) {
        List<FixOrder> lastSides = listLastSides(change.entry().getSymbol());
        try {
            if (message.mayRepeatOtherConnection()) {
                throw RequestRefusal.createForUnknownResend();
            }
            requireEntryCount(entryCount);
            List<Terms> sides =
                    QuoteParser.parseSides(message, change.quoteSet(), change.entry(), directory, fieldRules);
            Map<Side, FixOrder> currentSides = new EnumMap<>(Side.class);
            lastSides.stream()
                    .filter(FixOrder::isCurrentQuote)
                    .forEach(order -> currentSides.put(order.terms().side(), order));
            Map<Side, FixOrder> repricedSides = selectRepricedSides(sides, currentSides.values());
            requireValidSides(sides, repricedSides.values(), message);
            Map<Side, Long> postedQuantities = new EnumMap<>(Side.class);
            for (Terms terms : sides) {
                postedQuantities.put(
                        terms.side(),
                        isReprice(terms)
                                ? terms.quantity()
                                : pendingQuotes.getReplacedSides().beginReplacement(terms));
            }
            // Cancels come first, so that no old side can trade beside a new one.
            withdrawSides(
                    lastSides.stream()
                            .filter(order ->
                                    !repricedSides.containsKey(order.terms().side()))
                            .toList(),
                    change);
            for (Terms terms : sides) {
                long postedQuantity = Objects.requireNonNull(postedQuantities.get(terms.side()));
                placeSide(message, change, terms, postedQuantity, currentSides.get(terms.side()));
            }
            return null;
        } catch (RequestRefusal refusal) {
            change.entry().listPossibleSymbols().forEach(symbol -> withdrawSides(listLastSides(symbol), change));
            return QuoteBatch.Rejection.of(refusal);
        }
    }

    private static Map<Side, FixOrder> selectRepricedSides(List<Terms> sides, Collection<FixOrder> currentSides) {
        Map<Side, FixOrder> repricedSides = new EnumMap<>(Side.class);
        for (FixOrder order : currentSides) {
            Side side = order.terms().side();
            if (sides.stream().anyMatch(terms -> terms.side() == side && isReprice(terms))) {
                repricedSides.put(side, order);
            }
        }
        return repricedSides;
    }

    private void requireValidSides(List<Terms> sides, Collection<FixOrder> repricedSides, InboundMessage message)
            throws RequestRefusal {
        Booking booking = Booking.parseBooking(message);
        for (Terms terms : sides) {
            instrumentChecks.requireValidTerms(terms, message.getArrivalTime());
        }
        if (!sides.isEmpty() && repricedSides.isEmpty() && sides.stream().allMatch(QuoteTranslator::isReprice)) {
            throw new RequestRefusal(Reason.UNKNOWN_TARGET, "there is no quote to reprice, so a price needs a size");
        }
        for (FixOrder order : repricedSides) {
            if (booking != null && booking.contradicts(order.booking())) {
                throw new RequestRefusal(
                        Reason.INVALID_ARGUMENT,
                        "Account, Parties and OnBehalfOf fields can change only together with a size");
            }
            if (pendingQuotes.countPendingEntries(order.id()) >= MAX_UNANSWERED_REPRICE_COUNT) {
                throw new RequestRefusal(
                        Reason.OVERLOADED,
                        "the quote has " + MAX_UNANSWERED_REPRICE_COUNT + " unanswered price changes");
            }
        }
    }

    /**
     * @param current the side that stood until this message. One that was withdrawn earlier has lost its time priority
     */
    private void placeSide(
            InboundMessage message, Change change, Terms terms, long postedQuantity, @Nullable FixOrder current) {
        if (current != null && isReprice(terms)) {
            long amendId = venue.sendRequest(Kind.AMEND, "", current, terms, message.computeAge());
            orders.saveOrder(current.withRepriceSent(amendId));
            change.requestIds().add(amendId);
            change.orderIds().add(current.id());
        } else if (!isReprice(terms)) {
            long replacedId = current == null ? 0 : current.id();
            String quoteId = message.getText(QuoteID.FIELD);
            String entryId = change.entry().getText(QuoteEntryID.FIELD);
            FixOrder order = venue.sendNewOrder(
                    "",
                    entryId.isEmpty() ? quoteId : quoteId + "/" + entryId,
                    terms.withPriceAndQuantity(terms.price(), postedQuantity),
                    Booking.parseBooking(message),
                    replacedId,
                    message.computeAge());
            orders.saveQuote(order.withNewQuote(quoteId, entryId, terms.quantity()));
            change.requestIds().add(order.id());
            change.orderIds().add(order.id());
        }
    }

    /**
     * Also cancels a side whose earlier cancel is unanswered, so that the answer to this message cannot precede its
     * end.
     */
    private void withdrawSides(List<FixOrder> sides, Change change) {
        for (FixOrder order : sides) {
            if (order.canFill() && order.state() != FixOrder.State.PENDING_CANCEL) {
                // The end of a rejected side is still reported.
                if (!Objects.requireNonNull(order.quote()).rejected()) {
                    orders.saveOrder(order.withQuoteWithdrawn());
                }
                change.requestIds().add(venue.sendRequest(Kind.CANCEL, "", order, order.terms()));
            }
        }
    }

    /** Returns the postings of the last quote on each side, which may have ended. */
    private List<FixOrder> listLastSides(String symbol) {
        return Stream.of(Side.BUY, Side.SELL)
                .flatMap(side -> orders.findQuote(symbol, side).stream())
                .toList();
    }

    private static boolean isReprice(Terms terms) {
        return terms.quantity() == Protocol.UNCHANGED;
    }

    private static boolean isCancel(InboundMessage message) {
        return message.getType().equals(MsgType.QUOTE_CANCEL);
    }
}
