package dev.mulberry.engine.order;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.Table;
import dev.mulberry.engine.state.WorkBudget;

/**
 * Offers a changed book to all of its waiting orders, in priority order. The first step starts at the best order at
 * once. If it does not reach the last one, background steps continue from a cursor, so no number of unfillable orders
 * hides a fillable one.
 */
final class BookReviewer {
    /** Orders that fill leave the book, so a step may spend more on them than on those that it passes over. */
    private static final int MAX_ROWS_PER_STEP = 16 * WorkBudget.MAX_ROWS_PER_LOOP;

    private static final int MAX_SKIPPED_ROWS_PER_STEP = 4 * WorkBudget.MAX_ROWS_PER_LOOP;
    private static final int ROWS_PER_ATTEMPT = 4;

    /** About what a command adds to the budget. A first step that wastes more is not repeated within its entry. */
    private static final int MAX_REPEATED_SKIPPED_ROWS = 32;

    /** Exceeds all that a book can hold, and leaves room to add to it. */
    private static final long MAX_QUANTITY_AHEAD = Long.MAX_VALUE / 4;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int QUANTITY_AHEAD = LAYOUT.addLong();
    private static final int QUEUED = LAYOUT.addInt();

    /** 1 if the book has changed since the cursor passed its first order. */
    private static final int STALE = LAYOUT.addInt();

    private static final int NEXT_FIRST_STEP_NANOS = LAYOUT.addLong();

    private final Books books;
    private final Postings postings;
    private final ShardClock clock;
    private final WorkBudget budget;
    private final WaitingOrders orders;
    private final OrderExecutor executor;
    private final Table reviews;

    /** Holds each book at most once. */
    private final RowQueue unfinishedBooks;

    /** What the orders that a step has passed are gathering. Valid during one step, so not part of the state. */
    private long quantityAhead;

    /** Likewise, the rows that a step has spent on orders that filled nothing. */
    private long skippedRowCount;

    BookReviewer(ShardState state, WaitingOrders orders, OrderExecutor executor) {
        books = state.books();
        postings = state.postings();
        clock = state.clock();
        budget = state.budget();
        this.orders = orders;
        this.executor = executor;
        reviews = state.store().createTable("bookReviewer.reviews", LAYOUT.getWidth());
        unfinishedBooks = new RowQueue(state.store(), "bookReviewer.unfinishedBooks", 1);
    }

    void startReview(int book) {
        quantityAhead = 0;
        if (clock.getShardTimeNanos() < reviews.get(book, NEXT_FIRST_STEP_NANOS)) {
            deferRest(book, orders.findBest(book));
            return;
        }
        deferRest(book, reviewOrders(book, orders.findBest(book)));
        if (skippedRowCount > MAX_REPEATED_SKIPPED_ROWS) {
            reviews.set(book, NEXT_FIRST_STEP_NANOS, clock.getShardTimeNanos() + 1);
        }
    }

    private void deferRest(int book, int nextRow) {
        if (nextRow != NO_ROW && orders.getReviewCursor(book) != NO_ROW) {
            reviews.setInt(book, STALE, 1);
        } else if (nextRow != orders.getReviewCursor(book)) {
            reviews.setInt(book, STALE, 0);
            saveCursor(book, nextRow);
        }
    }

    boolean hasUnfinishedReview() {
        return !unfinishedBooks.isEmpty();
    }

    void continueNextReview() {
        int book = (int) unfinishedBooks.removeHead();
        reviews.setInt(book, QUEUED, 0);
        quantityAhead = reviews.get(book, QUANTITY_AHEAD);
        int nextRow = reviewOrders(book, orders.getReviewCursor(book));
        saveCursor(book, nextRow);
        if (nextRow == NO_ROW && reviews.getInt(book, STALE) != 0) {
            reviews.setInt(book, STALE, 0);
            books.markReplenished(book);
        }
    }

    private void saveCursor(int book, int row) {
        orders.setReviewCursor(book, row);
        reviews.set(book, QUANTITY_AHEAD, quantityAhead);
        if (row != NO_ROW && reviews.getInt(book, QUEUED) == 0) {
            reviews.setInt(book, QUEUED, 1);
            unfinishedBooks.append(book);
        }
    }

    /** Returns the order at which to continue, or {@code NO_ROW} if no later one can use anything in the book. */
    private int reviewOrders(int book, int firstRow) {
        // Queued orders gather at their timers, so only a resting order has use for a posting without a local share.
        int weight = orders.hasRestingOrders(book) ? Postings.WEIGHT_OFFERED : Postings.WEIGHT_TRADABLE;
        long spentLimit = budget.getSpentRowCount() + MAX_ROWS_PER_STEP;
        skippedRowCount = 0;
        int row = firstRow;
        long bestRank = postings.findBestRank(book, weight);
        long bestTradableRank = postings.findBestRank(book, Postings.WEIGHT_TRADABLE);
        while (orders.reachesRank(row, bestRank)) {
            long spentBefore = budget.getSpentRowCount();
            if (skippedRowCount >= MAX_SKIPPED_ROWS_PER_STEP || spentBefore >= spentLimit) {
                return row;
            }
            // An order that asks again after one round trip anyway can only use a local share.
            boolean needsAttempt = !orders.hasTimer(row)
                    || orders.getMinRetryNanos(row) != 0
                    || orders.reachesRank(row, bestTradableRank);
            budget.spendRows(needsAttempt ? ROWS_PER_ATTEMPT : 1);
            int nextRow = orders.findNextInBook(row);
            if (needsAttempt && executor.reviewOrder(row, quantityAhead)) {
                bestRank = postings.findBestRank(book, weight);
                bestTradableRank = postings.findBestRank(book, Postings.WEIGHT_TRADABLE);
            } else {
                skippedRowCount += budget.getSpentRowCount() - spentBefore;
            }
            if (orders.isLive(row) && orders.hasTimer(row) && !orders.isSuspended(row) && !orders.lacksAllowance(row)) {
                quantityAhead = Math.min(quantityAhead + orders.getRemaining(row), MAX_QUANTITY_AHEAD);
            }
            row = nextRow;
        }
        return NO_ROW;
    }
}
