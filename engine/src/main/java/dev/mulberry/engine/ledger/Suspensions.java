package dev.mulberry.engine.ledger;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.ShardClock;

/** Suspends and resumes postings at this site. It has no state of its own. */
public final class Suspensions {
    private final ShardState state;
    private final Postings postings;
    private final EventLog log;

    public Suspensions(ShardState state, EventLog log) {
        this.state = state;
        postings = state.postings();
        this.log = log;
    }

    /**
     * Returns whether, as of the current entry, the site that logged {@code posting} has been silent for its suspension
     * timeout.
     */
    public boolean isOverdue(int posting) {
        long timeoutNanos = getTimeoutNanos(posting);
        return timeoutNanos > 0
                && isCheckedAtMatch(posting)
                && state.contacts().getLastContactNanos(postings.getPostingSite(posting)) + timeoutNanos
                        <= state.clock().getElapsedNanos();
    }

    public boolean isCheckedAtMatch(int posting) {
        return state.controls().getRulesVersion() >= ShardClock.DEADLINE_RULES_VERSION
                && postings.getPostingSite(posting) != state.getLocalSite();
    }

    public long getTimeoutNanos(int posting) {
        return postings.getSuspendAfterMillis(posting) * ShardClock.NANOS_PER_MILLI;
    }

    /** Suspends {@code posting} ahead of the scan. The queued review schedules its resumption. */
    public void suspendAtMatch(int posting) {
        logChange(posting, /* suspended= */ true);
        postings.queueReview(posting);
    }

    public void logChange(int posting, boolean suspended) {
        log.append(log.beginAnswer(
                        suspended ? EventType.SUSPENDED : EventType.RESUMED,
                        postings.getAccountId(posting),
                        postings.getRequestId(posting),
                        postings.getInstrumentId(posting))
                .set(EventField.POSTING_SITE, postings.getPostingSite(posting)));
    }
}
