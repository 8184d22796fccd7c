package dev.mulberry.node.feed;

import static dev.mulberry.protocol.ExecutionReportEncoder.accountIdEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.counterpartyAccountIdEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.counterpartyRequestIdEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.filledQuantityEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.flagsEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.instrumentIdEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.originEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.positionEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.priceEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.quantityEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.reasonEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.remainingQuantityEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.reportTypeEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.requestIdEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.senderTagEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.shardEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.sideEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.targetRequestIdEncodingOffset;
import static dev.mulberry.protocol.ExecutionReportEncoder.timestampEncodingOffset;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.node.reference.Firms;
import dev.mulberry.protocol.CancelEndedEncoder;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FillBustedEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportFlagsEncoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The stateless translation of an event into execution reports, shared by the live feed, replay and queries.
 *
 * <p>Reports are most of a gateway's output, so their fields are stored straight into the output array, at the
 * generated encoder's offsets. See journal/measurements/one-site-throughput.md.
 */
public final class ReportWriter {
    /** The account id that stands for every account, in a drop copy or an operator's query. */
    public static final int ALL_ACCOUNTS = -1;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte NO_FLAGS = 0;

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
    public void writeReports(FrameWriter output, int accountId, int origin, long position, Event event, Firms firms) {
        ReportType type = getReportType(event.getType());
        if (type == ReportType.NULL_VAL) {
            return;
        }
        boolean bothSides = accountId == ALL_ACCOUNTS && event.getType() == EventType.FILL;
        if (accountId == ALL_ACCOUNTS || accountId == event.getAccountId()) {
            int offset = beginReport(
                    output, type, origin, position, event, firms.getEncodedName(event.getPostingAccountId()));
            writeRequesterFields(output.getBuffer().byteArray(), offset, event, encodeFlags(type, event, bothSides));
        }
        if (bothSides || (accountId != ALL_ACCOUNTS && accountId == event.getPostingAccountId())) {
            int offset = beginReport(output, type, origin, position, event, firms.getEncodedName(event.getAccountId()));
            writeMakerFields(output.getBuffer().byteArray(), offset, event);
        }
    }

    /** Appends {@code CancelEnded} if {@code event} ends a copy of a cancel of {@code accountId} without a report. */
    public static void writeCancelEnded(FrameWriter output, int accountId, Event event) {
        if (event.getType() == EventType.TOMBSTONE_REMOVED && event.getAccountId() == accountId) {
            output.endFrame(output.beginFrame(new CancelEndedEncoder())
                    .requestId(event.getRequestId())
                    .instrumentId(event.getInstrumentId()));
        }
    }

    /**
     * Appends {@code FillBusted} for {@code bust}, which has {@code accountId} on one side. A drop copy gets the
     * trader's side.
     */
    public void writeBust(FrameWriter output, int accountId, int origin, long position, Event bust) {
        boolean isMaker = accountId != ALL_ACCOUNTS && accountId != bust.getAccountId();
        long postingRequestId = bust.get(EventField.POSTING_REQUEST_ID);
        output.endFrame(output.beginFrame(new FillBustedEncoder())
                .shard(shardId)
                .origin((short) origin)
                .position(position)
                .timestamp(bust.getTimestamp())
                .fillOrigin((short) bust.getInt(EventField.SITE))
                .fillPosition(bust.get(EventField.FILL_POSITION))
                .fillTimestamp(bust.get(EventField.FILL_TIMESTAMP))
                .maker(Protocol.encodeBoolean(isMaker))
                .side(isMaker == (bust.getSide() == Side.BUY) ? Side.SELL : Side.BUY)
                .accountId(isMaker ? bust.getPostingAccountId() : bust.getAccountId())
                .instrumentId(bust.getInstrumentId())
                .requestId(isMaker ? postingRequestId : bust.getRequestId())
                .price(bust.get(EventField.PRICE))
                .quantity(bust.get(EventField.QUANTITY))
                .counterpartyAccountId(isMaker ? bust.getAccountId() : bust.getPostingAccountId())
                .counterpartyRequestId(isMaker ? bust.getRequestId() : postingRequestId)
                .reason(ClientReference.sanitizeText(Trailer.decode(bust).note())));
    }

    /** Appends the acceptance of a cancel that is committed but has no event yet. */
    public void writeDeferredCancel(
            FrameWriter output, int site, int accountId, int instrumentId, long requestId, long targetRequestId) {
        output.endFrame(output.beginFrame(new ExecutionReportEncoder())
                .shard(shardId)
                .origin((short) site)
                .reportType(ReportType.CANCEL_PENDING)
                .side(Side.NULL_VAL)
                .accountId(accountId)
                .instrumentId(instrumentId)
                .requestId(requestId)
                .targetRequestId(targetRequestId)
                .filledQuantity(Protocol.UNKNOWN_QUANTITY)
                .remainingQuantity(Protocol.UNKNOWN_QUANTITY)
                .counterpartyFirm(""));
    }

