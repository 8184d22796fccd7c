package dev.mulberry.engine.policy;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;

/**
 * Parks the quota that a book is unlikely to need, so that the peers can reclaim it if this site is partitioned, and
 * releases a posting's reserve before its share runs out.
 *
 * <p>The share keeps the forecast demand at the best prices, and an equal quantity of every other posting: dealers
 * reprice often, so any posting may be the best one soon. journal/decisions/reserve.md has the trade-off.
 */
public final class ReserveAllocator {
    /** Reviews fall on a grid of this many points per interval, so that they share entries. */
    private static final int GRID_POINTS_PER_INTERVAL = 64;

    private static final int MAX_PREFETCHED_BOOKS = 16;
    private static final int MAX_POSTINGS_PER_REVIEW = 2 * Event.MAX_ITEM_COUNT;

    /** The share covers the forecast demand of this many idle intervals. */
    private static final double KEPT_INTERVAL_COUNT = 5;

    /**
     * A review transfers quota only within this many idle intervals of an order or a scan. Sites can classify a book
     * differently, and would otherwise undo each other's transfers without end.
     */
    private static final double TRANSFER_INTERVAL_COUNT = 2.5;

    /** A surplus below this fraction of the holding is not worth an event. */
    private static final double MIN_SURPLUS_FRACTION = 0.25;

    /** A posting's reserve is released when its share has fallen to this fraction of the usual one. */
    private static final double REFILL_FRACTION = 0.4;

    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final WaitingOrders orders;
    private final DemandForecast forecast;
    private final BlockDetector blockDetector;
    private final OrderSizes orderSizes;
    private final BlockShares blockShares;
    private final QuarterShares quarterShares;
    private final QuotaRequester requester;
    private final QuotaMover mover;
    private final CacheLineLoader loader;
    private final int localSite;

    /** Holds when a book's review is due, or 0 while it is not in {@link #reviewQueue}. */
    private final Table bookRecords;

    private final RowQueue reviewQueue;
    private long nextReviewNanos;
    private long lastScanNanos;

    /** Visits every book after the shard has begun or ceased to assume blocks. */
    private final RowScan blockScan;

    /** How many books at the head of {@link #reviewQueue} are cached. A hint, so not part of the state. */
    private int prefetchedBookCount;

    public ReserveAllocator(
            ShardState state, WaitingOrders orders, Policies policies, QuotaRequester requester, QuotaMover mover) {
        this.requester = requester;
        blockDetector = policies.getBlockDetector();
        orderSizes = policies.getOrderSizes();
        blockShares = new BlockShares(state, mover);
        quarterShares = new QuarterShares(state, mover);
        blockScan = new RowScan(
                state.store(), "reserveAllocator.blockScan", state.books().getRows());
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.orders = orders;
        forecast = policies.getForecast();
        this.mover = mover;
        loader = state.store().getLoader();
        state.store()
                .addScalar("reserveAllocator.nextReviewNanos", () -> nextReviewNanos, value -> nextReviewNanos = value);
        nextReviewNanos = Long.MAX_VALUE;
        state.store().addScalar("reserveAllocator.lastScanNanos", () -> lastScanNanos, value -> lastScanNanos = value);
        localSite = state.getLocalSite();
        bookRecords = state.books().getRecords();
        reviewQueue = new RowQueue(state.store(), "reserveAllocator.reviewQueue", 1);
    }

    /** Proposes to release a posting's reserve if a fill left its share low. The caller flushes. */
    public void refillShare(int posting) {
        long reserve = escrow.getReleasableReserve(posting);
        long share = escrow.getSpendableShare(posting);
        if (reserve > 0
                && !escrow.hasUndecidedMove(posting)
                && share <= (share + reserve) * getKeptFraction() * REFILL_FRACTION) {
            mover.releaseReserve(posting, localSite, reserve);
        }
    }

