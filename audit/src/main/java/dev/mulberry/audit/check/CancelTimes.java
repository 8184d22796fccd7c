package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/**
 * The earliest timestamp at which one site may have stopped filling each posting. That can precede the posting's own cancel events:
 *
 * <ul>
 *   <li>A mass cancel or a cancel-on-disconnect stops its targets at once, and another cancel or a fill can end one of them first.
 *   <li>A cancel that is sent ahead of a backlog can stop its target without an event, at a site whose clock is behind the sender's.
 * </ul>
 */
final class CancelTimes {
    private static final long MAX_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Scope(int accountId, int instrumentId) {}

    private record ScopeAtSite(Scope scope, int origin) {}

    private final int site;
    private final EventTimes times;
    private final Map<PostingId, HistoryEvent> remoteCausesByPosting = new HashMap<>();
    private final Map<PostingId, Long> timestampsByPosting = new HashMap<>();
    private final Map<Scope, Deque<HistoryEvent>> massCancelsByScope = new HashMap<>();
    private final Map<ScopeAtSite, Queue<HistoryEvent>> uncoveredPostings = new HashMap<>();
    private final Map<Integer, HistoryEvent> lastImportsBySite = new HashMap<>();

    CancelTimes(int site, List<HistoryEvent> history, EventTimes times) {
        this.site = site;
        this.times = times;
        for (HistoryEvent event : history) {
            int origin = event.eventId().origin();
            switch (event.type()) {
                case "CANCEL_PENDING", "CANCELLED" -> recordCancel(PostingId.ofTarget(event), event);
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

    /** Returns whether a cancel of {@code posting} precedes {@code orderEvent} by timestamp, or another site's may do so in real time. */
    boolean mayBeCancelled(PostingId posting, HistoryEvent orderEvent) {
        HistoryEvent remoteCause = remoteCausesByPosting.get(posting);
        return timestampsByPosting.getOrDefault(posting, Long.MAX_VALUE) < orderEvent.timestamp()
                || (remoteCause != null
                        && remoteCause.timestamp() - MAX_LEAD_NANOS < orderEvent.timestamp()
                        && times.getEarliestNanos(remoteCause) < times.getLatestNanos(orderEvent));
    }

    private void addPosting(HistoryEvent posted, Scope scope) {
        int origin = posted.eventId().origin();
        getUncoveredPostings(scope, origin).add(posted);
        CausalPast causes = new CausalPast(posted, lastImportsBySite.get(origin));
        getMassCancels(scope).stream()
                .takeWhile(massCancel -> posted.timestamp() - massCancel.timestamp() <= MAX_LEAD_NANOS)
                .filter(massCancel ->
                        posted.timestamp() < computeLimit(massCancel) && !causes.containsEvent(massCancel))
                .forEach(massCancel -> recordCancel(PostingId.ofRequest(posted), massCancel));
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
            recordCancel(PostingId.ofRequest(postings.remove()), cause);
        }
    }

    private void recordCancel(PostingId posting, HistoryEvent cause) {
        timestampsByPosting.merge(posting, cause.timestamp(), Math::min);
        if (cause.eventId().origin() != site) {
            remoteCausesByPosting.merge(
                    posting, cause, BinaryOperator.minBy(Comparator.comparingLong(times::getEarliestNanos)));
        }
    }

    private Queue<HistoryEvent> getUncoveredPostings(Scope scope, int origin) {
        return uncoveredPostings.computeIfAbsent(new ScopeAtSite(scope, origin), _ -> new ArrayDeque<>());
    }

    /** Returns the mass cancels of {@code scope} so far, newest first. */
    private Deque<HistoryEvent> getMassCancels(Scope scope) {
        return massCancelsByScope.computeIfAbsent(scope, _ -> new ArrayDeque<>());
    }
}
