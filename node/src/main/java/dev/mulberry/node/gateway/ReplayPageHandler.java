package dev.mulberry.node.gateway;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.codec.ReplayPageDecoder;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Reason;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Delivers one shard's replay pages to the streams that asked for them. A small page is delivered at once. A larger one
 * is copied, and delivered by background jobs, so that the live events behind it do not wait.
 *
 * <p>The streams of such a page miss those live events. So even the last page of a replay leaves them replaying, and
 * they ask for another, which is smaller.
 */
final class ReplayPageHandler {
    /** The most events of a page that is delivered at once, and of one job. */
    static final int SLICE_EVENT_COUNT = 256;

    /** A replay on a saturated loop may never get a small last page, so a large one is then delivered at once. */
    private static final int MAX_DEFERRED_LAST_PAGE_COUNT = 6;

    private static final long REPLAY_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final GatewayContext context;
    private final int shardId;
    private final ReportDispatcher reports;
    private final ReplayScheduler replays;
    private final Consumer<MalformedFrameException> failureHandler;
    private final int sliceEventCount;

    /** @param failureHandler takes the exception of a page that a job finds to be malformed */
    ReplayPageHandler(
            GatewayContext context,
            int shardId,
            ReportDispatcher reports,
            Consumer<MalformedFrameException> failureHandler) {
        this.context = context;
        this.shardId = shardId;
        this.reports = reports;
        this.failureHandler = failureHandler;
        replays = reports.getReplays();
        sliceEventCount = context.scaleSize(SLICE_EVENT_COUNT, 64);
    }

    /**
     * Handles the page at which {@code reader} is, and moves past it.
     *
     * @param isRecovering whether the subscription is new, so that a page of many sessions holds up all of the shard's
     *     answers
     */
    void onReplayPage(BatchReader reader, boolean isRecovering) {
        Delivery delivery = new Delivery(reader);
        if (delivery.events.count() <= sliceEventCount
                || (isRecovering && delivery.group.size() > 1)
                || (delivery.isLast && !tryDeferLastPage(delivery.group))) {
            delivery.deliverEvents(Integer.MAX_VALUE);
            delivery.completePage(delivery.isLast);
            return;
        }
        // Skipping and copying an event costs about a quarter of a row.
        context.getBackgroundScheduler().spendRows(delivery.events.count() / 4);
        delivery.page.sbeSkip();
        DirectBuffer bytes = reader.copyMessage();
        BatchReader copyReader = new BatchReader();
        copyReader.openBatch(bytes, 0, bytes.capacity());
        new Delivery(copyReader).addJob();
    }

    private boolean tryDeferLastPage(List<Session> group) {
        long maxCount = 0;
        for (Session session : group) {
            maxCount = Math.max(maxCount, session.incrementDeferredLastPageCount(shardId));
        }
        return maxCount <= MAX_DEFERRED_LAST_PAGE_COUNT;
    }

    /**
     * Returns whether the leader has named the present too late. The stream then asks again, for its start timestamp.
     */
    private boolean isLateStart(Session session) {
        return session.isStreamStarting(shardId) && !session.startsAtTimestamp(shardId) && !session.mayStartAtPresent();
    }

    private void advanceStream(Session session, Cursor next, boolean live) {
        session.advanceDeliveredCursor(shardId, next);
        if (session.isStreamStarting(shardId)) {
            session.writePositions(session.getOutput(), context.getCodecs().streamPositions, 1L << shardId);
            session.setStreamReplaying(shardId);
        }
        if (live) {
            session.setStreamLive(shardId);
        } else {
            session.lowerReplayDeadline(shardId, context.getNowNanos() + REPLAY_GRACE_NANOS);
            replays.addStream(session);
        }
    }

    /** One page, and the streams that still have room for it. */
    private final class Delivery {
        final BatchReader reader;
        final ReplayPageDecoder page;
        final ReplayPageDecoder.EventsDecoder events;
        final List<Session> group;
        final long replayId;
        final boolean isLast;

        Delivery(BatchReader reader) {
            this.reader = reader;
            page = reader.decode(new ReplayPageDecoder());
            replayId = page.replayId();
            isLast = page.live() != 0;
            events = page.events();
            MessageBounds.checkRowLength(events.actingBlockLength(), ReplayPageDecoder.EventsDecoder.sbeBlockLength());
            group = replays.getGroup(replayId);
        }

        void addJob() {
            if (group.isEmpty()) {
                completePage(/* live= */ false);
            } else {
                context.getBackgroundScheduler().addJob(group.getFirst().getReportAccountId(), this::runJob);
            }
        }

        void deliverEvents(int maxEventCount) {
            replays.removeBlockedStreams(group);
            Set<Session> recipients = events.hasNext() ? new HashSet<>(group) : Set.of();
            int eventCount = 0;
            for (; eventCount < maxEventCount && events.hasNext(); eventCount++) {
                events.next();
                reports.onReplayedEvent(events.origin(), events.position(), reader, recipients);
            }
            context.getBackgroundScheduler().spendRows((long) WorkBudget.ROWS_PER_EVENT * eventCount + group.size());
        }

        void completePage(boolean live) {
            Cursor next = Cursor.of(page::next);
            Reason failure = Reason.get(page.reason());
            replays.removeGroup(replayId, failure == Reason.UNAVAILABLE);
            for (Session session : group) {
                if (failure == Reason.NONE && !isLateStart(session)) {
                    advanceStream(session, next, live);
                } else if (failure == Reason.HISTORY_EXPIRED
                        && !session.copyDeliveredCursor(shardId).covers(next)) {
                    session.logOut(failure, "the reports after the cursor of shard " + shardId + " have been archived");
                } else {
                    replays.addStream(session);
                }
            }
            context.requestChannelPoll(shardId);
        }

        private void runJob() {
            // A new subscription has requeued the streams.
            if (!replays.hasGroup(replayId)) {
                return;
            }
            try {
                deliverEvents(sliceEventCount);
            } catch (MalformedFrameException e) {
                failureHandler.accept(e);
                return;
            }
            if (events.hasNext()) {
                addJob();
            } else {
                completePage(/* live= */ false);
            }
        }
    }
}
