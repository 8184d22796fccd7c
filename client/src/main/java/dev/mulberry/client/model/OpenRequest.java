package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.RequestKind;
import dev.mulberry.protocol.Side;

/**
 * A live posting, or an order that rests or waits for quota, as far as the session's site knows.
 *
 * @param site a posting's home, or where an order waits
 * @param state an order is {@code ACTIVE} or {@code CANCEL_PENDING}
 * @param quantity the total, with fills and any quantity in doubt
 */
public record OpenRequest(
        RequestKind kind,
        Party owner,
        long requestId,
        Instrument instrument,
        int site,
        Side side,
        PostingState state,
        long price,
        long quantity,
        long filledQuantity,
        long remainingQuantity) {}
