package dev.mulberry.node.control;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Who made a change, and when. It is part of the change's own bytes, so no failure can keep one without the other.
 *
 * @param sequence the change's position in its author's log, which exceeds that of every change that the author had
 *     seen
 * @param operatorId the operator's account, or negative if an older node relayed the command
 * @param site the site that committed the change
 */
record Attribution(int sequence, int operatorId, long wallNanos, int site) {
    /** For a change that no operator made, or that an older release made. */
    static final Attribution NONE = new Attribution(0, Invocation.NO_OPERATOR, 0, 0);

    static final int ENCODED_BYTES = 2 * Integer.BYTES + Long.BYTES + 1;
    static final int FIRST_SCHEMA_VERSION = 2;

    /** Decodes the end of {@code change}. */
    static Attribution decodeTrailer(byte[] change) {
        ByteBuffer trailer = wrapTrailer(change);
        return new Attribution(trailer.getInt(), trailer.getInt(), trailer.getLong(), trailer.get());
    }

    /** Overwrites the end of {@code change}. */
    void encodeTrailer(byte[] change) {
        wrapTrailer(change)
                .putInt(sequence)
                .putInt(operatorId)
                .putLong(wallNanos)
                .put((byte) site);
    }

    Attribution withNextSequence() {
        return equals(NONE) ? NONE : new Attribution(sequence + 1, operatorId, wallNanos, site);
    }

    private static ByteBuffer wrapTrailer(byte[] change) {
        return ByteBuffer.wrap(change, change.length - ENCODED_BYTES, ENCODED_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
