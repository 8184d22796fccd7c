package dev.mulberry.fix.order;

import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Timestamps;
import dev.mulberry.protocol.Prices;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CopyMsgIndicator;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MassCancelRejectReason;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MinQty;
import quickfix.field.MsgType;
import quickfix.field.NoPartyIDs;
import quickfix.field.NoSides;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PreviouslyReported;
import quickfix.field.Price;
import quickfix.field.SecondaryClOrdID;
import quickfix.field.SecondaryExecID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TradeDate;
import quickfix.field.TradeReportID;
import quickfix.field.TradeReportTransType;
import quickfix.field.TransactTime;
import quickfix.field.TrdMatchID;

/** Builds the gateway's application messages. They use only fields that the stock FIX 4.4 dictionary allows. */
final class Answers {
    /** Values of both MassCancelRequestType and MassStatusReqType. */
    static final String ONE_SECURITY = "1";

    static final String ALL_ORDERS = "7";

    static final String NO_ORDER_ID = "NONE";

    private Answers() {}

    static OutboundMessage describeOrder(FixOrder order, char execType) {
        return describeOrder(order, beginReport(execType));
    }

    private static OutboundMessage describeOrder(FixOrder order, OutboundMessage report) {
        Terms terms = order.terms();
        Booking booking = order.booking();
        return report.setRoute(Booking.getRoute(booking))
                .set(OrderID.FIELD, order.id())
                .set(ClOrdID.FIELD, order.clOrdId())
                .set(
                        SecondaryClOrdID.FIELD,
                        order.quote() == null ? "" : order.quote().entryId())
                .set(Account.FIELD, booking == null ? "" : booking.account())
                .setGroup(NoPartyIDs.FIELD, Booking.formatParties(booking, /* fill= */ null))
                .set(OrdStatus.FIELD, encodeStatus(order))
                .set(Symbol.FIELD, terms.instrument().symbol())
                .set(Side.FIELD, encodeSide(terms.side()))
                .set(Price.FIELD, Prices.format(terms.price()))
                .set(OrderQty.FIELD, terms.quantity())
                .set(MinQty.FIELD, terms.minQuantity() == 0 ? "" : Math.min(terms.minQuantity(), terms.quantity()))
                .set(OrdType.FIELD, OrdType.LIMIT)
                .set(TimeInForce.FIELD, encodeTimeInForce(terms))
                .set(CumQty.FIELD, order.filledQuantity())
                .set(LeavesQty.FIELD, order.computeLeavesQuantity())
                .set(AvgPx.FIELD, order.computeAveragePrice().toPlainString());
    }

    static OutboundMessage describeStatus(FixOrder order) {
        return describeOrder(order, ExecType.ORDER_STATUS);
    }

    /** Describes a request of any session, as the venue knows it: without its ClOrdID or its average price. */
    static OutboundMessage describeOpenRequest(OpenRequest request) {
        char status = request.filledQuantity() == 0 ? OrdStatus.NEW : OrdStatus.PARTIALLY_FILLED;
        return beginReport(ExecType.ORDER_STATUS)
                .set(OrderID.FIELD, request.requestId())
                .set(Account.FIELD, request.owner().accountId())
                .set(
                        OrdStatus.FIELD,
                        switch (request.state()) {
                            case CANCEL_PENDING -> OrdStatus.PENDING_CANCEL;
                            case AMEND_PENDING -> OrdStatus.PENDING_REPLACE;
                            case SUSPENDED -> OrdStatus.SUSPENDED;
                            default -> status;
                        })
                .set(Symbol.FIELD, request.instrument().symbol())
                .set(Side.FIELD, encodeSide(request.side()))
                .set(Price.FIELD, Prices.format(request.price()))
                .set(OrderQty.FIELD, request.quantity())
                .set(OrdType.FIELD, OrdType.LIMIT)
                .set(CumQty.FIELD, request.filledQuantity())
                .set(LeavesQty.FIELD, request.quantity() - request.filledQuantity())
                .set(CopyMsgIndicator.FIELD, "Y");
    }

