package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowQueue;

/**
 * Runs each close and disable once, when it arrives at this shard. One that cancels postings is a mass cancel without a
 * sender. A close also expires the waiting orders, which only their own site can fill.
 */
public final class OperatorWithdrawals {
    public static final int FIRST_RULES_VERSION = 6;

    private final Withdrawals withdrawals;
    private final ShardState state;
    private final EventLog log;
    private final WithdrawalSweep sweep;
    private final MassCancels massCancels;

    /** A new leader proposes a close again if its predecessor did not log the control version that follows it. */
    private final KeyedRows closeIds;

    /** The ids of the closes that await their VENUE_CLOSED event. */
    private final RowQueue unloggedCloses;

    public OperatorWithdrawals(ShardState state, EventLog log, WithdrawalSweep sweep, MassCancels massCancels) {
        this.state = state;
        withdrawals = state.withdrawals();
        this.log = log;
        this.sweep = sweep;
        this.massCancels = massCancels;
        closeIds = new KeyedRows(state.store(), "operatorWithdrawals.closeIds", KeyedRows.createLayout());
        unloggedCloses = new RowQueue(state.store(), "operatorWithdrawals.unloggedCloses", 1);
    }

    /**
     * Runs a close or disable, unless this shard has run {@code withdrawalId} before.
     *
     * @param accountId {@link Withdrawals#ALL_ACCOUNTS} for a close
     * @param withdrawalId negative
     */
    public void applyWithdrawal(int accountId, boolean cancelPostings, long withdrawalId) {
        if (accountId == Withdrawals.ALL_ACCOUNTS && closeIds.findRow(withdrawalId, 0) == NO_ROW) {
            closeIds.insertRow(withdrawalId, 0);
            unloggedCloses.append(withdrawalId);
            if (log.canAppend()) {
                logNextClose();
            }
        }
        if (cancelPostings) {
            massCancels.applyOperatorWithdrawal(accountId, withdrawalId);
        }
    }

    /** Returns whether {@link #logNextClose} is due. No order may start or fill before it. */
    public boolean hasUnloggedClose() {
        return !unloggedCloses.isEmpty();
    }

    /** Expires every waiting order. The shard must be able to append events. */
    public void logNextClose() {
        log.append(log.beginEvent(EventType.VENUE_CLOSED).set(EventField.EPOCH, unloggedCloses.removeHead()));
        withdrawals.expireOrdersBefore(state.clock().getLastTimestamp());
        sweep.startSweep(Withdrawals.ALL_ACCOUNTS);
    }
}
