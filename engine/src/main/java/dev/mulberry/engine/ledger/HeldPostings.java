package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.protocol.RequestIdOrder;

/**
 * Keeps out of their books, without cancelling them, the postings that a mass cancel covers unless it is a repeat. Only a site that is
 * cut off may know of the first copy, so the decision waits until every site has acknowledged the mass cancel.
 */
public final class HeldPostings {
    private final Postings postings;
    private final Escrow escrow;
    private final Books books;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;

    /** The scopes that wait for other sites. A scope has at most one row in the two queues. */
    private final RowQueue undecidedScopes;

    /** The scopes that wait only for the sweep of their account. They are reviewed in turn, because an account can prolong its sweep. */
    private final RowQueue decidableScopes;

    public HeldPostings(ShardState state) {
        postings = state.postings();
        escrow = state.escrow();
        books = state.books();
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        undecidedScopes = new RowQueue(state.store(), "heldPostings.undecidedScopes", 1);
        decidableScopes = new RowQueue(state.store(), "heldPostings.decidableScopes", 1);
    }

    /** Holds {@code posting}, and returns true, if each mass cancel that covers it does so provisionally and has an earlier id. */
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

    /** Returns whether {@link #decideNextScope} has work. */
    public boolean hasScopeToReview() {
        return !decidableScopes.isEmpty() || mustMoveFirstScope();
    }

    /** Reviews the first scope of each queue. Returns the scope that it has decided, whose account needs a sweep, or {@code NO_ROW}. */
    public int decideNextScope() {
        if (mustMoveFirstScope()) {
            requeueScope((int) undecidedScopes.removeHead());
        }
        if (decidableScopes.isEmpty()) {
            return NO_ROW;
        }
        int scope = (int) decidableScopes.removeHead();
        // The account's sweep must have ended, so that a decision spares only held postings.
        if (!scopes.isDecidable(scope) || withdrawals.isUnswept(scopes.getAccountId(scope))) {
            requeueScope(scope);
            return NO_ROW;
        }
        scopes.setQueued(scope, false);
        scopes.finalizeCutoffs(scope);
        return scope;
    }

    /** A postponed scope waits for a later mass cancel than the one that queued it, and must not block the other scopes. */
    private boolean mustMoveFirstScope() {
        if (undecidedScopes.isEmpty()) {
            return false;
        }
        int scope = undecidedScopes.getInt(undecidedScopes.getHead(), 0);
        return scopes.isDecidable(scope) || scopes.isPostponed(scope);
    }

    private void requeueScope(int scope) {
        scopes.setQueued(scope, true);
        (scopes.isDecidable(scope) ? decidableScopes : undecidedScopes).append(scope);
    }

    private void awaitDecision(int scope, int posting) {
        if (coversPosting(scope, posting) && !scopes.isQueued(scope)) {
            scopes.setQueued(scope, true);
            undecidedScopes.append(scope);
        }
    }

    private boolean endsPosting(int scope, int posting) {
        int site = postings.getPostingSite(posting);
        return coversPosting(scope, posting)
                && (scopes.coversFinally(scope, site, getPostedTimestamp(posting))
                        || !RequestIdOrder.isEarlier(scopes.getCutoffId(scope, site), postings.getRequestId(posting)));
    }

    private boolean coversPosting(int scope, int posting) {
        return scopes.coversEvent(
                scope, postings.getPostingSite(posting), getPostedTimestamp(posting), /* onlyIfAcceptedHere= */ false);
    }

    private int findScope(int posting, int instrumentId) {
        return scopes.findScope(postings.getAccountId(posting), instrumentId);
    }

    private long getPostedTimestamp(int posting) {
        return postings.getTable().get(posting, Postings.POSTED_TIMESTAMP);
    }
}
