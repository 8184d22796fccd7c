package dev.mulberry.engine.policy;

import dev.mulberry.engine.site.ShardClock;

/**
 * The policies that {@link ForecastPolicy} is compared with. All split a posting equally and move quota only on
 * request. They gain nothing in production; select one to repeat the comparison in journal/decisions/rebalancing.md.
 */
enum BaselinePolicy implements QuotaPolicy {
    /** Never asks a peer. */
    STATIC {
        @Override
        public boolean allowsGathering() {
            return false;
        }
    },
    /** One request and one transfer per short order. */
    NAIVE,
    /** Grants the accumulated requests on a fixed tick, after AntidoteDB's bounded counter. */
    BATCHED {
        private static final long TICK_NANOS = 100 * ShardClock.NANOS_PER_MILLI;

        @Override
        public long computeGrantNanos(int book, int recipient, long nowNanos) {
            return Math.ceilDiv(nowNanos, TICK_NANOS) * TICK_NANOS;
        }
    }
}
