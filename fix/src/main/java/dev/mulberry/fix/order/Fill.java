package dev.mulberry.fix.order;

import dev.mulberry.client.model.EventId;
import dev.mulberry.fix.store.JsonObject;
import dev.mulberry.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * One side of a fill. Stored as JSON until it is confirmed.
 *
 * @param counterpartyAccountId null in a fill that a release up to 0.4.0 stored
 * @param counterpartyFirm null in a fill that a release up to 0.6.0 stored
 */
record Fill(
        EventId eventId,
        int accountId,
        long orderId,
        String clOrdId,
        String symbol,
        Side side,
        long price,
        long quantity,
        long timestamp,
        @Nullable Integer counterpartyAccountId,
        @Nullable String counterpartyFirm,
        @Nullable Booking booking)
        implements JsonObject.Source {
    @Override
    public void addFields(JsonObject json) {
        json.addObject("eventId", describeEventId(eventId))
                .addNumber("accountId", accountId)
                .addNumber("orderId", orderId)
                .addText("clOrdId", clOrdId)
                .addText("symbol", symbol)
                .addText("side", side.name())
                .addNumber("price", price)
                .addNumber("quantity", quantity)
                .addNumber("timestamp", timestamp)
                .addValue("counterpartyAccountId", counterpartyAccountId)
                .addValue("booking", booking);
        if (counterpartyFirm != null) {
            json.addText("counterpartyFirm", counterpartyFirm);
        }
    }

    static JsonObject.Source describeEventId(EventId id) {
        return json -> json.addNumber("shard", id.shard())
                .addNumber("origin", id.origin())
                .addNumber("position", id.position());
    }
}
