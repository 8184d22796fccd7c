package dev.mulberry.node.gateway;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.feed.codec.LiveEventDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Turns one shard's live and replayed events into each session's execution reports, without gap or repeat. */
final class ReportDispatcher {
    private final GatewayContext context;
    private final int shardId;
    private final int site;
    private final ShardProgress progress;
    private final ReportWriter reportWriter;
    private final Confirmations confirmations;
    private final ReplayScheduler replays;
    private final SubscriberTable subscribers;
    private final Event event;

    ReportDispatcher(GatewayContext context, int shardId, ShardProgress progress) {
        this.context = context;
        this.shardId = shardId;
        this.progress = progress;
        site = context.getNode().getSite();
        reportWriter = new ReportWriter(shardId, false);
        confirmations = new Confirmations(context, shardId);
        replays = new ReplayScheduler(context, shardId, progress.getCursor());
        subscribers = context.getSubscribers();
        event = context.getCodecs().event;
    }

    ReplayScheduler getReplays() {
        return replays;
    }

    Confirmations getConfirmations() {
        return confirmations;
    }

    /** Starts a stream. {@code unconfirmed} holds the client's newest unconfirmed fill of each origin. */
    void addStream(Session session, Cursor unconfirmed) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            long claimedPosition = session.getDeliveredPosition(shardId, origin);
            long fillPosition = unconfirmed.get(origin);
            progress.sendPassedCutoffs(session, origin, Math.min(fillPosition, claimedPosition));
            progress.sendPassedCutoffs(session, origin, Math.max(fillPosition, claimedPosition));
            session.setDeliveredPosition(shardId, origin, progress.clampToCutoff(origin, claimedPosition));
            confirmations.addUnorderedFills(session, origin, progress.clampToCutoff(origin, fillPosition));
        }
        if (session.isStreamStarting(shardId) && session.mayStartAtPresent()) {
            // If the stream starts late, the log cannot tell when the site got the imports that it did not acknowledge.
            session.advanceDeliveredCursor(shardId, progress.getCursor());
        }
        replays.addStream(session);
    }

    /** Makes a stream continue from history, at the last event that the feed brought. */
    void pauseStream(Session session) {
        if (session.isStreamLive(shardId)) {
            session.advanceDeliveredCursor(shardId, progress.getCursor());
            session.setStreamReplaying(shardId);
        }
        if (session.hasShard(shardId)) {
            replays.addStream(session);
        }
    }

    /** Moves a live stream to the feed's cursor, and returns whether the session has yet to be told of its position. */
    boolean advancePosition(Session session) {
        if (session.isStreamLive(shardId)) {
            session.advanceDeliveredCursor(shardId, progress.getCursor());
        }
        return !session.isStreamStarting(shardId) && session.hasUnannouncedPosition(shardId);
    }

    void onLiveEvent(LiveEventDecoder item, BatchReader reader) {
        int origin = item.origin();
        long position = item.position();
        dispatchEvent(origin, position, reader, null);
        if (origin == site && event.getType() == EventType.FILL) {
            context.getFillTimer().onLocalFill(event.getAccountId(), event.getRequestId(), position);
        }
        progress.getCursor().set(origin, position);
    }

    /** Delivers the event that is the next field of {@code reader}. */
    void onReplayedEvent(int origin, long position, BatchReader reader, Set<Session> recipients) {
        dispatchEvent(origin, position, reader, recipients);
    }

    /** Records the highest id that the leader has of the account. */
    void recordRequestId(int accountId, long requestId) {
        for (Session session = findFirstSession(accountId); session != null; session = session.nextSubscriber) {
            session.recordHighestRequestId(shardId, requestId);
        }
    }

    void onLogClosed(Session session, int origin, long lastPosition) {
        long position = session.getDeliveredPosition(shardId, origin);
        long survivingPosition = progress.clampToCutoff(origin, position);
        session.setDeliveredPosition(shardId, origin, survivingPosition);
        if (confirmations.removeLostFills(session, origin, progress) || survivingPosition != position) {
            progress.sendPassedCutoffs(session, origin, lastPosition + 1);
        }
    }

    private @Nullable Session findFirstSession(int accountId) {
        return subscribers.findFirstSession(MessageBounds.checkField("accountId", accountId, 0, EngineSettings.MAX_ID));
    }

    /** @param replayGroup the sessions that a replayed event is for, or null for a live event */
    private void dispatchEvent(int origin, long position, BatchReader reader, @Nullable Set<Session> replayGroup) {
        MessageBounds.checkField("origin", origin, 0, Protocol.MAX_SITE_COUNT - 1);
        UnsafeBuffer eventBytes = context.getCodecs().eventBytes;
        reader.wrapNextBytes(eventBytes);
        if (!EventCodec.decode(eventBytes, 0, eventBytes.capacity(), event)) {
            throw new MalformedFrameException("malformed event of " + eventBytes.capacity() + " bytes");
        }
        if (event.getAccountId() == Event.NO_ID) {
            return;
        }
        Session firstSession = findFirstSession(event.getAccountId());
        int dealerId = event.getPostingAccountId();
        Session firstDealerSession = dealerId == Event.NO_ID ? null : subscribers.findFirstSession(dealerId);
        for (Session session = firstSession; session != null; session = session.nextSubscriber) {
            session.recordEventRequestId(shardId, event.getRequestId());
            dispatchToSession(session, origin, position, replayGroup);
        }
        dispatchToSessions(firstDealerSession, origin, position, replayGroup);
        dispatchToSessions(subscribers.findFirstSession(ReportWriter.ALL_ACCOUNTS), origin, position, replayGroup);
    }

    private void dispatchToSessions(
            @Nullable Session firstSession, int origin, long position, @Nullable Set<Session> replayGroup) {
        for (Session session = firstSession; session != null; session = session.nextSubscriber) {
            dispatchToSession(session, origin, position, replayGroup);
        }
    }

    private void dispatchToSession(Session session, int origin, long position, @Nullable Set<Session> replayGroup) {
        boolean recipient = replayGroup == null ? session.isStreamLive(shardId) : replayGroup.contains(session);
        if (!recipient || position <= session.getDeliveredPosition(shardId, origin)) {
            return;
        }
        if (replayGroup == null && !session.acceptsReports()) {
            context.getCounter("gateway_stream_pauses").increment();
            pauseStream(session);
            return;
        }
        session.setDeliveredPosition(shardId, origin, position);
        boolean fill = event.getType() == EventType.FILL;
        FrameWriter output = selectOutput(session, origin, fill);
        reportWriter.writeReports(
                output,
                session.getReportAccountId(),
                origin,
                position,
                event,
                context.getNode().getReferenceData().getFirms());
        ReportWriter.writeCancelEnded(output, session.getReportAccountId(), event);
        if (event.getType() == EventType.FILL_BUSTED) {
            reportWriter.writeBust(output, session.getReportAccountId(), origin, position, event);
        }
        if (fill && origin == site) {
            confirmations.addLocalFill(session, position);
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
}
