package dev.mulberry.fix;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;

/** What an order or posting asks for. {@code quantity} is the lifetime total, as OrderQty is. Stored as JSON. */
record Terms(Instrument instrument, Side side, long price, long quantity, long minQuantity, TimeInForce timeInForce) {
    Terms withPriceAndQuantity(long newPrice, long newQuantity) {
        return new Terms(instrument, side, newPrice, newQuantity, minQuantity, timeInForce);
    }

    /** Returns the terms for what is left after {@code filledQuantity}, which also counts toward the minimum. */
    Terms subtractFills(long filledQuantity) {
        return new Terms(
                instrument,
                side,
                price,
                quantity - filledQuantity,
                Math.max(0, minQuantity - filledQuantity),
                timeInForce);
    }
}
