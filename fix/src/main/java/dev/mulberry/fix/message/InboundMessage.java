package dev.mulberry.fix.message;

import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.BeginString;
import quickfix.field.BodyLength;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;

/** A client's message, parsed and checked against the stock FIX 4.4 dictionary by QuickFIX/J. */
public final class InboundMessage extends InboundFields {
    /** A group entry with one field of 10 characters takes about 160 bytes of heap. */
    private static final int HEAP_BYTES_PER_CHARACTER = 16;

    /** A dictionary fills caches as it is used, without synchronization. */
    private static final ThreadLocal<DataDictionary> DICTIONARY = ThreadLocal.withInitial(Dictionaries::loadDictionary);

    private final String text;

    private final InboundFields header;
    private final String type;
    private final @Nullable Violation violation;
    private final @Nullable Instant sendingTime;
    private final @Nullable Instant originalSendingTime;
    private final int sequence;
    private final Instant arrivalTime;
    private Duration queueDelay = Duration.ZERO;
    private Duration delaySinceSending = Duration.ZERO;
    private volatile boolean lookupAbandoned;
    private boolean firstSentOnThisConnection;
    private boolean sequenceSkipped;
    private boolean outOfSequence;

    private InboundMessage(String text, Instant arrivalTime, Message message, @Nullable Violation violation) {
        super(message);
        this.text = text;
        this.arrivalTime = arrivalTime;
        this.header = new InboundFields(message.getHeader());
        this.type = header.getText(MsgType.FIELD);
        this.sequence = header.getUnsignedInt(MsgSeqNum.FIELD);
        this.originalSendingTime = Timestamps.parseTimestamp(header.getText(OrigSendingTime.FIELD));
        this.sendingTime = Timestamps.parseTimestamp(header.getText(SendingTime.FIELD));
        this.violation = violation != null ? violation : findInvalidTime();
    }

    /**
     * Returns null if {@code text} is garbled, as by a tag that is not a number. A resend that is garbled too gets a
     * violation instead, because ignoring it would leave its gap open for ever.
     */
    public static @Nullable InboundMessage parseMessage(String text, Instant arrivalTime) {
        DataDictionary dictionary = getDictionary();
        if (text.length() > Framing.MAX_MESSAGE_BYTES) {
            String wholeFields = text.substring(0, text.lastIndexOf(Framing.SOH));
            return new InboundMessage(
                    text,
                    arrivalTime,
                    UnparsableMessage.of(wholeFields, dictionary).headerOnly(),
                    new Violation(
                            SessionRejectReason.VALUE_IS_INCORRECT,
                            BodyLength.FIELD,
                            "the message exceeds " + Framing.MAX_MESSAGE_BYTES + " bytes"));
        }
        try {
            Message message = new Message(text, dictionary, /* validate= */ true);
            Violation violation = findViolation(message, dictionary);
            if (message.getException() != null) {
                // Parsing stopped at the violation, possibly before the header fields that a Reject needs.
                message = new Message(text, dictionary, /* validate= */ false);
            }
            return new InboundMessage(text, arrivalTime, message, violation);
        } catch (InvalidMessage | RuntimeException e) {
            // QuickFIX/J reports some syntax errors, such as a negative data length, with unchecked exceptions.
            UnparsableMessage unparsable = UnparsableMessage.of(text, dictionary);
            InboundMessage message =
                    new InboundMessage(text, arrivalTime, unparsable.headerOnly(), unparsable.violation());
            return unparsable.isGarbled() && !message.getHeader().isFlagSet(PossDupFlag.FIELD) ? null : message;
        }
    }

    /** Loads the calling thread's dictionary, which would otherwise delay its first message. */
    public static void loadDictionary() {
        var _ = getDictionary();
    }

    static DataDictionary getDictionary() {
        return DICTIONARY.get();
    }

    public String getRawText() {
        return text;
    }

    public int estimateHeapBytes() {
        return text.length() * HEAP_BYTES_PER_CHARACTER;
    }

    public InboundFields getHeader() {
        return header;
    }

    public String getType() {
        return type;
    }

    /** Returns MsgSeqNum, or -1. */
    public int getSequence() {
        return sequence;
    }

    /** Returns null if the message passed the dictionary. Only such messages reach the application. */
    public @Nullable Violation getViolation() {
        return violation;
    }

    public Instant getArrivalTime() {
        return arrivalTime;
    }

    public @Nullable Instant getSendingTime() {
        return sendingTime;
    }

    public @Nullable Instant getOriginalSendingTime() {
        return originalSendingTime;
    }

    public boolean isPossibleRepeat() {
        return header.isFlagSet(PossDupFlag.FIELD) || header.isFlagSet(PossResend.FIELD);
    }

