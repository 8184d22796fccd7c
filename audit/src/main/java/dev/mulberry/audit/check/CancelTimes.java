package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The earliest timestamp at which one site may have stopped filling each posting. That can precede the posting's own cancel events:
 *
 * <ul>
 *   <li>A mass cancel or a cancel-on-disconnect stops its targets at once, and another cancel or a fill can end one of them first.
 *   <li>Until an upgrade from 0.4.0 has ended, another site's cancel that overtakes its log takes effect without an event.
 * </ul>
 */
final class CancelTimes {
    private static final long MAX_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Scope(int accountId, int instrumentId) {}

    private record ScopeAtSite(Scope scope, int origin) {}

    private final Map<PostingId, Long> timestampsByPosting = new HashMap<>();
    private final Map<Scope, Deque<HistoryEvent>> massCancelsByScope = new HashMap<>();
    private final Map<ScopeAtSite, Queue<HistoryEvent>> uncoveredPostings = new HashMap<>();
    private final Map<Integer, HistoryEvent> lastImportsBySite = new HashMap<>();

    CancelTimes(int site, List<HistoryEvent> history, Incidents incidents) {
        for (HistoryEvent event : history) {
            int origin = event.eventId().origin();
            switch (event.type()) {
                case "CANCEL_PENDING", "CANCELLED" -> {
                    boolean isInUpgrade = incidents.precedesUpgradeEnd(event.timestamp() - MAX_LEAD_NANOS);
                    long leadNanos = isInUpgrade && origin != site ? MAX_LEAD_NANOS : 0;
                    recordCancel(PostingId.ofTarget(event), event.timestamp() - leadNanos);
                }
                case "IMPORTED" -> lastImportsBySite.put(origin, event);
                case "POSTED" -> {
                    addPosting(event, new Scope(event.accountId(), event.book().instrumentId()));
                    addPosting(event, new Scope(event.accountId(), Protocol.ALL_INSTRUMENTS));
                }
                case "MASS_CANCELLED" -> applyMassCancel(event);
                case "ACCOUNT_WITHDRAWN" -> applyWithdrawal(event);
                default -> {}
            }
        }
    }

    boolean mayBeCancelled(PostingId posting, long timestamp) {
        return timestampsByPosting.getOrDefault(posting, Long.MAX_VALUE) < timestamp;
    }

    private void addPosting(HistoryEvent posted, Scope scope) {
        int origin = posted.eventId().origin();
        getUncoveredPostings(scope, origin).add(posted);
        CausalPast causes = new CausalPast(posted, lastImportsBySite.get(origin));
        getMassCancels(scope).stream()
                .takeWhile(massCancel -> posted.timestamp() - massCancel.timestamp() <= MAX_LEAD_NANOS)
                .filter(massCancel ->
                        posted.timestamp() < computeLimit(massCancel) && !causes.containsEvent(massCancel))
                .forEach(massCancel -> recordCancel(PostingId.ofRequest(posted), massCancel.timestamp()));
    }

    /** Returns the first timestamp that {@code massCancel} spares. A repeat dates from its first copy. */
    private static long computeLimit(HistoryEvent massCancel) {
        long ageNanos = TimeUnit.MILLISECONDS.toNanos(massCancel.book().ageMillis());
        return massCancel.timestamp() - ageNanos + MAX_LEAD_NANOS + 1;
    }

    private void applyMassCancel(HistoryEvent massCancel) {
        Scope scope = new Scope(massCancel.accountId(), massCancel.book().instrumentId());
        getMassCancels(scope).addFirst(massCancel);
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            coverPostings(getUncoveredPostings(scope, origin), computeLimit(massCancel), massCancel);
        }
    }

    private void applyWithdrawal(HistoryEvent withdrawal) {
        Scope scope = new Scope(withdrawal.accountId(), Protocol.ALL_INSTRUMENTS);
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            coverPostings(
                    getUncoveredPostings(scope, origin), withdrawal.book().getWithdrawalLimit(origin), withdrawal);
        }
    }

    private void coverPostings(Queue<HistoryEvent> postings, long timestampLimit, HistoryEvent cause) {
        while (!postings.isEmpty() && postings.element().timestamp() < timestampLimit) {
            recordCancel(PostingId.ofRequest(postings.remove()), cause.timestamp());
        }
    }

    private void recordCancel(PostingId posting, long timestamp) {
        timestampsByPosting.merge(posting, timestamp, Math::min);
    }

    private Queue<HistoryEvent> getUncoveredPostings(Scope scope, int origin) {
        return uncoveredPostings.computeIfAbsent(new ScopeAtSite(scope, origin), _ -> new ArrayDeque<>());
    }

    /** Returns the mass cancels of {@code scope} so far, newest first. */
    private Deque<HistoryEvent> getMassCancels(Scope scope) {
        return massCancelsByScope.computeIfAbsent(scope, _ -> new ArrayDeque<>());
    }
}
