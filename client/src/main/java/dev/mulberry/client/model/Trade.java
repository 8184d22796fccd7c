package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import dev.mulberry.protocol.Values;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * One fill, with both of its sides.
 *
 * @param status treat a value that this release lacks as a trade that must not settle
 * @param takerSide the side of the trader's order; the other side is a dealer's posting
 * @param bustId the event that busted it, if the status is {@code BUSTED}
 */
public record Trade(
        EventId fillId,
        long timestamp,
        TradeStatus status,
        Instrument instrument,
        Side takerSide,
        long price,
        long quantity,
        Party buyer,
        long buyerRequestId,
        Party seller,
        long sellerRequestId,
        PriceType priceType,
        @Nullable EventId bustId) {

    /** Returns the exact {@linkplain Values value}. */
    public BigDecimal computeValue() {
        return Values.computeExactValue(price, quantity, priceType);
    }
}
