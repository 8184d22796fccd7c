package dev.mulberry.audit.record;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The application messages that one FIX session sent and received, each list in sequence order.
 *
 * @param resentIds the ClOrdIDs and QuoteIDs of the requests that were sent again with PossDupFlag after a later Logon
 * @param currentQuoteIds the QuoteIDs whose answer arrived before the next quote was sent
 */
public record FixLog(
        int accountId,
        List<Fields> requests,
        List<Fields> answers,
        Set<String> resentIds,
        Set<String> currentQuoteIds) {
    /** The message type and the body of one message. */
    public record Fields(Map<Integer, String> valuesByTag) {
        /** Returns the empty string if the message lacks {@code tag}. */
        public String getText(int tag) {
            return valuesByTag.getOrDefault(tag, "");
        }

        public long getNumber(int tag) {
            return Long.parseLong(getText(tag));
        }

        public boolean hasValue(int tag, Object value) {
            return getText(tag).equals(value.toString());
        }
    }
}
