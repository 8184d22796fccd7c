package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.StreamPositionsEncoder;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One session's progress through the events of each shard. A stream is <em>starting</em> until the leader has named its
 * start, then <em>replaying</em> while it waits for replay pages and ignores live events, and <em>live</em> once it has
 * had every event up to the later of its delivered positions and the feed's cursor.
 *
 * <p>A session is out of the processor's cache when its next message comes, so each object on the way to a field costs
 * a cache miss. This is therefore the superclass of {@link Session}, and a stream is one bit of each mask and two rows
 * of one array. See journal/measurements/gateway-cost.md.
 */
abstract class ReportStreams {
    /**
     * The row that a report touches: the delivered position of each origin, and the account's highest request id in the
     * shard.
     */
    private static final int ROW_LENGTH = Protocol.MAX_SITE_COUNT + 1;

    private static final int HIGHEST_REQUEST_ID = Protocol.MAX_SITE_COUNT;

    // The second row of each stream, which follows the first rows of all streams.
    private static final int ANNOUNCED_EVENT_COUNT = 0;
    private static final int REPLAY_DEADLINE_NANOS = 1;
    private static final int DEFERRED_LAST_PAGE_COUNT = 2;

    private static final long[] NO_ROWS = {};

    private long[] rows = NO_ROWS;
    private long selectedShardMask = -1;
    private long startingShardMask;
    private long liveShardMask;

    /** The shards whose current subscription keeps the highest request id up to date. It does so during a pause too. */
    private long highestIdShardMask;

    /** The starting streams that are too late to start at the present, and ask for the session's start timestamp. */
    private long timestampStartShardMask;

    private long lastConfirmedPosition;
    private byte lastConfirmedShardId;
    private boolean subscribed;

    /** The ids of the held refusals that the feed has not shown since, or null if no refusal has been held. */
    private @Nullable Int2ObjectHashMap<NavigableSet<Long>> watchedRequestIdsByShard;

    /** Null until a shard refuses a mass cancel of the session. */
    private @Nullable Int2ObjectHashMap<RefusedMassCancels> refusedMassCancelsByShard;

    final void createStreams(int shardCount) {
        rows = new long[2 * ROW_LENGTH * shardCount];
        for (int shardId = 0; shardId < shardCount; shardId++) {
            rows[getSecondRow(shardId) + REPLAY_DEADLINE_NANOS] = Loop.NO_DEADLINE;
        }
        startingShardMask = -1;
        subscribed = true;
    }

    final boolean isSubscribed() {
        return subscribed;
    }

    final void selectShards(long shardMask) {
        selectedShardMask = shardMask;
    }

    final boolean hasShard(int shardId) {
        return Protocol.hasShard(selectedShardMask, shardId);
    }

    /** The stream of a shard that is not selected is not starting, because nothing waits for it. */
    final boolean isStreamStarting(int shardId) {
        return Protocol.hasShard(startingShardMask & selectedShardMask, shardId);
    }

    final boolean isStreamReplaying(int shardId) {
        return !Protocol.hasShard(startingShardMask | liveShardMask, shardId);
    }

    final boolean isStreamLive(int shardId) {
        return Protocol.hasShard(liveShardMask, shardId);
    }

    final void setStreamReplaying(int shardId) {
        startingShardMask &= ~(1L << shardId);
        liveShardMask &= ~(1L << shardId);
        timestampStartShardMask &= ~(1L << shardId);
    }

    /** The stream must be replaying. */
    final void setStreamLive(int shardId) {
        liveShardMask |= 1L << shardId;
        highestIdShardMask |= 1L << shardId;
        rows[getSecondRow(shardId) + REPLAY_DEADLINE_NANOS] = Loop.NO_DEADLINE;
        rows[getSecondRow(shardId) + DEFERRED_LAST_PAGE_COUNT] = 0;
    }

    final boolean startsAtTimestamp(int shardId) {
        return Protocol.hasShard(timestampStartShardMask, shardId);
    }

    final void requireTimestampStart(int shardId) {
        timestampStartShardMask |= 1L << shardId;
    }

    /** No report up to this position is sent. After a move between sites it may be ahead of this site. */
    final long getDeliveredPosition(int shardId, int origin) {
        return rows[shardId * ROW_LENGTH + origin];
    }

    final void setDeliveredPosition(int shardId, int origin, long position) {
        rows[shardId * ROW_LENGTH + origin] = position;
    }

    final Cursor copyDeliveredCursor(int shardId) {
        return Cursor.of(origin -> getDeliveredPosition(shardId, origin));
    }

