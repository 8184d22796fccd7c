package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Route;
import dev.mulberry.fix.order.FixOrder.State;
import dev.mulberry.fix.order.FixRequest.Kind;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.ExecType;
import quickfix.field.LastRptRequested;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassStatusReqID;
import quickfix.field.MassStatusReqType;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;
import quickfix.field.Side;
import quickfix.field.TotNumReports;

/** Turns a client's application messages into venue requests, and answers those that need no venue. */
final class RequestTranslator {
    /** Bounds the work of a mass cancel, which must abort them all in one step. */
    private static final int MAX_PENDING_REPLACE_COUNT = 2048;

    private final OrderStore orders;
    private final VenueRequests venue;
    private final InstrumentDirectory directory;
    private final InstrumentChecks instrumentChecks;
    private final FieldRules fieldRules;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;

    RequestTranslator(
            OrderStore orders,
            VenueRequests venue,
            InstrumentDirectory directory,
            InstrumentChecks instrumentChecks,
            FieldRules fieldRules,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.directory = directory;
        this.instrumentChecks = instrumentChecks;
        this.fieldRules = fieldRules;
        this.memory = memory;
        this.output = output;
    }

    void onMessage(InboundMessage message) {
        try {
            if (message.getType().equals(MsgType.ORDER_STATUS_REQUEST)) {
                reportStatus(message);
            } else {
                onRequest(message);
            }
        } catch (RequestRefusal refusal) {
            output.accept(
                    refusal.getReason() == Reason.OUTCOME_UNKNOWN
                            ? OutboundMessage.createBusinessReject(
                                            message, BusinessRejectReason.OTHER, refusal.getText())
                                    .set(BusinessRejectRefID.FIELD, message.getText(ClOrdID.FIELD))
                            : describeRefusal(message, refusal));
        }
    }

    PagedTask reportMassStatus(InboundMessage message) {
        try {
            RequestRefusal noOrders =
                    new RequestRefusal(OrdRejReason.UNKNOWN_ORDER, Reason.UNKNOWN_TARGET, "no order is open");
            Instrument scope = parseScope(message, MassStatusReqType.FIELD);
            boolean hasSymbol = ReportFilters.isStatusOfOneInstrument(message);
            FieldRules.requireOnlyCriteria(message, hasSymbol, MassStatusReqID.FIELD, MassStatusReqType.FIELD);
            return new MassStatus(
                            orders,
                            message.getText(MassStatusReqID.FIELD),
                            memory,
                            report -> output.accept(report.reverseRoute(message)))
                    .reportOpenOrders(
                            hasSymbol ? message.parseInstrument(directory) : scope,
                            () -> output.accept(describeRefusal(message, noOrders)));
        } catch (RequestRefusal refusal) {
            return PagedTask.of(() -> output.accept(describeRefusal(message, refusal)));
        }
    }

    private void onRequest(InboundMessage message) throws RequestRefusal {
        String clOrdId = message.getText(ClOrdID.FIELD);
        FixRequest original = orders.findRequest(clOrdId).orElse(null);
        if (original != null) {
            answerRepeat(message, original);
            return;
        }
        try {
            translateRequest(clOrdId, message);
        } catch (RequestRefusal refusal) {
            // The gap may hold the replace that OrigClOrdID names, so the cancel's resend must be evaluated again.
            if (!(message.isCancel() && message.isOutOfSequence())) {
                venue.storeRefusal(clOrdId, findReplacedOrderId(message), refusal);
            }
            throw refusal;
        }
    }

