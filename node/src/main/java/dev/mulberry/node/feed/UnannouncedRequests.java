package dev.mulberry.node.feed;

import org.agrona.collections.Long2LongHashMap;

/**
 * Tells which requests may have run without {@code NewRequestId}. A standby process can send such a copy before the process that
 * generated the id sends its own, which is then a repeat and no collision. Indexes are those of this site's log.
 */
final class UnannouncedRequests {
    private final Long2LongHashMap lastIndexesByAccountId = new Long2LongHashMap(-1);

    /** Earlier requests ran under another leader, and the log does not say which of them were announced. */
    private long firstObservedIndex = Long.MAX_VALUE;

    void recordRequest(int accountId, long firstEventIndex, boolean announced) {
        firstObservedIndex = Math.min(firstObservedIndex, firstEventIndex);
        if (!announced) {
            lastIndexesByAccountId.put(accountId, firstEventIndex);
        }
    }

    boolean mayContainRequest(int accountId, long firstEventIndex) {
        return firstEventIndex < firstObservedIndex || firstEventIndex <= lastIndexesByAccountId.get(accountId);
    }

    void clear() {
        lastIndexesByAccountId.clear();
        firstObservedIndex = Long.MAX_VALUE;
    }
}
