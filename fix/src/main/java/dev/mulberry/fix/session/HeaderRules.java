package dev.mulberry.fix.session;

import dev.mulberry.fix.message.Framing;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.Timestamps;
import dev.mulberry.fix.message.Violation;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import quickfix.field.BeginString;
import quickfix.field.MsgType;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.TargetCompID;

/** The checks of a message's header that the dictionary does not make. */
final class HeaderRules {
    private static final Duration MAX_CLOCK_OFFSET = Duration.ofMinutes(2);

    private HeaderRules() {}

    /** Returns why {@code message} cannot be put in sequence, or null. */
    static @Nullable String findSequencingError(InboundMessage message) {
        if (!message.getHeader().getText(BeginString.FIELD).equals(Framing.BEGIN_STRING)) {
            return "Incorrect BeginString, expecting " + Framing.BEGIN_STRING;
        }
        int sequence = message.getSequence();
        return sequence < 0 || sequence == Integer.MAX_VALUE
                ? "MsgSeqNum is missing, or is not a number below " + Integer.MAX_VALUE
                : null;
    }

    /** Returns a violation that ends the session, or null. A missing or malformed field is left to the dictionary. */
    static @Nullable Violation findFatalViolation(InboundMessage message, SessionId sessionId, Instant now) {
        if (hasOtherValue(message, SenderCompID.FIELD, sessionId.account())) {
            return Violation.of(SessionRejectReason.COMPID_PROBLEM, SenderCompID.FIELD);
        }
        if (hasOtherValue(message, TargetCompID.FIELD, SessionId.GATEWAY_COMP_ID)) {
            return new Violation(
                    SessionRejectReason.COMPID_PROBLEM,
                    TargetCompID.FIELD,
                    "expected TargetCompID " + SessionId.GATEWAY_COMP_ID);
        }
        Instant sendingTime = message.getSendingTime();
        if (sendingTime == null) {
            return null;
        }
        if (Duration.between(sendingTime, now).abs().compareTo(MAX_CLOCK_OFFSET) > 0) {
            return new Violation(
                    SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM,
                    SendingTime.FIELD,
                    "SendingTime is not within " + MAX_CLOCK_OFFSET.toSeconds() + " s of "
                            + Timestamps.formatTimestamp(now.toEpochMilli()));
        }
        Instant originalTime =
                message.getHeader().isFlagSet(PossDupFlag.FIELD) ? message.getOriginalSendingTime() : null;
        return originalTime != null && originalTime.isAfter(sendingTime)
                ? new Violation(
                        SessionRejectReason.SENDINGTIME_ACCURACY_PROBLEM,
                        OrigSendingTime.FIELD,
                        "OrigSendingTime is after SendingTime")
                : null;
    }

    /** A gap fill has no original, so it needs no OrigSendingTime. */
    static @Nullable Violation findMissingOriginalTime(InboundMessage message) {
        return message.getHeader().isFlagSet(PossDupFlag.FIELD)
                        && !message.getHeader().hasField(OrigSendingTime.FIELD)
                        && !message.getType().equals(MsgType.SEQUENCE_RESET)
                ? Violation.of(SessionRejectReason.REQUIRED_TAG_MISSING, OrigSendingTime.FIELD)
                : null;
    }

    static String describeLowSequence(int expectedSequence, int receivedSequence) {
        return "MsgSeqNum too low, expecting " + expectedSequence + " but received " + receivedSequence;
    }

    private static boolean hasOtherValue(InboundMessage message, int tag, String expectedValue) {
        String value = message.getHeader().getText(tag);
        return !value.isEmpty() && !value.equals(expectedValue);
    }
}
