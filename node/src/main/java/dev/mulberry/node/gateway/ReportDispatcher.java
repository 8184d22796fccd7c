package dev.mulberry.node.gateway;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.feed.codec.LiveEventDecoder;
import dev.mulberry.node.feed.codec.ReplayPageDecoder;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.StreamPositionsEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Turns one shard's live and replayed events into each session's execution reports, without gap or repeat. */
final class ReportDispatcher {
    private static final long REPLAY_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final UnsafeBuffer eventBytes = new UnsafeBuffer();
    private final Event event = new Event();
    private final StreamPositionsEncoder positionsEncoder = new StreamPositionsEncoder();
    private final GatewayContext context;
    private final int shardId;
    private final int site;
    private final ShardProgress progress;
    private final ReportWriter reportWriter;
    private final ReplayScheduler replays;
    private final Confirmations confirmations;
    private final SubscriberTable subscribers;

    ReportDispatcher(GatewayContext context, int shardId, ShardProgress progress) {
        this.context = context;
        this.shardId = shardId;
        this.progress = progress;
        site = context.getNode().getSite();
        reportWriter = new ReportWriter(shardId, false);
        replays = new ReplayScheduler(progress.getCursor());
        confirmations = new Confirmations(context, shardId);
        subscribers = context.getSubscribers();
    }

    ReplayScheduler getReplays() {
        return replays;
    }

    Confirmations getConfirmations() {
        return confirmations;
    }