    /** Has the book reviewed after one idle interval. */
    public void scheduleReview(int book) {
        if (state.settings().siteCount() > 1
                && state.controls().getParkPercent() > 0
                && bookRecords.get(book, Books.PARKING_REVIEW_NANOS) == 0) {
            long gridNanos = getIntervalNanos() / GRID_POINTS_PER_INTERVAL;
            bookRecords.set(
                    book,
                    Books.PARKING_REVIEW_NANOS,
                    Math.ceilDiv(state.clock().getShardTimeNanos() + getIntervalNanos(), gridNanos) * gridNanos);
            reviewQueue.append(book);
            updateNextReview();
        }
    }

    public void onOrder(int book, int site, long quantity) {
        // Most orders are for busy books, whose shares do not depend on the size of their orders.
        if (forecast.isBusy(book) && state.controls().getRulesVersion() >= OrderSizes.FIRST_RULES_VERSION) {
            return;
        }
        boolean hasBlockAssumptionChanged = blockDetector.recordOrder(book, quantity);
        if (orderSizes.recordOrder(book, site, quantity) || hasBlockAssumptionChanged) {
            blockScan.restart();
        }
        if (hasSizedShares(book)) {
            scheduleReview(book);
        }
    }

    public long getNextReviewNanos() {
        return blockScan.isActive() ? 0 : nextReviewNanos;
    }

    /** Reviews the book that is due first. It is reviewed again while falling demand could free enough to park. */
    public void reviewNextBook() {
        if (blockScan.isActive()) {
            int scannedBook = blockScan.takeNextRow();
            lastScanNanos = state.clock().getShardTimeNanos();
            if (!releaseIfBlock(scannedBook)) {
                scheduleReview(scannedBook);
            }
            return;
        }
        if (--prefetchedBookCount <= 0) {
            prefetchDueBooks();
        }
        int book = (int) reviewQueue.removeHead();
        bookRecords.set(book, Books.PARKING_REVIEW_NANOS, 0);
        updateNextReview();
        if (releaseIfBlock(book)) {
            return;
        }
        long holding = trees.getTotal(book, localSite);
        long minSurplus = (long) (holding * MIN_SURPLUS_FRACTION);
        long idleShare = (long) (holding * getKeptFraction());
        long demand = forecast.forecastQuantity(book, localSite, (long) (KEPT_INTERVAL_COUNT * getIntervalNanos()));
        if (hasSizedShares(book)) {
            if (sizeShares(book, demand)) {
                scheduleReview(book);
            }
            return;
        }
        long tradable = trees.getTotal(book, Postings.WEIGHT_TRADABLE);
        if (tradable - idleShare <= minSurplus || !mover.isReserveUsable()) {
            return;
        }
        if (tradable - demand <= minSurplus
                || orders.hasOrderWithTimer(book)
                || hasRecentPrefetch(book)
                || parkSurplus(book, demand, idleShare)) {
            scheduleReview(book);
        }
    }

    /** Returns whether the book's shares follow the size of its orders, not {@code park_percent} alone. */
    private boolean hasSizedShares(int book) {
        return orderSizes.expectsLargeOrders(book) && isSizeAware();
    }

    private boolean isSizeAware() {
        return ForecastFeature.SIZE_AWARE_PARKING.isEnabled(state.controls(), OrderSizes.FIRST_RULES_VERSION);
    }

    /** Returns whether the book needs another review. */
    private boolean sizeShares(int book, long demand) {
        if (orders.hasOrderWithTimer(book) || hasRecentPrefetch(book)) {
            return true;
        }
        double idleNanos = forecast.getNanosSinceLastOrder(book);
        boolean mayTransfer = Math.min(idleNanos, (double) (state.clock().getShardTimeNanos() - lastScanNanos))
                <= TRANSFER_INTERVAL_COUNT * getIntervalNanos();
        boolean isUnsettled = idleNanos < getIntervalNanos();
        if (blockDetector.expectsBlocks(book, blockDetector.getMeanPostingQuantity(book))) {
            blockShares.arrangeBook(book, getKeptFraction(), mayTransfer);
            return isUnsettled;
        }
        if (mayTransfer) {
            quarterShares.supplyPeers(book);
        }
        return quarterShares.sizeShares(book, demand, getKeptFraction()) || isUnsettled;
    }

