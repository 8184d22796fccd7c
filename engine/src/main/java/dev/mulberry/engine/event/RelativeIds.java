package dev.mulberry.engine.event;

/**
 * Codes a request id as its distance from an event's timestamp. The client library's ids are microseconds since 1970,
 * so their varints shrink from 8 bytes to between 2 and 4. The code is a bijection of all 64-bit values.
 */
final class RelativeIds {
    private static final long NANOS_PER_MICRO = 1000;

    private RelativeIds() {}

    static long computeBaseId(long timestamp) {
        return timestamp / NANOS_PER_MICRO;
    }

    /** Returns the zigzag code of {@code baseId - requestId}. */
    static long encodeId(long requestId, long baseId) {
        long distance = baseId - requestId;
        return (distance << 1) ^ (distance >> (Long.SIZE - 1));
    }

    /** Returns 1 if the code of {@code requestId} is shorter than the id, and otherwise 0. */
    static int computeRelativeBit(long requestId, long baseId) {
        return (Long.numberOfLeadingZeros(requestId) - Long.numberOfLeadingZeros(encodeId(requestId, baseId)))
                >>> (Integer.SIZE - 1);
    }

    /** Returns the code of {@code requestId} if bit 0 of {@code relativeBit} is set, and otherwise the id. */
    static long encodeId(long requestId, long baseId, long relativeBit) {
        return select(relativeBit, encodeId(requestId, baseId), requestId);
    }

    static long decodeId(long code, long baseId, long relativeBit) {
        return select(relativeBit, baseId - ((code >>> 1) ^ -(code & 1)), code);
    }

    /** No branch, because event types with and without a second id alternate unpredictably. */
    private static long select(long bit, long ifSet, long ifClear) {
        return ifClear ^ ((ifSet ^ ifClear) & -(bit & 1));
    }
}
