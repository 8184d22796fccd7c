package dev.mulberry.fix;

import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Log;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * QuickFIX/J's session protocol for one authenticated connection: validation, sequence numbers, heartbeats and resends.
 *
 * <p>It is created only after authentication, because QuickFIX/J resets its store on a Logon with ResetSeqNumFlag before
 * it asks the application to check the credentials.
 */
final class SessionLayer extends ApplicationAdapter implements Log {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionLayer.class);

    /** QuickFIX/J holds all messages of a resend in memory. This is more than a connection can lose. */
    private static final int MAX_RESEND_COUNT = 500_000;

    /** QuickFIX/J queues the messages after a sequence gap without a bound. */
    static final int MAX_OUT_OF_SEQUENCE_COUNT = 20_000;

    /** QuickFIX/J logs these once for each message of a resend or behind a gap. */
    private static final List<String> PER_MESSAGE_EVENTS =
            List.of("Resending message", "MsgSeqNum too high", "Enqueued at", "Already sent ResendRequest");

    private final SessionID sessionId;
    private final Set<String> messageTypes;
    private final Session session;
    private int outOfSequenceCount;

    /** Handled after QuickFIX/J returns, because it would swallow a failure in the middle of a change of state. */
    private final List<Message> acceptedMessages = new ArrayList<>();

    SessionLayer(SessionID sessionId, Set<String> messageTypes, SessionStore store, Responder responder) {
        this.sessionId = sessionId;
        this.messageTypes = messageTypes;
        SessionSettings settings = new SessionSettings();
        settings.setString(sessionId, SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setBool(sessionId, Session.SETTING_NON_STOP_SESSION, true);
        try {
            session = new DefaultSessionFactory(this, _ -> store, _ -> this).create(sessionId, settings);
        } catch (ConfigError e) {
            throw new IllegalStateException("cannot create FIX session " + sessionId, e);
        }
        session.setResponder(responder);
    }

    boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    /** Consumes one message, and returns the application messages that are now in sequence. */
    List<Message> receiveMessage(String text) {
        try {
            Message message = MessageUtils.parse(session, text);
            int expectedSequence = session.getExpectedTargetNum();
            if (!session.isLoggedOn() && message.isSetField(HeartBtInt.FIELD)) {
                // QuickFIX/J leaves this to its own acceptor. Without an interval it runs no heartbeat and no timeout.
                session.setHeartBeatInterval(message.getInt(HeartBtInt.FIELD));
            }
            if (countRequestedMessages(message) > MAX_RESEND_COUNT) {
                logOut(Reason.OVERLOADED + ": a ResendRequest may cover at most " + MAX_RESEND_COUNT + " messages");
            } else if (outOfSequenceCount >= MAX_OUT_OF_SEQUENCE_COUNT) {
                logOut(Reason.PROTOCOL_VIOLATION + ": MsgSeqNum " + expectedSequence + " was not resent within "
                        + outOfSequenceCount + " messages");
            } else {
                session.next(message);
                outOfSequenceCount = session.getExpectedTargetNum() == expectedSequence ? outOfSequenceCount + 1 : 0;
            }
        } catch (InvalidMessage e) {
            // The standard ignores a garbled message; the gap that it leaves causes a resend.
            onErrorEvent("Ignored a garbled message");
        } catch (FieldNotFound
                | RejectLogon
                | IncorrectDataFormat
                | IncorrectTagValue
                | UnsupportedMessageType
                | IOException
                | RuntimeException e) {
            logOut(Reason.MALFORMED_MESSAGE + ": " + e.getClass().getSimpleName());
        }
        List<Message> messages = List.copyOf(acceptedMessages);
        acceptedMessages.clear();
        return messages;
    }

    /** Stores {@code message} under the next sequence number, and transmits it if the client is still logged on. */
    void sendMessage(OutboundMessage message) {
        session.send(message.message());
    }

    void runTimers() {
        try {
            session.next();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void logOut(String reason) {
        try {
            sendMessage(OutboundMessage.ofType(MsgType.LOGOUT).set(Text.FIELD, reason));
            session.disconnect(reason, /* logError= */ false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Removes the session from QuickFIX/J's global registry. */
    void unregisterSession() {
        try {
            session.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) throws FieldNotFound, UnsupportedMessageType {
        if (!messageTypes.contains(message.getHeader().getString(MsgType.FIELD))) {
            throw new UnsupportedMessageType();
        }
        acceptedMessages.add(message);
    }

    /** Ends the text at its first control character, which keeps quoted messages and their passwords out of the log. */
    @Override
    public void onEvent(String text) {
        if (PER_MESSAGE_EVENTS.stream().noneMatch(text::startsWith)) {
            LOGGER.info("{}: {}", sessionId, text.replaceFirst("(?s)\\p{Cntrl}.*", ""));
        }
    }

    @Override
    public void onErrorEvent(String text) {
        onEvent(text);
    }

    @Override
    public void onIncoming(String message) {}

    @Override
    public void onOutgoing(String message) {}

    @Override
    public void clear() {}

    private long countRequestedMessages(Message message) throws FieldNotFound {
        if (!message.isSetField(BeginSeqNo.FIELD) || !message.isSetField(EndSeqNo.FIELD)) {
            return 0;
        }
        int lastSent = session.getExpectedSenderNum() - 1;
        int lastRequested = message.getInt(EndSeqNo.FIELD);
        return (lastRequested == 0 ? lastSent : Math.min(lastSent, lastRequested))
                + 1L
                - message.getInt(BeginSeqNo.FIELD);
    }
}