    /** Reports a fill. Without {@code order}, as in a drop copy, the cumulative fields are 0. */
    static OutboundMessage describeFill(Fill fill, @Nullable FixOrder order) {
        OutboundMessage report = beginReport(ExecType.TRADE, formatExecId(fill));
        report = order != null
                ? describeOrder(order, report)
                : report.set(OrderID.FIELD, fill.orderId())
                        .set(OrdStatus.FIELD, OrdStatus.PARTIALLY_FILLED)
                        .set(Symbol.FIELD, fill.symbol())
                        .set(Side.FIELD, encodeSide(fill.side()))
                        .set(CopyMsgIndicator.FIELD, "Y");
        return report.setRoute(Booking.getRoute(fill.booking()))
                .set(Account.FIELD, Booking.formatAccount(fill.booking(), fill.accountId()))
                .setGroup(NoPartyIDs.FIELD, Booking.formatParties(fill.booking(), fill))
                .set(TradeDate.FIELD, Timestamps.formatDate(getEpochMillis(fill)))
                .set(SecondaryExecID.FIELD, fill.eventId())
                .set(LastQty.FIELD, fill.quantity())
                .set(LastPx.FIELD, Prices.format(fill.price()))
                .set(TransactTime.FIELD, Timestamps.formatTimestamp(getEpochMillis(fill)));
    }

    static OutboundMessage bustFill(Fill fill, @Nullable FixOrder order, String text) {
        return describeFill(fill, order)
                .set(ExecType.FIELD, ExecType.TRADE_CANCEL)
                .set(ExecID.FIELD, formatExecId(fill) + "-BUST")
                .set(ExecRefID.FIELD, formatExecId(fill))
                .set(Text.FIELD, text);
    }

    /** A second execution report would be booked as a second trade, so a confirmation is a TradeCaptureReport. */
    static OutboundMessage confirmFill(Fill fill) {
        OutboundFields side = new OutboundFields()
                .set(Side.FIELD, encodeSide(fill.side()))
                .set(OrderID.FIELD, fill.orderId())
                .set(ClOrdID.FIELD, fill.clOrdId())
                .setGroup(NoPartyIDs.FIELD, Booking.formatParties(fill.booking(), fill))
                .set(Account.FIELD, Booking.formatAccount(fill.booking(), fill.accountId()));
        return OutboundMessage.ofType(MsgType.TRADE_CAPTURE_REPORT)
                .setRoute(Booking.getRoute(fill.booking()))
                .setGroup(NoSides.FIELD, List.of(side))
                .set(TradeReportID.FIELD, formatExecId(fill))
                .set(TradeReportTransType.FIELD, TradeReportTransType.NEW)
                .set(PreviouslyReported.FIELD, "Y")
                .set(ExecID.FIELD, formatExecId(fill))
                .set(TrdMatchID.FIELD, fill.eventId())
                .set(Symbol.FIELD, fill.symbol())
                .set(LastQty.FIELD, fill.quantity())
                .set(LastPx.FIELD, Prices.format(fill.price()))
                .set(TradeDate.FIELD, Timestamps.formatDate(getEpochMillis(fill)))
                .set(TransactTime.FIELD, Timestamps.formatTimestamp(getEpochMillis(fill)));
    }

    /** Refuses a new order or a status request. For a repeated ClOrdID, the answer shows the {@code existing} order. */
    static OutboundMessage rejectOrder(
            InboundMessage request, @Nullable FixOrder existing, char execType, RequestRefusal refusal) {
        OutboundMessage report = existing != null
                ? describeOrder(existing, execType).copyFields(request, ClOrdID.FIELD)
                : beginReport(execType)
                        .set(OrderID.FIELD, NO_ORDER_ID)
                        .set(OrdStatus.FIELD, OrdStatus.REJECTED)
                        .set(Symbol.FIELD, InboundFields.NO_SYMBOL)
                        .set(Side.FIELD, Side.UNDISCLOSED)
                        .copyFields(
                                request,
                                ClOrdID.FIELD,
                                Symbol.FIELD,
                                Side.FIELD,
                                Account.FIELD,
                                OrderQty.FIELD,
                                Price.FIELD)
                        .copyFields(request, OrdType.FIELD, TimeInForce.FIELD, MinQty.FIELD)
                        .setGroup(
                                NoPartyIDs.FIELD,
                                Booking.formatParties(Booking.parseBooking(request), /* fill= */ null));
        return report.set(OrdRejReason.FIELD, refusal.getCode()).set(Text.FIELD, refusal.getText());
    }

