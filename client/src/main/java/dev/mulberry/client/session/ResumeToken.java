package dev.mulberry.client.session;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Everything a session has received, as one immutable value. Store {@link #toString} together with the reports that it
 * covers, and a later process continues without a gap or a repeat.
 */
public final class ResumeToken {
    static final long ALL_SHARDS = -1;

    /** The coverage of a token that no session has produced, and that therefore suits any. */
    private static final long UNBOUND = 0;

    /** Starts each shard's stream at the first logon, also if the shard is down then. */
    public static final ResumeToken PRESENT =
            new ResumeToken(UNBOUND, 0, Protocol.NO_TIMESTAMP, new long[Cursors.POSITION_COUNT], List.of(), List.of());

    /** Replays the account's whole history first. */
    public static final ResumeToken BEGINNING = new ResumeToken(
            UNBOUND, -1L, Protocol.NO_TIMESTAMP, new long[Cursors.POSITION_COUNT], List.of(), List.of());

    private static final String VERSION_1_PREFIX = "v1.";
    /** Version 2 appends the incomplete events. A token without any keeps version 1, which earlier libraries read. */
    private static final String VERSION_2_PREFIX = "v2.";

    /** Version 3 is the withheld busts, each ended by a dot, and then a token of version 1 or 2. */
    private static final String VERSION_3_PREFIX = "v3.";

    private static final int ENCODED_BYTES = (1 + Cursors.POSITION_COUNT) * Long.BYTES;
    private static final int EVENT_ID_BYTES = 2 + Long.BYTES;

    /** Appended, with the covered shards in hexadecimal, to the token of a session that has a {@link LeaderRoute}. */
    private static final String COVERAGE_SEPARATOR = ":";

    /** Appended last, with the time of the first logon in hexadecimal, while a stream has yet to start. */
    private static final String START_SEPARATOR = "@";

    private final long coveredShardMask;
    private final long startedShardMask;
    private final long startTimestamp;
    private final long[] positions;
    private final List<EventId> incompleteEvents;
    private final List<WithheldBust> withheldBusts;

    ResumeToken(
            long coveredShardMask,
            long startedShardMask,
            long startTimestamp,
            long[] positions,
            List<EventId> incompleteEvents,
            List<WithheldBust> withheldBusts) {
        this.withheldBusts = withheldBusts;
        this.startTimestamp = startTimestamp;
        this.coveredShardMask = coveredShardMask;
        this.startedShardMask = startedShardMask;
        this.positions = positions.clone();
        this.incompleteEvents = incompleteEvents;
    }

    /** Reads the result of {@link #toString}. */
    public static ResumeToken parse(String text) {
        if (!text.startsWith(VERSION_3_PREFIX)) {
            return parseCursors(text, List.of());
        }
        List<String> fields = List.of(text.split("\\.", -1));
        int cursorsIndex = Math.max(1, fields.size() - 2);
        return parseCursors(
                String.join(".", fields.subList(cursorsIndex, fields.size())),
                fields.subList(1, cursorsIndex).stream()
                        .map(WithheldBust::parseText)
                        .toList());
    }

    private static ResumeToken parseCursors(String text, List<WithheldBust> withheldBusts) {
        boolean hasIncompleteEvents = text.startsWith(VERSION_2_PREFIX);
        if (!hasIncompleteEvents && !text.startsWith(VERSION_1_PREFIX)) {
            throw new IllegalArgumentException(
                    "resume token starts with neither '" + VERSION_1_PREFIX + "' nor '" + VERSION_2_PREFIX + "'");
        }
        String[] sections = text.substring(VERSION_1_PREFIX.length()).strip().split(START_SEPARATOR, 2);
        long startTimestamp = sections.length == 1 ? Protocol.NO_TIMESTAMP : Long.parseUnsignedLong(sections[1], 16);
        String[] parts = sections[0].split(COVERAGE_SEPARATOR, 2);
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(parts[0]));
        int expectedBytes = ENCODED_BYTES + (hasIncompleteEvents ? 1 : 0);
        int eventCount = hasIncompleteEvents && bytes.remaining() >= expectedBytes
                ? Byte.toUnsignedInt(bytes.get(ENCODED_BYTES))
                : 0;
        expectedBytes += eventCount * EVENT_ID_BYTES;
        if (bytes.remaining() != expectedBytes) {
            throw new IllegalArgumentException(
                    "resume token has " + bytes.remaining() + " bytes, expected " + expectedBytes);
        }
        long startedShardMask = bytes.getLong();
        long[] positions = new long[Cursors.POSITION_COUNT];
        bytes.asLongBuffer().get(positions);
        bytes.position(expectedBytes - eventCount * EVENT_ID_BYTES);
        List<EventId> incompleteEvents = new ArrayList<>();
        while (bytes.hasRemaining()) {
            incompleteEvents.add(WithheldBust.readEventId(bytes));
        }
        long coveredShardMask = parts.length == 1 ? ALL_SHARDS : Long.parseUnsignedLong(parts[1], 16);
        return new ResumeToken(
                coveredShardMask, startedShardMask, startTimestamp, positions, incompleteEvents, withheldBusts);
    }

    /** Returns one bit for each shard whose stream had started when this token was taken. */
    public long getStartedShardMask() {
        return startedShardMask;
    }

    /** Returns the point in the history of {@code shard} after which the session resumes. */
    public Cursor getDeliveredCursor(int shard) {
        Cursors cursors = createCursors();
        return new Cursor(
                cursors.getDelivered(shard, 0), cursors.getDelivered(shard, 1), cursors.getDelivered(shard, 2));
    }

    /**
     * Returns a token that replays the whole history of each shard whose stream had not started when this one was
     * taken. Use it if the token precedes the first logon, and requests were sent after it was stored.
     */
    public ResumeToken withUnstartedShardsReplayed() {
        return new ResumeToken(
                coveredShardMask,
                BEGINNING.startedShardMask,
                Protocol.NO_TIMESTAMP,
                positions,
                incompleteEvents,
                withheldBusts);
    }

    /**
     * Returns a token whose session also learns whether {@code eventIds} are confirmed or lost with their site. Use it
     * if reports were acted on after the token was stored, and pass the newest of each shard and origin.
     */
    public ResumeToken withUnconfirmedEvents(Collection<EventId> eventIds) {
        return withEvents(eventIds, (cursors, id) -> cursors.addUnconfirmed(id.shard(), id.origin(), id.position()));
    }

    /**
     * Returns a token whose session reads nothing older than {@code eventIds}, which were acted on after it was stored.
     */
    public ResumeToken withSeenEvents(Collection<EventId> eventIds) {
        return withEvents(eventIds, (cursors, id) -> cursors.advanceSeen(id.shard(), id.origin(), id.position()));
    }

    /**
     * Returns a token that delivers the reports from {@code eventIds} on again. Use it to store a token ahead of its
     * reports.
     */
    public ResumeToken withUndeliveredEvents(Collection<EventId> eventIds) {
        return withEvents(eventIds, Cursors::rewindDeliveredBefore);
    }

    private ResumeToken withEvents(Collection<EventId> eventIds, BiConsumer<Cursors, EventId> change) {
        Cursors cursors = createCursors();
        eventIds.stream()
                .filter(eventId -> eventId.position() != LogPosition.START)
                .forEach(eventId -> change.accept(cursors, eventId));
        return cursors.createToken(coveredShardMask);
    }

    /** Throws if a session of the shards in {@code shardMask} would skip or repeat reports with this token. */
    void requireCoverage(long shardMask) {
        if (coveredShardMask != UNBOUND && coveredShardMask != shardMask) {
            throw new IllegalArgumentException("the resume token covers shardMask 0x"
                    + Long.toHexString(coveredShardMask) + ", not 0x" + Long.toHexString(shardMask)
                    + "; use it with the LeaderRoute of the session that produced it");
        }
    }

    Cursors createCursors() {
        return new Cursors(startedShardMask, startTimestamp, positions.clone(), incompleteEvents, withheldBusts);
    }

    @Override
    public String toString() {
        boolean hasIncompleteEvents = !incompleteEvents.isEmpty();
        ByteBuffer bytes = ByteBuffer.allocate(
                ENCODED_BYTES + (hasIncompleteEvents ? 1 + incompleteEvents.size() * EVENT_ID_BYTES : 0));
        bytes.putLong(startedShardMask).asLongBuffer().put(positions);
        if (hasIncompleteEvents) {
            bytes.position(ENCODED_BYTES).put((byte) incompleteEvents.size());
            incompleteEvents.forEach(eventId -> WithheldBust.writeEventId(bytes, eventId));
        }
        String busts =
                withheldBusts.stream().map(bust -> bust.encodeText() + ".").collect(Collectors.joining());
        return (busts.isEmpty() ? "" : VERSION_3_PREFIX + busts)
                + (hasIncompleteEvents ? VERSION_2_PREFIX : VERSION_1_PREFIX)
                + Base64.getUrlEncoder().encodeToString(bytes.array())
                + (coveredShardMask == ALL_SHARDS || coveredShardMask == UNBOUND
                        ? ""
                        : COVERAGE_SEPARATOR + Long.toHexString(coveredShardMask))
                + (startTimestamp == Protocol.NO_TIMESTAMP ? "" : START_SEPARATOR + Long.toHexString(startTimestamp));
    }
}
