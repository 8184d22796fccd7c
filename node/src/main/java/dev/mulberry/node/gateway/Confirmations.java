package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.collections.LongArrayQueue;

/**
 * Tells sessions when a second site holds their fills in one shard.
 *
 * <p>Live fills arrive in log order, so they wait in a queue, and an advance of the confirmed position touches only the
 * sessions that it concerns. Other fills (replayed, repeated, from another site, or beyond the queue's capacity during
 * a partition) take one entry per session in {@link UnorderedFills}.
 */
final class Confirmations {
    private static final int QUEUE_CAPACITY = 32 * 1024;

    private final LongArrayQueue queuedPositions = new LongArrayQueue();
    private final ArrayDeque<ReportStream> queuedStreams = new ArrayDeque<>();
    private final UnorderedFills[] unorderedFillsByOrigin = new UnorderedFills[Protocol.MAX_SITE_COUNT];
    private final Cursor confirmed = new Cursor();
    private final ConfirmationEncoder encoder = new ConfirmationEncoder();
    private final short shardId;
    private final int site;
    private final boolean hasSecondSite;
    private final int queueCapacity;
    private long lastQueuedPosition;
    private int closedSessionCount;

    /** One bit for each origin that may have unordered fills, so that an ordinary batch touches none of them. */
    private int unorderedOriginMask;

    Confirmations(GatewayContext context, int shardId) {
        this.shardId = (short) shardId;
        site = context.getNode().getSite();
        hasSecondSite = context.getNode().getTopology().getSiteCount() > 1;
        queueCapacity = context.scaleSize(QUEUE_CAPACITY, 8);
        Arrays.setAll(
                unorderedFillsByOrigin,
                origin -> new UnorderedFills((stream, position) -> sendConfirmation(stream, origin, position)));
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
        } else if (hasSecondSite && position > confirmed.get(site)) {
            awaitConfirmation(stream, site, position);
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
        awaitConfirmation(stream, origin, position);
    }

    /** Forgets the fills beyond the end of a closed log, and returns whether the session had any. */
    boolean removeLostFills(ReportStream stream, int origin, ShardProgress progress) {
        long position = unorderedFillsByOrigin[origin].getNewestPosition(stream);
        long survivingPosition = progress.clampToCutoff(origin, position);
        if (survivingPosition != position) {
            unorderedFillsByOrigin[origin].setNewestPosition(stream, survivingPosition);
        }
        return survivingPosition != position;
    }

    /** Takes the confirmed position of this site's log. Another site's events are confirmed by being here. */
    void advancePosition(long localConfirmedPosition, Cursor feedCursor, long nowNanos) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            long position = origin == site ? localConfirmedPosition : feedCursor.get(origin);
            confirmed.set(origin, Math.max(position, confirmed.get(origin)));
            if ((unorderedOriginMask & (1 << origin)) != 0) {
                unorderedFillsByOrigin[origin].confirmThrough(confirmed.get(origin), nowNanos);
                unorderedOriginMask &= unorderedFillsByOrigin[origin].isEmpty() ? ~(1 << origin) : -1;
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
        for (UnorderedFills fills : unorderedFillsByOrigin) {
            fills.removeStream(closedStream);
        }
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

    private void awaitConfirmation(ReportStream stream, int origin, long position) {
        UnorderedFills fills = unorderedFillsByOrigin[origin];
        if (position > confirmed.get(origin) && position > fills.getNewestPosition(stream)) {
            fills.setNewestPosition(stream, position);
            unorderedOriginMask |= 1 << origin;
        }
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
