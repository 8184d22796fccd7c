package dev.mulberry.engine.settings;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

/**
 * The fixed parameters of an engine. They must be equal on all replicas of a shard at one site.
 *
 * @param minRetainedRequests the number of newest requests that stay idempotent at any age
 * @param maxRetainedRequests the capacity of the idempotency table, a power of two
 * @param requestRetentionNanos how long a request stays idempotent while the table's size is between those two
 * @param maxLiveRows the limit, for each of postings, waiting orders and pending requests, at which the shard refuses
 *     to add more
 */
public record EngineSettings(
        int site,
        int siteCount,
        int minRetainedRequests,
        int maxRetainedRequests,
        long requestRetentionNanos,
        int maxLiveRows) {
    /** The largest quantity of one posting or order. */
    public static final long MAX_QUANTITY = 1_000_000_000_000_000L;

    /** The largest account id or instrument id. */
    public static final int MAX_ID = (1 << 24) - 1;

    public EngineSettings {
        if ((siteCount != 1 && siteCount != MAX_SITE_COUNT) || site < 0 || site >= siteCount) {
            throw new IllegalArgumentException(
                    "siteCount must be 1 or 3 and site below it: site=" + site + ", siteCount=" + siteCount);
        }
        if (Integer.bitCount(maxRetainedRequests) != 1) {
            throw new IllegalArgumentException("maxRetainedRequests must be a power of two: " + maxRetainedRequests);
        }
    }

    /** Returns the production settings. Tables grow on demand, so they suit small simulations too. */
    public static EngineSettings createDefault(int site, int siteCount) {
        return new EngineSettings(site, siteCount, 1 << 13, 1 << 20, 20_000_000_000L, 1 << 21);
    }
}
