package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import java.math.BigInteger;

/**
 * Checks an instrument whose risk rules were set before its first event.
 *
 * @param minPrice the lowest price of any request
 * @param maxPrice the upper end of the price band
 * @param maxProduct the highest product of a quantity and a scaled price
 */
public record RiskRulesChecker(Instrument instrument, long minPrice, long maxPrice, BigInteger maxProduct) {
    /** Checks the events so far. The rules must still be in force. */
    public void checkEvents(CommittedLogs logs) {
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            if (event.getInstrumentId() != instrument.id()) {
                continue;
            }
            switch (event.getType()) {
                case POSTED, REPRICED, AMENDED -> checkTerms(committed, event.get(EventField.QUANTITY));
                case FILL, ORDER_QUEUED, ORDER_RESTING, ORDER_EXPIRED ->
                    checkTerms(
                            committed,
                            event.get(EventField.FILLED_QUANTITY) + event.get(EventField.REMAINING_QUANTITY));
                default -> {}
            }
        }
    }

    private void checkTerms(CommittedEvent committed, long quantity) {
        long price = committed.event().get(EventField.PRICE);
        require(price <= maxPrice, "price is outside the band: %s", committed);
        // A sell is valued at its own price, and can fill at a higher one.
        boolean isSellFill = committed.event().getType() == EventType.FILL
                && committed.event().getSide() == Side.SELL;
        require(
                BigInteger.valueOf(isSellFill ? minPrice : price)
                                .multiply(BigInteger.valueOf(quantity))
                                .compareTo(maxProduct)
                        <= 0,
                "value exceeds the maximum order value: %s",
                committed);
    }
}
