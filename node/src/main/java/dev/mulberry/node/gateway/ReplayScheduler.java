package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.codec.ReplayRequestEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Groups the streams of one shard that need a replay page, so that one scan of history serves many sessions.
 *
 * <p>A page starts at the oldest cursor of its group. Only streams that lag by a similar amount share a page, and
 * groups take turns, so a session that replays a whole day does not delay those that missed a second.
 */
final class ReplayScheduler {
    private static final int MAX_OUTSTANDING_PAGE_COUNT = 2;
    private static final int MAX_GROUP_SIZE = 2048;

    /** All streams that lag by fewer events than this belong to one group. */
    private static final long SHORT_LAG_EVENT_COUNT = 1 << 16;

    private static final int STARTING_GROUP = -1;

    /** Streams whose start timestamps fall into one such interval start together, at the earliest. */
    private static final long START_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ArrayDeque<ReportStream> waitingStreams = new ArrayDeque<>();
    private final Long2ObjectHashMap<List<ReportStream>> groupsByReplayId = new Long2ObjectHashMap<>();
    private final Cursor feedCursor;
    private long nextReplayId;

    ReplayScheduler(Cursor feedCursor) {
        this.feedCursor = feedCursor;
    }

    void addStream(ReportStream stream) {
        waitingStreams.add(stream);
    }

    /** Releases closed sessions, which would accumulate while the shard has no leader. */
    void removeClosedStreams() {
        waitingStreams.removeIf(stream -> stream.session.isClosed());
    }

    boolean isIdle() {
        return waitingStreams.isEmpty() && groupsByReplayId.isEmpty();
    }

    /** Returns the streams that asked for the page and still have room for it. The caller adds those that need more. */
    List<ReportStream> takeGroup(long replayId) {
        List<ReportStream> writableStreams = new ArrayList<>();
        for (ReportStream stream :
                Objects.requireNonNullElse(groupsByReplayId.remove(replayId), List.<ReportStream>of())) {
            (stream.session.acceptsReports() ? writableStreams : waitingStreams).add(stream);
        }
        return writableStreams;
    }

    void clear() {
        waitingStreams.clear();
        groupsByReplayId.clear();
    }

    void writeRequests(BatchWriter batch) {
        while (!waitingStreams.isEmpty() && groupsByReplayId.size() < MAX_OUTSTANDING_PAGE_COUNT) {
            List<ReportStream> group = takeNextGroup();
            if (group.isEmpty()) {
                return;
            }
            groupsByReplayId.put(nextReplayId, group);
            writeRequest(batch, nextReplayId++, group);
        }
    }

    private List<ReportStream> takeNextGroup() {
        List<ReportStream> group = new ArrayList<>();
        for (int remainingCount = waitingStreams.size(); remainingCount > 0; remainingCount--) {
            ReportStream stream = waitingStreams.remove();
            stream.startsAtTimestamp =
                    stream.state == ReportStream.State.STARTING && !stream.session.mayStartAtPresent();
            if (stream.session.acceptsReports()
                    && group.size() < MAX_GROUP_SIZE
                    && (group.isEmpty() || getGroupKey(stream) == getGroupKey(group.getFirst()))) {
                group.add(stream);
            } else if (!stream.session.isClosed()) {
                waitingStreams.add(stream);
            }
        }
        return group;
    }

    /** Returns the stream's lag on a logarithmic scale. Streams without any, which only lost their leader, are a group of their own. */
    private long getGroupKey(ReportStream stream) {
        if (stream.startsAtTimestamp) {
            return STARTING_GROUP - 1 - stream.session.getStartTimestamp() / START_INTERVAL_NANOS;
        }
        long lagEventCount = Math.max(0, feedCursor.countEvents() - stream.delivered.countEvents());
        return stream.state == ReportStream.State.STARTING
                ? STARTING_GROUP
                : Long.signum(lagEventCount) + Long.highestOneBit(lagEventCount / SHORT_LAG_EVENT_COUNT);
    }

    private static long findEarliestStart(List<ReportStream> group) {
        return group.stream()
                .mapToLong(stream -> stream.session.getStartTimestamp())
                .min()
                .orElseThrow();
    }

    private void writeRequest(BatchWriter batch, long replayId, List<ReportStream> group) {
        ReplayRequestEncoder request = batch.beginMessage(new ReplayRequestEncoder())
                .replayId(replayId)
                .fromPresent(BatchWriter.encodeFlag(group.getFirst().state == ReportStream.State.STARTING))
                .startTimestamp(group.getFirst().startsAtTimestamp ? findEarliestStart(group) : 0);
        ReplayRequestEncoder.StreamsEncoder streams = request.streamsCount(group.size());
        for (ReportStream stream : group) {
            Cursor after = stream.delivered;
            streams.next()
                    .accountId(stream.session.getReportAccountId())
                    .putAfter(after.get(0), after.get(1), after.get(2));
        }
        batch.endMessage(request);
    }
}
