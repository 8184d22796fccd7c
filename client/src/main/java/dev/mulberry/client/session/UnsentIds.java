package dev.mulberry.client.session;

/** The request ids that this process has generated, and of which it has sent no copy that can run. Thread-safe. */
public final class UnsentIds {
    private static final long NO_ID = Long.MIN_VALUE;

    /** The latest unsent id. Most ids are sent before the next is generated, and never enter {@link #unsentIds}. */
    private long latestId = NO_ID;

    private final RecentIdSet unsentIds = new RecentIdSet();
    private final RecentIdSet resentIds = new RecentIdSet();

    /** The range of the generated ids, which keeps an application's own counter out of {@link #resentIds}. */
    private long lowestId = Long.MAX_VALUE;

    private long highestId;

    public synchronized void addId(long requestId) {
        if (requestId <= highestId) {
            unsentIds.removeId(requestId);
        }
        lowestId = Math.min(lowestId, requestId);
        highestId = Math.max(highestId, requestId);
        if (latestId != NO_ID && latestId != requestId) {
            unsentIds.addId(latestId);
        }
        latestId = requestId;
    }

    synchronized boolean containsId(long requestId) {
        return isLatest(requestId) || unsentIds.containsId(requestId);
    }

    /** Records that a session sends {@code requestId}, and returns whether it was unsent. */
    synchronized boolean removeId(long requestId) {
        if (isLatest(requestId)) {
            latestId = NO_ID;
            return true;
        }
        boolean wasUnsent = unsentIds.removeId(requestId);
        if (!wasUnsent && requestId >= lowestId && requestId <= highestId) {
            resentIds.addId(requestId);
        }
        return wasUnsent;
    }

    /** Returns whether a session of this process has sent a second copy of the generated {@code requestId}. */
    synchronized boolean isResent(long requestId) {
        return resentIds.containsId(requestId);
    }

    private boolean isLatest(long requestId) {
        return requestId == latestId && latestId != NO_ID;
    }
}
