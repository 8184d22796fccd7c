package dev.mulberry.fix.session;

import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.Framing;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.Timestamps;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;

/** The answer to one ResendRequest: the stored messages of a range, and a gap fill for each run of the others. */
final class Resend implements PagedTask {
    /** The start of every message that any release of the gateway has stored. */
    private static final Pattern STORED_HEADER = Pattern.compile(
            "8=[^\\x01]+\\x019=\\d+\\x01(?<start>35=(?<type>\\w+)\\x0134=(?<sequence>\\d+)\\x0149=\\w+\\x01)52=");

    /** Releases up to 0.4.0 stored these too. */
    private static final Set<String> GAP_FILLED_TYPES = Set.of(
            MsgType.LOGON,
            MsgType.LOGOUT,
            MsgType.HEARTBEAT,
            MsgType.TEST_REQUEST,
            MsgType.RESEND_REQUEST,
            MsgType.SEQUENCE_RESET);

    private final SessionId sessionId;
    private final MessageStore messages;
    private final InstantSource clock;
    private final Consumer<String> output;
    private final long resetCount;
    private final int lastSequence;

    /** The first number that has not been looked for in the store. */
    private int nextReadSequence;

    /** The first number that has been neither resent nor covered by a gap fill. */
    private int nextUnsentSequence;

    Resend(
            SessionId sessionId,
            MessageStore messages,
            InstantSource clock,
            Consumer<String> output,
            int firstSequence,
            int lastSequence) {
        this.sessionId = sessionId;
        this.messages = messages;
        this.clock = clock;
        this.output = output;
        this.resetCount = messages.getResetCount();
        this.lastSequence = lastSequence;
        this.nextReadSequence = firstSequence;
        this.nextUnsentSequence = firstSequence;
    }

    @Override
    public boolean runPage() {
        if (messages.getResetCount() != resetCount) {
            return false;
        }
        List<String> page = messages.readMessagePage(nextReadSequence);
        page.forEach(this::resendIfRequested);
        if (!page.isEmpty() && nextReadSequence <= lastSequence) {
            return true;
        }
        fillGapBefore(lastSequence + 1);
        return false;
    }

    private void resendIfRequested(String text) {
        Matcher header = matchHeader(text);
        int sequence = Integer.parseInt(header.group("sequence"));
        if (sequence >= nextReadSequence
                && sequence <= lastSequence
                && !GAP_FILLED_TYPES.contains(header.group("type"))) {
            fillGapBefore(sequence);
            output.accept(markAsDuplicate(text, header));
            nextUnsentSequence = sequence + 1;
        }
        nextReadSequence = Math.max(nextReadSequence, sequence + 1);
    }

    private void fillGapBefore(int sequence) {
        if (nextUnsentSequence < sequence) {
            String text = OutboundMessage.ofType(MsgType.SEQUENCE_RESET)
                    .set(NewSeqNo.FIELD, sequence)
                    .set(GapFillFlag.FIELD, "Y")
                    .formatMessage(sessionId.formatHeader(nextUnsentSequence, clock.millis()));
            output.accept(markAsDuplicate(text, matchHeader(text)));
        }
    }

    /** Adds PossDupFlag and a new SendingTime. The old one becomes OrigSendingTime. */
    private String markAsDuplicate(String text, Matcher header) {
        return Framing.frameBody(header.group("start") + "43=Y" + Framing.SOH
                + "52=" + Timestamps.formatTimestamp(clock.millis()) + Framing.SOH
                + "122=" + text.substring(header.end(), text.length() - Framing.TRAILER_LENGTH));
    }

    private Matcher matchHeader(String text) {
        Matcher header = STORED_HEADER.matcher(text);
        if (!header.lookingAt()) {
            throw new IllegalStateException("a stored message of " + sessionId + " has an invalid header: " + text);
        }
        return header;
    }
}
