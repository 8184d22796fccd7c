package dev.mulberry.client.session;

import dev.mulberry.client.model.EventId;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collection;

/**
 * Everything a session has received, as one immutable value. Store {@link #toString} together with the reports that it
 * covers, and a later process continues without a gap or a repeat.
 */
public final class ResumeToken {
    static final long ALL_SHARDS = -1;

    /** The coverage of a token that no session has produced, and that therefore suits any. */
    private static final long UNBOUND = 0;

    /** Starts with the reports that follow the logon. */
    public static final ResumeToken PRESENT = new ResumeToken(UNBOUND, 0, new long[Cursors.POSITION_COUNT]);

    /** Replays the account's whole history first. */
    public static final ResumeToken BEGINNING = new ResumeToken(UNBOUND, -1L, new long[Cursors.POSITION_COUNT]);

    private static final String VERSION_PREFIX = "v1.";
    private static final int ENCODED_BYTES = (1 + Cursors.POSITION_COUNT) * Long.BYTES;

    /** Appended, with the covered shards in hexadecimal, to the token of a session that has a {@link LeaderRoute}. */
    private static final String COVERAGE_SEPARATOR = ":";

    private final long coveredShardMask;
    private final long startedShardMask;
    private final long[] positions;

    ResumeToken(long coveredShardMask, long startedShardMask, long[] positions) {
        this.coveredShardMask = coveredShardMask;
        this.startedShardMask = startedShardMask;
        this.positions = positions.clone();
    }

    /** Reads the result of {@link #toString}. */
    public static ResumeToken parse(String text) {
        if (!text.startsWith(VERSION_PREFIX)) {
            throw new IllegalArgumentException("resume token does not start with '" + VERSION_PREFIX + "'");
        }
        String[] parts = text.substring(VERSION_PREFIX.length()).strip().split(COVERAGE_SEPARATOR, 2);
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(parts[0]));
        if (bytes.remaining() != ENCODED_BYTES) {
            throw new IllegalArgumentException(
                    "resume token has " + bytes.remaining() + " bytes, expected " + ENCODED_BYTES);
        }
        long startedShardMask = bytes.getLong();
        long[] positions = new long[Cursors.POSITION_COUNT];
        bytes.asLongBuffer().get(positions);
        long coveredShardMask = parts.length == 1 ? ALL_SHARDS : Long.parseUnsignedLong(parts[1], 16);
        return new ResumeToken(coveredShardMask, startedShardMask, positions);
    }

    /** Returns one bit for each shard whose stream had started when this token was taken. */
    public long getStartedShardMask() {
        return startedShardMask;
    }

    /**
     * Returns a token that replays the whole history of each shard whose stream had not started when this one was taken.
     * Use it if requests were sent after the token was stored: such a shard would otherwise start at the present.
     */
    public ResumeToken withUnstartedShardsReplayed() {
        return new ResumeToken(coveredShardMask, BEGINNING.startedShardMask, positions);
    }

    /**
     * Returns a token whose session also learns whether {@code eventIds} are confirmed or lost with their site. Use it if
     * reports were acted on after the token was stored, and pass the newest of each shard and origin.
     */
    public ResumeToken withUnconfirmedEvents(Collection<EventId> eventIds) {
        Cursors cursors = createCursors();
        eventIds.forEach(eventId -> cursors.addUnconfirmed(eventId.shard(), eventId.origin(), eventId.position()));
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
        return new Cursors(startedShardMask, positions.clone());
    }

    @Override
    public String toString() {
        byte[] bytes = new byte[ENCODED_BYTES];
        ByteBuffer.wrap(bytes).putLong(startedShardMask).asLongBuffer().put(positions);
        return VERSION_PREFIX
                + Base64.getUrlEncoder().encodeToString(bytes)
                + (coveredShardMask == ALL_SHARDS || coveredShardMask == UNBOUND
                        ? ""
                        : COVERAGE_SEPARATOR + Long.toHexString(coveredShardMask));
    }
}
