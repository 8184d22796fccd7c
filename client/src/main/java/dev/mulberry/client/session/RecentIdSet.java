package dev.mulberry.client.session;

import org.agrona.collections.LongHashSet;

/** A set of request ids in bounded memory. It drops the oldest ids, one generation at a time. */
final class RecentIdSet {
    private static final int GENERATION_SIZE = 65_536;

    private LongHashSet newerIds = new LongHashSet();
    private LongHashSet olderIds = new LongHashSet();

    void addId(long requestId) {
        if (newerIds.size() == GENERATION_SIZE) {
            olderIds = newerIds;
            newerIds = new LongHashSet();
        }
        newerIds.add(requestId);
    }

    boolean containsId(long requestId) {
        return newerIds.contains(requestId) || olderIds.contains(requestId);
    }

    boolean removeId(long requestId) {
        return newerIds.remove(requestId) || olderIds.remove(requestId);
    }
}
