package dev.mulberry.client.model;

import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.FillBustedDecoder;
import dev.mulberry.protocol.Side;

/**
 * An operator's annulment of a fill, as one of its parties sees it. The trade must not settle. Its quantity does not
 * return to the order or the posting, whose totals in later reports still include it.
 *
 * @param eventId the bust's own event
 * @param maker whether {@code requestId} names a posting
 * @param reason the operator's text
 */
public record FillBust(
        EventId eventId,
        long timestamp,
        EventId fillId,
        long fillTimestamp,
        boolean maker,
        int accountId,
        int instrumentId,
        long requestId,
        Side side,
        long price,
        long quantity,
        int counterpartyAccountId,
        long counterpartyRequestId,
        String reason) {

    public static FillBust copyOf(FillBustedDecoder decoder) {
        return new FillBust(
                new EventId(decoder.shard(), decoder.origin(), decoder.position()),
                decoder.timestamp(),
                new EventId(decoder.shard(), decoder.fillOrigin(), decoder.fillPosition()),
                decoder.fillTimestamp(),
                decoder.maker() == BooleanType.TRUE,
                decoder.accountId(),
                decoder.instrumentId(),
                decoder.requestId(),
                decoder.side(),
                decoder.price(),
                decoder.quantity(),
                decoder.counterpartyAccountId(),
                decoder.counterpartyRequestId(),
                decoder.reason());
    }

    /** Returns this bust as the other party sees it. */
    public FillBust toCounterpartyView() {
        return new FillBust(
                eventId,
                timestamp,
                fillId,
                fillTimestamp,
                !maker,
                counterpartyAccountId,
                instrumentId,
                counterpartyRequestId,
                side == Side.BUY ? Side.SELL : Side.BUY,
                price,
                quantity,
                accountId,
                requestId,
                reason);
    }
}
