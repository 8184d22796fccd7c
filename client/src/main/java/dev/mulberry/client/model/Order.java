package dev.mulberry.client.model;

import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A trader's limit order. {@link #buy} and {@link #sell} create an IOC order with the default quota wait and price
 * protection.
 *
 * @param replacedTimestamp the timestamp of the first report of a cancelled order that this one replaces, or 0. A mass
 *     cancel that would have ended that order rejects this one
 * @param clientReference recorded with the order. It is no argument of the request, so a resend may have another
 */
public record Order(
        long requestId,
        Instrument instrument,
        Side side,
        long price,
        long quantity,
        long minQuantity,
        TimeInForce timeInForce,
        int quotaWaitMillis,
        int priceProtectionBps,
        long replacedTimestamp,
        ClientReference clientReference)
        implements Request {
    public Order {
        Objects.requireNonNull(instrument, "instrument");
        Objects.requireNonNull(side, "side");
        Objects.requireNonNull(timeInForce, "timeInForce");
        Objects.requireNonNull(clientReference, "clientReference");
    }

    /** Creates an order without a client reference. */
    public Order(
            long requestId,
            Instrument instrument,
            Side side,
            long price,
            long quantity,
            long minQuantity,
            TimeInForce timeInForce,
            int quotaWaitMillis,
            int priceProtectionBps,
            long replacedTimestamp) {
        this(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                timeInForce,
                quotaWaitMillis,
                priceProtectionBps,
                replacedTimestamp,
                ClientReference.NONE);
    }

    /** Creates an order that replaces none. */
    public Order(
            long requestId,
            Instrument instrument,
            Side side,
            long price,
            long quantity,
            long minQuantity,
            TimeInForce timeInForce,
            int quotaWaitMillis,
            int priceProtectionBps) {
        this(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                timeInForce,
                quotaWaitMillis,
                priceProtectionBps,
                /* replacedTimestamp= */ 0);
    }

    /** Creates an order with the default price protection. */
    public Order(
            long requestId,
            Instrument instrument,
            Side side,
            long price,
            long quantity,
            long minQuantity,
            TimeInForce timeInForce,
            int quotaWaitMillis) {
        this(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                timeInForce,
                quotaWaitMillis,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);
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
        return withOptions(newMinQuantity, timeInForce, quotaWaitMillis, priceProtectionBps);
    }

    public Order withTimeInForce(TimeInForce newTimeInForce) {
        return withOptions(minQuantity, newTimeInForce, quotaWaitMillis, priceProtectionBps);
    }

    /** Sets how long the order may wait for quota from other sites; zero never waits. */
    public Order withQuotaWait(Duration quotaWait) {
        return withOptions(minQuantity, timeInForce, Math.toIntExact(quotaWait.toMillis()), priceProtectionBps);
    }

    /**
     * Sets how many basis points worse than a price that is obtainable within the quota wait a fill may be, from 0 to
     * {@link Protocol#NO_PRICE_PROTECTION_BPS}.
     */
    public Order withPriceProtectionBps(int newPriceProtectionBps) {
        return withOptions(minQuantity, timeInForce, quotaWaitMillis, newPriceProtectionBps);
    }

    public Order withClientReference(ClientReference newClientReference) {
        return new Order(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                timeInForce,
                quotaWaitMillis,
                priceProtectionBps,
                replacedTimestamp,
                newClientReference);
    }

    private Order withOptions(
            long newMinQuantity, TimeInForce newTimeInForce, int newWaitMillis, int newProtectionBps) {
        return new Order(
                requestId,
                instrument,
                side,
                price,
                quantity,
                newMinQuantity,
                newTimeInForce,
                newWaitMillis,
                newProtectionBps,
                replacedTimestamp,
                clientReference);
    }

    @Override
    public boolean isSameRequest(@Nullable Request other) {
        return other instanceof Order copy && equals(copy.withClientReference(clientReference));
    }
}
