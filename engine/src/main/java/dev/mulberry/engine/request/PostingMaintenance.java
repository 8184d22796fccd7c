package dev.mulberry.engine.request;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Suspensions;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;

/**
 * Logs what this site owes for a posting without a request: suspension, the report of in-doubt quota, the release of a
 * frozen reserve, and the close of a sold-out posting. A review is idempotent, so a needless one is harmless.
 */
final class PostingMaintenance {
    /** Not a multiple of the heartbeat interval, so that the checks do not always see the same silence. */
    private static final long RESUMPTION_CHECK_INTERVAL_NANOS = 330 * ShardClock.NANOS_PER_MILLI;

    private final ShardState state;
    private final Suspensions suspensions;
    private final Postings postings;
    private final Escrow escrow;
    private final EventLog log;
    private final QuotaMover mover;
    private final int localSite;

    /** The earliest shard time at which a posting's suspension timeout passes or its resumption is checked, or 0. */
    private long nextSuspensionNanos;

    /** 1 if a frozen posting or a resting order may be waiting for this site's reserve to become usable. */
    private long awaitsReserve;

    PostingMaintenance(ShardState state, EventLog log, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        this.log = log;
        this.mover = mover;
        suspensions = new Suspensions(state, log);
        localSite = state.getLocalSite();
        state.store()
                .addScalar(
                        "postingMaintenance.nextSuspensionNanos",
                        () -> nextSuspensionNanos,
                        value -> nextSuspensionNanos = value);
        state.store()
                .addScalar("postingMaintenance.awaitsReserve", () -> awaitsReserve, value -> awaitsReserve = value);
    }

    /** Returns the shard time from which all postings need another review. */
    long getNextScanNanos() {
        if ((awaitsReserve != 0 && mover.isReserveUsable())
                || isSuspensionScanDue(Sites.getFirstPeer(localSite))
                || isSuspensionScanDue(Sites.getSecondPeer(localSite))) {
            return 0;
        }
        return nextSuspensionNanos == 0 ? Long.MAX_VALUE : nextSuspensionNanos;
    }

    /** Has the shard scanned once its reserve is usable. */
    void awaitUsableReserve() {
        awaitsReserve = 1;
    }

    void beginScan() {
        nextSuspensionNanos = 0;
        state.contacts().clearSuspensionScans();
        awaitsReserve = mover.isReserveUsable() ? 0 : 1;
    }

    void reviewPosting(int posting) {
        escrow.applyTransitions(posting);
        boolean isHome = postings.getHome(posting) == localSite;
        if (isHome) {
            reportInDoubtQuota(posting);
        }
        if (postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_FROZEN)) {
            state.pending()
                    .queueReviewsOfTarget(
                            postings.getAccountId(posting),
                            postings.getRequestId(posting),
                            postings.getInstrumentId(posting));
        }
        if (postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)) {
            return;
        }
        boolean isHeldAtHome =
                postings.hasAnyFlag(posting, Postings.FLAG_HELD) && postings.getHome(posting) == localSite;
        if (postings.getSuspendAfterMillis(posting) > 0 && !isHeldAtHome) {
            updateSuspension(posting);
        } else if (isHeldAtHome != postings.hasAnyFlag(posting, Postings.FLAG_SUSPENDED)) {
            suspensions.logChange(posting, isHeldAtHome);
        }
        if (postings.hasAnyFlag(posting, Postings.FLAG_FROZEN)) {
            if (!state.withdrawals().getCloseWatermarks().coversPosting(posting)) {
                releaseFrozenQuota(posting);
            }
        } else if (isHome
                && escrow.getRemaining(posting) == 0
                && !state.pending().hasUnsettledAmends(postings, posting)) {
            log.append(beginEvent(EventType.POSTING_CLOSED, posting)
                    .set(EventField.FILLED_QUANTITY, escrow.getFilled(posting)));
        }
    }

    /** Tells the dealer of in-doubt quota that no site has reported yet. */
    void reportInDoubtQuota(int posting) {
        if (postings.hasAnyFlag(posting, Postings.FLAG_IN_DOUBT_UNREPORTED)) {
            log.append(beginEvent(EventType.IN_DOUBT, posting).set(EventField.QUANTITY, escrow.getInDoubt(posting)));
        }
    }

    void issueIntoDoubt(int posting, long quantity) {
        log.append(beginEvent(EventType.ISSUED_IN_DOUBT, posting).set(EventField.QUANTITY, quantity));
    }

    /** Moves {@code quantity} of this site's share into doubt, and tells the dealer. */
    void putIncreaseInDoubt(int posting, long quantity) {
        log.append(beginEvent(EventType.INCREASE_IN_DOUBT, posting).set(EventField.QUANTITY, quantity));
        reportInDoubtQuota(posting);
    }

    /** Puts this site's quota of a frozen posting where the home can retire it; see {@link Amends}. */
    private void releaseFrozenQuota(int posting) {
        int recipient = escrow.getMinFillQuantity(posting) > 0 ? postings.getHome(posting) : localSite;
        if (recipient != localSite && !state.membership().isActive(recipient)) {
            // The scan that follows the home's retirement reviews the posting with its new home.
            return;
        }
        if (escrow.getReleasableReserve(posting) > 0 && mover.releaseReserve(posting, recipient, Long.MAX_VALUE) == 0) {
            awaitUsableReserve();
        }
        mover.transferShare(posting, recipient, Long.MAX_VALUE);
        mover.flush();
    }

    private void updateSuspension(int posting) {
        int home = postings.getHome(posting);
        boolean suspend = false;
        if (!state.contacts().isReachable(home)) {
            long dueNanos = state.contacts().getSilentSinceNanos(home)
                    + postings.getSuspendAfterMillis(posting) * ShardClock.NANOS_PER_MILLI;
            suspend = dueNanos <= state.clock().getShardTimeNanos()
                    || postings.hasAnyFlag(posting, Postings.FLAG_SUSPENDED);
            if (!suspend) {
                scheduleScan(dueNanos);
            }
        }
        if (suspensions.isCheckedAtMatch(posting)) {
            suspend |= suspensions.isOverdue(posting);
            if (!suspend) {
                state.contacts().scheduleSuspensionScan(home, suspensions.getTimeoutNanos(posting));
            } else if (state.contacts().isReachable(home)) {
                // No change of reachability will start the scan that resumes the posting.
                scheduleScan(state.clock().getShardTimeNanos() + RESUMPTION_CHECK_INTERVAL_NANOS);
            }
        }
        if (suspend != postings.hasAnyFlag(posting, Postings.FLAG_SUSPENDED)) {
            suspensions.logChange(posting, suspend);
        }
    }

    private void scheduleScan(long dueNanos) {
        if (nextSuspensionNanos == 0 || dueNanos < nextSuspensionNanos) {
            nextSuspensionNanos = dueNanos;
        }
    }

    private boolean isSuspensionScanDue(int site) {
        return state.contacts()
                .isSuspensionScanDue(
                        site, state.clock().getElapsedNanos() - state.contacts().getLastContactNanos(site));
    }

    private Event beginEvent(EventType type, int posting) {
        return log.beginAnswer(
                        type,
                        postings.getAccountId(posting),
                        postings.getRequestId(posting),
                        postings.getInstrumentId(posting))
                .set(EventField.POSTING_SITE, postings.getPostingSite(posting));
    }
}
