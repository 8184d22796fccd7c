package dev.mulberry.engine.matching;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Suspensions;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.QuoteProtections;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.protocol.PriceType;
import java.util.function.IntConsumer;

/** Fills an order from this site's shares, best price first and oldest first, at each posting's price. */
public final class Matcher {
    /** The most postings that one search examines in vain. Those whose minimum exceeds the order cost nothing. */
    public static final int MAX_SKIPPED_POSTINGS = 1024;

    /**
     * The most fills with which an order may reach its minimum. Another site must import them in one command, or the
     * loss of this site could leave the order below its minimum. A fill with its quota moves takes about 200 bytes at
     * most.
     */
    public static final int MAX_FILLS_TO_MINIMUM = 4096;

    /** Earlier rules take a part of a posting even if the order can then never reach its minimum. */
    private static final int FILLABLE_REMAINDER_RULES_VERSION = 7;

    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final Withdrawals withdrawals;
    private final Suspensions suspensions;
    private final EventLog log;
    private final SearchLimit search;
    private final PriceEvidence evidence;
    private final IntConsumer fillHandler;

    /** Why the last walk ended. Valid during one call, so not part of the state. */
    private MatchResult walkResult = MatchResult.COMPLETE;

    /** Whether the last walk met a posting that its order may not trade. Valid during one call too. */
    private boolean passedBlockedPosting;

