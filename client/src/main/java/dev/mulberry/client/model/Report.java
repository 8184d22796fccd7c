package dev.mulberry.client.model;

import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportFlagsDecoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;

/**
 * An execution report: one event as one account sees it.
 *
 * @param terminal whether this is the final outcome of {@code requestId}
 * @param queued whether the order waited for quota
 * @param maker whether this is a fill of the account's posting, which {@code requestId} then names
 * @param targetRequestId the posting or order that an amend or cancel names, else 0
 * @param filledQuantity cumulative, or -1 if the event does not carry it
 * @param remainingQuantity -1 if the event does not carry it
 * @param counterpartyFirm in a fill, the firm of the other side; empty if that account has none
 */
public record Report(
        EventId eventId,
        long timestamp,
        ReportType type,
        Reason reason,
        boolean terminal,
        boolean queued,
        boolean maker,
        int accountId,
        int instrumentId,
        long requestId,
        long targetRequestId,
        Side side,
        long price,
        long quantity,
        long filledQuantity,
        long remainingQuantity,
        int counterpartyAccountId,
        long counterpartyRequestId,
        String counterpartyFirm) {
    /** Creates a report that names no firm. */
    public Report(
            EventId eventId,
            long timestamp,
            ReportType type,
            Reason reason,
            boolean terminal,
            boolean queued,
            boolean maker,
            int accountId,
            int instrumentId,
            long requestId,
            long targetRequestId,
            Side side,
            long price,
            long quantity,
            long filledQuantity,
            long remainingQuantity,
            int counterpartyAccountId,
            long counterpartyRequestId) {
        this(
                eventId,
                timestamp,
                type,
                reason,
                terminal,
                queued,
                maker,
                accountId,
                instrumentId,
                requestId,
                targetRequestId,
                side,
                price,
                quantity,
                filledQuantity,
                remainingQuantity,
                counterpartyAccountId,
                counterpartyRequestId,
                "");
    }

    public static Report copyOf(ExecutionReportDecoder decoder) {
        ReportFlagsDecoder flags = decoder.flags();
        return new Report(
                new EventId(decoder.shard(), decoder.origin(), decoder.position()),
                decoder.timestamp(),
                decoder.reportType(),
                decoder.reason(),
                flags.terminal(),
                flags.queued(),
                flags.maker(),
                decoder.accountId(),
                decoder.instrumentId(),
                decoder.requestId(),
                decoder.targetRequestId(),
                decoder.side(),
                decoder.price(),
                decoder.quantity(),
                decoder.filledQuantity(),
                decoder.remainingQuantity(),
                decoder.counterpartyAccountId(),
                decoder.counterpartyRequestId(),
                readCounterpartyFirm(decoder));
    }

    public boolean isFill() {
        return type == ReportType.FILL;
    }

    /** Several listeners can copy one report, so each starts at the end of the fixed fields. */
    private static String readCounterpartyFirm(ExecutionReportDecoder decoder) {
        return decoder.sbeRewind().counterpartyFirm();
    }
}