    /**
     * Returns the order of a replace, or 0. A client that has not seen the refusal yet names that order by the
     * replace's ClOrdID, and its cancel must still find it.
     */
    private long findReplacedOrderId(InboundMessage message) {
        try {
            return message.getType().equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST)
                    ? findNamedOrder(message).id()
                    : 0;
        } catch (RequestRefusal _) {
            return 0;
        }
    }

    private void answerRepeat(InboundMessage message, FixRequest original) throws RequestRefusal {
        requireKnownOutcome(original);
        RequestRefusal duplicate =
                new RequestRefusal(RequestRefusal.DUPLICATE, Reason.REQUEST_ID_REUSED, "ClOrdID has been used before");
        if (!message.isPossibleRepeat()) {
            throw duplicate;
        }
        if (original.refusal() != null) {
            RequestRefusal refusal = original.refusal().toRequestRefusal();
            output.accept(
                    message.getType().equals(MsgType.ORDER_SINGLE)
                            ? Answers.rejectOrder(message, null, ExecType.ORDER_STATUS, refusal)
                                    .reverseRoute(message)
                            : describeRefusal(message, refusal));
        } else if (original.kind() != Kind.MASS_CANCEL
                || !message.getType().equals(MsgType.ORDER_MASS_CANCEL_REQUEST)) {
            output.accept(
                    Answers.describeStatus(orders.findOrder(original.orderId()).orElseThrow(() -> duplicate)));
        } else if (original.isAnsweredMassCancel()
                || orders.findOpenRequest(original.id()).isEmpty()) {
            // Otherwise its first answer is still to come.
            output.accept(Answers.answerMassCancel(original, /* refusal= */ null));
        }
    }

    /** Any other answer about an order that this directory knows only from a resend would call it rejected. */
    private static void requireKnownOutcome(@Nullable FixRequest request) throws RequestRefusal {
        if (request != null && isUnknownResend(request)) {
            throw RequestRefusal.createForUnknownResend();
        }
    }

    private static boolean isUnknownResend(FixRequest request) {
        return request.kind() == Kind.REFUSED
                && request.refusal() != null
                && request.refusal().reason() == Reason.OUTCOME_UNKNOWN;
    }

    /** Returns whether OrigClOrdID names an order that this directory knows only from a resend. */
    private boolean targetsUnknownResend(InboundMessage message) {
        return orders.findRequest(message.getText(OrigClOrdID.FIELD))
                .filter(target -> target.orderId() == 0 && isUnknownResend(target))
                .isPresent();
    }

    private void translateRequest(String clOrdId, InboundMessage message) throws RequestRefusal {
        String type = message.getType();
        if ((type.equals(MsgType.ORDER_SINGLE) || type.equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST))
                && message.mayRepeatOtherConnection()) {
            throw RequestRefusal.createForUnknownResend();
        }
        switch (type) {
            case MsgType.ORDER_SINGLE ->
                venue.sendNewOrder(
                        clOrdId,
                        clOrdId,
                        parseTerms(message, 0),
                        Booking.parseBooking(message),
                        /* replacedRequestId= */ 0,
                        message.computeAge());
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> replaceOrder(clOrdId, findTarget(message), message);
            case MsgType.ORDER_CANCEL_REQUEST -> {
                FixOrder order = findTarget(message);
                // A replacement placed after this cancel would escape it.
                venue.abortReplacement(order);
                venue.sendRequest(Kind.CANCEL, clOrdId, order, order.terms());
            }
            default ->
                venue.sendMassCancel(
                        clOrdId,
                        parseScope(message, MassCancelRequestType.FIELD),
                        /* quotes= */ null,
                        Route.reverse(message));
        }
    }

    private void replaceOrder(String clOrdId, FixOrder order, InboundMessage message) throws RequestRefusal {
        long postedMinQuantity = venue.isDealer() ? order.terms().minQuantity() : 0;
        Terms terms = parseTerms(message, postedMinQuantity);
        // Every minimum from OrderQty up means the same: a posting below its minimum trades only in full.
        if (venue.isDealer()
                && Math.min(terms.minQuantity(), terms.quantity()) != Math.min(postedMinQuantity, terms.quantity())) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT, "a posting's MinQty cannot change from " + postedMinQuantity);
        }
        message.requireValue(
                Account.FIELD,
                "Account cannot change",
                "",
                Booking.formatAccount(order.booking(), venue.getLogon().accountId()));
        if (Booking.changesParties(message, order.booking())) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "Parties cannot change");
        }
        if (venue.isDealer()) {
            venue.sendRequest(Kind.AMEND, clOrdId, order, terms, message.computeAge());
        } else if (order.state() == State.PENDING_REPLACE || order.state() == State.PENDING_CANCEL) {
            throw new RequestRefusal(
                    CxlRejReason.ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS,
                    Reason.INVALID_ARGUMENT,
                    "the order is " + order.state());
        } else if (orders.countPendingReplaces() >= MAX_PENDING_REPLACE_COUNT) {
            throw new RequestRefusal(
                    Reason.OVERLOADED, "the session has " + MAX_PENDING_REPLACE_COUNT + " pending replaces");
        } else {
            if (terms.quantity() > order.filledQuantity()) {
                instrumentChecks.requireNoHalt(terms, message.getArrivalTime());
                instrumentChecks.requireValidTerms(
                        terms.subtractFills(order.filledQuantity()), message.getArrivalTime());
            }
            venue.sendRequest(
                    Kind.REPLACE,
                    clOrdId,
                    orders.saveOrder(order.withState(State.PENDING_REPLACE)),
                    terms,
                    message.computeAge());
        }
    }

    private void reportStatus(InboundMessage message) throws RequestRefusal {
        requireKnownOutcome(orders.findRequest(message.getText(ClOrdID.FIELD)).orElse(null));
        FixOrder order = orders.findOrder(message.getText(ClOrdID.FIELD))
                .orElseThrow(() -> new RequestRefusal(
                        OrdRejReason.UNKNOWN_ORDER, Reason.UNKNOWN_TARGET, "no order has this ClOrdID"));
        output.accept(Answers.describeStatus(order)
                .copyFields(message, OrdStatusReqID.FIELD)
                .reverseRoute(message));
    }

    private OutboundMessage describeRefusal(InboundMessage message, RequestRefusal refusal) {
        String clOrdId = message.getText(ClOrdID.FIELD);
        OutboundMessage answer = switch (message.getType()) {
            case MsgType.ORDER_SINGLE ->
                Answers.rejectOrder(message, orders.findOrder(clOrdId).orElse(null), ExecType.REJECTED, refusal);
            case MsgType.ORDER_STATUS_REQUEST ->
                Answers.rejectOrder(message, null, ExecType.ORDER_STATUS, refusal)
                        .copyFields(message, OrdStatusReqID.FIELD);
            case MsgType.ORDER_MASS_STATUS_REQUEST ->
                Answers.rejectOrder(message, null, ExecType.ORDER_STATUS, refusal)
                        .copyFields(message, MassStatusReqID.FIELD)
                        .set(TotNumReports.FIELD, 0)
                        .set(LastRptRequested.FIELD, "Y");
            case MsgType.ORDER_MASS_CANCEL_REQUEST ->
                Answers.answerMassCancel(clOrdId, message.getText(MassCancelRequestType.FIELD), refusal);
            default ->
                Answers.rejectCancel(
                                clOrdId,
                                orders.findOrder(message.getText(OrigClOrdID.FIELD))
                                        .orElse(null),
                                message.getType().equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST),
                                refusal)
                        .copyFields(message, OrigClOrdID.FIELD)
                        .set(OrdStatus.FIELD, targetsUnknownResend(message) ? OrdStatus.PENDING_NEW : "");
        };
        return answer.reverseRoute(message);
    }

    private FixOrder findTarget(InboundMessage message) throws RequestRefusal {
        FixOrder order = findNamedOrder(message);
        if (!order.canFill()) {
            throw new RequestRefusal(CxlRejReason.TOO_LATE_TO_CANCEL, Reason.TARGET_CLOSED, "");
        }
        return order;
    }

    private FixOrder findNamedOrder(InboundMessage message) throws RequestRefusal {
        if (targetsUnknownResend(message)) {
            throw new RequestRefusal(
                    Reason.UNKNOWN_TARGET,
                    "OrigClOrdID names a resend that was not placed; only a mass cancel ends its first copy");
        }
        FixOrder order = orders.findOrder(message.getText(OrigClOrdID.FIELD))
                .orElseThrow(() -> new RequestRefusal(
                        CxlRejReason.UNKNOWN_ORDER, Reason.UNKNOWN_TARGET, "no order has this OrigClOrdID"));
        Terms terms = order.terms();
        if (!message.parseSymbol().equals(terms.instrument().symbol())
                || TermsParser.parseSide(message) != terms.side()) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "OrigClOrdID names a " + terms.side() + " of '"
                            + terms.instrument().symbol() + "', and Symbol and Side cannot change");
        }
        message.requireValue(
                OrderID.FIELD,
                "OrigClOrdID names the order with OrderID " + order.id(),
                "",
                Answers.NO_ORDER_ID,
                Long.toString(order.id()));
        return order;
    }

    private Terms parseTerms(InboundMessage message, long postedMinQuantity) throws RequestRefusal {
        Terms terms = TermsParser.parseTerms(message, directory, fieldRules, postedMinQuantity);
        if (venue.isDealer() && terms.timeInForce() != TimeInForce.DAY) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "a dealer's TimeInForce must be 0 (day)");
        }
        return terms;
    }

    /** Returns the instrument of a mass request, or null for all. */
    private @Nullable Instrument parseScope(InboundMessage message, int typeTag) throws RequestRefusal {
        message.requireValue(
                typeTag,
                "the request type must be 1 (one security) or 7 (all orders)",
                Answers.ONE_SECURITY,
                Answers.ALL_ORDERS);
        message.requireAnsweredLookup();
        message.requireValue(Side.FIELD, "a mass request cannot be limited to one Side", "");
        return message.getText(typeTag).equals(Answers.ALL_ORDERS) ? null : message.parseInstrument(directory);
    }
}
