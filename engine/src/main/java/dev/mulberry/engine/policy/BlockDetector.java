package dev.mulberry.engine.policy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;

/**
 * Tells whether a book trades in blocks, which are orders larger than an equal share of its mean posting. Such books
 * get few orders, so one without a history is assumed to be like the shard's other books without one. See
 * journal/decisions/block-books.md.
 *
 * <p>A score rises with each block and falls with each other order, so that one huge order decides nothing.
 */
public final class BlockDetector {
    private static final int FIRST_RULES_VERSION = 4;
    public static final int MIN_HISTORY_ORDER_COUNT = 4;
    private static final int MIN_BOOK_SCORE = 2;

    /** The shard's assumption changes when its score reaches this or 0. */
    private static final int MAX_SCORE = 16;

    /**
     * A whole posting fills a third of all orders locally, and equal shares all small ones. So a few small orders
     * outweigh the blocks.
     */
    private static final int SMALL_ORDER_WEIGHT = 3;

    /** A holding below this fraction of the mean posting fills few blocks, and is parked as usual. */
    private static final double MIN_USEFUL_FRACTION = 0.4;

    private final ShardState state;
    private final SumTrees trees;
    private final DemandForecast forecast;
    private final Table bookRecords;
    private long shardScore;
    private long assumesBlocks;

    BlockDetector(ShardState state, DemandForecast forecast) {
        this.state = state;
        trees = state.postings().getTrees();
        this.forecast = forecast;
        bookRecords = state.books().getRecords();
        state.store().addScalar("blockDetector.shardScore", () -> shardScore, value -> shardScore = value);
        state.store().addScalar("blockDetector.assumesBlocks", () -> assumesBlocks, value -> assumesBlocks = value);
    }

    /** Takes an order that the forecast has recorded, and returns whether the shard's assumption has changed. */
    boolean recordOrder(int book, long quantity) {
        long postingCount = getPostingCount(book);
        long localHolding = trees.getTotal(book, state.getLocalSite());
        long postingQuantity = state.books().getIssuedQuantity(book) / Math.max(1, postingCount);
        boolean hasHistory = hasHistory(book);
        boolean hasLargeMean =
                isBlock(forecast.getMeanOrderQuantity(book), postingCount, localHolding, postingQuantity);
        if ((hasHistory && !hasLargeMean) || postingCount == 0 || !isEnabled()) {
            return false;
        }
        int change =
                isBlock((double) quantity, postingCount, localHolding, postingQuantity) ? 1 : -getSmallOrderWeight();
        if (hasLargeMean) {
            bookRecords.set(
                    book,
                    Books.BLOCK_SCORE,
                    Math.clamp(bookRecords.get(book, Books.BLOCK_SCORE) + change, 0, MAX_SCORE));
        }
        if (hasHistory) {
            return false;
        }
        shardScore = Math.clamp(shardScore + change, 0, MAX_SCORE);
        boolean changes = shardScore == (assumesBlocks == 0 ? MAX_SCORE : 0);
        if (changes) {
            assumesBlocks = 1 - assumesBlocks;
        }
        return changes;
    }

    /** Returns whether most orders of the book would exceed an equal share of a posting of {@code postingQuantity}. */
    boolean expectsBlocks(int book, long postingQuantity) {
        boolean expected = hasHistory(book)
                ? forecast.getMeanOrderQuantity(book) * MAX_SITE_COUNT > postingQuantity
                        && !forecast.isBusy(book)
                        && bookRecords.get(book, Books.BLOCK_SCORE) >= MIN_BOOK_SCORE
                : assumesBlocks != 0;
        return expected && isEnabled();
    }

    /** Returns whether the book trades in blocks, and this site holds enough to fill one. */
    boolean holdsBlock(int book) {
        long postingQuantity = getMeanPostingQuantity(book);
        return expectsBlocks(book, postingQuantity)
                && trees.getTotal(book, state.getLocalSite()) > MIN_USEFUL_FRACTION * postingQuantity;
    }

    private static boolean isBlock(double quantity, long postingCount, long localHolding, long meanPostingQuantity) {
        return quantity * MAX_SITE_COUNT > meanPostingQuantity
                && quantity * MAX_SITE_COUNT * postingCount > localHolding;
    }

    private int getSmallOrderWeight() {
        return ForecastFeature.SIZE_AWARE_PARKING.isEnabled(state.controls(), OrderSizes.FIRST_RULES_VERSION)
                ? SMALL_ORDER_WEIGHT
                : 1;
    }

    private boolean hasHistory(int book) {
        return forecast.getOrderCount(book) >= MIN_HISTORY_ORDER_COUNT;
    }

    long getMeanPostingQuantity(int book) {
        return state.books().getIssuedQuantity(book) / Math.max(1, getPostingCount(book));
    }

    private long getPostingCount(int book) {
        return trees.getTotal(book, Postings.WEIGHT_OFFERED);
    }

    private boolean isEnabled() {
        return ForecastFeature.BLOCKS.isEnabled(state.controls(), FIRST_RULES_VERSION);
    }
}
