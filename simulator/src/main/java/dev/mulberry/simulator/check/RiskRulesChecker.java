package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.simulator.runtime.Violation;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks an instrument whose risk rules were set before its first event.
 *
 * @param maxPrice the upper end of the price band
 * @param maxProduct the highest product of a quantity and a scaled price
 */
public record RiskRulesChecker(Instrument instrument, long maxPrice, BigInteger maxProduct) {
    /** Checks the events so far. The rules must still be in force. */
    public void checkEvents(CommittedLogs logs) {
        Map<RequestKey, Long> limitPricesByOrder = new HashMap<>();
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            if (event.getInstrumentId() != instrument.id()) {
                continue;
            }
            switch (event.getType()) {
                case POSTED, REPRICED, AMENDED ->
                    checkTerms(committed, event.get(EventField.PRICE), event.get(EventField.QUANTITY));
                case FILL -> checkFill(committed, limitPricesByOrder);
                case ORDER_QUEUED, ORDER_RESTING, ORDER_EXPIRED -> {
                    limitPricesByOrder.put(getOrderKey(event), event.get(EventField.PRICE));
                    checkTerms(committed, event.get(EventField.PRICE), getOrderQuantity(event));
                }
                default -> {}
            }
        }
    }

    /** An order is valued at its limit price, which its first event records. Only a sell can fill at a higher one. */
    private void checkFill(CommittedEvent fill, Map<RequestKey, Long> limitPricesByOrder) {
        Event event = fill.event();
        checkTerms(
                fill,
                event.get(EventField.PRICE),
                event.getSide() == Side.BUY ? getOrderQuantity(event) : event.get(EventField.QUANTITY));
        Trailer.Terms terms = Trailer.decode(event).terms();
        if (terms != null) {
            limitPricesByOrder.put(getOrderKey(event), terms.price());
        }
        Long limitPrice = limitPricesByOrder.get(getOrderKey(event));
        if (limitPrice == null) {
            throw new Violation("no event records the limit price of " + fill);
        }
        checkTerms(fill, limitPrice, getOrderQuantity(event));
    }

    private void checkTerms(CommittedEvent committed, long price, long quantity) {
        require(price <= maxPrice, "price is outside the band: %s", committed);
        require(
                BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity)).compareTo(maxProduct) <= 0,
                "value exceeds the maximum order value: %s",
                committed);
    }

    private static RequestKey getOrderKey(Event event) {
        return new RequestKey(event.getAccountId(), event.getRequestId());
    }

    private static long getOrderQuantity(Event event) {
        return event.get(EventField.FILLED_QUANTITY) + event.get(EventField.REMAINING_QUANTITY);
    }
}
