package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.cancel.AccountWithdrawals;
import dev.mulberry.engine.cancel.AppliedMassCancels;
import dev.mulberry.engine.cancel.Cancels;
import dev.mulberry.engine.cancel.DeferredCancels;
import dev.mulberry.engine.cancel.EarlyCancels;
import dev.mulberry.engine.cancel.MassCancelIds;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.cancel.OperatorWithdrawals;
import dev.mulberry.engine.cancel.WithdrawalSweep;
import dev.mulberry.engine.cancel.WithdrawnRows;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.idempotency.RequestTable;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Tombstones;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.legacy.OperatorCutoffs;
import dev.mulberry.engine.legacy.Rules3MassCancels;
import dev.mulberry.engine.legacy.Rules5MassCancels;
import dev.mulberry.engine.legacy.VenueCloses;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.report.OpenRequests;
import dev.mulberry.engine.report.OperatorCancels;
import dev.mulberry.engine.state.RowPool;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.WorkSignal;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import java.util.function.IntConsumer;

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
    private final EventLog log;
    private final PostingMaintenance maintenance;
    private final Cancels cancels;
    private final Amends amends;
    private final MassCancels massCancels;
    private final AppliedMassCancels appliedMassCancels;
    private final AccountWithdrawals accountWithdrawals;
    private final Rules5MassCancels rules5MassCancels;
    private final Rules3MassCancels rules3MassCancels;
    private final OperatorWithdrawals operatorWithdrawals;
    private final VenueCloses closes;
    private final OperatorCutoffs operatorCutoffs;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;
    private final EarlyCancels earlyCancels;
    private final WithdrawnRows withdrawnRows;
    private final RemoteOrders remoteOrders;
    private final OpenRequests openRequests;
    private final OperatorCancels operatorCancels;
    private final RowScan postingScan;
    private final RowScan pendingScan;
    private final RowScan bookScan;
    private final WorkSignal rareWorkSignal;
    private long scannedTransitionCount;

    /** 1 if the sweep had the last scan step. It alternates with the scans, because an account can keep it busy. */
    private long sweptLast;

    private final Request request = new Request();

    public RequestScheduler(ShardState state, EventLog log, WaitingOrders orders, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        pending = state.pending();
        this.orders = orders;
        this.log = log;
        rareWorkSignal = state.store().createWorkSignal();
        maintenance = new PostingMaintenance(state, log, mover);
        cancels = new Cancels(state, log, orders, maintenance::reportInDoubtQuota, this::targetsRemoteOrder);
        rules3MassCancels = new Rules3MassCancels(state, log, orders, cancels);
        appliedMassCancels = new AppliedMassCancels(state);
        withdrawnRows = new WithdrawnRows(state, log, orders, cancels, appliedMassCancels);
        amends = new Amends(state, log, maintenance, withdrawnRows);
        sweep = new WithdrawalSweep(state, orders, withdrawnRows);
        state.store().addScalar("lifecycle.sweptLast", () -> sweptLast, value -> sweptLast = value);
        deferredCancels = new DeferredCancels(state);
        accountWithdrawals = new AccountWithdrawals(state, log, sweep, deferredCancels);
        Request withdrawal = new Request();
        state.controls()
                .getQuoteProtections()
                .setWithdrawer(accountId -> accountWithdrawals.withdrawProtectedAccount(
                        withdrawal.reset(accountId, MassCancels.UNSOLICITED, Protocol.ALL_INSTRUMENTS, 0)));
        state.withdrawals().addAttachment(appliedMassCancels);
        MassCancelIds ids = new MassCancelIds(state);
        rules5MassCancels = new Rules5MassCancels(
                state, log, sweep, appliedMassCancels, ids, rules3MassCancels, deferredCancels, accountWithdrawals);
        massCancels = new MassCancels(state, log, sweep, appliedMassCancels, ids, deferredCancels, rules5MassCancels);
        operatorWithdrawals = new OperatorWithdrawals(state, log, sweep, massCancels);
        closes = new VenueCloses(state, log, sweep);
        operatorCutoffs = new OperatorCutoffs(state, log, sweep);
        earlyCancels = new EarlyCancels(state);
        remoteOrders = new RemoteOrders(state, log);
        postingScan = new RowScan(state.store(), "lifecycle.postingScan", postings);
        pendingScan = new RowScan(state.store(), "lifecycle.pendingScan", pending);
        openRequests = new OpenRequests(state, orders, remoteOrders, remoteOrders::describeOrder);
        operatorCancels = new OperatorCancels(state, log, openRequests, cancels);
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

    /** Returns whether the request is an order that waits here, or a posting that no cancel has stopped here. */
    public boolean isFillable(int accountId, long requestId, int instrumentId) {
        int posting = postings.findFirst(accountId, requestId, instrumentId);
        while (posting != NO_ROW && postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_STOPPED)) {
            posting = postings.findNext(posting);
        }
        return posting != NO_ROW || orders.findFirst(accountId, requestId, instrumentId) != NO_ROW;
    }

    /** Returns whether the request is an order that waits at another site, and no cancel of it is pending or may be deferred. */
    public boolean isUncancelledRemoteOrder(int accountId, long requestId, int instrumentId) {
        return remoteOrders.findFirst(accountId, requestId, instrumentId) != NO_ROW
                && pending.findFirst(accountId, requestId, instrumentId) == NO_ROW
                && deferredCancels.getCount() == 0;
    }

    /** Returns whether {@link #applyEarlyCancel} would have an effect for the target. */
    public boolean needsEarlyCancel(int accountId, long targetRequestId, int instrumentId) {
        return isFillable(accountId, targetRequestId, instrumentId)
                || earlyCancels.needsRow(accountId, targetRequestId, instrumentId);
    }

    /** Passes to {@code consumer} the instrument of each posting and waiting order of the account, at any site, that no cancel has stopped here. */
    public void visitLiveInstruments(int accountId, IntConsumer consumer) {
        postings.getAccountLists().visitRows(accountId, posting -> {
            if (!postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_STOPPED)) {
                consumer.accept(postings.getInstrumentId(posting));
            }
        });
        orders.getAccountLists().visitRows(accountId, row -> consumer.accept(orders.getInstrumentId(row)));
        remoteOrders.visitUncoveredInstruments(accountId, consumer);
    }

    /** Acts on another site's cancel before its event arrives. */
    public void applyEarlyCancel(int accountId, long requestId, int instrumentId, long targetRequestId) {
        request.reset(accountId, requestId, instrumentId, targetRequestId);
        if (!isFillable(accountId, targetRequestId, instrumentId)
                && earlyCancels.needsRow(accountId, targetRequestId, instrumentId)) {
            earlyCancels.addCancel(accountId, requestId, instrumentId, targetRequestId);
        } else if (!cancels.logsEarlyCancels()) {
            cancels.stopPostings(request);
            cancelOrderOfRemoteRequest();
        } else if (log.canAppend()) {
            cancels.runRemoteCancel(request);
        } else if (isFillable(accountId, targetRequestId, instrumentId)) {
            cancels.stopPostings(request);
            deferredCancels.append(DeferredCancels.KIND_REMOTE_CANCEL, request);
        }
    }

    /** Sees every imported event after the ledger has applied it. Orders are not in the ledger. */
    public void onImportedEvent(int origin, Event event) {
        if (origin != state.getLocalSite() && startsRequest(event)) {
            state.requests().getRemoteIds().addId(origin, event.getAccountId(), event.getRequestId());
        }
        EventType type = event.getType();
        if (origin != state.getLocalSite()
                && (type == EventType.FILL || type == EventType.IMPORTED || type == EventType.REPRICED)) {
            // Six in seven events, which concern no withdrawal or cancel.
            remoteOrders.onImportedEvent(origin, event);
        } else {
            onOtherImportedEvent(origin, event);
        }
    }

    private void onOtherImportedEvent(int origin, Event event) {
        applyImportedWithdrawals(origin, event);
        closes.onImportedEvent(origin, event);
        operatorCutoffs.onImportedEvent(origin, event);
        remoteOrders.onImportedEvent(origin, event);
        consumeEarlyCancel(event);

        if (event.getType() == EventType.CANCEL_PENDING) {
            request.reset(
                    event.getAccountId(), event.getRequestId(), event.getInstrumentId(), event.getTargetRequestId());
            cancelOrderOfRemoteRequest();
            if (event.get(EventField.POSTING_SITE) == Event.UNKNOWN_SITE) {
                cancels.reportTargetCheck(event);
            }
        } else if (event.getType() == EventType.MASS_CANCEL_ACCEPTED) {
            rules3MassCancels.addJob(origin, event.getAccountId(), event.getRequestId(), event.getInstrumentId());
        } else if (event.getType() == EventType.FENCE_VOTE && event.get(EventField.SITE) == state.getLocalSite()) {
            maintenance.awaitUsableReserve();
        } else if (event.getType() == EventType.SITE_JOINED || event.getType() == EventType.PROXY_JOIN_VOTE) {
            restartScans();
        } else if (event.getType() == EventType.POSTED && origin != state.getLocalSite()) {
            rules3MassCancels.onImportedPosting(origin, event);
        } else if (origin == state.getLocalSite() && startsRequest(event)) {
            // A replacement must not run again what its predecessor ran.
            state.requests().markEvicted(event.getAccountId(), event.getRequestId());
        }
    }

    /** Turns what {@code donorSite} keeps for its own orders and timers into what another site would have imported. */
    public void convertDonorState(int donorSite) {
        remoteOrders.addDonorOrders(donorSite, orders);
        withdrawnRows.restartTimeouts();
    }

    /** Applies this site's early cancels to the postings of an adopted snapshot, and has everything swept and reviewed. */
    public void reviewAdoptedState() {
        for (int posting = NO_ROW + 1; posting <= postings.getLastRow(); posting++) {
            if (postings.isLive(posting)) {
                int accountId = postings.getAccountId(posting);
                long cancelId = earlyCancels.removeCancel(
                        accountId, postings.getRequestId(posting), postings.getInstrumentId(posting));
                if (cancelId != EarlyCancels.ABSENT) {
                    withdrawnRows.stopPosting(posting, cancelId);
                }
                if (postings.getAccountLists().getHead(accountId) == posting) {
                    accountWithdrawals.onImportedPosting(accountId);
                    sweep.startSweep(accountId);
                }
            }
        }
        sweep.startSweep(Withdrawals.ALL_ACCOUNTS);
        restartScans();
    }

    public void onImportFinished() {
        remoteOrders.storePartialFill();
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
                || hasHeldPostings()
                || hasActiveScan();
    }

    private boolean hasQueuedCancel() {
        return deferredCancels.getCount() > 0 || operatorWithdrawals.hasUnloggedClose() || operatorCutoffs.hasReview();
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
                : Math.min(maintenance.getNextScanNanos(), state.requests().getIdleEvictionNanos());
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
        } else if (maintenance.getNextScanNanos() > state.clock().getShardTimeNanos()) {
            state.budget().spendRows(ROWS_PER_EVICTED_REQUEST * state.requests().evictExpired());
        } else {
            restartScans();
        }
    }

    public RowPool getDeferredCancelRows() {
        return deferredCancels.getRows();
    }

    public OperatorWithdrawals getOperatorWithdrawals() {
        return operatorWithdrawals;
    }

    public OpenRequests getOpenRequests() {
        return openRequests;
    }

    public OperatorCancels getOperatorCancels() {
        return operatorCancels;
    }

    public OperatorCutoffs getOperatorCutoffs() {
        return operatorCutoffs;
    }

    Cancels getCancels() {
        return cancels;
    }

    EarlyCancels getEarlyCancels() {
        return earlyCancels;
    }

    Amends getAmends() {
        return amends;
    }

    public MassCancels getMassCancels() {
        return massCancels;
    }

    public AppliedMassCancels getAppliedMassCancels() {
        return appliedMassCancels;
    }

    public AccountWithdrawals getAccountWithdrawals() {
        return accountWithdrawals;
    }

    public Rules5MassCancels getRules5MassCancels() {
        return rules5MassCancels;
    }

    public boolean hasHeldPostings() {
        return withdrawnRows.getHeldPostings().hasUndecidedScope();
    }

    VenueCloses getCloses() {
        return closes;
    }

    DeferredCancels getDeferredCancels() {
        return deferredCancels;
    }

    /** An event's type selects its rules, because sites switch to a new rules version at different times. */
    private void applyImportedWithdrawals(int origin, Event event) {
        switch (event.getType()) {
            case MASS_CANCEL_APPLIED -> massCancels.onImportedCopy(origin, event);
            case MASS_CANCELLED -> rules5MassCancels.onImportedMassCancel(origin, event);
            case ACCOUNT_WITHDRAWN -> accountWithdrawals.onImportedWithdrawal(origin, event);
            case POSTED -> {
                massCancels.onImportedPosting(origin, event);
                rules5MassCancels.onImportedPosting(origin, event);
                if (state.controls().getInstruments().isDelisted(event.getInstrumentId())) {
                    sweep.startSweep(event.getAccountId());
                }
                accountWithdrawals.onImportedPosting(event.getAccountId());
                rules5MassCancels.coverByAwaitedMassCancels(event);
            }
            default -> {}
        }
    }

    private void consumeEarlyCancel(Event event) {
        if (event.getType() == EventType.CANCEL_PENDING
                || event.getType() == EventType.CANCELLED
                || event.getType() == EventType.TOMBSTONE_REMOVED) {
            earlyCancels.removeCancel(event.getAccountId(), event.getTargetRequestId(), event.getInstrumentId());
        } else if (event.getType() == EventType.POSTED) {
            long cancelId =
                    earlyCancels.removeCancel(event.getAccountId(), event.getRequestId(), event.getInstrumentId());
            int posting = cancelId == EarlyCancels.ABSENT
                    ? NO_ROW
                    : postings.findFirst(event.getAccountId(), event.getRequestId(), event.getInstrumentId());
            for (; posting != NO_ROW; posting = postings.findNext(posting)) {
                withdrawnRows.stopPosting(posting, cancelId);
            }
        }
    }

    private boolean targetsRemoteOrder(Request cancel) {
        return remoteOrders.findFirst(cancel.accountId, cancel.targetRequestId, cancel.instrumentId) != NO_ROW;
    }

    /** Returns whether {@code event} can be the first answer to a posting, order or amend that its site did not reject. */
    private boolean startsRequest(Event event) {
        return switch (event.getType()) {
            case POSTED -> true;
            case REJECTED -> state.controls().getRulesVersion() >= RequestTable.PREDECESSOR_ANSWER_RULES_VERSION;
            case AMEND_REQUESTED, REDUCTION_STARTED, REPRICED, AMENDED ->
                state.controls().getRulesVersion() >= Tombstones.TARGET_CHECK_RULES_VERSION;
            default -> event.hasFlag(Event.FLAG_FIRST);
        };
    }

    private void completeScanIfDone() {
        if (!postingScan.isActive() && !hasUnscannedTransition()) {
            state.transitions().completeScan();
        }
    }

    private boolean hasUnscannedTransition() {
        return scannedTransitionCount < state.transitions().getCount();
    }

    private void cancelOrderOfRemoteRequest() {
        if (log.canAppend()) {
            cancels.cancelOrder(request);
        } else if (orders.findFirst(request.accountId, request.targetRequestId, request.instrumentId) != NO_ROW) {
            deferredCancels.append(DeferredCancels.KIND_REMOTE_CANCEL, request);
        }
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

    /** Returns whether the posting may trade only in contact with a site that is retired. That site may have accepted its cancel. */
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
