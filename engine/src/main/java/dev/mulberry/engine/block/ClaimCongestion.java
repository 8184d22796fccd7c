package dev.mulberry.engine.block;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.Table;

/**
 * Tells in which books large orders arrive faster than claims can serve them. Each order there would wait for the
 * earlier ones, while their postings are sold and replaced, so the orders gather instead. See
 * journal/decisions/contended-claims.md.
 */
final class ClaimCongestion {
    private static final int MIN_CLAIM_COUNT = 4;

    /** Congestion lasts this long after the last order to which it applied. */
    private static final long DURATION_NANOS = 1000 * ShardClock.NANOS_PER_MILLI;

    private final ShardClock clock;
    private final Policies policies;
    private final Table endNanosByBook;

    ClaimCongestion(ShardState state, Policies policies) {
        clock = state.clock();
        this.policies = policies;
        endNanosByBook = state.store().createTable("claimCongestion.endNanosByBook", 1);
    }

    /** Takes the claims that precede an order. */
    void recordClaims(int book, ClaimQueue queue) {
        if (queue.getCount() < MIN_CLAIM_COUNT || !policies.hasContentionRules()) {
            return;
        }
        int largeCount = 0;
        for (int index = 0; index < queue.getCount(); index++) {
            largeCount += policies.getOrderSizes().isLarge(book, queue.getClaim(index).quantity) ? 1 : 0;
        }
        if (largeCount >= MIN_CLAIM_COUNT && policies.expectsRivalOrders(book, 1)) {
            prolongCongestion(book);
        }
    }

    /** Returns whether an order of {@code quantity} should gather, which prolongs the congestion. */
    boolean checkOrder(int book, long quantity) {
        boolean isCongested =
                clock.getShardTimeNanos() < endNanosByBook.get(book, 0) && policies.expectsRivalOrders(book, quantity);
        if (isCongested) {
            prolongCongestion(book);
        }
        return isCongested;
    }

    private void prolongCongestion(int book) {
        endNanosByBook.set(book, 0, clock.getShardTimeNanos() + DURATION_NANOS);
    }
}
