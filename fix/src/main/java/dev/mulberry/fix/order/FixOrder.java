package dev.mulberry.fix.order;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.mulberry.client.model.EventId;
import dev.mulberry.fix.store.JsonObject;
import dev.mulberry.protocol.Prices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An order or posting as its FIX client knows it. Stored as JSON.
 *
 * @param id the OrderID: the venue request id of its first version
 * @param liveRequestId the id under which the venue holds it; it changes when a trader's order is replaced
 * @param filledValue the sum of price times quantity over its fills
 * @param inDoubtQuantity the part of its leaves that lost sites held, and that can never fill
 * @param termsEventId the event that put its current terms in force, or null before there is one
 * @param acceptedTimestamp when the venue accepted its live request, or 0 if that is unknown
 * @param quote null unless it is a side of a quote, whose QuoteID is then its {@code clOrdId}
 */
@JsonIgnoreProperties(OrderStore.END_MICROS)
record FixOrder(
        long id,
        long liveRequestId,
        String clOrdId,
        Terms terms,
        State state,
        long filledQuantity,
        BigDecimal filledValue,
        long inDoubtQuantity,
        @Nullable EventId termsEventId,
        long acceptedTimestamp,
        @Nullable Booking booking,
        @Nullable QuoteSide quote)
        implements JsonObject.Source {
    /**
     * Releases up to 0.5.0 also stored a {@code requestedPrice}.
     *
     * @param sentRepriceId the last amend that was sent for the side, or 0
     * @param appliedRepriceId the last of those that the venue has applied, or 0
     * @param withdrawn whether the dealer has replaced or cancelled the quote
     * @param rejected whether the gateway has sent its cancel because the venue refused a part of the quote
     * @param size the quoted size, of which a part may be withheld from the posting. 0 if a release up to 0.6.0 posted
     *     it
     * @param cancelEventId the first event that reported its cancel as pending, if any
     */
    @JsonIgnoreProperties("requestedPrice")
    record QuoteSide(
            String entryId,
            long sentRepriceId,
            long appliedRepriceId,
            boolean withdrawn,
            boolean rejected,
            long size,
            @Nullable EventId cancelEventId) {
        QuoteSide withReprice(String newEntryId, long newSentId, long newAppliedId) {
            return new QuoteSide(newEntryId, newSentId, newAppliedId, withdrawn, rejected, size, cancelEventId);
        }

        QuoteSide withEnd(boolean newWithdrawn, boolean newRejected, @Nullable EventId newCancelEventId) {
            return new QuoteSide(
                    entryId, sentRepriceId, appliedRepriceId, newWithdrawn, newRejected, size, newCancelEventId);
        }
    }

    enum State {
        PENDING_NEW,
        ACCEPTED,
        PENDING_REPLACE,
        PENDING_CANCEL,
        CANCELLED,
        REJECTED
    }

    static FixOrder createPending(long id, String clOrdId, Terms terms, @Nullable Booking booking) {
        return new FixOrder(id, id, clOrdId, terms, State.PENDING_NEW, 0, BigDecimal.ZERO, 0, null, 0, booking, null);
    }

    long computeLeavesQuantity() {
        return state == State.CANCELLED || state == State.REJECTED ? 0 : terms.quantity() - filledQuantity;
    }

    boolean canFill() {
        return computeLeavesQuantity() > 0;
    }

    BigDecimal computeAveragePrice() {
        return filledQuantity == 0
                ? BigDecimal.ZERO
                : filledValue
                        .divide(BigDecimal.valueOf(filledQuantity), Prices.DECIMALS, RoundingMode.HALF_EVEN)
                        .stripTrailingZeros();
    }

    FixOrder withState(State newState) {
        return new FixOrder(
                id,
                liveRequestId,
                clOrdId,
                terms,
                newState,
                filledQuantity,
                filledValue,
                inDoubtQuantity,
                termsEventId,
                acceptedTimestamp,
                booking,
                quote);
    }

    FixOrder withTermsEvent(EventId eventId, long timestamp) {
        return new FixOrder(
                id,
                liveRequestId,
                clOrdId,
                terms,
                getAcceptedState(),
                filledQuantity,
                filledValue,
                inDoubtQuantity,
                eventId,
                acceptedTimestamp == 0 ? timestamp : acceptedTimestamp,
                booking,
                quote);
    }

    FixOrder withInDoubtQuantity(long quantity) {
        return new FixOrder(
                id,
                liveRequestId,
                clOrdId,
                terms,
                state,
                filledQuantity,
                filledValue,
                quantity,
                termsEventId,
                acceptedTimestamp,
                booking,
                quote);
    }

    /** Adds a fill, or removes one if {@code quantity} is negative. */
    FixOrder withFill(long price, long quantity) {
        BigDecimal value = Prices.toDecimal(price).multiply(BigDecimal.valueOf(quantity));
        return new FixOrder(
                id,
                liveRequestId,
                clOrdId,
                terms,
                getAcceptedState(),
                filledQuantity + quantity,
                filledValue.add(value),
                inDoubtQuantity,
                termsEventId,
                acceptedTimestamp,
                booking,
                quote);
    }

    FixOrder withReplacement(long newLiveRequestId, String newClOrdId, Terms newTerms) {
        return new FixOrder(
                id,
                newLiveRequestId,
                newClOrdId,
                newTerms,
                state == State.PENDING_REPLACE ? State.ACCEPTED : state,
                filledQuantity,
                filledValue,
                inDoubtQuantity,
                termsEventId,
                newLiveRequestId == liveRequestId ? acceptedTimestamp : 0,
                booking,
                quote);
    }

    FixOrder withNewQuote(String quoteId, String entryId, long size) {
        return withQuote(
                quoteId, new QuoteSide(entryId, 0, 0, /* withdrawn= */ false, /* rejected= */ false, size, null));
    }

    FixOrder withRepriceSent(long amendId) {
        QuoteSide side = Objects.requireNonNull(quote);
        return withQuote(clOrdId, side.withReprice(side.entryId(), amendId, side.appliedRepriceId()));
    }

    FixOrder withRepriceApplied(long amendId, String quoteId, String entryId) {
        QuoteSide side = Objects.requireNonNull(quote);
        return withQuote(quoteId, side.withReprice(entryId, side.sentRepriceId(), amendId));
    }

    private FixOrder withQuote(String quoteId, QuoteSide newQuote) {
        return new FixOrder(
                id,
                liveRequestId,
                quoteId,
                terms,
                state,
                filledQuantity,
                filledValue,
                inDoubtQuantity,
                termsEventId,
                acceptedTimestamp,
                booking,
                newQuote);
    }

    FixOrder withQuoteWithdrawn() {
        QuoteSide side = Objects.requireNonNull(quote);
        return withQuote(clOrdId, side.withEnd(/* newWithdrawn= */ true, side.rejected(), side.cancelEventId()));
    }

    FixOrder withQuoteRejected() {
        QuoteSide side = Objects.requireNonNull(quote);
        return withQuote(clOrdId, side.withEnd(side.withdrawn(), /* newRejected= */ true, side.cancelEventId()));
    }

    FixOrder withQuoteCancelEvent(EventId eventId) {
        QuoteSide side = Objects.requireNonNull(quote);
        return withQuote(clOrdId, side.withEnd(side.withdrawn(), side.rejected(), eventId));
    }

    boolean isCurrentQuote() {
        return quote != null && !quote.withdrawn() && !quote.rejected() && canFill() && state != State.PENDING_CANCEL;
    }

    private State getAcceptedState() {
        return state == State.PENDING_NEW ? State.ACCEPTED : state;
    }

    @Override
    public void addFields(JsonObject json) {
        json.addNumber("id", id)
                .addNumber("liveRequestId", liveRequestId)
                .addText("clOrdId", clOrdId)
                .addObject("terms", terms)
                .addText("state", state.name())
                .addNumber("filledQuantity", filledQuantity)
                .addValue("filledValue", filledValue)
                .addNumber("inDoubtQuantity", inDoubtQuantity)
                .addNumber("acceptedTimestamp", acceptedTimestamp)
                .addValue("booking", booking)
                .addValue("quote", quote);
        if (termsEventId != null) {
            json.addObject("termsEventId", Fill.describeEventId(termsEventId));
        }
    }
}
