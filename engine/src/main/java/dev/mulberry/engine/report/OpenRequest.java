package dev.mulberry.engine.report;

import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.RequestKind;
import dev.mulberry.protocol.Side;

/**
 * A live posting or a waiting order, as far as this site knows.
 *
 * @param site a posting's home, or where an order waits
 * @param quantity the total, with fills and any quantity in doubt
 */
public record OpenRequest(
        RequestKind kind,
        int accountId,
        long requestId,
        int instrumentId,
        int site,
        Side side,
        PostingState state,
        long price,
        long quantity,
        long filledQuantity,
        long remainingQuantity) {
    public boolean isCancellable() {
        return state != PostingState.CANCEL_PENDING;
    }
}
