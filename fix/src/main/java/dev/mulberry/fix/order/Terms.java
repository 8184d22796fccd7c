package dev.mulberry.fix.order;

import dev.mulberry.fix.store.JsonObject;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.jspecify.annotations.Nullable;

/**
 * What an order or posting asks for. Stored as JSON.
 *
 * @param quantity the lifetime total, as OrderQty is
 * @param priceProtectionBps null for the venue's default
 */
record Terms(
        Instrument instrument,
        Side side,
        long price,
        long quantity,
        long minQuantity,
        TimeInForce timeInForce,
        @Nullable Integer priceProtectionBps)
        implements JsonObject.Source {
    Terms(Instrument instrument, Side side, long price, long quantity, long minQuantity, TimeInForce timeInForce) {
        this(instrument, side, price, quantity, minQuantity, timeInForce, null);
    }

    Terms withPriceAndQuantity(long newPrice, long newQuantity) {
        return new Terms(instrument, side, newPrice, newQuantity, minQuantity, timeInForce, priceProtectionBps);
    }

    /** Returns the terms for what is left after {@code filledQuantity}, which also counts toward the minimum. */
    Terms subtractFills(long filledQuantity) {
        return new Terms(
                instrument,
                side,
                price,
                quantity - filledQuantity,
                Math.max(0, minQuantity - filledQuantity),
                timeInForce,
                priceProtectionBps);
    }

    /** Returns whether a mass request for {@code scope}, which is null for all instruments, covers these terms. */
    boolean isInScope(@Nullable Instrument scope) {
        return scope == null || scope.id() == instrument.id();
    }

    @Override
    public void addFields(JsonObject json) {
        json.addObject(
                        "instrument",
                        fields -> fields.addNumber("id", instrument.id())
                                .addText("symbol", instrument.symbol())
                                .addNumber("shard", instrument.shard()))
                .addText("side", side.name())
                .addNumber("price", price)
                .addNumber("quantity", quantity)
                .addNumber("minQuantity", minQuantity)
                .addText("timeInForce", timeInForce.name())
                .addValue("priceProtectionBps", priceProtectionBps);
    }
}
