package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.LongArrayQueue;

/**
 * Tells sessions when a second site holds their fills in one shard.
 *
 * <p>Live fills arrive in log order, so they wait in a queue, and an advance of the confirmed position touches only the
 * sessions that it concerns. Other fills (replayed, repeated, from another site, or beyond the queue's capacity during
 * a partition) take one entry per session, which hears of every advance until its newest fill is confirmed.
 */
final class Confirmations {
    private static final int QUEUE_CAPACITY = 32 * 1024;

    private final LongArrayQueue queuedPositions = new LongArrayQueue();
    private final ArrayDeque<ReportStream> queuedStreams = new ArrayDeque<>();
    private final Map<ReportStream, Cursor> unorderedFills = new LinkedHashMap<>();
    private final Cursor confirmed = new Cursor();
    private final ConfirmationEncoder encoder = new ConfirmationEncoder();
    private final short shardId;
    private final int site;
    private final boolean hasSecondSite;
    private final int queueCapacity;
    private long lastQueuedPosition;
    private int closedSessionCount;

    Confirmations(GatewayContext context, int shardId) {
        this.shardId = (short) shardId;
        site = context.getNode().getSite();
        hasSecondSite = context.getNode().getTopology().getSiteCount() > 1;
        queueCapacity = context.scaleSize(QUEUE_CAPACITY, 8);
    }

    /** Records a fill of this site's log that was just reported. */
    void addLocalFill(ReportStream stream, long position) {
        if (hasSecondSite
                && position >= lastQueuedPosition
                && position > confirmed.get(site)
                && queuedStreams.size() < queueCapacity) {
            queuedPositions.addLong(position);
            queuedStreams.add(stream);
            lastQueuedPosition = position;
        } else {
            addUnorderedFills(stream, site, position);
        }
    }

    /** Records that the session may hold unconfirmed fills anywhere up to {@code position}. */
    void addUnorderedFills(ReportStream stream, int origin, long position) {
        if (!hasSecondSite) {
            return;
        }
        sendConfirmation(stream, origin, Math.min(position, confirmed.get(origin)));
        if (position > confirmed.get(origin)) {
            Cursor newest = unorderedFills.computeIfAbsent(stream, _ -> new Cursor());
            newest.set(origin, Math.max(position, newest.get(origin)));
        }
    }

    /** Forgets the fills beyond the end of a closed log, and returns whether the session had any. */
    boolean removeLostFills(ReportStream stream, int origin, ShardProgress progress) {
        Cursor newest = unorderedFills.get(stream);
        if (newest == null) {
            return false;
        }
        long position = newest.get(origin);
        return newest.set(origin, progress.clampToCutoff(origin, position)).get(origin) != position;
    }

    /** Takes the confirmed position of this site's log. Another site's events are confirmed by being here. */
    void advancePosition(long localConfirmedPosition, Cursor feedCursor) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            long position = origin == site ? localConfirmedPosition : feedCursor.get(origin);
            long previousPosition = confirmed.get(origin);
            confirmed.set(origin, Math.max(position, previousPosition));
            if (position > previousPosition && !unorderedFills.isEmpty()) {
                confirmUnorderedFills(origin, previousPosition);
            }
        }
        while (!queuedPositions.isEmpty() && queuedPositions.peekLong() <= confirmed.get(site)) {
            ReportStream stream = queuedStreams.remove();
            if (queuedPositions.pollLong() > stream.confirmedPosition) {
                stream.confirmedPosition = confirmed.get(site);
                sendConfirmation(stream, site, stream.confirmedPosition);
            }
        }
    }

    /** Releases closed sessions, which a long partition would otherwise keep in memory. Amortized constant time. */
    void onSessionClosed(ReportStream closedStream) {
        unorderedFills.remove(closedStream);
        if (++closedSessionCount * 32L < queuedStreams.size()) {
            return;
        }
        closedSessionCount = 0;
        for (int remainingCount = queuedStreams.size(); remainingCount > 0; remainingCount--) {
            ReportStream stream = queuedStreams.remove();
            long position = queuedPositions.pollLong();
            if (!stream.session.isClosed()) {
                queuedStreams.add(stream);
                queuedPositions.addLong(position);
            }
        }
    }

    private void confirmUnorderedFills(int origin, long previousPosition) {
        unorderedFills.forEach((stream, newest) -> {
            if (newest.get(origin) > previousPosition) {
                sendConfirmation(stream, origin, Math.min(newest.get(origin), confirmed.get(origin)));
            }
        });
        unorderedFills.values().removeIf(confirmed::covers);
    }

    private void sendConfirmation(ReportStream stream, int origin, long position) {
        if (position != LogPosition.START) {
            FrameWriter output = stream.session.getDeferredOutput();
            output.endFrame(output.beginFrame(encoder)
                    .shard(shardId)
                    .origin((short) origin)
                    .position(position));
        }
    }
}
