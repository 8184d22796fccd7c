package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EarlyCancels;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.RequestTable;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Tombstones;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.state.RowPool;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.protocol.Protocol;
import java.util.function.IntConsumer;

/**
 * Schedules the work that follows a request's first answer, in bounded steps: reviews of postings and pending requests,
 * mass cancels, and the scans after a change that concerns the whole shard.
 */
public final class Lifecycle {
    private static final long ROWS_PER_EVICTED_REQUEST = 3;

    private final ShardState state;
    private final Postings postings;
    private final PendingRequests pending;
    private final WaitingOrders orders;
    private final EventLog log;
    private final PostingMaintenance maintenance;
    private final Cancels cancels;
    private final Amends amends;
    private final MassCancels massCancels;
    private final AwaitedMassCancels awaitedMassCancels;
    private final Rules3MassCancels rules3MassCancels;
    private final VenueCloses closes;
    private final OperatorCutoffs operatorCutoffs;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;
    private final EarlyCancels earlyCancels;
    private final WithdrawnRows withdrawnRows;
    private final RemoteOrders remoteOrders;
    private final RowScan postingScan;
    private final RowScan pendingScan;
    private final RowScan bookScan;
    private long scannedTransitionCount;

    /** 1 if the sweep had the last scan step. It alternates with the scans, because an account can keep it busy. */
    private long sweptLast;

    private final Request request = new Request();

    public Lifecycle(ShardState state, EventLog log, WaitingOrders orders, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        pending = state.pending();
        this.orders = orders;
        this.log = log;
        maintenance = new PostingMaintenance(state, log, mover);
        cancels = new Cancels(state, log, orders, maintenance, this::targetsRemoteOrder);
        rules3MassCancels = new Rules3MassCancels(state, log, orders, cancels);
        withdrawnRows = new WithdrawnRows(state, log, orders, cancels);
        amends = new Amends(state, log, maintenance, withdrawnRows);
        sweep = new WithdrawalSweep(state, orders, withdrawnRows);
        state.store().addScalar("lifecycle.sweptLast", () -> sweptLast, value -> sweptLast = value);
        deferredCancels = new DeferredCancels(state);
        awaitedMassCancels = new AwaitedMassCancels(state);
        massCancels = new MassCancels(state, log, sweep, rules3MassCancels, deferredCancels, awaitedMassCancels);
        closes = new VenueCloses(state, log, sweep);
        operatorCutoffs = new OperatorCutoffs(state, log, sweep);
        earlyCancels = new EarlyCancels(state);
        remoteOrders = new RemoteOrders(state, log);
        postingScan = new RowScan(state.store(), "lifecycle.postingScan", postings);
        pendingScan = new RowScan(state.store(), "lifecycle.pendingScan", pending);
        bookScan =
                new RowScan(state.store(), "lifecycle.bookScan", state.books().getRows());
        state.store()
                .addScalar(
                        "lifecycle.scannedTransitionCount",
                        () -> scannedTransitionCount,
                        value -> scannedTransitionCount = value);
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

    /** Returns whether {@link #applyEarlyMassCancel} may have an effect. */
    public boolean needsEarlyMassCancel(int accountId, long requestId, int instrumentId) {
        return massCancels.needsEarlyCopy(accountId, requestId, instrumentId)
                && !deferredCancels.containsCopy(accountId, requestId, instrumentId);
    }

    /** Likewise for an unsolicited mass cancel that covers this site's log through {@code timestamp}. */
    public boolean needsEarlyWithdrawal(int accountId, long timestamp) {
        return massCancels.needsEarlyWithdrawal(accountId, timestamp);
    }

    /** Acts on another site's mass cancel before its event arrives. The parameters are those of {@code PendingMassCancel}. */
    public void applyEarlyMassCancel(
            int accountId, long requestId, int instrumentId, long acceptanceTimestamp, boolean followsTombstone) {
        if (requestId == MassCancels.UNSOLICITED && needsEarlyWithdrawal(accountId, acceptanceTimestamp)) {
            massCancels.coverLocalEvents(request.reset(accountId, 0, Protocol.ALL_INSTRUMENTS, 0), acceptanceTimestamp);
        }
        if (acceptanceTimestamp <= 0 || !needsEarlyMassCancel(accountId, requestId, instrumentId)) {
            return;
        }
        request.reset(accountId, requestId, instrumentId, 0);
        long earliestTimestamp = Math.min(acceptanceTimestamp, awaitedMassCancels.findAcceptanceTimestamp(request));
        if (followsTombstone) {
            massCancels.coverBeforeImport(request, earliestTimestamp);
        } else if (log.canAppend() && deferredCancels.getCount() == 0) {
            massCancels.logEarlyCopy(request, earliestTimestamp);
        } else if (deferredCancels.getCount() < state.settings().maxLiveRows()) {
            deferredCancels.appendEarlyMassCancel(request, earliestTimestamp);
        }
        if (massCancels.needsEarlyCopy(accountId, requestId, instrumentId)) {
            awaitedMassCancels.addMassCancel(request, earliestTimestamp);
        }
    }

    /** Sees every imported event after the ledger has applied it. Orders are not in the ledger. */
    public void onImportedEvent(int origin, Event event) {
        massCancels.onImportedEvent(origin, event);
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

    /** Has the postings and orders of delisted instruments ended. */
    public void sweepDelistedRows() {
        sweep.startSweep(Withdrawals.ALL_ACCOUNTS);
    }

    /** Returns whether {@link #runUrgentStep} has work. */
    public boolean hasUrgentWork() {
        return rules3MassCancels.hasJob() || postings.hasQueuedReview() || pending.hasQueuedReview();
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
        return Math.min(sweep.getNextStepNanos(), getNextShardScanNanos());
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

    private long getNextShardScanNanos() {
        boolean scanning = postingScan.isActive()
                || pendingScan.isActive()
                || bookScan.isActive()
                || remoteOrders.getScan().isActive();
        return scanning || hasUnscannedTransition()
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

    MassCancels getMassCancels() {
        return massCancels;
    }

    AwaitedMassCancels getAwaitedMassCancels() {
        return awaitedMassCancels;
    }

    VenueCloses getCloses() {
        return closes;
    }

    DeferredCancels getDeferredCancels() {
        return deferredCancels;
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
        } else {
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
