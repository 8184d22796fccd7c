package dev.mulberry.engine.policy;

import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.SmallTable;

/**
 * Tells whether a quiet book's orders are large: above the tenth of a posting that default parking leaves in a share. A
 * book without a history is assumed to be like the shard's other new books whose postings have as many digits. See
 * journal/decisions/size-aware-parking.md.
 */
public final class OrderSizes {
    static final int FIRST_RULES_VERSION = 6;

    private static final int LARGE_ORDERS_PER_POSTING = 10;
    private static final int BLOCKS_PER_POSTING = 2;

    /**
     * Until orders show otherwise, postings from 10,000 units are assumed to attract large orders, and smaller ones
     * small orders.
     */
    private static final int MIN_LARGE_SIZE_CLASS = 4;

    private static final int SIZE_CLASS_COUNT = 19;

    /** Large orders of this site's traders need this site's share, so they count more than the peers'. */
    private static final int LOCAL_ORDER_WEIGHT = 2;

    /** A size class changes its assumption when the orders against it outweigh the others by this much. */
    private static final int MAX_DISSENT = 16;

    private static final int DISSENT = 0;

    /** 1 if the assumption is the opposite of the initial one. */
    private static final int INVERTED = 1;

    private final ShardState state;
    private final DemandForecast forecast;
    private final SmallTable sizeClasses;

    OrderSizes(ShardState state, DemandForecast forecast) {
        this.state = state;
        this.forecast = forecast;
        sizeClasses = state.store().createSmallTable("orderSizes.sizeClasses", SIZE_CLASS_COUNT, INVERTED + 1);
    }

    /**
     * Takes an order that the forecast has recorded, and returns whether the assumption for its size class has changed.
     */
    boolean recordOrder(int book, int site, long quantity) {
        if (hasHistory(book) || state.controls().getRulesVersion() < FIRST_RULES_VERSION) {
            return false;
        }
        long postingQuantity = getMeanPostingQuantity(book);
        if (postingQuantity == 0) {
            return false;
        }
        int sizeClass = computeSizeClass(postingQuantity);
        int weight = site == state.getLocalSite() ? LOCAL_ORDER_WEIGHT : 1;
        boolean agrees = (quantity * LARGE_ORDERS_PER_POSTING > postingQuantity) == assumesLargeOrders(sizeClass);
        long dissent = Math.max(0, sizeClasses.get(sizeClass, DISSENT) + (agrees ? -weight : weight));
        boolean changes = dissent >= MAX_DISSENT;
        sizeClasses.set(sizeClass, DISSENT, changes ? 0 : dissent);
        if (changes) {
            sizeClasses.set(sizeClass, INVERTED, 1 - sizeClasses.get(sizeClass, INVERTED));
        }
        return changes;
    }

    boolean expectsLargeOrders(int book) {
        if (!hasHistory(book)) {
            return assumesLargeOrders(computeSizeClass(getMeanPostingQuantity(book)));
        }
        return !forecast.isBusy(book)
                && forecast.getMeanOrderQuantity(book) * LARGE_ORDERS_PER_POSTING > getMeanPostingQuantity(book);
    }

    public boolean isLarge(int book, long quantity) {
        return quantity * LARGE_ORDERS_PER_POSTING > getMeanPostingQuantity(book);
    }

    /**
     * Returns whether an order is a block. One outlier can make a book's mean order large, so that mean counts only if
     * the size class agrees. In the other classes, a block must exceed half of the mean posting, and its book must be
     * quiet.
     */
    boolean isBlock(int book, long quantity) {
        long postingQuantity = getMeanPostingQuantity(book);
        boolean exceedsHalf = quantity * BLOCKS_PER_POSTING > postingQuantity;
        return assumesLargeOrders(computeSizeClass(postingQuantity))
                ? exceedsHalf || expectsLargeOrders(book)
                : exceedsHalf && !forecast.isBusy(book);
    }

    private boolean assumesLargeOrders(int sizeClass) {
        return (sizeClass >= MIN_LARGE_SIZE_CLASS) == (sizeClasses.get(sizeClass, INVERTED) == 0);
    }

    private static int computeSizeClass(long postingQuantity) {
        int sizeClass = 0;
        for (long rest = postingQuantity; rest >= 10; rest /= 10) {
            sizeClass++;
        }
        return sizeClass;
    }

    private boolean hasHistory(int book) {
        return forecast.getOrderCount(book) >= BlockDetector.MIN_HISTORY_ORDER_COUNT;
    }

    private long getMeanPostingQuantity(int book) {
        long postingCount = state.postings().getTrees().getTotal(book, Postings.WEIGHT_OFFERED);
        return state.books().getPostedQuantity(book) / Math.max(1, postingCount);
    }
}
