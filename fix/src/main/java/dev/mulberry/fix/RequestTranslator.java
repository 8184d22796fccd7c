package dev.mulberry.fix;

import dev.mulberry.fix.FixOrder.State;
import dev.mulberry.fix.FixRequest.Kind;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.ExecType;
import quickfix.field.LastRptRequested;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassStatusReqID;
import quickfix.field.MassStatusReqType;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrigClOrdID;
import quickfix.field.Side;
import quickfix.field.TotNumReports;

/** Turns a client's application messages into venue requests, and answers those that need no venue. */
final class RequestTranslator {
    static final Set<String> MESSAGE_TYPES = Set.of(
            MsgType.ORDER_SINGLE,
            MsgType.ORDER_CANCEL_REQUEST,
            MsgType.ORDER_CANCEL_REPLACE_REQUEST,
            MsgType.ORDER_MASS_CANCEL_REQUEST,
            MsgType.ORDER_STATUS_REQUEST,
            MsgType.ORDER_MASS_STATUS_REQUEST);

    private final OrderStore orders;
    private final VenueRequests venue;
    private final Consumer<OutboundMessage> output;

    RequestTranslator(OrderStore orders, VenueRequests venue, Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.output = output;
    }

    void onMessage(InboundMessage message) {
        try {
            switch (message.getType()) {
                case MsgType.ORDER_STATUS_REQUEST -> reportStatus(message);
                case MsgType.ORDER_MASS_STATUS_REQUEST -> reportMassStatus(message);
                default -> onRequest(message);
            }
        } catch (RequestRefusal refusal) {
            output.accept(describeRefusal(message, refusal));
        }
    }

    private void onRequest(InboundMessage message) throws RequestRefusal {
        String clOrdId = message.getText(ClOrdID.FIELD);
        if (orders.findRequest(clOrdId).isPresent()) {
            if (!message.isPossibleRepeat()) {
                throw new RequestRefusal(
                        RequestRefusal.DUPLICATE, Reason.REQUEST_ID_REUSED, "ClOrdID has been used before");
            }
            orders.findOrder(clOrdId).ifPresent(order -> output.accept(Answers.describeStatus(order)));
            return;
        }
        switch (message.getType()) {
            case MsgType.ORDER_SINGLE -> venue.sendNewOrder(clOrdId, parseTerms(message));
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST ->
                replaceOrder(clOrdId, findTarget(message), parseTerms(message));
            case MsgType.ORDER_CANCEL_REQUEST -> {
                FixOrder order = findTarget(message);
                // A replacement placed after this cancel would escape it.
                venue.abortReplacement(order);
                venue.sendRequest(Kind.CANCEL, clOrdId, order, order.terms());
            }
            default -> {
                Instrument instrument =
                        parseScope(message, MassCancelRequestType.FIELD).orElse(null);
                listOpenOrders(instrument).forEach(venue::abortReplacement);
                venue.sendMassCancel(clOrdId, instrument);
            }
        }
    }

    private void replaceOrder(String clOrdId, FixOrder order, Terms terms) throws RequestRefusal {
        Terms current = order.terms();
        if (!terms.instrument().equals(current.instrument())
                || terms.side() != current.side()
                || (isDealer() && terms.minQuantity() != current.minQuantity())) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "Symbol, Side and a posting's MinQty cannot change");
        }
        if (isDealer()) {
            venue.sendRequest(Kind.AMEND, clOrdId, order, terms);
        } else if (order.state() == State.PENDING_REPLACE || order.state() == State.PENDING_CANCEL) {
            throw new RequestRefusal(
                    CxlRejReason.ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS,
                    Reason.INVALID_ARGUMENT,
                    "the order is " + order.state());
        } else {
            venue.sendRequest(Kind.REPLACE, clOrdId, orders.saveOrder(order.withState(State.PENDING_REPLACE)), terms);
        }
    }

    private void reportStatus(InboundMessage message) throws RequestRefusal {
        FixOrder order = orders.findOrder(message.getText(ClOrdID.FIELD))
                .orElseThrow(() -> new RequestRefusal(
                        OrdRejReason.UNKNOWN_ORDER, Reason.UNKNOWN_TARGET, "no order has this ClOrdID"));
        output.accept(Answers.describeStatus(order).copyFields(message, OrdStatusReqID.FIELD));
    }

    private void reportMassStatus(InboundMessage message) throws RequestRefusal {
        List<FixOrder> openOrders =
                listOpenOrders(parseScope(message, MassStatusReqType.FIELD).orElse(null));
        if (openOrders.isEmpty()) {
            throw new RequestRefusal(OrdRejReason.UNKNOWN_ORDER, Reason.UNKNOWN_TARGET, "no order is open");
        }
        for (FixOrder order : openOrders) {
            output.accept(Answers.describeStatus(order)
                    .copyFields(message, MassStatusReqID.FIELD)
                    .set(TotNumReports.FIELD, openOrders.size())
                    .set(
                            LastRptRequested.FIELD,
                            order.id() == openOrders.getLast().id() ? "Y" : "N"));
        }
    }

    private OutboundMessage describeRefusal(InboundMessage message, RequestRefusal refusal) {
        String clOrdId = message.getText(ClOrdID.FIELD);
        return switch (message.getType()) {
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
                        .copyFields(message, OrigClOrdID.FIELD);
        };
    }

    private FixOrder findTarget(InboundMessage message) throws RequestRefusal {
        FixOrder order = orders.findOrder(message.getText(OrigClOrdID.FIELD))
                .orElseThrow(() -> new RequestRefusal(
                        CxlRejReason.UNKNOWN_ORDER, Reason.UNKNOWN_TARGET, "no order has this OrigClOrdID"));
        if (!order.canFill()) {
            throw new RequestRefusal(CxlRejReason.TOO_LATE_TO_CANCEL, Reason.TARGET_CLOSED, "");
        }
        return order;
    }

    private Terms parseTerms(InboundMessage message) throws RequestRefusal {
        Terms terms = message.parseTerms();
        if (isDealer() && terms.timeInForce() != TimeInForce.DAY) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "a dealer's TimeInForce must be 0 (day)");
        }
        return terms;
    }

    private static Optional<Instrument> parseScope(InboundMessage message, int typeTag) throws RequestRefusal {
        message.requireValue(
                typeTag,
                "the request type must be 1 (one security) or 7 (all orders)",
                Answers.ONE_SECURITY,
                Answers.ALL_ORDERS);
        message.requireValue(Side.FIELD, "a mass request cannot be limited to one Side", "");
        return message.getText(typeTag).equals(Answers.ALL_ORDERS)
                ? Optional.empty()
                : Optional.of(message.parseInstrument());
    }

    private List<FixOrder> listOpenOrders(@Nullable Instrument instrument) {
        return orders.listOpenOrders().stream()
                .filter(order ->
                        instrument == null || order.terms().instrument().equals(instrument))
                .toList();
    }

    private boolean isDealer() {
        return venue.getLogon().role() == AccountRole.DEALER;
    }
}
