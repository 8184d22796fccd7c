package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a gateway knows this site to have committed in one shard. Every later leader has at least as much. */
final class ShardProgress {
    /** How long a request or query waits for its cursor, and a request for a leader. */
    static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    static final Rejection NOT_CAUGHT_UP =
            new Rejection(Reason.NOT_CAUGHT_UP, "this site has not yet received every event up to the cursor");
    static final Rejection HISTORY_LOST =
            new Rejection(Reason.HISTORY_LOST, "the cursor is beyond the cut-off of a retired site");

    private static final long[] NO_CUTOFFS = {};

    private final Cursor cursor = new Cursor();
    /**
     * By incarnation and origin, the last position of a closed log. Usually the shared empty array, which is in the
     * processor's cache.
     */
    private long[] cutoffs = NO_CUTOFFS;

    private final int shardId;
    private int unreachableSiteMask;

    ShardProgress(int shardId) {
        this.shardId = shardId;
    }

    /** Returns the mutable cursor of the feed. */
    Cursor getCursor() {
        return cursor;
    }

    /** Returns one bit for each site that the shard's leader did not reach at its last batch. */
    int getUnreachableSiteMask() {
        return unreachableSiteMask;
    }

    void setUnreachableSiteMask(int siteMask) {
        unreachableSiteMask = siteMask;
    }

    /** Returns whether the log was not yet known to be closed. */
    boolean addClosedLog(int origin, long lastPosition) {
        int slot = getCutoffSlot(origin, lastPosition);
        int oldLength = cutoffs.length;
        if (slot >= oldLength) {
            cutoffs = Arrays.copyOf(cutoffs, slot + 1);
            Arrays.fill(cutoffs, oldLength, cutoffs.length, Long.MAX_VALUE);
        }
        boolean isNew = cutoffs[slot] != lastPosition;
        cutoffs[slot] = lastPosition;
        return isNew;
    }

    /** Returns {@code position}, or the cut-off of its incarnation if the event there was lost with its site. */
    long clampToCutoff(int origin, long position) {
        int slot = getCutoffSlot(origin, position);
        return slot < cutoffs.length ? Math.min(position, cutoffs[slot]) : position;
    }

    /** Returns why a read should stop waiting for {@code clientCursor}, or null. */
    @Nullable
    Rejection checkWait(Cursor clientCursor, long waitedNanos) {
        if (isLost(clientCursor)) {
            return HISTORY_LOST;
        }
        return waitedNanos >= WAIT_TIMEOUT_NANOS && !cursor.covers(clientCursor) ? NOT_CAUGHT_UP : null;
    }

    /** Tells the session each cut-off that its cursor has passed. A read can pass one without any report. */
    void sendPassedCutoffs(Session session, Cursor clientCursor) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            sendPassedCutoffs(session, origin, clientCursor.get(origin));
        }
    }

    /**
     * Tells the session, oldest first, the cut-off of each incarnation that has void events up to {@code position}. A
     * restore ends all incarnations since its backup at one index, although the session may know a later cut-off.
     */
    void sendPassedCutoffs(Session session, int origin, long position) {
        long lastPosition = clampToCutoff(origin, position);
        if (lastPosition == position) {
            return;
        }
        for (int incarnation = 0; incarnation <= LogPosition.getIncarnation(position); incarnation++) {
            long cutoff = LogPosition.pack(incarnation, LogPosition.getIndex(lastPosition));
            if (cutoffs[getCutoffSlot(origin, cutoff)] == cutoff) {
                session.sendLogClosed(shardId, origin, cutoff);
            }
        }
    }

    boolean isLost(Cursor clientCursor) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            if (clampToCutoff(origin, clientCursor.get(origin)) != clientCursor.get(origin)) {
                return true;
            }
        }
        return false;
    }

    private static int getCutoffSlot(int origin, long position) {
        return LogPosition.getIncarnation(position) * Protocol.MAX_SITE_COUNT + origin;
    }
}
