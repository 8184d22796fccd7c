package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.Objects;

/** A trader's limit order. {@link #buy} and {@link #sell} create an IOC order with the default wait for quota. */
public record Order(
        long requestId,
        Instrument instrument,
        Side side,
        long price,
        long quantity,
        long minQuantity,
        TimeInForce timeInForce,
        int quotaWaitMillis)
        implements Request {
    public Order {
        Objects.requireNonNull(instrument, "instrument");
        Objects.requireNonNull(side, "side");
        Objects.requireNonNull(timeInForce, "timeInForce");
    }

    public static Order buy(long requestId, Instrument instrument, long price, long quantity) {
        return new Order(
                requestId,
                instrument,
                Side.BUY,
                price,
                quantity,
                0,
                TimeInForce.IOC,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS);
    }

    public static Order sell(long requestId, Instrument instrument, long price, long quantity) {
        return new Order(
                requestId,
                instrument,
                Side.SELL,
                price,
                quantity,
                0,
                TimeInForce.IOC,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS);
    }

    /** Sets the smallest acceptable sum of fills. */
    public Order withMinQuantity(long newMinQuantity) {
        return new Order(requestId, instrument, side, price, quantity, newMinQuantity, timeInForce, quotaWaitMillis);
    }

    public Order withTimeInForce(TimeInForce newTimeInForce) {
        return new Order(requestId, instrument, side, price, quantity, minQuantity, newTimeInForce, quotaWaitMillis);
    }

    /** Sets how long the order may wait for quota from other sites; zero never waits. */
    public Order withQuotaWait(Duration quotaWait) {
        return new Order(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                timeInForce,
                Math.toIntExact(quotaWait.toMillis()));
    }
}
