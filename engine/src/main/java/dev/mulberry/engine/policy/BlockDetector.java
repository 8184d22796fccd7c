package dev.mulberry.engine.policy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;

/**
 * Tells whether a book trades in blocks, which are orders larger than an equal share of its mean posting. Such books get few orders, so
 * one without a history is assumed to be like the shard's other books without one. See journal/block-books.md.
 *
 * <p>A score rises with each block and falls with each other order, so that one huge order decides nothing.
 */
final class BlockDetector {
    private static final int FIRST_RULES_VERSION = 4;
    private static final int MIN_HISTORY_ORDER_COUNT = 4;
    private static final int MIN_BOOK_SCORE = 2;

    /** The shard's assumption changes when its score reaches this or 0. */
    private static final int MAX_SCORE = 16;

    /** A holding below this fraction of the mean posting fills few blocks, and is parked as usual. */
    private static final double MIN_USEFUL_FRACTION = 0.4;

    private final ShardState state;
    private final SumTrees trees;
    private final DemandForecast forecast;
    private final Table bookRecords;
    private final Scalar shardScore;
    private final Scalar assumesBlocks;

    BlockDetector(ShardState state, DemandForecast forecast) {
        this.state = state;
        trees = state.postings().getTrees();
        this.forecast = forecast;
        bookRecords = state.books().getRecords();
        shardScore = state.store().createScalar("blockDetector.shardScore");
        assumesBlocks = state.store().createScalar("blockDetector.assumesBlocks");
    }

    /** Takes an order that the forecast has recorded, and returns whether the shard's assumption has changed. */
    boolean recordOrder(int book, long quantity) {
        boolean hasLargeMean = isBlock(book, forecast.getMeanOrderQuantity(book));
        if ((hasHistory(book) && !hasLargeMean) || getPostingCount(book) == 0 || !isEnabled()) {
            return false;
        }
        int change = isBlock(book, (double) quantity) ? 1 : -1;
        if (hasLargeMean) {
            bookRecords.set(
                    book,
                    Books.BLOCK_SCORE,
                    Math.clamp(bookRecords.get(book, Books.BLOCK_SCORE) + change, 0, MAX_SCORE));
        }
        if (hasHistory(book)) {
            return false;
        }
        shardScore.set(Math.clamp(shardScore.get() + change, 0, MAX_SCORE));
        boolean changes = shardScore.get() == (assumesBlocks.get() == 0 ? MAX_SCORE : 0);
        if (changes) {
            assumesBlocks.set(1 - assumesBlocks.get());
        }
        return changes;
    }

    /** Returns whether most orders of the book would exceed an equal share of a posting of {@code postingQuantity}. */
    boolean expectsBlocks(int book, long postingQuantity) {
        boolean expected = hasHistory(book)
                ? forecast.getMeanOrderQuantity(book) * MAX_SITE_COUNT > postingQuantity
                        && !forecast.isBusy(book)
                        && bookRecords.get(book, Books.BLOCK_SCORE) >= MIN_BOOK_SCORE
                : assumesBlocks.get() != 0;
        return expected && isEnabled();
    }

    /** Returns whether the book trades in blocks, and this site holds enough to fill one. */
    boolean holdsBlock(int book) {
        long postingQuantity = getMeanPostingQuantity(book);
        return expectsBlocks(book, postingQuantity)
                && trees.getTotal(book, state.getLocalSite()) > MIN_USEFUL_FRACTION * postingQuantity;
    }

    /** The second condition implies the first, which saves most orders from reading the book's row. */
    private boolean isBlock(int book, double quantity) {
        return quantity * MAX_SITE_COUNT * getPostingCount(book) > trees.getTotal(book, state.getLocalSite())
                && quantity * MAX_SITE_COUNT > getMeanPostingQuantity(book);
    }

    private boolean hasHistory(int book) {
        return forecast.getOrderCount(book) >= MIN_HISTORY_ORDER_COUNT;
    }

    private long getMeanPostingQuantity(int book) {
        return state.books().getIssuedQuantity(book) / Math.max(1, getPostingCount(book));
    }

    private long getPostingCount(int book) {
        return trees.getTotal(book, Postings.WEIGHT_OFFERED);
    }

    private boolean isEnabled() {
        return state.controls().getRulesVersion() >= FIRST_RULES_VERSION
                && state.controls().getPolicyKind() == PolicyKind.FORECAST
                && (state.controls().getDisabledFeatures() & ForecastFeature.BLOCKS.getBit()) == 0;
    }
}
