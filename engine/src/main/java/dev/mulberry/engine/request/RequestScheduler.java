package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.cancel.Cancels;
import dev.mulberry.engine.cancel.DeferredCancels;
import dev.mulberry.engine.cancel.OperatorWithdrawals;
import dev.mulberry.engine.cancel.ScopeEvictor;
import dev.mulberry.engine.cancel.WithdrawalSweep;
import dev.mulberry.engine.cancel.WithdrawnRows;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.legacy.OperatorWatermarks;
import dev.mulberry.engine.legacy.Rules3MassCancels;
import dev.mulberry.engine.legacy.VenueCloses;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.WorkSignal;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;

/**
 * Schedules the work that follows a request's first answer, in bounded steps: reviews of postings and pending requests,
 * mass cancels, and the scans after a change that concerns the whole shard.
 */
public final class RequestScheduler {
    private static final long ROWS_PER_EVICTED_REQUEST = 3;
    private static final int TARGETED_RESUME_RULES_VERSION = 6;

    private final ShardState state;
    private final Postings postings;
    private final PendingRequests pending;
    private final WaitingOrders orders;
    private final PostingMaintenance maintenance;
    private final Cancels cancels;
    private final Amends amends;
    private final Rules3MassCancels rules3MassCancels;
    private final OperatorWithdrawals operatorWithdrawals;
    private final VenueCloses closes;
    private final OperatorWatermarks operatorWatermarks;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;
    private final ScopeEvictor scopeEvictor;
    private final WithdrawnRows withdrawnRows;
    private final RemoteOrders remoteOrders;
    private final RowScan postingScan;
    private final RowScan pendingScan;
    private final RowScan bookScan;
    private final WorkSignal rareWorkSignal;
    private long scannedTransitionCount;

    /** 1 if the sweep had the last scan step. It alternates with the scans, because an account can keep it busy. */
    private long sweptLast;

    private final Request request = new Request();

    /** No other component may create a queue or a scan between {@code handlers} and this. */
    public RequestScheduler(ShardState state, WaitingOrders orders, RequestHandlers handlers) {
        this.state = state;
        postings = state.postings();
        pending = state.pending();
        this.orders = orders;
        maintenance = handlers.getMaintenance();
        cancels = handlers.getCancels();
        amends = handlers.getAmends();
        rules3MassCancels = handlers.getRules3MassCancels();
        operatorWithdrawals = handlers.getOperatorWithdrawals();
        closes = handlers.getCloses();
        operatorWatermarks = handlers.getOperatorWatermarks();
        sweep = handlers.getSweep();
        deferredCancels = handlers.getDeferredCancels();
        scopeEvictor = new ScopeEvictor(state, handlers.getAppliedMassCancels(), deferredCancels);
        withdrawnRows = handlers.getWithdrawnRows();
        remoteOrders = handlers.getRemoteOrders();
        rareWorkSignal = handlers.getWorkSignal();
        state.store().addScalar("lifecycle.sweptLast", () -> sweptLast, value -> sweptLast = value);
        postingScan = new RowScan(state.store(), "lifecycle.postingScan", postings);
        pendingScan = new RowScan(state.store(), "lifecycle.pendingScan", pending);
        bookScan =
                new RowScan(state.store(), "lifecycle.bookScan", state.books().getRows());
        state.store()
                .addScalar(
                        "lifecycle.scannedTransitionCount",
                        () -> scannedTransitionCount,
                        value -> scannedTransitionCount = value);
        // Later queues must not raise rareWorkSignal.
        state.store().createWorkSignal();
    }

    /** Drops the queued reviews of a site that is joining. It owes nothing yet, and scans everything when it starts. */
    public void discardReviews() {
        while (postings.hasQueuedReview()) {
            postings.takeQueuedReview();
        }
        while (pending.hasQueuedReview()) {
            pending.takeQueuedReview();
        }
    }

    /** Has every posting, pending request, remote order and book reviewed. */
    public void restartScans() {
        scannedTransitionCount = state.transitions().getCount();
        maintenance.beginScan();
        postingScan.restart();
        pendingScan.restart();
        bookScan.restart();
        remoteOrders.getScan().restart();
        completeScanIfDone();
    }

    /** Offers every book to its waiting orders again, ahead of that book's next new order. */
    public void reviewWaitingOrders() {
        if (orders.getCount() > 0) {
            state.controls().requireBookReviews();
            bookScan.restart();
        }
    }

    /** Has the waiting orders of an instrument, or of all, matched again after a halt. */
    public void reviewResumedBooks(int instrumentId) {
        if (instrumentId == Protocol.ALL_INSTRUMENTS
                || state.controls().getRulesVersion() < TARGETED_RESUME_RULES_VERSION) {
            restartScans();
        } else {
            state.books().markReplenished(state.books().findBook(instrumentId, Side.BUY));
            state.books().markReplenished(state.books().findBook(instrumentId, Side.SELL));
        }
    }

    /** Has the postings and orders of delisted instruments ended. */
    public void sweepDelistedRows() {
        sweep.startSweep(Withdrawals.ALL_ACCOUNTS);
    }

    /** Returns whether a cancel or a close has yet to be logged. */
    boolean hasDeferredCancel() {
        return (mayHaveRareWork() && hasQueuedCancel()) || closes.hasDueEvent();
    }

