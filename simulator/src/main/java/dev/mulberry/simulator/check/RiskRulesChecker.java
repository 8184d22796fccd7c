package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.protocol.Instrument;
import java.math.BigInteger;

/**
 * Checks an instrument whose risk rules were set before its first event.
 *
 * @param maxPrice the upper end of the price band
 * @param maxProduct the highest product of a quantity and a scaled price
 */
public record RiskRulesChecker(Instrument instrument, long maxPrice, BigInteger maxProduct) {
    /** Checks the events so far. The rules must still be in force. */
    public void checkEvents(CommittedLogs logs) {
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            if (event.getInstrumentId() != instrument.id()) {
                continue;
            }
            switch (event.getType()) {
                case POSTED, REPRICED, AMENDED ->
                    checkTerms(committed, event.get(EventField.PRICE), event.get(EventField.QUANTITY));
                case FILL -> checkFill(committed);
                case ORDER_QUEUED, ORDER_RESTING, ORDER_EXPIRED ->
                    checkTerms(
                            committed,
                            event.get(EventField.PRICE),
                            event.get(EventField.FILLED_QUANTITY) + event.get(EventField.REMAINING_QUANTITY));
                default -> {}
            }
        }
    }

    /** An order is valued at its own price, which only its first event records. A sell can fill at a higher one. */
    private void checkFill(CommittedEvent fill) {
        checkTerms(fill, fill.event().get(EventField.PRICE), fill.event().get(EventField.QUANTITY));
        Trailer.Terms terms = Trailer.decode(fill.event()).terms();
        if (terms != null) {
            checkTerms(fill, terms.price(), terms.quantity());
        }
    }

    private void checkTerms(CommittedEvent committed, long price, long quantity) {
        require(price <= maxPrice, "price is outside the band: %s", committed);
        require(
                BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity)).compareTo(maxProduct) <= 0,
                "value exceeds the maximum order value: %s",
                committed);
    }
}
