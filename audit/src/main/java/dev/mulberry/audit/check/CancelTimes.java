package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/**
 * Tells whether one site may have stopped filling a posting. That can precede the posting's own cancel events:
 *
 * <ul>
 *   <li>A mass cancel or a cancel-on-disconnect stops its targets at once, and another cancel or a fill can end one of
 *       them first.
 *   <li>A cancel or cancel-on-disconnect that is sent ahead of a backlog can stop its target without an event, at a
 *       site whose clock is behind the sender's. So can a mass cancel of rules version 5.
 * </ul>
 */
final class CancelTimes {
    private static final long MAX_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record AccountAtSite(int accountId, int origin) {}

    private final int site;
    private final EventTimes times;
    private final MassCancelModel model;
    private final MassCancelCheck massCancels;
    private final Map<PostingId, HistoryEvent> remoteCausesByPosting = new HashMap<>();
    private final Map<PostingId, Long> timestampsByPosting = new HashMap<>();
    private final Map<AccountAtSite, Queue<HistoryEvent>> unwithdrawnPostings = new HashMap<>();

    /** Requires that {@code massCancels} sees each event before the callers of {@link #mayBeCancelled} do. */
    CancelTimes(
            int site,
            List<HistoryEvent> history,
            EventTimes times,
            MassCancelModel model,
            MassCancelCheck massCancels) {
        this.site = site;
        this.times = times;
        this.model = model;
        this.massCancels = massCancels;
        for (HistoryEvent event : history) {
            switch (event.type()) {
                case "CANCEL_PENDING", "CANCELLED" -> recordCancel(PostingId.ofTarget(event), event);
                case "POSTED" ->
                    getUnwithdrawnPostings(event.accountId(), event.eventId().origin())
                            .add(event);
                case "ACCOUNT_WITHDRAWN" -> applyWithdrawal(event);
                default -> {}
            }
        }
    }

    boolean mayBeCancelled(PostingId posting, HistoryEvent orderEvent) {
        HistoryEvent remoteCause = remoteCausesByPosting.get(posting);
        return timestampsByPosting.getOrDefault(posting, Long.MAX_VALUE) < orderEvent.timestamp()
                || (remoteCause != null && mayPrecede(remoteCause, orderEvent))
                || massCancels.mayHaveEnded(posting)
                || model.findStart(posting).stream()
                        .anyMatch(start -> model.findMassCancels(start)
                                .filter(massCancel -> massCancel.hasRules5Copy() && model.mayEnd(massCancel, start))
                                .flatMap(massCancel -> massCancel.copies.stream())
                                .anyMatch(copy -> mayPrecede(copy, orderEvent)));
    }

    /**
     * Returns whether {@code cause} precedes {@code orderEvent} by timestamp, or is another site's and may do so in
     * real time.
     */
    private boolean mayPrecede(HistoryEvent cause, HistoryEvent orderEvent) {
        return cause.timestamp() < orderEvent.timestamp()
                || (cause.eventId().origin() != site
                        && cause.timestamp() - MAX_LEAD_NANOS < orderEvent.timestamp()
                        && times.getEarliestNanos(cause) < times.getLatestNanos(orderEvent));
    }

    private void applyWithdrawal(HistoryEvent withdrawal) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            Queue<HistoryEvent> postings = getUnwithdrawnPostings(withdrawal.accountId(), origin);
            while (!postings.isEmpty()
                    && postings.element().timestamp() < withdrawal.book().getWithdrawalLimit(origin)) {
                recordCancel(PostingId.ofRequest(postings.remove()), withdrawal);
            }
        }
    }

    private void recordCancel(PostingId posting, HistoryEvent cause) {
        timestampsByPosting.merge(posting, cause.timestamp(), Math::min);
        if (cause.eventId().origin() != site) {
            remoteCausesByPosting.merge(
                    posting, cause, BinaryOperator.minBy(Comparator.comparingLong(times::getEarliestNanos)));
        }
    }

    private Queue<HistoryEvent> getUnwithdrawnPostings(int accountId, int origin) {
        return unwithdrawnPostings.computeIfAbsent(new AccountAtSite(accountId, origin), _ -> new ArrayDeque<>());
    }
}
