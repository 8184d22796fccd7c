package dev.mulberry.engine.matching;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.state.SumTrees;
import java.util.function.IntConsumer;

/** Fills an order from this site's shares, best price first and oldest first, at each posting's price. */
public final class Matcher {
    /** The most postings that one search examines in vain. Those whose minimum exceeds the order cost nothing. */
    public static final int MAX_SKIPPED_POSTINGS = 1024;

    /**
     * The most fills with which an order may reach its minimum. Another site must import them in one command, or the loss of
     * this site could leave the order below its minimum. A fill with its quota moves takes about 200 bytes at most.
     */
    public static final int MAX_FILLS_TO_MINIMUM = 4096;

    private static final int FILL_LIMIT_RULES_VERSION = 3;

    private final Controls controls;
    private final Membership membership;
    private final int localSite;
    private final Books books;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final Withdrawals withdrawals;
    private final EventLog log;
    private final IntConsumer fillHandler;

    /** Creates a matcher that passes to {@code fillHandler} the posting of each fill. */
    public Matcher(ShardState state, EventLog log, IntConsumer fillHandler) {
        controls = state.controls();
        membership = state.membership();
        localSite = state.getLocalSite();
        books = state.books();
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        withdrawals = state.withdrawals();
        this.log = log;
        this.fillHandler = fillHandler;
    }

    /** Fills as much of {@code order} as possible, or nothing if it cannot reach its required quantity. */
    public void matchOrder(Order order) {
        long required = order.getRequiredQuantity();
        if (required > 1 && (!isFillable(order) || exceedsFillLimit(order))) {
            return;
        }
        long filled = walkPostings(order, Integer.MAX_VALUE, /* execute= */ true);
        if (filled > 0 && filled < required) {
            throw new IllegalStateException(
                    "order " + order.getRequestId() + " filled " + filled + ", below its minimum " + required);
        }
    }

    /** Returns whether the shares hold the order's required quantity, but only in over {@link #MAX_FILLS_TO_MINIMUM} fills. */
    public boolean exceedsFillLimit(Order order) {
        long required = order.getRequiredQuantity();
        return required > MAX_FILLS_TO_MINIMUM
                && trees.getTotal(order.getBook(), Postings.WEIGHT_OFFERED) > MAX_FILLS_TO_MINIMUM
                && controls.getRulesVersion() >= FILL_LIMIT_RULES_VERSION
                && isFillable(order)
                && walkPostings(order, MAX_FILLS_TO_MINIMUM, /* execute= */ false) < required;
    }

    private boolean isFillable(Order order) {
        long required = order.getRequiredQuantity();
        if (trees.sumThrough(order.getBook(), Postings.WEIGHT_TRADABLE, order.getLimitRank()) < required) {
            return false;
        }
        // The sum ignores the postings' minimums, and can include withdrawn postings and a lost predecessor's shares.
        boolean isSumExact = !books.hasMinimums(order.getBook())
                && membership.getIncarnation(localSite) == 0
                && !withdrawals.isActive();
        return isSumExact || walkPostings(order, Integer.MAX_VALUE, /* execute= */ false) >= required;
    }

    /** Returns the quantity that the order takes in up to {@code maxFillCount} fills, and logs them if {@code execute} is set. */
    private long walkPostings(Order order, int maxFillCount, boolean execute) {
        long initialRemaining = order.getRemaining();
        long remaining = initialRemaining;
        int fillCount = 0;
        int skippedCount = 0;
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_TRADABLE);
        while (posting != NO_ROW
                && postings.getRank(posting) <= order.getLimitRank()
                && fillCount < maxFillCount
                && skippedCount < MAX_SKIPPED_POSTINGS) {
            long quantity = Math.min(remaining, escrow.getSpendableShare(posting));
            if (!escrow.isValidFillSize(posting, quantity)) {
                skippedCount++;
            } else if (!escrow.hasPredecessorBalances(posting) && !withdrawals.coversPosting(posting)) {
                remaining -= quantity;
                fillCount++;
                if (execute) {
                    logFill(order, posting, quantity);
                }
            }
            posting = remaining > 0 ? trees.findNextEligible(posting, Postings.WEIGHT_TRADABLE, remaining) : NO_ROW;
        }
        return initialRemaining - remaining;
    }

    private void logFill(Order order, int posting, long quantity) {
        order.addFill(quantity);
        postings.setExpectedPosting(posting);
        log.append(order.beginEvent(log, EventType.FILL)
                .set(EventField.POSTING_ACCOUNT_ID, postings.getAccountId(posting))
                .set(EventField.POSTING_REQUEST_ID, postings.getRequestId(posting))
                .set(EventField.POSTING_SITE, postings.getPostingSite(posting))
                .set(EventField.PRICE, postings.getPrice(posting))
                .set(EventField.QUANTITY, quantity));
        postings.setExpectedPosting(NO_ROW);
        fillHandler.accept(posting);
    }
}
