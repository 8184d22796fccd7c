package dev.mulberry.fix.order;

import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * One side of a fill. Stored as JSON until it is confirmed.
 *
 * @param counterpartyAccountId null in a fill that a release up to 0.4.0 stored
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
        @Nullable Booking booking) {}
