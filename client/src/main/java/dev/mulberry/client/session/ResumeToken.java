package dev.mulberry.client.session;

import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * Everything a session has received, as one immutable value. Store {@link #toString} together with the reports that it
 * covers, and a later process continues without a gap or a repeat.
 */
public final class ResumeToken {
    /** Starts with the reports that follow the logon. */
    public static final ResumeToken PRESENT = new ResumeToken(0, new long[Cursors.POSITION_COUNT]);

    /** Replays the account's whole history first. */
    public static final ResumeToken BEGINNING = new ResumeToken(-1L, new long[Cursors.POSITION_COUNT]);

    private static final String VERSION_PREFIX = "v1.";
    private static final int ENCODED_BYTES = (1 + Cursors.POSITION_COUNT) * Long.BYTES;

    private final long startedShardMask;
    private final long[] positions;

    ResumeToken(long startedShardMask, long[] positions) {
        this.startedShardMask = startedShardMask;
        this.positions = positions.clone();
    }

    /** Reads the result of {@link #toString}. */
    public static ResumeToken parse(String text) {
        if (!text.startsWith(VERSION_PREFIX)) {
            throw new IllegalArgumentException("resume token does not start with '" + VERSION_PREFIX + "'");
        }
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder()
                .decode(text.substring(VERSION_PREFIX.length()).strip()));
        if (bytes.remaining() != ENCODED_BYTES) {
            throw new IllegalArgumentException(
                    "resume token has " + bytes.remaining() + " bytes, expected " + ENCODED_BYTES);
        }
        long startedShardMask = bytes.getLong();
        long[] positions = new long[Cursors.POSITION_COUNT];
        bytes.asLongBuffer().get(positions);
        return new ResumeToken(startedShardMask, positions);
    }

    /**
     * Returns a token that replays the whole history of each shard whose stream had not started when this one was taken.
     * Use it if requests were sent after the token was stored: such a shard would otherwise start at the present.
     */
    public ResumeToken withUnstartedShardsReplayed() {
        return new ResumeToken(BEGINNING.startedShardMask, positions);
    }

    Cursors createCursors() {
        return new Cursors(startedShardMask, positions.clone());
    }

    @Override
    public String toString() {
        byte[] bytes = new byte[ENCODED_BYTES];
        ByteBuffer.wrap(bytes).putLong(startedShardMask).asLongBuffer().put(positions);
        return VERSION_PREFIX + Base64.getUrlEncoder().encodeToString(bytes);
    }
}