    /** Writes the fields that both sides share, and returns the offset of the report's body. */
    private int beginReport(
            FrameWriter output, ReportType type, int origin, long position, Event event, byte[] counterpartyFirm) {
        int offset = output.reserveFrame(
                ExecutionReportEncoder.TEMPLATE_ID,
                ExecutionReportEncoder.BLOCK_LENGTH,
                ExecutionReportEncoder.counterpartyFirmHeaderLength() + counterpartyFirm.length);
        byte[] bytes = output.getBuffer().byteArray();
        int firmOffset = offset + ExecutionReportEncoder.BLOCK_LENGTH;
        bytes[firmOffset] = (byte) counterpartyFirm.length;
        System.arraycopy(
                counterpartyFirm,
                0,
                bytes,
                firmOffset + ExecutionReportEncoder.counterpartyFirmHeaderLength(),
                counterpartyFirm.length);
        bytes[offset + shardEncodingOffset()] = (byte) shardId;
        bytes[offset + originEncodingOffset()] = (byte) origin;
        LONGS.set(bytes, offset + positionEncodingOffset(), position);
        LONGS.set(bytes, offset + timestampEncodingOffset(), event.getTimestamp());
        bytes[offset + reportTypeEncodingOffset()] = (byte) type.value();
        bytes[offset + reasonEncodingOffset()] =
                (byte) getReportedReason(type, event).value();
        INTS.set(bytes, offset + instrumentIdEncodingOffset(), event.getInstrumentId());
        LONGS.set(bytes, offset + priceEncodingOffset(), event.get(EventField.PRICE));
        LONGS.set(bytes, offset + quantityEncodingOffset(), event.get(EventField.QUANTITY));
        return offset;
    }

    /** Up to rules version 3, a cancel ended with UNKNOWN_TARGET and no total even if its target had run. */
    private static Reason getReportedReason(ReportType type, Event event) {
        boolean unproven = type == ReportType.CANCELLED
                && event.getReason() == Reason.UNKNOWN_TARGET
                && event.get(EventField.FILLED_QUANTITY) == Protocol.UNKNOWN_QUANTITY;
        return unproven ? Reason.OUTCOME_UNKNOWN : event.getReason();
    }

    private byte encodeFlags(ReportType type, Event event, boolean continued) {
        byte flags = ReportFlagsEncoder.terminal(NO_FLAGS, isTerminal(type, event));
        flags = ReportFlagsEncoder.queued(flags, event.hasFlag(Event.FLAG_QUEUED));
        flags = ReportFlagsEncoder.duplicate(flags, duplicate);
        return ReportFlagsEncoder.continued(flags, continued);
    }

    private static void writeRequesterFields(byte[] bytes, int offset, Event event, byte flags) {
        bytes[offset + flagsEncodingOffset()] = flags;
        bytes[offset + sideEncodingOffset()] = (byte) event.getSide().value();
        INTS.set(bytes, offset + accountIdEncodingOffset(), event.getAccountId());
        LONGS.set(bytes, offset + requestIdEncodingOffset(), event.getRequestId());
        LONGS.set(bytes, offset + targetRequestIdEncodingOffset(), event.getTargetRequestId());
        LONGS.set(
                bytes, offset + filledQuantityEncodingOffset(), getOptionalQuantity(event, EventField.FILLED_QUANTITY));
        LONGS.set(
                bytes,
                offset + remainingQuantityEncodingOffset(),
                getOptionalQuantity(event, EventField.REMAINING_QUANTITY));
        INTS.set(bytes, offset + counterpartyAccountIdEncodingOffset(), event.getInt(EventField.POSTING_ACCOUNT_ID));
        LONGS.set(bytes, offset + counterpartyRequestIdEncodingOffset(), event.get(EventField.POSTING_REQUEST_ID));
        INTS.set(bytes, offset + senderTagEncodingOffset(), event.getSenderTag());
    }

    /** The dealer learns neither the size of the order nor whether it waited. */
    private static void writeMakerFields(byte[] bytes, int offset, Event event) {
        bytes[offset + flagsEncodingOffset()] = ReportFlagsEncoder.maker(NO_FLAGS, true);
        bytes[offset + sideEncodingOffset()] = (byte) (event.getSide() == Side.BUY ? Side.SELL : Side.BUY).value();
        INTS.set(bytes, offset + accountIdEncodingOffset(), event.getPostingAccountId());
        LONGS.set(bytes, offset + requestIdEncodingOffset(), event.get(EventField.POSTING_REQUEST_ID));
        LONGS.set(bytes, offset + targetRequestIdEncodingOffset(), 0L);
        LONGS.set(bytes, offset + filledQuantityEncodingOffset(), Protocol.UNKNOWN_QUANTITY);
        LONGS.set(bytes, offset + remainingQuantityEncodingOffset(), Protocol.UNKNOWN_QUANTITY);
        INTS.set(bytes, offset + counterpartyAccountIdEncodingOffset(), event.getAccountId());
        LONGS.set(bytes, offset + counterpartyRequestIdEncodingOffset(), event.getRequestId());
        INTS.set(bytes, offset + senderTagEncodingOffset(), Protocol.NO_SENDER_TAG);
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
            case QUOTE_PROTECTION_TRIGGERED -> ReportType.QUOTE_PROTECTION_TRIGGERED;
            default -> ReportType.NULL_VAL;
        };
    }
}