    /** Creates a matcher that passes to {@code fillHandler} the posting of each fill. */
    public Matcher(ShardState state, EventLog log, SearchLimit search, IntConsumer fillHandler) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        withdrawals = state.withdrawals();
        suspensions = new Suspensions(state, log);
        this.log = log;
        this.search = search;
        evidence = new PriceEvidence(state, log);
        this.fillHandler = fillHandler;
    }

    /**
     * Fills as much of {@code order} up to {@code maxRank} as one step may, or nothing if it cannot reach
     * {@code required}.
     */
    public MatchResult matchOrder(Order order, long maxRank, long required) {
        if (state.transitions().isScanPending() && !creditReclaimedReserves(order, maxRank)) {
            return MatchResult.SUSPENDED;
        }
        int requiredFillCount = 0;
        if (required > 1) {
            requiredFillCount = countFills(order, maxRank, required, MAX_FILLS_TO_MINIMUM);
            if (requiredFillCount == 0) {
                return search.needsLongSearch() ? MatchResult.SUSPENDED : walkResult;
            }
        }
        long remainingBefore = order.getRemaining();
        fillOrder(order, maxRank, Math.max(requiredFillCount, WorkBudget.MAX_ROWS_PER_LOOP));
        if (passedBlockedPosting && order.getRemaining() == remainingBefore && !search.needsLongSearch()) {
            // A later walk would stop at the same posting.
            return walkResult;
        }
        return walkResult == MatchResult.COMPLETE ? MatchResult.COMPLETE : MatchResult.SUSPENDED;
    }

    /** Returns whether the shares give the order its required quantity in up to {@code maxFillCount} fills. */
    public boolean isFillable(Order order, int maxFillCount) {
        return countFills(order, order.getLimitRank(), order.getRequiredQuantity(), maxFillCount) > 0;
    }

    /** Returns whether the shares up to {@code maxRank} cover all that the order has left. */
    public boolean isFillableInFull(Order order, long maxRank) {
        return (state.books().hasMinimums(order.getBook()) || state.mayBlockFirm(order.getFirmId()))
                ? countFills(order, maxRank, order.getRemaining(), MAX_FILLS_TO_MINIMUM) > 0
                : trees.sumThrough(order.getBook(), Postings.WEIGHT_TRADABLE, maxRank) >= order.getRemaining();
    }

    /** Fills an order that {@link #isFillable}, under the rules that have no work limit. */
    public void fillWithoutLimit(Order order) {
        fillOrder(order, order.getLimitRank(), Integer.MAX_VALUE);
    }

    /**
     * Takes a posting out of the book's sums, ahead of the background work, if a mass cancel covers it or its
     * suspension timeout has passed. Returns whether it did.
     */
    public boolean stopIfUntradable(int posting) {
        if (withdrawals.coversPosting(posting)) {
            escrow.excludeUntilSweep(posting);
        } else if (suspensions.isOverdue(posting)) {
            suspensions.suspendAtMatch(posting);
        } else {
            return false;
        }
        search.recordRemovedRow();
        return true;
    }

    /**
     * Credits {@code posting} with its part of a reclaimed reserve ahead of the scan, so that no order passes over that
     * quota.
     */
    public void creditReclaimedReserve(int posting) {
        if (state.hasRowBudget() && !escrow.hasPredecessorBalances(posting)) {
            escrow.applyTransitions(posting);
        }
    }

    /**
     * Credits every posting that {@code order} could reach, including those of which this site held nothing. Returns
     * false at the search limit; the order then waits for a longer search, or for the scan.
     */
    private boolean creditReclaimedReserves(Order order, long maxRank) {
        long remaining = order.getRemaining();
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        for (int visitedCount = 0; posting != NO_ROW && postings.getRank(posting) <= maxRank; visitedCount++) {
            if (!search.tryVisitRow(visitedCount)) {
                return false;
            }
            creditReclaimedReserve(posting);
            long quantity = Math.min(remaining, escrow.getSpendableShare(posting));
            if (escrow.isValidFillSize(posting, quantity)
                    && !escrow.hasPredecessorBalances(posting)
                    && !state.isBlocked(order.getFirmId(), posting)
                    && !withdrawals.coversPosting(posting)
                    && !suspensions.isOverdue(posting)) {
                remaining -= quantity;
            }
            if (remaining == 0) {
                break;
            }
            state.transitions().recordPassedPosting();
            posting = trees.findNextEligible(posting, Postings.WEIGHT_OFFERED, remaining);
        }
        return true;
    }

    /** Returns the number of fills that reach {@code required}, or 0 if up to {@code maxFillCount} do not. */
    private int countFills(Order order, long maxRank, long required, int maxFillCount) {
        walkResult = MatchResult.COMPLETE;
        return trees.sumThrough(order.getBook(), Postings.WEIGHT_TRADABLE, maxRank) < required
                ? 0
                : walkPostings(order, maxRank, required, maxFillCount, /* execute= */ false);
    }

    private void fillOrder(Order order, long maxRank, int maxFillCount) {
        walkPostings(order, maxRank, order.getRemaining(), maxFillCount, /* execute= */ true);
        if (order.getFilled() > 0 && order.getFilled() < order.getMinQuantity()) {
            throw new IllegalStateException("order " + order.getRequestId() + " filled " + order.getFilled()
                    + ", below its minimum " + order.getMinQuantity());
        }
    }

    /**
     * Returns the number of fills that reach {@code target}, or 0 if the walk ends first. Logs them if {@code execute}
     * is set.
     */
    private int walkPostings(Order order, long maxRank, long target, int maxFillCount, boolean execute) {
        walkResult = MatchResult.COMPLETE;
        passedBlockedPosting = false;
        MatchResult resultAtLimit = MatchResult.OVER_LIMIT;
        long initialRemaining = order.getRemaining();
        long required = order.getRequiredQuantity();
        long remaining = initialRemaining;
        int fillCount = 0;
        int skippedCount = 0;
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_TRADABLE);
        for (int visitedCount = 0;
                posting != NO_ROW && postings.getRank(posting) <= maxRank && skippedCount < MAX_SKIPPED_POSTINGS;
                visitedCount++) {
            if (fillCount == maxFillCount || !search.tryVisitRow(visitedCount)) {
                walkResult = search.getRemovedRowCount() > 0 ? MatchResult.SUSPENDED : resultAtLimit;
                break;
            }
            creditReclaimedReserve(posting);
            long missing = required - (initialRemaining - remaining);
            long quantity = escrow.computeLocalFillQuantity(posting, remaining, missing);
            if (quantity < missing && leavesUnfillableRemainder(posting, quantity, remaining)) {
                quantity = 0;
            }
            if (state.isBlocked(order.getFirmId(), posting)) {
                passedBlockedPosting = true;
            } else if (quantity == 0 && postings.getMinQuantity(posting) > 0) {
                skippedCount++;
            } else if (escrow.hasPredecessorBalances(posting)) {
                // A scan is removing such shares, so a later walk gets further.
                resultAtLimit = MatchResult.SUSPENDED;
            } else if (!stopIfUntradable(posting)) {
                remaining -= quantity;
                fillCount++;
                if (execute) {
                    logFill(order, posting, quantity);
                }
                if (initialRemaining - remaining >= target) {
                    return fillCount;
                }
            }
            posting = trees.findNextEligible(posting, Postings.WEIGHT_TRADABLE, remaining);
        }
        return 0;
    }

    /**
     * Returns whether a fill of {@code quantity} would leave the order less than the minimum fill quantity, only
     * because other sites or the reserve hold the rest of the posting.
     */
    private boolean leavesUnfillableRemainder(int posting, long quantity, long remaining) {
        return remaining - quantity < escrow.getMinFillQuantity(posting)
                && quantity < escrow.getRemaining(posting)
                && state.controls().getRulesVersion() >= FILLABLE_REMAINDER_RULES_VERSION;
    }

    /** Logs a fill that the caller has found valid. The caller flushes the quota moves that follow from it. */
    public void logFill(Order order, int posting, long quantity) {
        order.addFill(quantity);
        if (state.allowances().countsFills(order.getFirmId())) {
            PriceType priceType = state.controls().getInstruments().getPriceType(order.getInstrumentId());
            state.allowances().chargeFill(order.getFirmId(), postings.getPrice(posting), quantity, priceType);
        }
        postings.setExpectedPosting(posting);
        Event fill = order.beginEvent(log, EventType.FILL)
                .set(EventField.POSTING_ACCOUNT_ID, postings.getAccountId(posting))
                .set(EventField.POSTING_REQUEST_ID, postings.getRequestId(posting))
                .set(EventField.POSTING_SITE, postings.getPostingSite(posting))
                .set(EventField.PRICE, postings.getPrice(posting))
                .set(EventField.QUANTITY, quantity);
        log.append(evidence.addPassedPrice(fill, order, posting));
        QuoteProtections protections = state.controls().getQuoteProtections();
        if (protections.isActive()) {
            long value = state.controls()
                    .getInstruments()
                    .computeValue(order.getInstrumentId(), postings.getPrice(posting), quantity);
            protections.addFill(
                    postings.getAccountId(posting), value, state.clock().getMinElapsedNanos());
        }
        fillHandler.accept(posting);
    }
}
