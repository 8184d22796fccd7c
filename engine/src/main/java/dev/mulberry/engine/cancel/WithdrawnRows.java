package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.legacy.HeldPostings;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;

/**
 * Ends withdrawn postings and orders. A posting is cancelled by its home and by the site that accepted the mass cancel.
 * Any other site only takes it out of its book, so that the dealer gets no third set of reports, unless no cancel
 * arrives in time. After a close, only the home cancels, once it is known to have the close. It needs no pending cancel
 * for the sites that have it too.
 */
public final class WithdrawnRows {
    private static final int ACCOUNT_RULES_VERSION = 5;
    private static final long REMOTE_CANCEL_TIMEOUT_NANOS = 5000 * ShardClock.NANOS_PER_MILLI;

    /** Timeouts fall on a common grid, so that they share entries. */
    private static final long TIMEOUT_GRID_NANOS = 250 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout LAYOUT = new RowLayout();

    /** The posting's row and, from {@link #ACCOUNT_RULES_VERSION}, its account id plus 1 in the high half. */
    private static final int POSTING = LAYOUT.addLong();

    private static final int POSTING_REQUEST_ID = LAYOUT.addLong();
    private static final int MASS_CANCEL_ID = LAYOUT.addLong();
    private static final int DEADLINE_NANOS = LAYOUT.addLong();

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final Postings postings;
    private final WaitingOrders orders;
    private final EventLog log;
    private final Cancels cancels;
    private final AppliedMassCancels appliedMassCancels;
    private final HeldPostings heldPostings;

    /** The postings that another site is expected to cancel, by deadline. */
    private final RowQueue stoppedPostings;

    private final Request cancel = new Request();
    private final Order order = new Order();

    public WithdrawnRows(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            Cancels cancels,
            AppliedMassCancels appliedMassCancels) {
        this.appliedMassCancels = appliedMassCancels;
        this.state = state;
        withdrawals = state.withdrawals();
        postings = state.postings();
        this.orders = orders;
        this.log = log;
        this.cancels = cancels;
        heldPostings = new HeldPostings(state);
        stoppedPostings = new RowQueue(state.store(), "withdrawnRows.stoppedPostings", LAYOUT.getWidth());
    }

    public HeldPostings getHeldPostings() {
        return heldPostings;
    }

