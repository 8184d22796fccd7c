package dev.mulberry.node.feed;

import dev.mulberry.engine.state.KeyHash;

/**
 * A cache of the requests with a clock id that ran without {@code NewRequestId}. A standby process can send such a copy before the
 * process that generated the id sends its own, which is then a repeat and no collision.
 */
final class UnannouncedRequests {
    private static final int CAPACITY = 1024;
    private static final long MIN_CLOCK_ID = 1L << 50;

    private final long[] keys = new long[CAPACITY];

    void addRequest(int accountId, long requestId) {
        if (requestId >= MIN_CLOCK_ID) {
            long key = KeyHash.combine(accountId, requestId);
            keys[Math.floorMod(key, CAPACITY)] = key;
        }
    }

    boolean containsRequest(int accountId, long requestId) {
        long key = KeyHash.combine(accountId, requestId);
        return keys[Math.floorMod(key, CAPACITY)] == key;
    }
}
