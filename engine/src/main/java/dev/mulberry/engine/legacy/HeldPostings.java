package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.protocol.RequestIdOrder;

/**
 * Keeps out of their books, without cancelling them, the postings that a mass cancel of rules version 5 covers unless
 * it is a repeat. Only a site that is partitioned may know of the first copy, so the decision waits until every site
 * has acknowledged the mass cancel.
 */
public final class HeldPostings {
    private final Postings postings;
    private final Escrow escrow;
    private final Books books;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;
    private final Rules5CancelScopes rules5Scopes;

    /** The scopes that wait for other sites. A scope has at most one row in the two queues. */
    private final RowQueue undecidedScopes;

    /**
     * The scopes that wait only for the sweep of their account. They are reviewed in turn, because an account can
     * prolong its sweep.
     */
    private final RowQueue decidableScopes;

    public HeldPostings(ShardState state) {
        postings = state.postings();
        escrow = state.escrow();
        books = state.books();
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        rules5Scopes = scopes.getRules5Scopes();
        undecidedScopes = new RowQueue(state.store(), "heldPostings.undecidedScopes", 1);
        decidableScopes = new RowQueue(state.store(), "heldPostings.decidableScopes", 1);
    }

    /**
     * Holds {@code posting}, and returns true, if each mass cancel that covers it does so provisionally and has an
     * earlier id.
     */
    public boolean tryHoldPosting(int posting) {
        int instrumentScope = findScope(posting, postings.getInstrumentId(posting));
        int accountScope = findScope(posting, ALL_INSTRUMENTS);
        if (endsPosting(instrumentScope, posting) || endsPosting(accountScope, posting)) {
            return false;
        }
        awaitDecision(instrumentScope, posting);
        awaitDecision(accountScope, posting);
        escrow.setFlag(posting, Postings.FLAG_HELD, true);
        postings.queueReview(posting);
        return true;
    }

    /** Returns {@code posting} to its book if it is held and no mass cancel covers it any more. */
    public void releaseIfSpared(int posting) {
        if (postings.hasAnyFlag(posting, Postings.FLAG_HELD)
                && !coversPosting(findScope(posting, postings.getInstrumentId(posting)), posting)
                && !coversPosting(findScope(posting, ALL_INSTRUMENTS), posting)) {
            escrow.applyTransitions(posting);
            escrow.setFlag(posting, Postings.FLAG_HELD | Postings.FLAG_AWAITS_SWEEP, false);
            postings.queueReview(posting);
            books.markReplenished(postings.getBook(posting));
        }
    }

    public boolean hasUndecidedScope() {
        return !undecidedScopes.isEmpty() || !decidableScopes.isEmpty();
    }

    /** Returns whether {@link #decideNextScope} has work. */
    public boolean hasScopeToReview() {
        return !decidableScopes.isEmpty() || mustMoveFirstScope();
    }

    /**
     * Reviews the first scope of each queue. Returns the scope that it has decided, whose account needs a sweep, or
     * {@code NO_ROW}.
     */
    public int decideNextScope() {
        if (mustMoveFirstScope()) {
            requeueScope((int) undecidedScopes.removeHead());
        }
        if (decidableScopes.isEmpty()) {
            return NO_ROW;
        }
        int scope = (int) decidableScopes.removeHead();
        // The account's sweep must have ended, so that a decision spares only held postings.
        if (!rules5Scopes.isDecidable(scope) || withdrawals.isUnswept(scopes.getAccountId(scope))) {
            requeueScope(scope);
            return NO_ROW;
        }
        rules5Scopes.setQueued(scope, false);
        rules5Scopes.finalizeWatermarks(scope);
        return scope;
    }

    /**
     * A postponed scope waits for a later mass cancel than the one that queued it, and must not block the other scopes.
     */
    private boolean mustMoveFirstScope() {
        if (undecidedScopes.isEmpty()) {
            return false;
        }
        int scope = undecidedScopes.getInt(undecidedScopes.getHead(), 0);
        return rules5Scopes.isDecidable(scope) || rules5Scopes.isPostponed(scope);
    }

    private void requeueScope(int scope) {
        rules5Scopes.setQueued(scope, true);
        (rules5Scopes.isDecidable(scope) ? decidableScopes : undecidedScopes).append(scope);
    }

    private void awaitDecision(int scope, int posting) {
        if (coversPosting(scope, posting) && !rules5Scopes.isQueued(scope)) {
            rules5Scopes.setQueued(scope, true);
            undecidedScopes.append(scope);
        }
    }

    private boolean endsPosting(int scope, int posting) {
        int site = postings.getPostingSite(posting);
        return coversPosting(scope, posting)
                && (withdrawals.getPostedTimestamp(posting) < scopes.getWatermark(scope, site)
                        || !RequestIdOrder.isEarlier(scopes.getCancelId(scope, site), postings.getRequestId(posting)));
    }

    private boolean coversPosting(int scope, int posting) {
        return scopes.coversEvent(
                scope,
                postings.getPostingSite(posting),
                withdrawals.getPostedTimestamp(posting),
                /* onlyIfAcceptedHere= */ false);
    }

    private int findScope(int posting, int instrumentId) {
        return scopes.findScope(postings.getAccountId(posting), instrumentId);
    }
}
