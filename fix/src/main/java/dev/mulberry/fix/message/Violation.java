package dev.mulberry.fix.message;

import quickfix.field.SessionRejectReason;

/**
 * The cause of a session-level Reject.
 *
 * @param reason the SessionRejectReason
 * @param text never holds a field's value, which could be a password
 */
public record Violation(int reason, int tag, String text) {
    public static Violation of(int reason, int tag) {
        String name = InboundMessage.getDictionary().getValueName(SessionRejectReason.FIELD, Integer.toString(reason));
        return new Violation(reason, tag, name + ": tag " + tag);
    }
}
