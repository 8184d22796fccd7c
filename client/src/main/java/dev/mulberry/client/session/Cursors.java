package dev.mulberry.client.session;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.SubscribeReportsEncoder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's three positions in each origin log.
 *
 * <ul>
 *   <li><em>Delivered</em>: the report stream is complete up to here. It also advances over other accounts' events.
 *   <li><em>Seen</em>: the newest event that the application has observed. Requests carry this one, so a site needs to
 *       hold only what the client could know about.
 *   <li><em>Unconfirmed</em>: the newest fill that no second site is known to hold, or {@link LogPosition#START}.
 * </ul>
 */
final class Cursors {
    private static final int DELIVERED = 0;
    private static final int SEEN = 1;
    private static final int UNCONFIRMED = 2;
    private static final int KIND_COUNT = 3;

    static final int POSITION_COUNT = Protocol.MAX_SHARD_COUNT * Protocol.MAX_SITE_COUNT * KIND_COUNT;

    /**
     * One bit per shard whose delivered positions are known. The stream of any other shard starts at
     * {@link #startTimestamp}.
     */
    private long startedShardMask;

    /**
     * The reference time of the first subscription while a stream has yet to start, or {@link Protocol#NO_TIMESTAMP}.
     */
    private long startTimestamp;

    private final long[] positions;

    /** The fills of which a drop copy has had the first report and not the second. */
    private final Set<EventId> incompleteEvents;

    /** False only if {@link #incompleteEvents} is empty, so that other sessions' reports do not read it. */
    private boolean mayHaveIncompleteEvents;

    private final List<WithheldBust> withheldBusts;

    /** False only if {@link #withheldBusts} is empty, so that a confirmation does not read it. */
    private boolean mayHaveWithheldBusts;

    Cursors(
            long startedShardMask,
            long startTimestamp,
            long[] positions,
            List<EventId> incompleteEvents,
            List<WithheldBust> withheldBusts) {
        this.withheldBusts = new ArrayList<>(withheldBusts);
        this.mayHaveWithheldBusts = !withheldBusts.isEmpty();
        this.startTimestamp = startTimestamp;
        this.incompleteEvents = new LinkedHashSet<>(incompleteEvents);
        this.mayHaveIncompleteEvents = !incompleteEvents.isEmpty();
        this.startedShardMask = startedShardMask;
        this.positions = positions;
    }

    ResumeToken createToken(long coveredShardMask) {
        return new ResumeToken(
                coveredShardMask,
                startedShardMask,
                startTimestamp,
                positions,
                List.copyOf(incompleteEvents),
                List.copyOf(withheldBusts));
    }

    List<Object> listPrefetchedObjects() {
        return List.of(this, positions);
    }

    long getStartTimestamp() {
        return startTimestamp;
    }

    void setStartTimestamp(long timestamp) {
        startTimestamp = timestamp;
    }

    boolean isStarted(int shard) {
        return Protocol.hasShard(startedShardMask, shard);
    }

    boolean areAllStarted(long shardMask) {
        return (shardMask & ~startedShardMask) == 0;
    }

    long getDelivered(int shard, int origin) {
        return positions[getSlot(shard, origin, DELIVERED)];
    }

    boolean isDelivered(int shard, int origin, long position) {
        return position <= getDelivered(shard, origin);
    }

    void advanceDelivered(int shard, int origin, long position) {
        startedShardMask |= 1L << shard;
        advanceSlot(getSlot(shard, origin, DELIVERED), position);
    }

    void rewindDeliveredBefore(EventId eventId) {
        int slot = getSlot(eventId.shard(), eventId.origin(), DELIVERED);
        positions[slot] = Math.min(positions[slot], eventId.position() - 1);
        incompleteEvents.removeIf(
                incomplete -> incomplete.shard() == eventId.shard() && incomplete.origin() == eventId.origin());
    }

    /** Records the first of an event's two reports, and returns false if it was delivered before. */
    boolean beginEvent(EventId eventId) {
        mayHaveIncompleteEvents = true;
        return incompleteEvents.add(eventId);
    }

    /** Records the last report of an event. */
    void completeEvent(int shard, int origin, long position) {
        if (mayHaveIncompleteEvents) {
            incompleteEvents.remove(new EventId(shard, origin, position));
            mayHaveIncompleteEvents = !incompleteEvents.isEmpty();
        }
        advanceDelivered(shard, origin, position);
    }

    long getSeen(int shard, int origin) {
        return positions[getSlot(shard, origin, SEEN)];
    }

    void advanceSeen(int shard, int origin, long position) {
        advanceSlot(getSlot(shard, origin, SEEN), position);
    }

    void clearSeen() {
        for (int slot = SEEN; slot < POSITION_COUNT; slot += KIND_COUNT) {
            positions[slot] = LogPosition.START;
        }
    }

    void addUnconfirmed(int shard, int origin, long position) {
        advanceSlot(getSlot(shard, origin, UNCONFIRMED), position);
    }

    void confirmThrough(int shard, int origin, long position) {
        int slot = getSlot(shard, origin, UNCONFIRMED);
        if (positions[slot] <= position) {
            positions[slot] = LogPosition.START;
        }
        if (mayHaveWithheldBusts) {
            withheldBusts.removeIf(withheld -> !withheld.isDue()
                    && withheld.reportedId().shard() == shard
                    && withheld.reportedId().origin() == origin
                    && withheld.reportedId().position() <= position);
            mayHaveWithheldBusts = !withheldBusts.isEmpty();
        }
    }

    void withholdBust(WithheldBust withheld) {
        withheldBusts.add(withheld);
        mayHaveWithheldBusts = true;
        // The venue confirms only fills by itself. The next subscription asks for the confirmation that ends the wait.
        EventId reportedId = withheld.reportedId();
        addUnconfirmed(reportedId.shard(), reportedId.origin(), reportedId.position());
    }

    /** Removes and returns a bust whose reported counterpart is lost. */
    @Nullable
    FillBust takeDueBust() {
        Optional<WithheldBust> due =
                withheldBusts.stream().filter(WithheldBust::isDue).findFirst();
        due.ifPresent(withheldBusts::remove);
        return due.map(WithheldBust::bust).orElse(null);
    }

    static boolean isLost(EventId eventId, EventId lastSurvivor) {
        return eventId.shard() == lastSurvivor.shard()
                && eventId.origin() == lastSurvivor.origin()
                && eventId.position() > lastSurvivor.position()
                && LogPosition.getIncarnation(eventId.position())
                        == LogPosition.getIncarnation(lastSurvivor.position());
    }

    /** Forgets the positions of a retired incarnation that lie beyond {@code lastSurvivor}. */
    void truncateLog(EventId lastSurvivor) {
        incompleteEvents.removeIf(eventId -> isLost(eventId, lastSurvivor));
        withheldBusts.removeIf(withheld -> isLost(withheld.bust().eventId(), lastSurvivor));
        withheldBusts.replaceAll(withheld -> isLost(withheld.reportedId(), lastSurvivor)
                ? new WithheldBust(withheld.bust().eventId(), withheld.bust())
                : withheld);
        long lastPosition = lastSurvivor.position();
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            int slot = getSlot(lastSurvivor.shard(), lastSurvivor.origin(), kind);
            if (LogPosition.getIncarnation(positions[slot]) == LogPosition.getIncarnation(lastPosition)) {
                positions[slot] = Math.min(positions[slot], lastPosition);
            }
        }
    }

    void encodeSubscription(SubscribeReportsEncoder encoder, int shardCount) {
        encoder.startTimestamp(startTimestamp);
        SubscribeReportsEncoder.CursorsEncoder cursors = encoder.cursorsCount(shardCount);
        for (int shard = 0; shard < shardCount; shard++) {
            if (isStarted(shard)) {
                cursors.next().shard((short) shard);
                for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                    cursors.cursor(origin, positions[getSlot(shard, origin, DELIVERED)]);
                }
            }
        }
        cursors.resetCountToIndex();

        SubscribeReportsEncoder.UnconfirmedEncoder unconfirmed =
                encoder.unconfirmedCount(shardCount * Protocol.MAX_SITE_COUNT);
        for (int shard = 0; shard < shardCount; shard++) {
            for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                long position = positions[getSlot(shard, origin, UNCONFIRMED)];
                if (position != LogPosition.START) {
                    unconfirmed
                            .next()
                            .shard((short) shard)
                            .origin((short) origin)
                            .position(position);
                }
            }
        }
        unconfirmed.resetCountToIndex();
    }

    private void advanceSlot(int slot, long position) {
        positions[slot] = Math.max(positions[slot], position);
    }

    private static int getSlot(int shard, int origin, int kind) {
        return (shard * Protocol.MAX_SITE_COUNT + Objects.checkIndex(origin, Protocol.MAX_SITE_COUNT)) * KIND_COUNT
                + kind;
    }
}
