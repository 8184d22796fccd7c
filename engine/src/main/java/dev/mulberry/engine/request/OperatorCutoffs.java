package dev.mulberry.engine.request;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;

/**
 * Withdraws what was accepted before an operator gave a close or disable. That holds even if this site takes the change for a repeat of
 * one that it has run, and for postings that it imports after the change has ended.
 */
public final class OperatorCutoffs {
    public static final int FIRST_RULES_VERSION = 5;

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;
    private final WithdrawalSweep sweep;

    OperatorCutoffs(ShardState state, WithdrawalSweep sweep) {
        this.state = state;
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        this.sweep = sweep;
    }

    /**
     * Covers this site's requests that may precede {@code wallNanos}, and other sites' postings that certainly do. Only a posting's own
     * site can tell whether a later one followed the end of the change.
     *
     * @param accountId {@link Withdrawals#ALL_ACCOUNTS} for a close
     */
    public void applyCutoff(int accountId, boolean cancelPostings, long wallNanos) {
        long localLimit = Math.min(
                state.clock().findMaxTimestampAt(wallNanos + CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS),
                state.logs().getLastTimestamp(state.getLocalSite()));
        if (accountId == Withdrawals.ALL_ACCOUNTS && !withdrawals.isExpiredByClose(localLimit)) {
            withdrawals.expireOrdersBefore(localLimit + 1);
        }
        if (cancelPostings) {
            coverPostings(accountId, localLimit, computeLimitBefore(wallNanos));
        }
        sweep.startSweep(accountId);
    }

    /** Once the change has ended, also covers other sites' postings that may precede it and certainly precede {@code endWallNanos}. */
    public void extendCutoff(int accountId, long wallNanos, long endWallNanos) {
        coverPostings(
                accountId,
                /* localLimit= */ 0,
                Math.min(wallNanos + CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS, computeLimitBefore(endWallNanos)));
        sweep.startSweep(accountId);
    }

    void onImportedEvent(int origin, Event event) {
        if (event.getType() == EventType.POSTED
                && scopes.mayCoverTimestamp(event.getTimestamp())
                && state.controls().getRulesVersion() >= FIRST_RULES_VERSION
                && (scopes.coversAccount(event.getAccountId(), origin, event.getTimestamp())
                        || scopes.coversAccount(Withdrawals.ALL_ACCOUNTS, origin, event.getTimestamp()))) {
            sweep.startSweep(event.getAccountId());
        }
    }

    private void coverPostings(int accountId, long localLimit, long remoteLimit) {
        scopes.addOperatorCutoff(withdrawals.findOrCreateScope(accountId, ALL_INSTRUMENTS), localLimit, remoteLimit);
    }

    /** Returns the highest timestamp that precedes {@code wallNanos} whatever the clocks' offsets. */
    private long computeLimitBefore(long wallNanos) {
        // A node without reference time can date a change in the future.
        long nowNanos = Math.max(state.clock().getLastTimestamp(), state.clock().getWallNanos());
        return Math.min(wallNanos, nowNanos) - CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
    }
}
