package dev.mulberry.fix.session;

import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.Violation;
import java.time.InstantSource;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.MsgType;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.RefTagID;
import quickfix.field.SessionRejectReason;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/** The outbound half of a {@link SessionLayer}: it numbers, stores, sends and resends messages, and logs the events. */
final class SessionOutput {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionLayer.class);
    private static final int MAX_LOGGED_EVENTS_PER_SECOND = 10;

    private static final int MAX_PADDING_HEARTBEAT_COUNT = 1_000;

    /**
     * These name a MsgSeqNum or a QuoteID, which the client can use again after a reset. A copy would answer that
     * message.
     */
    private static final Set<String> AMBIGUOUS_ANSWER_TYPES = Set.of(
            MsgType.REJECT,
            MsgType.BUSINESS_MESSAGE_REJECT,
            MsgType.QUOTE_STATUS_REPORT,
            MsgType.MASS_QUOTE_ACKNOWLEDGEMENT);

    private final SessionId sessionId;
    private final MessageStore messages;

    /** Holds the resends in progress, and the new messages behind them. */
    private final StepQueue outputSteps;

    private final InstantSource clock;
    private final SessionLayer.Listener listener;
    private int secondsSinceSent;
    private int loggedEventCount;
    private boolean logoutSent;

    SessionOutput(
            SessionId sessionId,
            MessageStore messages,
            StepQueue outputSteps,
            InstantSource clock,
            SessionLayer.Listener listener) {
        this.sessionId = sessionId;
        this.messages = messages;
        this.outputSteps = outputSteps;
        this.clock = clock;
        this.listener = listener;
    }

    boolean isLogoutSent() {
        return logoutSent;
    }

    /** Adds a second to the time since the last written message, and returns that time. */
    int countSilentSecond() {
        return ++secondsSinceSent;
    }

    /** Call once a second. */
    void resetLogLimit() {
        loggedEventCount = 0;
    }

    void sendMessage(OutboundMessage message) {
        transmitMessage(recordMessage(message));
    }

    /** Queues the answer to the client's Logout, and then the disconnect. */
    void confirmLogout() {
        logEvent("logged out");
        sendMessage(beginSessionMessage(MsgType.LOGOUT));
        logoutSent = true;
        outputSteps.addStep(listener::disconnect);
    }

    /** Ends the output. The Logout is omitted if it would overtake a resend. */
    void sendLogout(String reason) {
        if (!logoutSent) {
            logoutSent = true;
            LOGGER.info("{}: logged out: {}", sessionId, reason);
            if (outputSteps.getQueuedBytes() == 0) {
                writeMessage(recordMessage(beginSessionMessage(MsgType.LOGOUT).set(Text.FIELD, reason)));
            }
        }
    }

    /**
     * Keeps reports off the numbers below {@code nextSequence}. Heartbeats do that without a gap for a client that
     * skipped none.
     */
    void padOutboundSequence(int nextSequence) {
        int count = nextSequence - messages.getNextOutboundSequence();
        if (count > MAX_PADDING_HEARTBEAT_COUNT) {
            messages.skipOutboundSequences(count);
        }
        while (messages.getNextOutboundSequence() < nextSequence) {
            sendMessage(beginSessionMessage(MsgType.HEARTBEAT));
        }
    }

    void sendCopy(StoredMessage message) {
        String text = message.formatCopy(messages.getNextOutboundSequence(), clock.millis());
        messages.appendMessage(text);
        transmitMessage(text);
    }

    /** Sends copies of a page of the unacknowledged messages from before a reset, and returns whether more remain. */
    boolean copyUnacknowledgedPage() {
        messages.takeUncopiedMessages().stream()
                .filter(message -> !AMBIGUOUS_ANSWER_TYPES.contains(message.type()))
                .filter(message -> !MessageScan.SKIPPED_TYPES.contains(message.type()))
                .forEach(this::sendCopy);
        return messages.hasUncopiedMessages();
    }

    private void transmitMessage(String text) {
        if (logoutSent) {
            return;
        }
        if (outputSteps.getQueuedBytes() > 0) {
            outputSteps.addTask(text.length(), PagedTask.of(() -> writeMessage(text)));
        } else {
            writeMessage(text);
        }
    }

    void sendTestRequest(Object id) {
        sendMessage(beginSessionMessage(MsgType.TEST_REQUEST).set(TestReqID.FIELD, id));
    }

    void startResend(InboundMessage request) {
        int lastSentSequence = messages.getNextOutboundSequence() - 1;
        int firstSequence = request.getUnsignedInt(BeginSeqNo.FIELD);
        int endSequence = request.getUnsignedInt(EndSeqNo.FIELD);
        if (firstSequence < 1 || firstSequence > lastSentSequence) {
            rejectValue(
                    request,
                    BeginSeqNo.FIELD,
                    "BeginSeqNo must be 1 to " + lastSentSequence + ", the last MsgSeqNum sent");
        } else if (endSequence != 0 && endSequence < firstSequence) {
            rejectValue(request, EndSeqNo.FIELD, "EndSeqNo must be 0, or at least BeginSeqNo");
        } else {
            int lastSequence = endSequence == 0 ? lastSentSequence : Math.min(endSequence, lastSentSequence);
            logEvent("resending " + firstSequence + " to " + lastSequence);
            outputSteps.addTask(
                    0, new Resend(sessionId, messages, clock, this::writeMessage, firstSequence, lastSequence));
            listener.onResendRequested();
        }
    }

    void requestResend() {
        logEvent("requesting a resend from " + messages.getNextInboundSequence());
        sendMessage(beginSessionMessage(MsgType.RESEND_REQUEST)
                .set(BeginSeqNo.FIELD, messages.getNextInboundSequence())
                .set(EndSeqNo.FIELD, 0));
    }

    void rejectValue(InboundMessage message, int tag, String rule) {
        rejectMessage(message, new Violation(SessionRejectReason.VALUE_IS_INCORRECT, tag, rule));
    }

    void rejectMessage(InboundMessage message, Violation violation) {
        logEvent("rejected message " + message.getSequence() + ": " + violation.text());
        sendMessage(OutboundMessage.ofType(MsgType.REJECT)
                .reverseRoute(message)
                .set(RefSeqNum.FIELD, message.getSequence())
                .set(RefTagID.FIELD, violation.tag())
                .set(RefMsgType.FIELD, message.getType())
                .set(SessionRejectReason.FIELD, violation.reason())
                .set(Text.FIELD, violation.text()));
    }

    private String recordMessage(OutboundMessage message) {
        String text = message.formatMessage(sessionId.formatHeader(messages.getNextOutboundSequence(), clock.millis()));
        if (message.isResendable()) {
            messages.appendMessage(text);
        } else {
            messages.skipOutboundSequences(1);
        }
        return text;
    }

    private void writeMessage(String text) {
        secondsSinceSent = 0;
        listener.writeMessage(text);
    }

    void logEvent(String event) {
        if (loggedEventCount++ < MAX_LOGGED_EVENTS_PER_SECOND) {
            LOGGER.info("{}: {}", sessionId, event);
        }
    }

    static OutboundMessage beginSessionMessage(String type) {
        return OutboundMessage.ofType(type).excludeFromResends();
    }
}
