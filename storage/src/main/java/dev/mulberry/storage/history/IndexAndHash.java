package dev.mulberry.storage.history;

import dev.mulberry.storage.RunningHash;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/** The end of a prefix of an origin log: the index of its last event, and the running hash there. */
public record IndexAndHash(long index, long runningHash) {
    /** The position before the first event, which has index 1. */
    public static final IndexAndHash START = new IndexAndHash(0, RunningHash.INITIAL);

    /** A position after every event, for a log whose end is not known. */
    public static final IndexAndHash UNKNOWN = new IndexAndHash(Long.MAX_VALUE, 0);

    static final int SIZE_BYTES = 2 * Long.BYTES;

    /**
     * Returns {@code digest} after this log. A shard's digest starts at {@link RunningHash#INITIAL}, and takes each
     * origin in turn.
     */
    public long extendDigest(long digest) {
        ByteBuffer words = ByteBuffer.allocate(SIZE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        encode(words);
        return RunningHash.extend(digest, new UnsafeBuffer(words), 0, SIZE_BYTES);
    }

    static IndexAndHash decode(ByteBuffer fields) {
        return new IndexAndHash(fields.getLong(), fields.getLong());
    }

    void encode(ByteBuffer fields) {
        fields.putLong(index).putLong(runningHash);
    }
}
