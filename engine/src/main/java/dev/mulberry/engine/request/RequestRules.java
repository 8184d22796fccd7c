package dev.mulberry.engine.request;

import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;

/** The checks of a request's arguments. Each returns the reason for a rejection, or {@code NONE}. */
final class RequestRules {
    /** Three sites may each issue up to this much into a book concurrently, and the sum still fits a long. */
    private static final long MAX_BOOK_QUANTITY = 1000 * EngineSettings.MAX_QUANTITY;

    /**
     * Postings up to this total are exempt, so that no dealer can close a book. A full shard of them adds a fifth to
     * it.
     */
    private static final long MAX_EXEMPT_QUANTITY = 100_000_000_000L;

    private static final int POSTED_QUANTITY_RULES_VERSION = 4;

    private final ShardState state;

    RequestRules(ShardState state) {
        this.state = state;
    }

    /** Checks a posting or an order. */
    Reason checkTerms(Request request, boolean isPosting) {
        if (state.controls().isDisabled(request.accountId)) {
            return Reason.ACCOUNT_DISABLED;
        }
        if (request.side > Side.SELL.value()
                || request.timeInForce > TimeInForce.DAY.value()
                || request.timeoutMillis < 0) {
            return Reason.INVALID_ARGUMENT;
        }
        if (request.price <= 0) {
            return Reason.INVALID_PRICE;
        }
        if (request.quantity <= 0 || request.minQuantity < 0 || request.minQuantity > request.quantity) {
            return Reason.INVALID_QUANTITY;
        }
        if (request.quantity > EngineSettings.MAX_QUANTITY) {
            return Reason.QUANTITY_LIMIT;
        }
        return !state.controls().isHalted(request.instrumentId) || (isPosting && isInPreOpen(request.instrumentId))
                ? Reason.NONE
                : Reason.HALTED;
    }

    private boolean isInPreOpen(int instrumentId) {
        return state.controls().getPreOpen().isActive() && !state.controls().hasOwnHalt(instrumentId);
    }

    /** An amend is allowed during a halt, so that a dealer can correct its prices before trading resumes. */
    Reason checkAmend(Request request) {
        if (state.controls().isDisabled(request.accountId)) {
            return Reason.ACCOUNT_DISABLED;
        }
        if (request.price < 0) {
            return Reason.INVALID_PRICE;
        }
        if (request.quantity < 0) {
            return Reason.INVALID_QUANTITY;
        }
        if (request.quantity > EngineSettings.MAX_QUANTITY) {
            return Reason.QUANTITY_LIMIT;
        }
        boolean changesNothing = request.price == Protocol.UNCHANGED && request.quantity == Protocol.UNCHANGED;
        return changesNothing ? Reason.INVALID_ARGUMENT : Reason.NONE;
    }

    /** Returns whether the book's sums stay in range with a new posting of {@code quantity}. */
    boolean canIssue(int book, long quantity) {
        return fitsBook(book, quantity, quantity);
    }

    /**
     * Returns whether the balances of the posting and the sums of its book stay in range if its total becomes
     * {@code total}.
     */
    boolean canAmendTotal(int posting, long total) {
        long increase = total - state.escrow().getPostedQuantity(posting);
        return increase <= 0
                || (state.escrow().getIssued(posting) + increase <= MAX_BOOK_QUANTITY
                        && fitsBook(state.postings().getBook(posting), increase, total));
    }

    private boolean fitsBook(int book, long increase, long postingTotal) {
        if (state.controls().getRulesVersion() < POSTED_QUANTITY_RULES_VERSION) {
            return state.books().getIssuedQuantity(book) + increase <= MAX_BOOK_QUANTITY;
        }
        return postingTotal <= MAX_EXEMPT_QUANTITY
                || state.books().getPostedQuantity(book) + increase <= MAX_BOOK_QUANTITY;
    }
}