    /** Returns whether {@link #runUrgentStep} has work. */
    public boolean hasUrgentWork() {
        return (mayHaveRareWork() && rules3MassCancels.hasJob())
                || postings.hasQueuedReview()
                || pending.hasQueuedReview();
    }

    public void runUrgentStep() {
        if (rules3MassCancels.hasJob()) {
            rules3MassCancels.runStep();
        } else if (postings.hasQueuedReview()) {
            reviewPosting(postings.takeQueuedReview());
        } else {
            reviewPendingRequest(pending.takeQueuedReview());
        }
    }

    /** Returns the shard time from which {@link #runScanStep} has work. */
    public long getNextScanNanos() {
        return Math.min(mayHaveRareWork() ? sweep.getNextStepNanos() : Long.MAX_VALUE, getNextShardScanNanos());
    }

    public void runScanStep() {
        long nowNanos = state.clock().getShardTimeNanos();
        if (sweep.getNextStepNanos() <= nowNanos && (sweptLast == 0 || getNextShardScanNanos() > nowNanos)) {
            sweptLast = 1;
            sweep.runStep();
        } else {
            sweptLast = 0;
            runShardScanStep();
        }
    }

    /** Each entry and command asks for this work, and would otherwise load about 20 objects to find none. */
    private boolean mayHaveRareWork() {
        if (!rareWorkSignal.isRaised()) {
            assert !hasRareWork() : "work has arrived without raising rareWorkSignal";
            return false;
        }
        if (!hasRareWork()) {
            rareWorkSignal.clear();
        }
        return true;
    }

    private boolean hasRareWork() {
        return hasQueuedCancel()
                || rules3MassCancels.hasJob()
                || sweep.getNextStepNanos() != Long.MAX_VALUE
                || withdrawnRows.getHeldPostings().hasUndecidedScope()
                || hasActiveScan();
    }

    private boolean hasQueuedCancel() {
        return deferredCancels.getCount() > 0
                || operatorWithdrawals.hasUnloggedClose()
                || operatorWatermarks.hasReview();
    }

    private boolean hasActiveScan() {
        return postingScan.isActive()
                || pendingScan.isActive()
                || bookScan.isActive()
                || remoteOrders.getScan().isActive();
    }

    private long getNextShardScanNanos() {
        return (mayHaveRareWork() && hasActiveScan()) || hasUnscannedTransition()
                ? 0
                : Math.min(
                        Math.min(maintenance.getNextScanNanos(), scopeEvictor.getNextStepNanos()),
                        state.requests().getIdleEvictionNanos());
    }

    private void runShardScanStep() {
        if (hasUnscannedTransition()) {
            restartScans();
        } else if (postingScan.isActive()) {
            reviewPosting(postingScan.takeNextRow());
            completeScanIfDone();
        } else if (pendingScan.isActive()) {
            int row = pendingScan.takeNextRow();
            if (row != NO_ROW) {
                pending.queueReview(row);
            }
        } else if (remoteOrders.getScan().isActive()) {
            remoteOrders.runScanStep();
        } else if (bookScan.isActive()) {
            state.books().markReplenished(bookScan.takeNextRow());
        } else if (maintenance.getNextScanNanos() <= state.clock().getShardTimeNanos()) {
            restartScans();
        } else if (scopeEvictor.getNextStepNanos() <= state.clock().getShardTimeNanos()) {
            scopeEvictor.runStep();
        } else {
            state.budget().spendRows(ROWS_PER_EVICTED_REQUEST * state.requests().evictExpired());
        }
    }

    public boolean hasHeldPostings() {
        return mayHaveRareWork() && withdrawnRows.getHeldPostings().hasUndecidedScope();
    }

    private void completeScanIfDone() {
        if (!postingScan.isActive() && !hasUnscannedTransition()) {
            state.transitions().completeScan();
        }
    }

    private boolean hasUnscannedTransition() {
        return scannedTransitionCount < state.transitions().getCount();
    }

    private void reviewPosting(int posting) {
        if (posting == NO_ROW) {
            return;
        }
        state.escrow().applyTransitions(posting);
        if (isSuspendedPermanently(posting)) {
            request.reset(
                    postings.getAccountId(posting),
                    0,
                    postings.getInstrumentId(posting),
                    postings.getRequestId(posting));
            cancels.cancelPosting(request, posting);
        } else if (!withdrawnRows.cancelIfInherited(posting)) {
            maintenance.reviewPosting(posting);
        }
    }

    /**
     * Returns whether the posting may trade only in contact with a site that is retired. That site may have accepted
     * its cancel.
     */
    private boolean isSuspendedPermanently(int posting) {
        return state.controls().getRulesVersion() >= PendingRequests.INHERITANCE_RULES_VERSION
                && postings.getSuspendAfterMillis(posting) > 0
                && postings.getHome(posting) != postings.getPostingSite(posting)
                && !postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED);
    }

    private void reviewPendingRequest(int row) {
        if (row == NO_ROW) {
            return;
        }
        request.loadPending(pending, row);
        switch (pending.getKind(row)) {
            case PendingRequests.KIND_CANCEL -> cancels.reviewCancel(row, request);
            case PendingRequests.KIND_REDUCTION -> amends.reviewReduction(row, request);
            default -> amends.reviewForwarded(row, request);
        }
    }
}
