package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The earliest timestamp at which one site may have stopped filling each posting. The history does not show that moment in two cases:
 *
 * <ul>
 *   <li>In a run that starts on 0.4.0, another site's cancel that overtakes its log takes effect without an event.
 *   <li>A mass cancel can cover a posting that is stamped after it, and another cancel or a fill can end that posting first.
 * </ul>
 */
final class CancelTimes {
    private static final long MAX_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Scope(int accountId, int instrumentId) {}

    private record AccountLog(int accountId, int origin) {}

    private final Map<AccountLog, Queue<HistoryEvent>> unwithdrawnPostings = new HashMap<>();
    private final Map<PostingId, Long> timestampsByPosting = new HashMap<>();
    private final Map<Scope, NavigableSet<Long>> massCancelTimestampsByScope = new HashMap<>();

    CancelTimes(int site, List<HistoryEvent> history, boolean hasUpgrade) {
        for (HistoryEvent event : history) {
            if (event.type().equals("CANCEL_PENDING") || event.type().equals("CANCELLED")) {
                recordCancel(event, hasUpgrade && event.eventId().origin() != site ? MAX_LEAD_NANOS : 0);
            } else if (event.type().equals("MASS_CANCELLED")) {
                getMassCancelTimestamps(event.accountId(), event.book().instrumentId())
                        .add(event.timestamp());
            } else if (event.type().equals("POSTED")) {
                getUnwithdrawnPostings(event.accountId(), event.eventId().origin())
                        .add(event);
            } else if (event.type().equals("ACCOUNT_WITHDRAWN")) {
                applyWithdrawal(event);
            }
        }
        for (HistoryEvent event : history) {
            if (event.type().equals("POSTED")) {
                applyFirstMassCancel(event, event.book().instrumentId());
                applyFirstMassCancel(event, Protocol.ALL_INSTRUMENTS);
            }
        }
    }

    boolean mayBeCancelled(PostingId posting, long timestamp) {
        return timestampsByPosting.getOrDefault(posting, Long.MAX_VALUE) < timestamp;
    }

    private void recordCancel(HistoryEvent cancel, long leadNanos) {
        timestampsByPosting.merge(PostingId.ofTarget(cancel), cancel.timestamp() - leadNanos, Math::min);
    }

    private void applyWithdrawal(HistoryEvent withdrawal) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            Queue<HistoryEvent> postings = getUnwithdrawnPostings(withdrawal.accountId(), origin);
            long limit = withdrawal.book().getWithdrawalLimit(origin);
            while (!postings.isEmpty() && postings.element().timestamp() < limit) {
                timestampsByPosting.merge(PostingId.ofRequest(postings.remove()), withdrawal.timestamp(), Math::min);
            }
        }
    }

    private Queue<HistoryEvent> getUnwithdrawnPostings(int accountId, int origin) {
        return unwithdrawnPostings.computeIfAbsent(new AccountLog(accountId, origin), _ -> new ArrayDeque<>());
    }

    private void applyFirstMassCancel(HistoryEvent posted, int scopeInstrumentId) {
        Long timestamp = getMassCancelTimestamps(posted.accountId(), scopeInstrumentId)
                .ceiling(posted.timestamp() - MAX_LEAD_NANOS);
        if (timestamp != null) {
            timestampsByPosting.merge(PostingId.ofRequest(posted), timestamp, Math::min);
        }
    }

    private NavigableSet<Long> getMassCancelTimestamps(int accountId, int instrumentId) {
        return massCancelTimestampsByScope.computeIfAbsent(new Scope(accountId, instrumentId), _ -> new TreeSet<>());
    }
}
