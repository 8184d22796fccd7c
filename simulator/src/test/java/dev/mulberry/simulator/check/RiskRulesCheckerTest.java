package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.TrailerWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.runtime.Violation;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The band ends at 20, and the maximum product of a price and a quantity is 1,000. */
class RiskRulesCheckerTest {
    private static final String VALUE_MESSAGE = "exceeds the maximum order value";

    private final CommittedLogs logs = new CommittedLogs();
    private final RiskRulesChecker checker =
            new RiskRulesChecker(new Instrument(0, "BOND", 0), 20, BigInteger.valueOf(1000));

    @ParameterizedTest
    @EnumSource(names = {"POSTED", "REPRICED", "AMENDED", "ORDER_QUEUED", "ORDER_RESTING", "ORDER_EXPIRED"})
    void priceAboveTheBandIsCaught(EventType type) {
        commitEvent(createEvent(type, 20, 1));

        assertViolation(createEvent(type, 21, 1), "price is outside the band");
    }

    @ParameterizedTest
    @EnumSource(names = {"POSTED", "REPRICED", "AMENDED", "ORDER_QUEUED", "ORDER_RESTING", "ORDER_EXPIRED"})
    void valueAboveTheMaximumIsCaught(EventType type) {
        commitEvent(createEvent(type, 10, 100));

        assertViolation(createEvent(type, 10, 101), VALUE_MESSAGE);
    }

    @Test
    void sellIsValuedAtItsLimitPriceAtEveryFill() {
        commitEvent(addLimitPrice(createFill(Side.SELL, 20, 100), 10));
        commitEvent(createFill(Side.SELL, 20, 100));

        assertViolation(createFill(Side.SELL, 20, 101), VALUE_MESSAGE);
    }

    @Test
    void buyIsValuedAtItsLimitPriceAboveTheFillsPrice() {
        assertViolation(addLimitPrice(createFill(Side.BUY, 10, 100), 11), VALUE_MESSAGE);
    }

    @Test
    void buyIsAlsoValuedAtTheFillsPrice() {
        commitEvent(addLimitPrice(createFill(Side.BUY, 10, 100), 10));

        assertViolation(createFill(Side.BUY, 11, 100), VALUE_MESSAGE);
    }

    @Test
    void fillOfAnOrderWithoutALimitPriceIsCaught() {
        assertViolation(createFill(Side.BUY, 10, 1), "no event records the limit price");
    }

    private void assertViolation(Event event, String expectedText) {
        assertThatThrownBy(() -> commitEvent(event))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(expectedText);
    }

    private void commitEvent(Event event) {
        long index = logs.getEvents().size() + 1L;
        logs.addEvent(0, new CommittedEvent(new EventId(0, 0, index), index, event));
        checker.checkEvents(logs);
    }

    private static Event createFill(Side side, long price, long orderQuantity) {
        return createEvent(EventType.FILL, price, 1)
                .set(EventField.SIDE, side.value())
                .set(EventField.FILLED_QUANTITY, 1)
                .set(EventField.REMAINING_QUANTITY, orderQuantity - 1);
    }

    private static Event addLimitPrice(Event fill, long limitPrice) {
        new TrailerWriter().addOrderTerms(fill, TimeInForce.IOC.value(), limitPrice);
        return fill;
    }

    private static Event createEvent(EventType type, long price, long quantity) {
        return new Event()
                .reset(type)
                .set(EventField.PRICE, price)
                .set(
                        type.hasField(EventField.QUANTITY) ? EventField.QUANTITY : EventField.REMAINING_QUANTITY,
                        quantity);
    }
}
