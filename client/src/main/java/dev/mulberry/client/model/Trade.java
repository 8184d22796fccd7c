package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import java.math.BigDecimal;

/**
 * One fill, with both of its sides.
 *
 * @param status treat a value that this release lacks as a trade that must not settle
 * @param takerSide the side of the trader's order; the other side is a dealer's posting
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
        long sellerRequestId) {
    /** Returns the price times the quantity, exactly. */
    public BigDecimal computeValue() {
        return Prices.toDecimal(price).multiply(BigDecimal.valueOf(quantity));
    }
}
