package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import java.util.function.IntToLongFunction;

/**
 * Withdraws all that this site knows of an account that has disconnected, is disabled or has reached its quote
 * protection, and tells the other sites with an ACCOUNT_WITHDRAWN event. Unlike a mass cancel, it spares what this site
 * has yet to import: the account may have moved to another site, and cannot repeat there a withdrawal that it never
 * sent.
 */
public final class AccountWithdrawals {
    private static final int EARLY_COPY_RULES_VERSION = 5;

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;
    private final EventLog log;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;

    public AccountWithdrawals(ShardState state, EventLog log, WithdrawalSweep sweep, DeferredCancels deferredCancels) {
        this.state = state;
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        this.log = log;
        this.sweep = sweep;
        this.deferredCancels = deferredCancels;
    }

    /** Takes effect at once. Only the event is deferred if the shard may not log. */
    public void withdrawAccount(Request request) {
        withdrawKnownRows(request.accountId);
        if (log.canAppend()) {
            logWithdrawal(request.accountId);
        } else {
            deferredCancels.append(DeferredCancels.KIND_ACCOUNT_WITHDRAWAL, request);
        }
    }

    /**
     * Withdraws a dealer that has reached its quote protection. All sites usually see that at once, so this one treats
     * its own withdrawal like an imported one, and leaves each posting's cancel to its home. Otherwise each site would
     * report one.
     */
    public void withdrawProtectedAccount(Request request) {
        if (!log.canAppend()) {
            withdrawAccount(request);
            return;
        }
        int scope = withdrawals.findOrCreateScope(request.accountId, ALL_INSTRUMENTS);
        scopes.raiseWatermarksToLogEnds(scope, /* isLocal= */ false, /* cancelId= */ 0);
        sweep.startSweep(request.accountId);
        appendWithdrawal(request.accountId, scope, site -> state.logs().getLastTimestamp(site) + 1);
    }

    /** Tells the other sites what this site has withdrawn, so that they need not wait for its sweep. */
    public void logWithdrawal(int accountId) {
        int scope = withdrawals.findOrCreateScope(accountId, ALL_INSTRUMENTS);
        appendWithdrawal(accountId, scope, site -> scopes.getLocalWatermark(scope, site));
    }

    private void appendWithdrawal(int accountId, int scope, IntToLongFunction watermarkBySite) {
        Event withdrawal = log.beginEvent(EventType.ACCOUNT_WITHDRAWN).set(EventField.ACCOUNT_ID, accountId);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            withdrawal.set(EventField.getTimestampField(site), watermarkBySite.applyAsLong(site));
        }
        log.append(withdrawal);
        recordWithdrawal(scope, state.getLocalSite(), withdrawal);
    }

    /** Returns whether another site's withdrawal of this site's log through {@code timestamp} would have an effect. */
    public boolean needsEarlyCopy(int accountId, long timestamp) {
        if (!hasEarlyCopies() || !Request.isValidId(accountId)) {
            return false;
        }
        int scope = scopes.findScope(accountId, ALL_INSTRUMENTS);
        return scope == NO_ROW || timestamp >= scopes.getWatermark(scope, state.getLocalSite());
    }

    /** Applies that withdrawal before its event arrives. */
    public void applyEarlyCopy(int accountId, long timestamp) {
        if (needsEarlyCopy(accountId, timestamp)) {
            int site = state.getLocalSite();
            scopes.raiseWatermark(
                    withdrawals.findOrCreateScope(accountId, ALL_INSTRUMENTS),
                    site,
                    Math.min(timestamp, state.logs().getLastTimestamp(site)),
                    /* isLocal= */ false,
                    /* cancelId= */ 0);
            sweep.startSweep(accountId);
        }
    }

    /** Applies an ACCOUNT_WITHDRAWN event, all of whose targets this site has imported. */
    public void onImportedWithdrawal(int origin, Event withdrawal) {
        int scope = withdrawals.findOrCreateScope(withdrawal.getAccountId(), ALL_INSTRUMENTS);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long watermark = withdrawal.get(EventField.getTimestampField(site));
            scopes.raiseWatermark(scope, site, watermark - 1, origin == state.getLocalSite(), /* cancelId= */ 0);
        }
        recordWithdrawal(scope, origin, withdrawal);
        sweep.startSweep(withdrawal.getAccountId());
    }

    /** Withdraws a disabled account's posting, whose own site may be lost before it learns of the disable. */
    public void onImportedPosting(int accountId) {
        if (state.controls().isDisabled(accountId)
                && state.controls().getRulesVersion() >= Withdrawals.FIRST_RULES_VERSION) {
            withdrawKnownRows(accountId);
        }
    }

    private void withdrawKnownRows(int accountId) {
        scopes.raiseWatermarksToLogEnds(
                withdrawals.findOrCreateScope(accountId, ALL_INSTRUMENTS), /* isLocal= */ true, /* cancelId= */ 0);
        sweep.startSweep(accountId);
    }

    private void recordWithdrawal(int scope, int origin, Event withdrawal) {
        if (hasEarlyCopies()) {
            scopes.recordAccountWithdrawal(scope, origin, withdrawal);
        }
    }

    private boolean hasEarlyCopies() {
        return state.controls().getRulesVersion() >= EARLY_COPY_RULES_VERSION;
    }
}