    private void prefetchDueBooks() {
        int row = reviewQueue.getHead();
        // The reviews of one interval are spread over its grid points.
        prefetchedBookCount =
                Math.min(MAX_PREFETCHED_BOOKS, Math.ceilDiv(reviewQueue.getCount(), GRID_POINTS_PER_INTERVAL));
        for (int count = 0; count < prefetchedBookCount; count++, row = reviewQueue.getNext(row)) {
            state.books().prefetchRecord(reviewQueue.getInt(row, 0), loader);
            trees.prefetchRoot(reviewQueue.getInt(row, 0), loader);
        }
        loader.loadLines();
    }

    /** Releases the book's reserve if this site could then fill a block, and returns whether it could. */
    private boolean releaseIfBlock(int book) {
        if (isSizeAware() || !blockDetector.holdsBlock(book)) {
            return false;
        }
        int posting = trees.findFirstWeighted(book, localSite);
        for (int count = 0; posting != Table.NO_ROW && count < MAX_POSTINGS_PER_REVIEW; count++) {
            state.budget().spendRows(1);
            mover.releaseReserve(posting, localSite, Long.MAX_VALUE);
            posting = trees.findNextWeighted(posting, localSite);
        }
        mover.flush();
        return true;
    }

    private boolean hasRecentPrefetch(int book) {
        return requester.getPrefetchEndNanos(book)
                > Math.max(0, state.clock().getShardTimeNanos() - getIntervalNanos());
    }

    /** Parks from the worst price up to the best {@code demand}, and returns whether it parked anything. */
    private boolean parkSurplus(int book, long demand, long idleShare) {
        postings.prefetchPostingsOfBook(book, loader);
        loader.loadLines();
        long keptPerPosting = Math.max(0, idleShare - demand) / trees.getTotal(book, Postings.WEIGHT_OFFERED);
        long unvisited = trees.getTotal(book, Postings.WEIGHT_TRADABLE);
        long parked = 0;
        for (int count = 0; unvisited > demand && count < MAX_POSTINGS_PER_REVIEW; count++) {
            state.budget().spendRows(1);
            int posting = trees.findByPrefixSum(book, Postings.WEIGHT_TRADABLE, unvisited - 1);
            unvisited = trees.sumBefore(posting, Postings.WEIGHT_TRADABLE);
            long kept = keptPerPosting + Math.max(0, demand - unvisited);
            parked += mover.parkShare(
                    posting, escrow.getSpendableShare(posting) - (kept < postings.getMinQuantity(posting) ? 0 : kept));
        }
        mover.flush();
        return parked > 0;
    }

    /**
     * Sets {@link #nextReviewNanos} to the first queued book's time, or to {@code Long.MAX_VALUE} if there is none. It
     * does not branch: under load the queue is so rarely empty that taking that branch would deoptimize the compiled
     * caller.
     */
    private void updateNextReview() {
        // The head of an empty queue is NO_ROW, whose book and time both read as 0.
        int firstBook = reviewQueue.getInt(reviewQueue.getHead(), 0);
        long dueNanos = bookRecords.get(firstBook, Books.PARKING_REVIEW_NANOS);
        long oneIfEmpty = 1L - Long.signum(dueNanos);
        nextReviewNanos = dueNanos + oneIfEmpty * Long.MAX_VALUE;
    }

    private double getKeptFraction() {
        return 1 - state.controls().getParkPercent() / 100.0;
    }

    private long getIntervalNanos() {
        return state.controls().getParkIdleMillis() * ShardClock.NANOS_PER_MILLI;
    }
}
