package dev.mulberry.node.feed;

import org.agrona.collections.LongArrayList;

/**
 * The newest subscription id of each gateway loop that a leader has served, including those of processes that have
 * since restarted. A delayed first batch must not reopen its subscription, or a command that was refused would run
 * after all.
 */
final class UsedSubscriptionIds {
    /** Each loop counts up from a random id, so ids this close belong to one loop of one process. */
    private static final long ID_RANGE = 1L << 32;

    /** Four restarts of every loop of the largest site. */
    private static final int CAPACITY = 1024;

    /** In the order of their use. */
    private final LongArrayList newestIds = new LongArrayList();

    /** Returns whether the loop that used {@code earlierId} has used {@code id} after it. */
    static boolean isSuccessor(long id, long earlierId) {
        return id - earlierId > 0 && id - earlierId < ID_RANGE;
    }

    /** Records {@code id}, unless its loop has already used it or a later one. */
    boolean tryUseId(long id) {
        for (int index = newestIds.size() - 1; index >= 0; index--) {
            long distance = id - newestIds.getLong(index);
            if (distance > -ID_RANGE && distance <= 0) {
                return false;
            }
            if (isSuccessor(id, newestIds.getLong(index))) {
                newestIds.removeAt(index);
            }
        }
        if (newestIds.size() == CAPACITY) {
            newestIds.removeAt(0);
        }
        newestIds.addLong(id);
        return true;
    }
}
