package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import java.util.Comparator;

/** The FIX gateway draws request ids from the same clock as the recorder, so two accounts can use the same one. */
record PostingId(int accountId, long requestId) {
    static final Comparator<PostingId> ID_ORDER =
            Comparator.comparingLong(PostingId::requestId).thenComparingInt(PostingId::accountId);

    static PostingId ofRequest(HistoryEvent event) {
        return new PostingId(event.accountId(), event.requestId());
    }

    static PostingId ofTarget(HistoryEvent event) {
        return new PostingId(event.accountId(), event.book().targetRequestId());
    }

    static PostingId ofFill(HistoryEvent fill) {
        return new PostingId(fill.postingAccountId(), fill.postingRequestId());
    }
}