    static OutboundMessage rejectCancel(
            String clOrdId, @Nullable FixOrder order, boolean replace, RequestRefusal refusal) {
        return OutboundMessage.ofType(MsgType.ORDER_CANCEL_REJECT)
                .setRoute(order == null ? null : Booking.getRoute(order.booking()))
                .set(OrderID.FIELD, order == null ? NO_ORDER_ID : order.id())
                .set(ClOrdID.FIELD, clOrdId)
                .set(OrigClOrdID.FIELD, order == null ? "" : order.clOrdId())
                .set(OrdStatus.FIELD, order == null ? OrdStatus.REJECTED : encodeStatus(order))
                .set(
                        CxlRejResponseTo.FIELD,
                        replace ? CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST : CxlRejResponseTo.ORDER_CANCEL_REQUEST)
                .set(CxlRejReason.FIELD, refusal.getCode())
                .set(Text.FIELD, refusal.getText());
    }

    /** Answers a stored OrderMassCancelRequest. */
    static OutboundMessage answerMassCancel(FixRequest request, @Nullable RequestRefusal refusal) {
        return answerMassCancel(request.clOrdId(), request.getScope() == null ? ALL_ORDERS : ONE_SECURITY, refusal)
                .setRoute(request.route());
    }

    /** Accepts a mass cancel or, with {@code refusal}, rejects it. */
    static OutboundMessage answerMassCancel(String clOrdId, String requestType, @Nullable RequestRefusal refusal) {
        OutboundMessage report = OutboundMessage.ofType(MsgType.ORDER_MASS_CANCEL_REPORT)
                .set(ClOrdID.FIELD, clOrdId)
                .set(OrderID.FIELD, NO_ORDER_ID)
                .set(MassCancelRequestType.FIELD, requestType);
        return refusal == null
                ? report.set(MassCancelResponse.FIELD, requestType)
                : report.set(
                                MassCancelResponse.FIELD,
                                MassCancelResponse.CANCEL_REQUEST_REJECTED_SEE_MASSCANCELREJECTREASON)
                        .set(MassCancelRejectReason.FIELD, encodeMassCancelRefusal(refusal))
                        .set(Text.FIELD, refusal.getText());
    }

    /**
     * The stock dictionary lists 99 (other) but declares the field a single character, so validating clients reject 99.
     */
    private static Object encodeMassCancelRefusal(RequestRefusal refusal) {
        return switch (refusal.getReason()) {
            case INVALID_ARGUMENT -> MassCancelRejectReason.MASS_CANCEL_NOT_SUPPORTED;
            case UNKNOWN_INSTRUMENT -> MassCancelRejectReason.INVALID_OR_UNKNOWN_SECURITY;
            default -> "";
        };
    }

    private static char encodeTimeInForce(Terms terms) {
        return switch (terms.timeInForce()) {
            case IOC -> TimeInForce.IMMEDIATE_OR_CANCEL;
            case FOK -> TimeInForce.FILL_OR_KILL;
            default -> TimeInForce.DAY;
        };
    }

    private static OutboundMessage beginReport(char execType) {
        return beginReport(
                execType,
                execType == ExecType.ORDER_STATUS ? "0" : UUID.randomUUID().toString());
    }

    private static OutboundMessage beginReport(char execType, String execId) {
        return OutboundMessage.ofType(MsgType.EXECUTION_REPORT)
                .set(ExecType.FIELD, execType)
                .set(ExecID.FIELD, execId)
                .set(CumQty.FIELD, 0)
                .set(LeavesQty.FIELD, 0)
                .set(AvgPx.FIELD, 0);
    }

    private static char encodeStatus(FixOrder order) {
        if (order.filledQuantity() >= order.terms().quantity()) {
            return OrdStatus.FILLED;
        }
        return switch (order.state()) {
            case PENDING_NEW -> OrdStatus.PENDING_NEW;
            case ACCEPTED -> order.filledQuantity() == 0 ? OrdStatus.NEW : OrdStatus.PARTIALLY_FILLED;
            case PENDING_REPLACE -> OrdStatus.PENDING_REPLACE;
            case PENDING_CANCEL -> OrdStatus.PENDING_CANCEL;
            case CANCELLED -> OrdStatus.CANCELED;
            case REJECTED -> OrdStatus.REJECTED;
        };
    }

    private static char encodeSide(dev.mulberry.protocol.Side side) {
        return side == dev.mulberry.protocol.Side.BUY ? Side.BUY : Side.SELL;
    }

    private static String formatExecId(Fill fill) {
        return fill.eventId() + "-" + fill.side();
    }

    private static long getEpochMillis(Fill fill) {
        return TimeUnit.NANOSECONDS.toMillis(fill.timestamp());
    }
}