    /** Starts a stream. {@code unconfirmed} holds the client's newest unconfirmed fill of each origin. */
    void addStream(ReportStream stream, Cursor unconfirmed) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            long deliveredPosition = progress.clampToCutoff(origin, stream.delivered.get(origin));
            long fillPosition = progress.clampToCutoff(origin, unconfirmed.get(origin));
            if (fillPosition != unconfirmed.get(origin)) {
                stream.session.sendLogClosed(shardId, origin, fillPosition);
            } else if (deliveredPosition != stream.delivered.get(origin)) {
                stream.session.sendLogClosed(shardId, origin, deliveredPosition);
            }
            stream.delivered.set(origin, deliveredPosition);
            confirmations.addUnorderedFills(stream, origin, fillPosition);
        }
        replays.addStream(stream);
    }

    /** Makes a stream continue from history, at the last event that the feed brought. */
    void pauseStream(ReportStream stream) {
        if (stream.state == ReportStream.State.LIVE) {
            stream.delivered.advanceTo(progress.getCursor());
            stream.state = ReportStream.State.REPLAYING;
        }
        if (stream.session.hasShard(shardId)) {
            replays.addStream(stream);
        }
    }

    /** Tells the session how far its stream is complete, so that its next replay starts there. */
    void sendPositionIfAdvanced(ReportStream stream) {
        if (stream.state == ReportStream.State.LIVE) {
            stream.delivered.advanceTo(progress.getCursor());
        }
        if (stream.delivered.countEvents() > stream.announcedEventCount) {
            sendPosition(stream);
        }
    }

    void onLiveEvent(LiveEventDecoder item, BatchReader reader) {
        int origin = item.origin();
        long position = item.position();
        decodeEvent(reader);
        if (origin == site && event.getType() == EventType.FILL) {
            context.getFillTimer().onLocalFill(event.getAccountId(), event.getRequestId(), position);
        }
        dispatchEvent(origin, position, null);
        progress.getCursor().set(origin, position);
    }

    void onReplayPage(ReplayPageDecoder page, BatchReader reader) {
        List<ReportStream> group = replays.takeGroup(page.replayId());
        Cursor next = Cursor.of(page::next);
        Reason failure = Reason.get(page.reason());
        boolean live = page.live() != 0;
        ReplayPageDecoder.EventsDecoder events = page.events();
        MessageBounds.checkRowLength(events.actingBlockLength(), ReplayPageDecoder.EventsDecoder.sbeBlockLength());
        Set<ReportStream> recipients = events.count() == 0 ? Set.of() : new HashSet<>(group);
        for (ReplayPageDecoder.EventsDecoder item : events) {
            decodeEvent(reader);
            dispatchEvent(item.origin(), item.position(), recipients);
        }
        for (ReportStream stream : group) {
            if (failure == Reason.NONE && !isLateStart(stream)) {
                completePage(stream, next, live);
            } else if (failure == Reason.HISTORY_EXPIRED && !stream.delivered.covers(next)) {
                stream.session.logOut(
                        failure, "the reports after the cursor of shard " + shardId + " have been archived");
            } else {
                replays.addStream(stream);
            }
        }
    }

    /** Records the highest id that the leader has of the account. */
    void recordRequestId(int accountId, long requestId) {
        for (Session session : getAccountSessions(accountId)) {
            session.getStream(shardId).recordHighestRequestId(requestId);
        }
    }

    void onLogClosed(ReportStream stream, int origin, long lastPosition) {
        long position = stream.delivered.get(origin);
        stream.delivered.set(origin, progress.clampToCutoff(origin, position));
        if (confirmations.removeLostFills(stream, origin, progress) || stream.delivered.get(origin) != position) {
            stream.session.sendLogClosed(shardId, origin, lastPosition);
        }
    }

    private Session[] getAccountSessions(int accountId) {
        MessageBounds.checkField("accountId", accountId, 0, EngineSettings.MAX_ID);
        return subscribers.getSessions(accountId);
    }

    /** Returns whether the leader has named the present too late. The stream then asks again, for its start timestamp. */
    private static boolean isLateStart(ReportStream stream) {
        return stream.state == ReportStream.State.STARTING
                && !stream.startsAtTimestamp
                && !stream.session.mayStartAtPresent();
    }

    private void completePage(ReportStream stream, Cursor next, boolean live) {
        stream.delivered.advanceTo(next);
        if (stream.state == ReportStream.State.STARTING) {
            sendPosition(stream);
            stream.state = ReportStream.State.REPLAYING;
        }
        if (live) {
            stream.state = ReportStream.State.LIVE;
            stream.hasHighestRequestId = true;
            stream.replayDeadlineNanos = Loop.NO_DEADLINE;
        } else {
            stream.replayDeadlineNanos =
                    Math.min(stream.replayDeadlineNanos, context.getNowNanos() + REPLAY_GRACE_NANOS);
            replays.addStream(stream);
        }
    }

    private void decodeEvent(BatchReader reader) {
        reader.wrapNextBytes(eventBytes);
        if (!EventCodec.decode(eventBytes, 0, eventBytes.capacity(), event)) {
            throw new MalformedFrameException("malformed event of " + eventBytes.capacity() + " bytes");
        }
    }

    /** @param replayGroup the streams that a replayed event is for, or null for a live event */
    private void dispatchEvent(int origin, long position, @Nullable Set<ReportStream> replayGroup) {
        if (event.getAccountId() == Event.NO_ID) {
            return;
        }
        for (Session session : getAccountSessions(event.getAccountId())) {
            session.getStream(shardId).recordEventRequestId(event.getRequestId());
        }
        dispatchToAccount(event.getAccountId(), origin, position, replayGroup);
        if (event.getPostingAccountId() != Event.NO_ID) {
            dispatchToAccount(event.getPostingAccountId(), origin, position, replayGroup);
        }
        dispatchToAccount(ReportWriter.ALL_ACCOUNTS, origin, position, replayGroup);
    }

    private void dispatchToAccount(int accountId, int origin, long position, @Nullable Set<ReportStream> replayGroup) {
        for (Session session : subscribers.getSessions(accountId)) {
            ReportStream stream = session.getStream(shardId);
            boolean recipient =
                    replayGroup == null ? stream.state == ReportStream.State.LIVE : replayGroup.contains(stream);
            if (!recipient || position <= stream.delivered.get(origin)) {
                continue;
            }
            if (replayGroup == null && !session.acceptsReports()) {
                context.getCounter("gateway_stream_pauses").increment();
                pauseStream(stream);
                continue;
            }
            stream.delivered.set(origin, position);
            boolean fill = event.getType() == EventType.FILL;
            FrameWriter output = selectOutput(session, origin, fill);
            reportWriter.writeReports(output, session.getReportAccountId(), origin, position, event);
            ReportWriter.writeCancelEnded(output, session.getReportAccountId(), event);
            if (fill && origin == site) {
                confirmations.addLocalFill(stream, position);
            }
        }
    }

    private FrameWriter selectOutput(Session session, int origin, boolean fill) {
        if (!fill) {
            // A command is pending until after its events, so without one this report is no first answer.
            return session.isDealer() && session.getPendingCommandCount() == 0
                    ? session.getDeferredOutput()
                    : session.getOutput();
        }
        if (origin != site) {
            return session.getDeferredOutput();
        }
        return session.getReportAccountId() == event.getAccountId() ? session.getOutput() : session.getPacedOutput();
    }

    private void sendPosition(ReportStream stream) {
        Cursor cursor = stream.delivered;
        stream.announcedEventCount = cursor.countEvents();
        FrameWriter output = stream.session.getOutput();
        StreamPositionsEncoder positions = output.beginFrame(positionsEncoder);
        positions.cursorsCount(1).next().shard((short) shardId).putCursor(cursor.get(0), cursor.get(1), cursor.get(2));
        output.endFrame(positions);
    }
}
