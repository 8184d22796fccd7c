package dev.mulberry.client.session;

import org.agrona.collections.LongHashSet;

/** The request ids that this process has generated, and of which it has sent no copy that can run. Thread-safe. */
public final class UnsentIds {
    /** An application need not send an id, so older ones are dropped, a generation at a time. */
    private static final int GENERATION_SIZE = 65_536;

    private LongHashSet newerIds = new LongHashSet();
    private LongHashSet olderIds = new LongHashSet();

    public synchronized void addId(long requestId) {
        if (newerIds.size() == GENERATION_SIZE) {
            olderIds = newerIds;
            newerIds = new LongHashSet();
        }
        newerIds.add(requestId);
    }

    synchronized boolean containsId(long requestId) {
        return newerIds.contains(requestId) || olderIds.contains(requestId);
    }

    /** Returns whether {@code requestId} was present. */
    synchronized boolean removeId(long requestId) {
        return newerIds.remove(requestId) || olderIds.remove(requestId);
    }
}
