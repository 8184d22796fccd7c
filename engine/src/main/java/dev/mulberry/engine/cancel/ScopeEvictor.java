package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import java.util.concurrent.TimeUnit;

/**
 * Frees the rows of the scopes that every site has applied and this one has swept, in passes of one row per step. They
 * would otherwise count against the postings for good. A pass follows any mass cancel, and repeats while a scope awaits
 * its sweep or another site.
 */
public final class ScopeEvictor {
    private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Lengthens that interval, because in a partition a pass frees nothing. */
    private static final long INTERVAL_NANOS_PER_SCOPE = TimeUnit.MICROSECONDS.toNanos(100);

    /** Two request timeouts of the client library, after which no lower id of a sender is in transit. */
    private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** This fraction of the retained scopes is not worth a pass. */
    private static final int IGNORED_SCOPE_DIVISOR = 64;

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;
    private final AppliedMassCancels applied;
    private final DeferredCancels deferredCancels;
    private final int ignoredScopeCount;

    /** {@code NO_ROW} between passes. */
    private int nextScope;

    private long nextPassNanos;

    public ScopeEvictor(ShardState state, AppliedMassCancels applied, DeferredCancels deferredCancels) {
        this.state = state;
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        this.applied = applied;
        this.deferredCancels = deferredCancels;
        ignoredScopeCount = withdrawals.getRetainedScopeCount() / IGNORED_SCOPE_DIVISOR;
        state.store()
                .addScalar("withdrawals.evictionScan.nextScope", () -> nextScope, value -> nextScope = (int) value);
        state.store()
                .addScalar(
                        "withdrawals.evictionScan.nextPassNanos", () -> nextPassNanos, value -> nextPassNanos = value);
    }

    /** Returns the shard time from which {@link #runStep} has work. */
    public long getNextStepNanos() {
        if ((nextScope == NO_ROW && !withdrawals.isEvictionDue()) || scopes.getCount() <= ignoredScopeCount) {
            return Long.MAX_VALUE;
        }
        return nextScope == NO_ROW ? nextPassNanos : 0;
    }

    public void runStep() {
        if (nextScope == NO_ROW) {
            withdrawals.setEvictionDue(false);
            nextScope = scopes.getLastRow();
        }
        int scope = nextScope--;
        if (nextScope == NO_ROW) {
            nextPassNanos =
                    state.clock().computeNextTick(PASS_INTERVAL_NANOS) + scopes.getCount() * INTERVAL_NANOS_PER_SCOPE;
        }
        if (!scopes.isLive(scope) || !isDispensable(scope)) {
            return;
        }
        // The event of a deferred withdrawal takes its watermarks from the scope.
        if (deferredCancels.getCount() == 0) {
            withdrawals.evictIfFinished(scope);
        }
        if (scopes.isLive(scope)) {
            withdrawals.setEvictionDue(true);
        }
    }

    /** An eviction forgets the senders of the scope, except for those that {@link FinishedMassCancels} keeps. */
    private boolean isDispensable(int scope) {
        long idleTimestamp = state.clock().getWallNanos() - MIN_IDLE_NANOS;
        long lastWatermark = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            lastWatermark = Math.max(lastWatermark, scopes.getWatermark(scope, site));
        }
        if (scopes.getInstrumentId(scope) != ALL_INSTRUMENTS) {
            return lastWatermark < idleTimestamp || scopes.getCount() > withdrawals.getRetainedScopeCount();
        }
        return scopes.getAccountId(scope) != Withdrawals.ALL_ACCOUNTS
                && !scopes.hasRules5MassCancelsFrom(idleTimestamp)
                && (lastWatermark < idleTimestamp
                        || applied.countSlots(scope) <= AppliedMassCancels.RETAINED_SLOTS_PER_SCOPE);
    }
}
