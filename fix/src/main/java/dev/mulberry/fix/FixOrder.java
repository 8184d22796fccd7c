package dev.mulberry.fix;

import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.Prices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * An order or posting as its FIX client knows it. Stored as JSON.
 *
 * @param id the OrderID: the venue request id of its first version
 * @param liveRequestId the id under which the venue holds it; it changes when a trader's order is replaced
 * @param filledValue the sum of price times quantity over its fills
 * @param inDoubtQuantity the part of its leaves that lost sites held, and that can never fill
 * @param termsEventId the event that put its current terms in force, or null before there is one
 */
record FixOrder(
        long id,
        long liveRequestId,
        String clOrdId,
        Terms terms,
        State state,
        long filledQuantity,
        BigDecimal filledValue,
        long inDoubtQuantity,
        @Nullable EventId termsEventId) {
    enum State {
        PENDING_NEW,
        ACCEPTED,
        PENDING_REPLACE,
        PENDING_CANCEL,
        CANCELLED,
        REJECTED
    }

    static FixOrder createPending(long id, String clOrdId, Terms terms) {
        return new FixOrder(id, id, clOrdId, terms, State.PENDING_NEW, 0, BigDecimal.ZERO, 0, null);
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
                termsEventId);
    }

    FixOrder withTermsEvent(EventId eventId) {
        return new FixOrder(
                id,
                liveRequestId,
                clOrdId,
                terms,
                getAcceptedState(),
                filledQuantity,
                filledValue,
                inDoubtQuantity,
                eventId);
    }

    FixOrder withInDoubtQuantity(long quantity) {
        return new FixOrder(
                id, liveRequestId, clOrdId, terms, state, filledQuantity, filledValue, quantity, termsEventId);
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
                termsEventId);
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
                termsEventId);
    }

    private State getAcceptedState() {
        return state == State.PENDING_NEW ? State.ACCEPTED : state;
    }
}
