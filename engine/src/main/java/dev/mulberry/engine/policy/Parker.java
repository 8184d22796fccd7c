package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.Table;
import dev.mulberry.engine.state.Treaps;

/**
 * Parks the quota that a book is unlikely to need, so that the peers can reclaim it if this site is cut off, and
 * releases it before the share runs out. The share keeps the best prices. journal/reserve.md gives the reasons.
 */
public final class Parker {
    /** A surplus below this fraction of the holding is not worth an event. */
    private static final int MIN_SURPLUS_DIVISOR = 16;

    /** Reviews fall on a grid of this many points per interval, so that they share entries. */
    private static final int GRID_POINTS_PER_INTERVAL = 16;

    private static final RowLayout LAYOUT = new RowLayout();

    /** The quantity filled here, halved at each review. */
    private static final int DEMAND = LAYOUT.addLong();

    /** 0 while the book is not in {@link #reviewQueue}. */
    private static final int REVIEW_NANOS = LAYOUT.addLong();

    private static final int NEXT_RELEASE_NANOS = LAYOUT.addLong();

    private final ShardState state;
    private final Postings postings;
    private final Treaps trees;
    private final WaitingOrders orders;
    private final QuotaMover mover;
    private final Table books;
    private final RowQueue reviewQueue;
    private final int localSite;

    public Parker(ShardState state, WaitingOrders orders, QuotaMover mover) {
        this.orders = orders;
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        this.mover = mover;
        books = state.store().createTable(LAYOUT.getWidth());
        reviewQueue = new RowQueue(state.store(), 1);
        localSite = state.getLocalSite();
    }

    /** Records local fills, and releases reserve when the share has fallen to half of its target. */
    public void recordFills(int book, long quantity) {
        if (state.settings().siteCount() == 1) {
            return;
        }
        books.set(book, DEMAND, Math.min(books.get(book, DEMAND) + quantity, Long.MAX_VALUE / 2));
        scheduleReview(book);
        long tradable = trees.getTotal(book, Postings.WEIGHT_TRADABLE);
        long target = computeTargetShare(book);
        long nowNanos = state.clock().getShardTimeNanos();
        if (tradable < target - target / 2 && nowNanos >= books.get(book, NEXT_RELEASE_NANOS)) {
            books.set(book, NEXT_RELEASE_NANOS, nowNanos + state.contacts().getMaxRoundTripNanos(localSite));
            mover.moveBestQuota(book, Long.MAX_VALUE, Long.MAX_VALUE, localSite, target - tradable);
        }
    }

    /** Has the book reviewed after one idle interval. */
    public void scheduleReview(int book) {
        if (state.settings().siteCount() > 1
                && books.get(book, REVIEW_NANOS) == 0
                && state.controls().getParkPercent() > 0) {
            long intervalNanos = state.controls().getParkIdleMillis() * ShardClock.NANOS_PER_MILLI;
            long gridNanos = intervalNanos / GRID_POINTS_PER_INTERVAL;
            books.set(
                    book,
                    REVIEW_NANOS,
                    Math.ceilDiv(state.clock().getShardTimeNanos() + intervalNanos, gridNanos) * gridNanos);
            reviewQueue.append(book);
        }
    }

    public long getNextReviewNanos() {
        return reviewQueue.isEmpty()
                ? Long.MAX_VALUE
                : books.get(reviewQueue.getInt(reviewQueue.getHead(), 0), REVIEW_NANOS);
    }

    /** Reviews the book that is due first. */
    public void reviewNextBook() {
        int book = (int) reviewQueue.removeHead();
        books.set(book, REVIEW_NANOS, 0);
        long target = computeTargetShare(book);
        long surplus = trees.getTotal(book, Postings.WEIGHT_TRADABLE) - target;
        boolean incomplete = surplus > trees.getTotal(book, localSite) / MIN_SURPLUS_DIVISOR
                && mover.isReserveUsable()
                && !orders.hasOrderWithTimer(book)
                && !parkSurplus(book, target);
        books.set(book, DEMAND, books.get(book, DEMAND) / 2);
        if (incomplete || books.get(book, DEMAND) > 0) {
            scheduleReview(book);
        }
    }

    private long computeTargetShare(int book) {
        long holding = trees.getTotal(book, localSite);
        long parked = (long) (holding * (state.controls().getParkPercent() / 100.0));
        return Math.min(holding, Math.max(holding - parked, books.get(book, DEMAND)));
    }

    /** Parks what lies beyond the best {@code target}, and returns false if one step could not cover it all. */
    private boolean parkSurplus(int book, long target) {
        int posting = trees.findByPrefixSum(book, Postings.WEIGHT_TRADABLE, target);
        long kept = target - trees.sumBefore(posting, Postings.WEIGHT_TRADABLE);
        for (int count = 0; posting != NO_ROW && count < 2 * Event.MAX_ITEM_COUNT; count++) {
            if (kept == 0 || kept >= postings.getMinQuantity(posting)) {
                mover.park(posting, state.escrow().getSpendableShare(posting) - kept);
            }
            kept = 0;
            posting = trees.findNextWeighted(posting, Postings.WEIGHT_TRADABLE);
        }
        mover.flush();
        return posting == NO_ROW;
    }
}
