package dev.mulberry.client.session;

import org.agrona.collections.LongHashSet;

/** A set of request ids in bounded memory. It drops the oldest ids, one generation at a time. */
final class RecentIdSet {
    private static final int GENERATION_SIZE = 65_536;

    private LongHashSet newerIds = new LongHashSet();
    private LongHashSet olderIds = new LongHashSet();

    /** An empty set reads no other object. */
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void addId(long requestId) {
        if (newerIds.size() == GENERATION_SIZE) {
            olderIds = newerIds;
            newerIds = new LongHashSet();
        }
        newerIds.add(requestId);
        size = newerIds.size() + olderIds.size();
    }

    boolean containsId(long requestId) {
        return size > 0 && (newerIds.contains(requestId) || olderIds.contains(requestId));
    }

    boolean removeId(long requestId) {
        boolean removed = size > 0 && (newerIds.remove(requestId) || olderIds.remove(requestId));
        size -= removed ? 1 : 0;
        return removed;
    }
}
