package dev.mulberry.fix;

import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.marketdata.BookFeeds;
import dev.mulberry.fix.marketdata.SecurityLists;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.order.AccountMassStatus;
import dev.mulberry.fix.order.DealerRequests;
import dev.mulberry.fix.order.OrderEntry;
import dev.mulberry.fix.order.TradeCaptureRequests;
import dev.mulberry.protocol.Reason;
import java.util.Set;
import java.util.function.Consumer;
import quickfix.field.BusinessRejectReason;
import quickfix.field.MsgType;

/**
 * Passes each application message of a logged-on session to the class that handles it.
 *
 * @param querySteps answers the requests for lists, one at a time and without delaying the session's orders
 */
record ApplicationRouter(
        boolean dropCopy,
        OrderEntry orders,
        SecurityLists securityLists,
        AccountMassStatus accountStatus,
        TradeCaptureRequests tradeCaptures,
        DealerRequests dealerRequests,
        BookFeeds bookFeeds,
        StepQueue querySteps,
        Consumer<OutboundMessage> output) {
    /** About 500 requests. */
    private static final int MAX_QUEUED_QUERY_BYTES = 1 << 20;

    private static final Set<String> DROP_COPY_TYPES = Set.of(
            MsgType.ORDER_MASS_STATUS_REQUEST,
            MsgType.TRADE_CAPTURE_REPORT_REQUEST,
            MsgType.SECURITY_LIST_REQUEST,
            MsgType.MARKET_DATA_REQUEST);

    void routeMessage(InboundMessage message) {
        if (dropCopy && !DROP_COPY_TYPES.contains(message.getType())) {
            rejectMessage(message, BusinessRejectReason.UNSUPPORTED_MESSAGE_TYPE, "a drop copy session cannot trade");
            return;
        }
        switch (message.getType()) {
            case MsgType.ORDER_SINGLE,
                    MsgType.ORDER_CANCEL_REQUEST,
                    MsgType.ORDER_CANCEL_REPLACE_REQUEST,
                    MsgType.ORDER_MASS_CANCEL_REQUEST,
                    MsgType.ORDER_STATUS_REQUEST -> orders.onOrderMessage(message);
            case MsgType.QUOTE, MsgType.MASS_QUOTE, MsgType.QUOTE_CANCEL -> orders.onQuoteMessage(message);
            case MsgType.TRADE_CAPTURE_REPORT_REQUEST -> tradeCaptures.onRequest(message);
            case MsgType.MARKET_DATA_REQUEST -> bookFeeds.onRequest(message);
            case MsgType.ORDER_MASS_STATUS_REQUEST, MsgType.SECURITY_LIST_REQUEST, MsgType.NEWS -> queueQuery(message);
            default ->
                rejectMessage(
                        message,
                        BusinessRejectReason.UNSUPPORTED_MESSAGE_TYPE,
                        "MsgType " + message.getType() + " is not supported");
        }
    }

    private void queueQuery(InboundMessage message) {
        if (querySteps.getQueuedBytes() > MAX_QUEUED_QUERY_BYTES) {
            rejectMessage(
                    message, BusinessRejectReason.OTHER, Reason.OVERLOADED + ": too many list requests are unanswered");
        } else if (message.getType().equals(MsgType.SECURITY_LIST_REQUEST)) {
            securityLists.onRequest(message);
        } else if (message.getType().equals(MsgType.NEWS)) {
            dealerRequests.onRequest(message);
        } else if (dropCopy || AccountMassStatus.asksForAccount(message)) {
            accountStatus.onRequest(message);
        } else {
            querySteps.addTask(message.estimateHeapBytes(), orders.reportMassStatus(message));
        }
    }

    private void rejectMessage(InboundMessage message, int reason, String text) {
        output.accept(OutboundMessage.createBusinessReject(message, reason, text));
    }
}
