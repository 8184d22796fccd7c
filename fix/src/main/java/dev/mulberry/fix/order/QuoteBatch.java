package dev.mulberry.fix.order;

import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Route;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.field.QuoteID;
import quickfix.field.QuoteResponseLevel;

/**
 * A Quote, MassQuote or QuoteCancel that awaits its answer. Stored as JSON.
 *
 * @param responseLevel the QuoteResponseLevel, or the empty string
 * @param entries one for each instrument, and none for a cancel of all quotes
 * @param unknownResendSequence the MsgSeqNum of a resend whose first copy may have run elsewhere, or 0
 */
record QuoteBatch(
        String messageType,
        String quoteId,
        String responseLevel,
        List<Entry> entries,
        int unknownResendSequence,
        @Nullable Route route) {
    /**
     * @param requestIds the venue requests that carry the entry out
     * @param orderIds the postings that are its sides once they have run
     * @param traded whether a side has filled on the entry's terms
     */
    record Entry(
            String setId,
            String entryId,
            String symbol,
            List<Long> requestIds,
            List<Long> orderIds,
            @Nullable Rejection rejection,
            boolean traded) {
        Entry withRejection(RequestRefusal refusal) {
            return new Entry(setId, entryId, symbol, requestIds, orderIds, Rejection.of(refusal), traded);
        }

        Entry withTrade() {
            return new Entry(setId, entryId, symbol, requestIds, orderIds, rejection, /* traded= */ true);
        }
    }

    record Rejection(Reason reason, String text) {
        static Rejection of(RequestRefusal refusal) {
            return new Rejection(refusal.getReason(), refusal.getText());
        }
    }

    static QuoteBatch of(InboundMessage message, List<Entry> entries) {
        return new QuoteBatch(
                message.getType(),
                message.getText(QuoteID.FIELD),
                message.getText(QuoteResponseLevel.FIELD),
                entries,
                0,
                Route.reverse(message));
    }

    QuoteBatch withUnknownResend(int sequence) {
        return new QuoteBatch(messageType, quoteId, responseLevel, entries, sequence, route);
    }

    QuoteBatch withEntry(int entryIndex, Entry entry) {
        List<Entry> newEntries = new ArrayList<>(entries);
        newEntries.set(entryIndex, entry);
        return new QuoteBatch(messageType, quoteId, responseLevel, newEntries, unknownResendSequence, route);
    }
}
