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
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.legacy.OperatorWatermarks;
import dev.mulberry.engine.legacy.Rules3MassCancels;
import dev.mulberry.engine.legacy.Rules5MassCancels;
import dev.mulberry.engine.legacy.VenueCloses;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.report.OpenRequests;
import dev.mulberry.engine.report.OperatorCancels;
import dev.mulberry.engine.state.RowPool;
import dev.mulberry.engine.state.WorkSignal;
import dev.mulberry.protocol.Protocol;

/** Creates and connects the components that run amends, cancels and withdrawals. */
public final class RequestHandlers {
    /** Raised by every queue and scan of these components. */
    private final WorkSignal workSignal;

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
    private final OperatorWatermarks operatorWatermarks;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;
    private final EarlyCancels earlyCancels;
    private final WithdrawnRows withdrawnRows;
    private final RemoteOrders remoteOrders;
    private final OpenRequests openRequests;
    private final OperatorCancels operatorCancels;
    private final CancelTargets targets;

    public RequestHandlers(ShardState state, EventLog log, WaitingOrders orders, QuotaMover mover) {
        workSignal = state.store().createWorkSignal();
        maintenance = new PostingMaintenance(state, log, mover);
        cancels = new Cancels(state, log, orders, maintenance::reportInDoubtQuota, this::targetsRemoteOrder);
        rules3MassCancels = new Rules3MassCancels(state, log, orders, cancels);
        appliedMassCancels = new AppliedMassCancels(state);
        withdrawnRows = new WithdrawnRows(state, log, orders, cancels, appliedMassCancels);
        amends = new Amends(state, log, maintenance, withdrawnRows);
        sweep = new WithdrawalSweep(state, orders, withdrawnRows);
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
        operatorWatermarks = new OperatorWatermarks(state, log, sweep);
        earlyCancels = new EarlyCancels(state);
        remoteOrders = new RemoteOrders(state, log);
        openRequests = new OpenRequests(state, orders, remoteOrders, remoteOrders::describeOrder);
        operatorCancels = new OperatorCancels(state, log, openRequests, cancels);
        targets = new CancelTargets(state, orders, deferredCancels, earlyCancels, remoteOrders);
    }

    public CancelTargets getTargets() {
        return targets;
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

    public OperatorWatermarks getOperatorWatermarks() {
        return operatorWatermarks;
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

    VenueCloses getCloses() {
        return closes;
    }

    DeferredCancels getDeferredCancels() {
        return deferredCancels;
    }

    PostingMaintenance getMaintenance() {
        return maintenance;
    }

    RemoteOrders getRemoteOrders() {
        return remoteOrders;
    }

    Rules3MassCancels getRules3MassCancels() {
        return rules3MassCancels;
    }

    WithdrawalSweep getSweep() {
        return sweep;
    }

    WithdrawnRows getWithdrawnRows() {
        return withdrawnRows;
    }

    WorkSignal getWorkSignal() {
        return workSignal;
    }

    private boolean targetsRemoteOrder(Request cancel) {
        return remoteOrders.findFirst(cancel.accountId, cancel.targetRequestId, cancel.instrumentId) != NO_ROW;
    }
}
