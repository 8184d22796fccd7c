package dev.mulberry.fix.session;

import dev.mulberry.fix.message.Framing;
import dev.mulberry.fix.message.Timestamps;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A sent message, split at the header fields that change when it is sent again.
 *
 * @param tail the fields after SendingTime, without the trailer
 */
record StoredMessage(String type, int sequence, String sendingTime, String tail) {
    /** The start of every message that any release of the gateway has stored. */
    private static final Pattern HEADER = Pattern.compile(
            "8=[^\\x01]+\\x019=\\d+\\x0135=(?<type>\\w+)\\x0134=(?<sequence>\\d+)\\x0149=\\w+\\x0152=(?<time>[^\\x01]+)\\x01");

    private static final String POSSIBLE_RESEND = "97=Y" + Framing.SOH;

    static StoredMessage parseMessage(String text) {
        Matcher header = HEADER.matcher(text);
        if (!header.lookingAt()) {
            throw new IllegalStateException("a stored message has an invalid header: " + text);
        }
        return new StoredMessage(
                header.group("type"),
                Integer.parseInt(header.group("sequence")),
                header.group("time"),
                text.substring(header.end(), text.length() - Framing.TRAILER_LENGTH));
    }

    /** Adds PossDupFlag and a new SendingTime. The old one becomes OrigSendingTime. */
    String formatDuplicate(long nowMillis) {
        return Framing.frameBody(formatStart(sequence) + "43=Y" + Framing.SOH + formatSendingTime(nowMillis) + "122="
                + sendingTime + Framing.SOH + tail);
    }

    /** Returns a new message with the same content and PossResend. */
    String formatCopy(int newSequence, long nowMillis) {
        return Framing.frameBody(formatStart(newSequence)
                + formatSendingTime(nowMillis)
                + ((Framing.SOH + tail).contains(Framing.SOH + POSSIBLE_RESEND) ? "" : POSSIBLE_RESEND)
                + tail);
    }

    /** Returns whether {@link #formatCopy} added the PossResend. That of an original follows TargetCompID. */
    boolean isCopy() {
        return tail.startsWith(POSSIBLE_RESEND);
    }

    private String formatStart(int messageSequence) {
        return "35=" + type + Framing.SOH + "34=" + messageSequence + Framing.SOH + "49=" + SessionId.GATEWAY_COMP_ID
                + Framing.SOH;
    }

    private static String formatSendingTime(long nowMillis) {
        return "52=" + Timestamps.formatTimestamp(nowMillis) + Framing.SOH;
    }
}