    /** Records that this PossDup resends a message that the client first sent on the same connection. */
    public void markFirstSentOnThisConnection() {
        firstSentOnThisConnection = true;
    }

    /** Returns whether an earlier copy may have used another connection, and so another gateway or directory. */
    public boolean mayRepeatOtherConnection() {
        return header.isFlagSet(PossResend.FIELD)
                || (header.isFlagSet(PossDupFlag.FIELD) && !firstSentOnThisConnection);
    }

    /** Records that a SequenceReset covered this message while it waited behind a gap. */
    public void recordSkippedSequence() {
        sequenceSkipped = true;
    }

    /** Records that the gap before this message is still open. A cancel then runs, and a replace is refused. */
    public void markOutOfSequence() {
        outOfSequence = true;
    }

    public boolean isOutOfSequence() {
        return outOfSequence;
    }

    public boolean isCancel() {
        return switch (getType()) {
            case MsgType.ORDER_CANCEL_REQUEST, MsgType.ORDER_MASS_CANCEL_REQUEST, MsgType.QUOTE_CANCEL -> true;
            default -> false;
        };
    }

    public void recordAbandonedLookup() {
        lookupAbandoned = true;
    }

    public boolean isLookupAbandoned() {
        return lookupAbandoned;
    }

    /** Refuses the message if the venue has not said whether its symbols exist. */
    public void requireAnsweredLookup() throws RequestRefusal {
        if (lookupAbandoned) {
            throw new RequestRefusal(Reason.UNAVAILABLE, "the venue did not answer the lookup of Symbol");
        }
    }

    /**
     * Records the end of the message's wait in the gateway, as behind a sequence gap, and the time since it was sent.
     */
    public void recordProcessingTime(Instant now, Duration delaySinceSending) {
        this.delaySinceSending = delaySinceSending;
        queueDelay = Duration.between(arrivalTime, now);
    }

    /** Returns the time from OrigSendingTime to SendingTime, and at least zero, so that it offsets no other delay. */
    private Duration computeResendDelay() {
        return originalSendingTime == null || sendingTime == null || originalSendingTime.isAfter(sendingTime)
                ? Duration.ZERO
                : Duration.between(originalSendingTime, sendingTime);
    }

    /** Returns the largest of the intervals that {@link #requireFresh} checks, and at least zero. */
    public Duration computeAge() {
        return computeResendDelay().plus(Collections.max(List.of(Duration.ZERO, queueDelay, delaySinceSending)));
    }

    /**
     * Refuses a price that the client chose long ago, or has declined to resend. No interval depends on the offset of
     * the client's clock.
     */
    public void requireFresh(Duration maxAge) throws RequestRefusal {
        if (sequenceSkipped) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "a SequenceReset skipped MsgSeqNum " + sequence + ", so the price may be stale");
        }
        if (outOfSequence) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "the gap before MsgSeqNum " + sequence + " was not closed, so the price may be stale");
        }
        Duration ageAtArrival = computeResendDelay();
        requireAgeWithin("OrigSendingTime", ageAtArrival, maxAge);
        requireAgeWithin("the queued message", ageAtArrival.plus(queueDelay), maxAge);
        requireAgeWithin("the delayed message", ageAtArrival.plus(delaySinceSending), maxAge);
    }

    private static void requireAgeWithin(String subject, Duration age, Duration maxAge) throws RequestRefusal {
        if (age.compareTo(maxAge) > 0) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT, subject + " is " + age.toSeconds() + " s old, so the price may be stale");
        }
    }

    private static @Nullable Violation findViolation(Message message, DataDictionary dictionary) {
        if (!message.getHeader().getOptionalString(BeginString.FIELD).orElse("").equals(Framing.BEGIN_STRING)) {
            return Violation.of(SessionRejectReason.VALUE_IS_INCORRECT, BeginString.FIELD);
        }
        try {
            dictionary.validate(message);
            return null;
        } catch (FieldException e) {
            return Violation.of(e.getSessionRejectReason(), e.getField());
        } catch (IncorrectTagValue e) {
            return Violation.of(e.getSessionRejectReason(), e.getField());
        } catch (IncorrectDataFormat e) {
            return Violation.of(e.getSessionRejectReason(), e.getField());
        } catch (FieldNotFound e) {
            return Violation.of(SessionRejectReason.REQUIRED_TAG_MISSING, e.field);
        }
    }

    /** The dictionary's check of a timestamp is lenient. One that counted as absent would skip the age checks. */
    private @Nullable Violation findInvalidTime() {
        if (sendingTime == null) {
            return Violation.of(SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE, SendingTime.FIELD);
        }
        return originalSendingTime == null && header.hasField(OrigSendingTime.FIELD)
                ? Violation.of(SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE, OrigSendingTime.FIELD)
                : null;
    }
}
