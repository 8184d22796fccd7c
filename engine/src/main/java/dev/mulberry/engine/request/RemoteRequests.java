package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.cancel.AccountWithdrawals;
import dev.mulberry.engine.cancel.Cancels;
import dev.mulberry.engine.cancel.DeferredCancels;
import dev.mulberry.engine.cancel.EarlyCancels;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.cancel.WithdrawalSweep;
import dev.mulberry.engine.cancel.WithdrawnRows;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.idempotency.RequestTable;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Tombstones;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.legacy.OperatorWatermarks;
import dev.mulberry.engine.legacy.Rules3MassCancels;
import dev.mulberry.engine.legacy.Rules5MassCancels;
import dev.mulberry.engine.legacy.VenueCloses;
import dev.mulberry.engine.matching.WaitingOrders;

/** Passes other sites' requests to the handlers: from imported events, early cancels and an adopted snapshot. */
public final class RemoteRequests {
    private final ShardState state;
    private final Postings postings;
    private final WaitingOrders orders;
    private final EventLog log;
    private final RequestScheduler scheduler;
    private final PostingMaintenance maintenance;
    private final Cancels cancels;
    private final MassCancels massCancels;
    private final AccountWithdrawals accountWithdrawals;
    private final Rules5MassCancels rules5MassCancels;
    private final Rules3MassCancels rules3MassCancels;
    private final VenueCloses closes;
    private final OperatorWatermarks operatorWatermarks;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;
    private final EarlyCancels earlyCancels;
    private final WithdrawnRows withdrawnRows;
    private final RemoteOrders remoteOrders;
    private final CancelTargets targets;
    private final Request request = new Request();

    public RemoteRequests(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            RequestHandlers handlers,
            RequestScheduler scheduler) {
        this.state = state;
        postings = state.postings();
        this.orders = orders;
        this.log = log;
        this.scheduler = scheduler;
        maintenance = handlers.getMaintenance();
        cancels = handlers.getCancels();
        massCancels = handlers.getMassCancels();
        accountWithdrawals = handlers.getAccountWithdrawals();
        rules5MassCancels = handlers.getRules5MassCancels();
        rules3MassCancels = handlers.getRules3MassCancels();
        closes = handlers.getCloses();
        operatorWatermarks = handlers.getOperatorWatermarks();
        sweep = handlers.getSweep();
        deferredCancels = handlers.getDeferredCancels();
        earlyCancels = handlers.getEarlyCancels();
        withdrawnRows = handlers.getWithdrawnRows();
        remoteOrders = handlers.getRemoteOrders();
        targets = handlers.getTargets();
    }

    /** Acts on another site's cancel before its event arrives. */
    public void applyEarlyCancel(int accountId, long requestId, int instrumentId, long targetRequestId) {
        request.reset(accountId, requestId, instrumentId, targetRequestId);
        if (!targets.isFillable(accountId, targetRequestId, instrumentId)
                && earlyCancels.needsRow(accountId, targetRequestId, instrumentId)) {
            earlyCancels.addCancel(accountId, requestId, instrumentId, targetRequestId);
        } else if (!cancels.logsEarlyCancels()) {
            cancels.stopPostings(request);
            cancelOrderOfRemoteRequest();
        } else if (log.canAppend()) {
            cancels.runRemoteCancel(request);
        } else if (targets.isFillable(accountId, targetRequestId, instrumentId)) {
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
        operatorWatermarks.onImportedEvent(origin, event);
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
            scheduler.restartScans();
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

    /**
     * Applies this site's early cancels to the postings of an adopted snapshot, and has everything swept and reviewed.
     */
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
        scheduler.restartScans();
    }

    public void onImportFinished() {
        remoteOrders.storePartialFill();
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

    /**
     * Returns whether {@code event} can be the first answer to a posting, order or amend that its site did not reject.
     */
    private boolean startsRequest(Event event) {
        return switch (event.getType()) {
            case POSTED -> true;
            case REJECTED -> state.controls().getRulesVersion() >= RequestTable.PREDECESSOR_ANSWER_RULES_VERSION;
            case AMEND_REQUESTED, REDUCTION_STARTED, REPRICED, AMENDED ->
                state.controls().getRulesVersion() >= Tombstones.TARGET_CHECK_RULES_VERSION;
            default -> event.hasFlag(Event.FLAG_FIRST);
        };
    }

    private void cancelOrderOfRemoteRequest() {
        if (log.canAppend()) {
            cancels.cancelOrder(request);
        } else if (orders.findFirst(request.accountId, request.targetRequestId, request.instrumentId) != NO_ROW) {
            deferredCancels.append(DeferredCancels.KIND_REMOTE_CANCEL, request);
        }
    }
}
