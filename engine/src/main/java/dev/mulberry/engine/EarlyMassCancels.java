package dev.mulberry.engine;

import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.request.RequestHandlers;
import java.util.List;

/**
 * Finds the mass cancels to send ahead of a site's backlog, and applies those that other sites send. An early copy runs
 * under the rules of its event, whatever this site's rules version, as that event will.
 */
final class EarlyMassCancels {
    private final CancelScopes scopes;
    private final RequestHandlers handlers;

    EarlyMassCancels(CancelScopes scopes, RequestHandlers handlers) {
        this.scopes = scopes;
        this.handlers = handlers;
    }

    boolean needsCopy(PendingMassCancel copy) {
        if (copy.isAccountWithdrawal()) {
            return handlers.getAccountWithdrawals().needsEarlyCopy(copy.accountId(), copy.acceptanceTimestamp());
        }
        return copy.isOfRules5()
                ? handlers.getRules5MassCancels()
                        .needsEarlyCopy(copy.accountId(), copy.requestId(), copy.instrumentId())
                : handlers.getMassCancels().needsEarlyCopy(toRequest(copy));
    }

    void applyCopy(PendingMassCancel copy) {
        if (copy.isAccountWithdrawal()) {
            handlers.getAccountWithdrawals().applyEarlyCopy(copy.accountId(), copy.acceptanceTimestamp());
        } else if (copy.isOfRules5()) {
            handlers.getRules5MassCancels().applyEarlyCopy(copy);
        } else {
            handlers.getMassCancels().applyEarlyCopy(toRequest(copy));
        }
    }

    /** See {@link ShippingView#scanPendingMassCancels}. */
    int scanScopes(int site, int cursor, int maxRowCount, List<PendingMassCancel> copies) {
        int lastRow = (int) Math.min(scopes.getLastRow(), (long) cursor + maxRowCount);
        for (int scope = cursor + 1; scope <= lastRow; scope++) {
            if (scopes.isLive(scope) && scopes.getAccountId(scope) != Withdrawals.ALL_ACCOUNTS) {
                scanScope(scope, site, copies);
            }
        }
        return lastRow == scopes.getLastRow() ? 0 : lastRow;
    }

    /** See {@link ShippingView#scanDeferredMassCancels}. */
    int scanDeferredCopies(int cursor, int maxRowCount, List<PendingMassCancel> copies) {
        return handlers.getMassCancels().scanDeferredCopies(cursor, maxRowCount, copy -> {
            if (PendingMassCancel.maySendAhead(copy.requestId)) {
                copies.add(PendingMassCancel.createApplied(
                        copy.accountId, copy.requestId, copy.instrumentId, copy.senderId));
            }
        });
    }

    private void scanScope(int scope, int site, List<PendingMassCancel> copies) {
        int accountId = scopes.getAccountId(scope);
        int instrumentId = scopes.getInstrumentId(scope);
        long watermark = scopes.findUnacknowledgedWatermark(scope, site);
        if (watermark > 0) {
            copies.add(PendingMassCancel.createAccountWithdrawal(accountId, watermark));
        }
        scopes.getRules5Scopes()
                .visitUnacknowledged(
                        scope,
                        site,
                        (requestId, timestamp) ->
                                copies.add(new PendingMassCancel(accountId, requestId, instrumentId, timestamp)));
        handlers.getAppliedMassCancels().visitMissingSlots(scope, site, (requestId, senderId) -> {
            if (PendingMassCancel.maySendAhead(requestId)) {
                copies.add(PendingMassCancel.createApplied(accountId, requestId, instrumentId, senderId));
            }
        });
    }

    private static Request toRequest(PendingMassCancel copy) {
        Request request = new Request().reset(copy.accountId(), copy.requestId(), copy.instrumentId(), 0);
        request.senderId = copy.senderId();
        return request;
    }
}
