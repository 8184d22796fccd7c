package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.Arrays;

/**
 * Tells sessions when a second site holds their fills in one shard.
 *
 * <p>Live fills arrive in log order, so they wait in a queue, and an advance of the confirmed position touches only the
 * sessions that it concerns. Other fills (replayed, repeated, from another site, or beyond the queue's capacity during
 * a partition) take one entry per session in {@link UnorderedFills}.
 */
final class Confirmations {
    private static final int QUEUE_CAPACITY = 32 * 1024;

    private final Cursor confirmed = new Cursor();
    private final FillQueue queuedFills = new FillQueue();
    private final UnorderedFills[] unorderedFillsByOrigin = new UnorderedFills[Protocol.MAX_SITE_COUNT];
    private final ConfirmationEncoder encoder;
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
        encoder = context.getCodecs().confirmation;
        site = context.getNode().getSite();
        hasSecondSite = context.getNode().getTopology().getSiteCount() > 1;
        queueCapacity = context.scaleSize(QUEUE_CAPACITY, 8);
        Arrays.setAll(
                unorderedFillsByOrigin,
                origin -> new UnorderedFills((session, position) -> sendConfirmation(session, origin, position)));
    }

    /** Records a fill of this site's log that was just reported. */
    void addLocalFill(Session session, long position) {
        if (hasSecondSite
                && position >= lastQueuedPosition
                && position > confirmed.get(site)
                && queuedFills.getSize() < queueCapacity) {
            queuedFills.addFill(session, position);
            lastQueuedPosition = position;
        } else if (hasSecondSite && position > confirmed.get(site)) {
            awaitConfirmation(session, site, position);
        } else {
            addUnorderedFills(session, site, position);
        }
    }

    /** Records that the session may hold unconfirmed fills anywhere up to {@code position}. */
    void addUnorderedFills(Session session, int origin, long position) {
        if (!hasSecondSite) {
            return;
        }
        sendConfirmation(session, origin, Math.min(position, confirmed.get(origin)));
        awaitConfirmation(session, origin, position);
    }

    /** Forgets the fills beyond the end of a closed log, and returns whether the session had any. */
    boolean removeLostFills(Session session, int origin, ShardProgress progress) {
        long position = unorderedFillsByOrigin[origin].getNewestPosition(session);
        long survivingPosition = progress.clampToCutoff(origin, position);
        if (survivingPosition != position) {
            unorderedFillsByOrigin[origin].setNewestPosition(session, survivingPosition);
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
        long position = confirmed.get(site);
        while (queuedFills.getOldestPosition() <= position && queuedFills.getSize() > 0) {
            Session session = queuedFills.removeOldest();
            if (session.recordConfirmation(shardId, position)) {
                sendConfirmation(session, site, position);
            }
        }
    }

    /** Releases closed sessions, which a long partition would otherwise keep in memory. Amortized constant time. */
    void onSessionClosed(Session session) {
        for (int origin = 0; (unorderedOriginMask >> origin) != 0; origin++) {
            unorderedFillsByOrigin[origin].removeSession(session);
        }
        if (++closedSessionCount * 32L >= queuedFills.getSize()) {
            closedSessionCount = 0;
            queuedFills.removeClosedSessions();
        }
    }

    private void awaitConfirmation(Session session, int origin, long position) {
        UnorderedFills fills = unorderedFillsByOrigin[origin];
        if (position > confirmed.get(origin) && position > fills.getNewestPosition(session)) {
            fills.setNewestPosition(session, position);
            unorderedOriginMask |= 1 << origin;
        }
    }

    private void sendConfirmation(Session session, int origin, long position) {
        if (position != LogPosition.START) {
            FrameWriter output = session.getDeferredOutput();
            output.endFrame(output.beginFrame(encoder)
                    .shard(shardId)
                    .origin((short) origin)
                    .position(position));
        }
    }
}