    /** Cancels, stops or holds {@code posting}, which may be {@code NO_ROW}, if it is withdrawn. */
    public void reviewPosting(int posting) {
        if (posting == NO_ROW || postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)) {
            return;
        }
        if (!withdrawals.coversPosting(posting)) {
            heldPostings.releaseIfSpared(posting);
            return;
        }
        rematchOrders(postings.getBook(posting));
        state.escrow().applyTransitions(posting);
        if (!withdrawals.isCancelledByClose(posting)
                && !state.controls().getInstruments().isDelisted(postings.getInstrumentId(posting))
                && heldPostings.tryHoldPosting(posting)) {
            return;
        }
        int scope = withdrawals.findPostingScope(posting, /* onlyIfAcceptedHere= */ false);
        long massCancelId =
                scope == NO_ROW ? 0 : withdrawals.getScopes().getCancelId(scope, postings.getPostingSite(posting));
        int closedSites = findClosedSites(posting);
        if (postings.getHome(posting) != state.getLocalSite()
                && Sites.contains(closedSites, postings.getHome(posting))) {
            state.escrow().withdrawPosting(posting);
        } else if (postings.getHome(posting) == state.getLocalSite()
                || withdrawals.findPostingScope(posting, /* onlyIfAcceptedHere= */ true) != NO_ROW) {
            cancelPosting(posting, massCancelId);
        } else {
            stopPosting(posting, massCancelId);
        }
    }

    /**
     * Cancels {@code posting} and returns true if a close has left that to its home, which this site has become since.
     */
    public boolean cancelIfInherited(int posting) {
        boolean isInherited = postings.hasAnyFlag(posting, Postings.FLAG_WITHDRAWN)
                && !postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)
                && postings.getHome(posting) == state.getLocalSite()
                && withdrawals.getCloseWatermarks().coversPosting(posting);
        if (isInherited) {
            cancelPosting(posting, /* massCancelId= */ 0);
        }
        return isInherited;
    }

    /**
     * Takes {@code posting} out of its book, and cancels it under {@code cancelId} unless another site's cancel arrives
     * in time.
     */
    public void stopPosting(int posting, long cancelId) {
        if (!postings.hasAnyFlag(posting, Postings.FLAG_WITHDRAWN)) {
            state.escrow().withdrawPosting(posting);
            long accountKey = state.controls().getRulesVersion() >= ACCOUNT_RULES_VERSION ? getAccountKey(posting) : 0;
            int row = stoppedPostings.append((accountKey << Integer.SIZE) | posting);
            stoppedPostings.set(row, POSTING_REQUEST_ID, postings.getRequestId(posting));
            stoppedPostings.set(row, MASS_CANCEL_ID, cancelId);
            stoppedPostings.set(
                    row,
                    DEADLINE_NANOS,
                    state.clock().computeNextTick(TIMEOUT_GRID_NANOS) + REMOTE_CANCEL_TIMEOUT_NANOS);
        }
    }

    /** Ends the order in {@code row}, which may be {@code NO_ROW}, if it is withdrawn. */
    void reviewOrder(int row) {
        if (row == NO_ROW) {
            return;
        }
        orders.loadOrder(row, order);
        int scope = withdrawals.findOrderScope(order.getAccountId(), order.getInstrumentId(), orders.getTimestamp(row));
        if (scope != NO_ROW) {
            long massCancelId = withdrawals.getScopes().getCancelId(scope, state.getLocalSite());
            cancels.cancelOrder(
                    cancel.reset(order.getAccountId(), massCancelId, order.getInstrumentId(), order.getRequestId()));
            rematchOrders(order.getBook());
        } else if (withdrawals.isExpiredByClose(orders.getTimestamp(row))
                || state.controls().getInstruments().isDelisted(order.getInstrumentId())) {
            orders.removeOrder(row);
            log.append(order.beginEvent(log, EventType.ORDER_EXPIRED).set(EventField.REASON, Reason.HALTED.value()));
            rematchOrders(order.getBook());
        }
    }

    /** Counts every timeout from shard time 0, for another site, whose shard time is unrelated. */
    public void restartTimeouts() {
        for (int row = stoppedPostings.getHead(); row != NO_ROW; row = stoppedPostings.getNext(row)) {
            stoppedPostings.set(row, DEADLINE_NANOS, REMOTE_CANCEL_TIMEOUT_NANOS);
        }
    }

    long getNextTimeoutNanos() {
        return stoppedPostings.isEmpty()
                ? Long.MAX_VALUE
                : stoppedPostings.get(stoppedPostings.getHead(), DEADLINE_NANOS);
    }

    /** Handles the oldest timeout, and returns false if none has passed. */
    boolean cancelOverduePosting() {
        if (getNextTimeoutNanos() > state.clock().getShardTimeNanos()) {
            return false;
        }
        long postingRequestId = stoppedPostings.get(stoppedPostings.getHead(), POSTING_REQUEST_ID);
        long massCancelId = stoppedPostings.get(stoppedPostings.getHead(), MASS_CANCEL_ID);
        long accountAndPosting = stoppedPostings.get(stoppedPostings.getHead(), POSTING);
        long accountKey = accountAndPosting >>> Integer.SIZE;
        int posting = (int) accountAndPosting;
        stoppedPostings.removeHead();
        if (postings.isLive(posting)
                && postings.getRequestId(posting) == postingRequestId
                && (accountKey == 0 || accountKey == getAccountKey(posting))
                && postings.hasAnyFlag(posting, Postings.FLAG_WITHDRAWN)
                && !postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)) {
            cancelPosting(posting, massCancelId);
        }
        return true;
    }

    private long getAccountKey(int posting) {
        return postings.getAccountId(posting) + 1L;
    }

    /** A search may have stopped at withdrawn rows, short of rows that can trade. */
    private void rematchOrders(int book) {
        if (state.books().hasWaitingOrders(book)) {
            state.books().markReplenished(book);
        }
    }

    private void cancelPosting(int posting, long massCancelId) {
        cancel.reset(
                postings.getAccountId(posting),
                massCancelId,
                postings.getInstrumentId(posting),
                postings.getRequestId(posting));
        cancels.cancelPosting(cancel, posting, findClosedSites(posting));
    }

    /** Returns the set of sites at which a close is known to have ended {@code posting}. */
    private int findClosedSites(int posting) {
        return withdrawals.getCloseWatermarks().coversPosting(posting)
                ? appliedMassCancels.findSitesWithAll(
                        withdrawals.getScopes().findScope(Withdrawals.ALL_ACCOUNTS, Protocol.ALL_INSTRUMENTS))
                : Sites.EMPTY_SET;
    }
}