    /** Returns {@link Cursor#countEvents} of the delivered positions. */
    final long countDeliveredEvents(int shardId) {
        long eventCount = 0;
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            eventCount += LogPosition.getIndex(getDeliveredPosition(shardId, origin));
        }
        return eventCount;
    }

    final void advanceDeliveredCursor(int shardId, Cursor cursor) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            setDeliveredPosition(shardId, origin, Math.max(getDeliveredPosition(shardId, origin), cursor.get(origin)));
        }
    }

    final boolean hasUnannouncedPosition(int shardId) {
        return countDeliveredEvents(shardId) > rows[getSecondRow(shardId) + ANNOUNCED_EVENT_COUNT];
    }

    /** Tells the client how far the streams of {@code shardMask} are complete, so that its next replay starts there. */
    final void writePositions(FrameWriter output, StreamPositionsEncoder encoder, long shardMask) {
        StreamPositionsEncoder.CursorsEncoder cursors =
                output.beginFrame(encoder).cursorsCount(Long.bitCount(shardMask));
        for (long remainingMask = shardMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            int shardId = Long.numberOfTrailingZeros(remainingMask);
            int row = shardId * ROW_LENGTH;
            cursors.next().shard((short) shardId).putCursor(rows[row], rows[row + 1], rows[row + 2]);
            rows[getSecondRow(shardId) + ANNOUNCED_EVENT_COUNT] = countDeliveredEvents(shardId);
        }
        output.endFrame(encoder);
    }

    /** Returns whether the session's orders are refused, so that a replay that they outrun can finish. */
    final boolean isReplayOverdue(int shardId, long nowNanos) {
        return !isStreamLive(shardId) && nowNanos >= rows[getSecondRow(shardId) + REPLAY_DEADLINE_NANOS];
    }

    final void lowerReplayDeadline(int shardId, long deadlineNanos) {
        int index = getSecondRow(shardId) + REPLAY_DEADLINE_NANOS;
        rows[index] = Math.min(rows[index], deadlineNanos);
    }

    /**
     * Counts a page that could have made the stream live but was too large, and returns the count of the current
     * replay.
     */
    final long incrementDeferredLastPageCount(int shardId) {
        return ++rows[getSecondRow(shardId) + DEFERRED_LAST_PAGE_COUNT];
    }

    /**
     * Records a confirmed position of this site's log, and returns false if the previous call had the same arguments.
     */
    final boolean recordConfirmation(int shardId, long position) {
        boolean isNew = shardId != lastConfirmedShardId || position != lastConfirmedPosition;
        lastConfirmedShardId = (byte) shardId;
        lastConfirmedPosition = position;
        return isNew;
    }

    final boolean hasHighestRequestId(int shardId) {
        return Protocol.hasShard(highestIdShardMask, shardId);
    }

    final void invalidateHighestRequestId(int shardId) {
        highestIdShardMask &= ~(1L << shardId);
    }

    /** Records that any id up to {@code requestId} may have run. */
    final void recordHighestRequestId(int shardId, long requestId) {
        raiseHighestRequestId(shardId, requestId);
        NavigableSet<Long> watchedIds = findWatchedRequestIds(shardId);
        if (watchedIds != null) {
            watchedIds.headSet(requestId, /* inclusive= */ true).clear();
        }
    }

    final void recordEventRequestId(int shardId, long requestId) {
        raiseHighestRequestId(shardId, requestId);
        NavigableSet<Long> watchedIds = findWatchedRequestIds(shardId);
        if (watchedIds != null && !watchedIds.isEmpty()) {
            watchedIds.remove(requestId);
        }
    }

    /** @param requestId an id for which {@link #checkEarlierCopy} returns {@code NONE} */
    final void watchRequestId(int shardId, long requestId) {
        if (watchedRequestIdsByShard == null) {
            watchedRequestIdsByShard = new Int2ObjectHashMap<>();
        }
        watchedRequestIdsByShard.computeIfAbsent(shardId, _ -> new TreeSet<>()).add(requestId);
    }

    /**
     * Ends the watch of {@code requestId}, and returns what the feed has shown of it. Events with higher ids do not
     * count.
     */
    final EarlierCopy unwatchRequestId(int shardId, long requestId) {
        NavigableSet<Long> watchedIds = findWatchedRequestIds(shardId);
        return watchedIds != null && watchedIds.remove(requestId) && hasHighestRequestId(shardId)
                ? EarlierCopy.NONE
                : EarlierCopy.NOT_CHECKED;
    }

    /**
     * Returns what the events that this gateway has received show of an earlier copy of the request {@code requestId}.
     */
    final EarlierCopy checkEarlierCopy(int shardId, long requestId) {
        return hasHighestRequestId(shardId) && requestId > rows[shardId * ROW_LENGTH + HIGHEST_REQUEST_ID]
                ? EarlierCopy.NONE
                : EarlierCopy.NOT_CHECKED;
    }

    final @Nullable RefusedMassCancels findRefusedMassCancels(int shardId) {
        return refusedMassCancelsByShard == null ? null : refusedMassCancelsByShard.get(shardId);
    }

    final RefusedMassCancels getOrCreateRefusedMassCancels(int shardId) {
        if (refusedMassCancelsByShard == null) {
            refusedMassCancelsByShard = new Int2ObjectHashMap<>();
        }
        return refusedMassCancelsByShard.computeIfAbsent(shardId, _ -> new RefusedMassCancels());
    }

    private void raiseHighestRequestId(int shardId, long requestId) {
        int index = shardId * ROW_LENGTH + HIGHEST_REQUEST_ID;
        rows[index] = Math.max(rows[index], requestId);
    }

    private @Nullable NavigableSet<Long> findWatchedRequestIds(int shardId) {
        return watchedRequestIdsByShard == null ? null : watchedRequestIdsByShard.get(shardId);
    }

    private int getSecondRow(int shardId) {
        return rows.length / 2 + shardId * ROW_LENGTH;
    }
}
