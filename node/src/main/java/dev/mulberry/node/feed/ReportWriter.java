package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;

/** The stateless translation of an event into execution reports, shared by the live feed, replay and queries. */
public final class ReportWriter {
    /** The account id that stands for every account, in a drop copy or an operator's query. */
    public static final int ALL_ACCOUNTS = -1;

    private final ExecutionReportEncoder report = new ExecutionReportEncoder();
    private final short shardId;
    private final boolean duplicate;

    /** @param duplicate whether the reports repeat an earlier answer */
    public ReportWriter(int shardId, boolean duplicate) {
        this.shardId = (short) shardId;
        this.duplicate = duplicate;
    }

    /** Returns whether {@code event} is the final outcome of the request that it names. */
    public static boolean isTerminal(Event event) {
        return isTerminal(getReportType(event.getType()), event);
    }

    private static boolean isTerminal(ReportType type, Event event) {
        return switch (type) {
            case POSTED, EXPIRED, REJECTED, AMENDED, CANCELLED -> true;
            case FILL -> event.get(EventField.REMAINING_QUANTITY) == 0;
            default -> false;
        };
    }

    /** Appends the reports of {@code event} that {@code accountId} may see: none, one, or both sides of a fill. */
    public void writeReports(FrameWriter output, int accountId, int origin, long position, Event event) {
        ReportType type = getReportType(event.getType());
        if (type == ReportType.NULL_VAL) {
            return;
        }
        boolean bothSides = accountId == ALL_ACCOUNTS && event.getType() == EventType.FILL;
        if (accountId == ALL_ACCOUNTS || accountId == event.getAccountId()) {
            beginReport(output, type, origin, position, event);
            writeRequesterFields(event, isTerminal(type, event), bothSides);
            output.endFrame(report);
        }
        if (bothSides || (accountId != ALL_ACCOUNTS && accountId == event.getPostingAccountId())) {
            beginReport(output, type, origin, position, event);
            writeMakerFields(event);
            output.endFrame(report);
        }
    }

    /** Appends the acceptance of a cancel that is committed but has no event yet. */
    public void writeDeferredCancel(
            FrameWriter output, int site, int accountId, int instrumentId, long requestId, long targetRequestId) {
        output.endFrame(output.beginFrame(report)
                .shard(shardId)
                .origin((short) site)
                .reportType(ReportType.CANCEL_PENDING)
                .side(Side.NULL_VAL)
                .accountId(accountId)
                .instrumentId(instrumentId)
                .requestId(requestId)
                .targetRequestId(targetRequestId)
                .filledQuantity(Protocol.UNKNOWN_QUANTITY)
                .remainingQuantity(Protocol.UNKNOWN_QUANTITY));
    }

    private void beginReport(FrameWriter output, ReportType type, int origin, long position, Event event) {
        output.beginFrame(report)
                .shard(shardId)
                .origin((short) origin)
                .position(position)
                .timestamp(event.getTimestamp())
                .reportType(type)
                .reason(event.getReason())
                .instrumentId(event.getInstrumentId())
                .price(event.get(EventField.PRICE))
                .quantity(event.get(EventField.QUANTITY));
    }

    private void writeRequesterFields(Event event, boolean terminal, boolean continued) {
        report.side(event.getSide())
                .accountId(event.getAccountId())
                .requestId(event.getRequestId())
                .targetRequestId(event.getTargetRequestId())
                .filledQuantity(getOptionalQuantity(event, EventField.FILLED_QUANTITY))
                .remainingQuantity(getOptionalQuantity(event, EventField.REMAINING_QUANTITY))
                .counterpartyAccountId(event.getInt(EventField.POSTING_ACCOUNT_ID))
                .counterpartyRequestId(event.get(EventField.POSTING_REQUEST_ID))
                .flags()
                .terminal(terminal)
                .queued(event.hasFlag(Event.FLAG_QUEUED))
                .duplicate(duplicate)
                .continued(continued);
    }

    /** The dealer learns neither the size of the order nor whether it waited. */
    private void writeMakerFields(Event event) {
        report.side(event.getSide() == Side.BUY ? Side.SELL : Side.BUY)
                .accountId(event.getPostingAccountId())
                .requestId(event.get(EventField.POSTING_REQUEST_ID))
                .filledQuantity(Protocol.UNKNOWN_QUANTITY)
                .remainingQuantity(Protocol.UNKNOWN_QUANTITY)
                .counterpartyAccountId(event.getAccountId())
                .counterpartyRequestId(event.getRequestId())
                .flags()
                .maker(true);
    }

    private static long getOptionalQuantity(Event event, EventField field) {
        return event.getType().hasField(field) ? event.get(field) : Protocol.UNKNOWN_QUANTITY;
    }

    /** Returns {@code NULL_VAL} for an event that is not reported. */
    private static ReportType getReportType(EventType type) {
        return switch (type) {
            case POSTED -> ReportType.POSTED;
            case FILL -> ReportType.FILL;
            case ORDER_QUEUED -> ReportType.QUEUED;
            case ORDER_RESTING -> ReportType.RESTING;
            case ORDER_EXPIRED -> ReportType.EXPIRED;
            case REJECTED, REDUCTION_REJECTED -> ReportType.REJECTED;
            case AMEND_REQUESTED, REDUCTION_STARTED -> ReportType.AMEND_PENDING;
            case REPRICED, AMENDED -> ReportType.AMENDED;
            case CANCEL_PENDING -> ReportType.CANCEL_PENDING;
            case CANCELLED, ORDER_CANCELLED -> ReportType.CANCELLED;
            case SUSPENDED -> ReportType.SUSPENDED;
            case RESUMED -> ReportType.RESUMED;
            case IN_DOUBT -> ReportType.IN_DOUBT;
            default -> ReportType.NULL_VAL;
        };
    }
}
