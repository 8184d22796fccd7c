package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.codec.ReplayRequestEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Groups the streams of one shard that need a replay page, so that one scan of history serves many sessions.
 *
 * <p>A page starts at the oldest cursor of its group. Only streams that lag by a similar amount share a page, and
 * groups take turns, so a session that replays a whole day does not delay those that missed a second. A group whose
 * page is unavailable is halved, so that a cursor among missing events holds up no later one.
 */
final class ReplayScheduler {
    private static final int MAX_OUTSTANDING_PAGE_COUNT = 2;
    private static final int MAX_GROUP_SIZE = 2048;
    /** Includes the handling of the stream's highest request id, and so spaces the pages of a failover. */
    private static final int ROWS_PER_STREAM = 4;

    /** All streams that lag by fewer events than this belong to one group. */
    private static final long SHORT_LAG_EVENT_COUNT = 1 << 16;

    private static final int STARTING_GROUP = -1;

    /** Streams whose start timestamps fall into one such interval start together, at the earliest. */
    private static final long START_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final GatewayContext context;
    private final int shardId;
    private final Cursor feedCursor;
    private final ArrayDeque<Session> waitingSessions = new ArrayDeque<>();
    private final Long2ObjectHashMap<List<Session>> groupsByReplayId = new Long2ObjectHashMap<>();

    /** The group keys of the streams whose last page was unavailable. They exceed the key of any lag. */
    private final Map<Session, Long> splitKeysBySession = new HashMap<>();

    private long nextSplitKey = 1L << 62;
    private long nextReplayId;

    ReplayScheduler(GatewayContext context, int shardId, Cursor feedCursor) {
        this.context = context;
        this.shardId = shardId;
        this.feedCursor = feedCursor;
    }

    void addStream(Session session) {
        waitingSessions.add(session);
        context.setShardReplaying(shardId, true);
    }

    /** Releases closed sessions, which would accumulate while the shard has no leader. */
    void removeClosedStreams() {
        waitingSessions.removeIf(Session::isClosed);
        splitKeysBySession.keySet().removeIf(Session::isClosed);
        updateReplayingFlag();
    }

    boolean canRequestPage() {
        return !waitingSessions.isEmpty() && groupsByReplayId.size() < MAX_OUTSTANDING_PAGE_COUNT;
    }

    boolean hasGroup(long replayId) {
        return groupsByReplayId.containsKey(replayId);
    }

    /** Returns the sessions that asked for the page, or none if {@code replayId} is unknown. */
    List<Session> getGroup(long replayId) {
        return Objects.requireNonNullElseGet(groupsByReplayId.get(replayId), ArrayList::new);
    }

    /** Moves the sessions that have no room for more of their page from {@code group} to the waiting ones. */
    void removeBlockedStreams(List<Session> group) {
        group.removeIf(session -> !hasRoomForPage(session) && waitingSessions.add(session));
    }

    /** Ends a page. The caller adds the streams that need more. */
    void removeGroup(long replayId, boolean isUnavailable) {
        List<Session> group = getGroup(replayId);
        if (isUnavailable) {
            group.sort(Comparator.comparingLong(session -> session.countDeliveredEvents(shardId)));
            for (int index = 0; index < group.size(); index++) {
                splitKeysBySession.put(group.get(index), nextSplitKey + (2 * index < group.size() ? 0 : 1));
            }
            nextSplitKey += 2;
        } else if (!splitKeysBySession.isEmpty()) {
            group.forEach(splitKeysBySession::remove);
        }
        groupsByReplayId.remove(replayId);
        updateReplayingFlag();
    }

    void clear() {
        waitingSessions.clear();
        groupsByReplayId.clear();
        splitKeysBySession.clear();
        updateReplayingFlag();
    }

    /** Asks for the pages that may be outstanding, and gets the batch from {@code batchSource} only if there is one. */
    void writeRequests(Supplier<BatchWriter> batchSource) {
        while (canRequestPage()) {
            List<Session> group = takeNextGroup();
            context.getBackgroundScheduler().spendRows(waitingSessions.size() + (long) ROWS_PER_STREAM * group.size());
            if (group.isEmpty()) {
                break;
            }
            groupsByReplayId.put(nextReplayId, group);
            writeRequest(batchSource.get(), nextReplayId++, group);
        }
        updateReplayingFlag();
    }

    /** The page that starts a stream has no reports, and the session's cancels and queries wait for it. */
    private boolean hasRoomForPage(Session session) {
        return session.acceptsReports() || (session.isStreamStarting(shardId) && !session.isClosed());
    }

    private void updateReplayingFlag() {
        context.setShardReplaying(shardId, !waitingSessions.isEmpty() || !groupsByReplayId.isEmpty());
    }

    private List<Session> takeNextGroup() {
        List<Session> group = new ArrayList<>();
        long groupKey = 0;
        for (int remainingCount = waitingSessions.size(); remainingCount > 0; remainingCount--) {
            Session session = waitingSessions.remove();
            if (session.isStreamStarting(shardId) && !session.mayStartAtPresent()) {
                session.requireTimestampStart(shardId);
            }
            long key = getGroupKey(session);
            if (hasRoomForPage(session) && group.size() < MAX_GROUP_SIZE && (group.isEmpty() || key == groupKey)) {
                groupKey = key;
                group.add(session);
            } else if (!session.isClosed()) {
                waitingSessions.add(session);
            }
        }
        return group;
    }

    /**
     * Returns the stream's lag on a logarithmic scale. Streams without any, which only lost their leader, are a group
     * of their own.
     */
    private long getGroupKey(Session session) {
        if (session.startsAtTimestamp(shardId)) {
            return STARTING_GROUP - 1 - session.getStartTimestamp() / START_INTERVAL_NANOS;
        }
        if (session.isStreamStarting(shardId)) {
            return STARTING_GROUP;
        }

        if (!splitKeysBySession.isEmpty() && splitKeysBySession.containsKey(session)) {
            return splitKeysBySession.get(session);
        }
        long lagEventCount = Math.max(0, feedCursor.countEvents() - session.countDeliveredEvents(shardId));
        return Long.signum(lagEventCount) + Long.highestOneBit(lagEventCount / SHORT_LAG_EVENT_COUNT);
    }

    private static long findEarliestStart(List<Session> group) {
        return group.stream().mapToLong(Session::getStartTimestamp).min().orElseThrow();
    }

    private void writeRequest(BatchWriter batch, long replayId, List<Session> group) {
        ReplayRequestEncoder request = batch.beginMessage(new ReplayRequestEncoder())
                .replayId(replayId)
                .fromPresent(BatchWriter.encodeFlag(group.getFirst().isStreamStarting(shardId)))
                .startTimestamp(group.getFirst().startsAtTimestamp(shardId) ? findEarliestStart(group) : 0);
        ReplayRequestEncoder.StreamsEncoder streams = request.streamsCount(group.size());
        for (Session session : group) {

            streams.next()
                    .accountId(session.getReportAccountId())
                    .putAfter(
                            session.getDeliveredPosition(shardId, 0),
                            session.getDeliveredPosition(shardId, 1),
                            session.getDeliveredPosition(shardId, 2));
        }
        batch.endMessage(request);
    }
}
