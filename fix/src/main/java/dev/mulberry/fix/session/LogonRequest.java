package dev.mulberry.fix.session;

import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Violation;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.NewPassword;
import quickfix.field.Password;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.TestMessageIndicator;
import quickfix.field.Text;
import quickfix.field.Username;

/**
 * The first message of a connection. Every reason to refuse it is found here without a change of state, so a refused
 * Logon leaves its session untouched, and {@link SessionLayer#acceptLogon} cannot fail.
 */
public final class LogonRequest {
    private static final int MAX_HEARTBEAT_SECONDS = 99_999;

    /** Bounds how long a dead client escapes cancel-on-disconnect. */
    private static final int MAX_GUARDED_HEARTBEAT_SECONDS = 60;

    private final InboundMessage message;
    private final SessionId sessionId;
    private final Duration cancelOnDisconnect;
    private final DailyReset dailyReset;
    private @Nullable String sequenceError;

    public LogonRequest(InboundMessage message, Duration gatewayCancelOnDisconnect) {
        this(message, gatewayCancelOnDisconnect, DailyReset.ON_REQUEST);
    }

    public LogonRequest(InboundMessage message, Duration gatewayCancelOnDisconnect, DailyReset dailyReset) {
        this.dailyReset = dailyReset;
        this.message = message;
        this.sessionId = SessionId.of(message);
        this.cancelOnDisconnect = sessionId.dropCopy() ? Duration.ZERO : gatewayCancelOnDisconnect;
    }

    public SessionId getSessionId() {
        return sessionId;
    }

    public String getPassword() {
        return message.getText(Password.FIELD);
    }

    /** Returns zero for never. */
    public Duration getCancelOnDisconnect() {
        return cancelOnDisconnect;
    }

    /** Makes the checks that reveal nothing about the session, and so can precede authentication. */
    public void requireValid(Instant now) throws RequestRefusal {
        String sequencingError = HeaderRules.findSequencingError(message);
        if (sequencingError != null) {
            throw new RequestRefusal(Reason.PROTOCOL_VIOLATION, sequencingError);
        }
        if (message.hasField(NewPassword.FIELD)) {
            throw new RequestRefusal(Reason.NOT_PERMITTED, "NewPassword is not supported; an operator rotates secrets");
        }
        Violation violation = message.getViolation() != null
                ? message.getViolation()
                : HeaderRules.findFatalViolation(message, sessionId, now);
        if (violation != null) {
            throw new RequestRefusal(Reason.PROTOCOL_VIOLATION, violation.text());
        }
        message.requireValue(Username.FIELD, "Username must equal SenderCompID", "", sessionId.account());
        message.requireValue(EncryptMethod.FIELD, "EncryptMethod must be 0 (none)", "0");
        message.requireValue(
                TestMessageIndicator.FIELD, "TestMessageIndicator must be N, because every order trades", "", "N");

        if (resetsSequences() && message.getSequence() != 1) {
            throw new RequestRefusal(Reason.PROTOCOL_VIOLATION, "a Logon with ResetSeqNumFlag must have MsgSeqNum 1");
        }
        int heartbeatSeconds = getHeartbeatSeconds();
        if (heartbeatSeconds < 0 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "HeartBtInt must be 0 to " + MAX_HEARTBEAT_SECONDS);
        }
        if (!cancelOnDisconnect.isZero()
                && (heartbeatSeconds == 0 || heartbeatSeconds > MAX_GUARDED_HEARTBEAT_SECONDS)) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "cancel-on-disconnect needs a HeartBtInt of 1 to " + MAX_GUARDED_HEARTBEAT_SECONDS);
        }
    }

    /**
     * Returns why the session in {@code messages} cannot continue at this Logon's MsgSeqNum, or null. An error that was
     * found once stands, even if another connection has reset the session since.
     */
    public @Nullable String findSequenceError(MessageStore messages) {
        int expectedSequence = messages.getNextInboundSequence();
        if (!startsNewSequences(messages) && message.getSequence() < expectedSequence) {
            sequenceError = HeaderRules.describeLowSequence(expectedSequence, message.getSequence());
        }
        return sequenceError;
    }

    /** Returns whether the client has sent nothing since the state in {@code messages}. */
    public boolean continuesExactly(MessageStore messages) {
        return messages.isNewSession()
                || (!startsNewSequences(messages) && getSequence() == messages.getNextInboundSequence());
    }

    /** Formats a refusal outside the session, so that it uses up no sequence number. See {@link RefusedLogons}. */
    public String formatRefusal(String reason, Instant now) {
        return OutboundMessage.ofType(MsgType.LOGOUT)
                .set(Text.FIELD, reason)
                .formatMessage(sessionId.formatHeader(1, now.toEpochMilli()));
    }

    InboundMessage getMessage() {
        return message;
    }

    int getSequence() {
        return message.getSequence();
    }

    int getHeartbeatSeconds() {
        return message.getUnsignedInt(HeartBtInt.FIELD);
    }

    /** Returns whether the numbers in {@code messages} end here, by ResetSeqNumFlag or by the {@link DailyReset}. */
    boolean startsNewSequences(MessageStore messages) {
        return resetsSequences()
                || (!messages.isNewSession()
                        && dailyReset.resetsAtLogon(messages.getStartTime(), getSendingTime(), getSequence()));
    }

    Instant getSendingTime() {
        return Objects.requireNonNullElse(message.getSendingTime(), Instant.EPOCH);
    }

    boolean resetsSequences() {
        return message.isFlagSet(ResetSeqNumFlag.FIELD);
    }
}
