package dev.mulberry.protocol;

/**
 * Orders the request ids of one sender. The processes of an account may draw ids from unrelated counters and clocks, so
 * only ids that are close to each other say which request was created first.
 */
public final class RequestIdOrder {
    private static final long MIN_WINDOW = 1 << 16;

    /** Gives a window of about 15 minutes for ids that count microseconds or nanoseconds since 1970. */
    private static final int WINDOW_SHIFT = 21;

    private RequestIdOrder() {}

    /**
     * Returns whether {@code requestId} is below {@code laterRequestId}, and close enough to be from the same sequence.
     */
    public static boolean isEarlier(long requestId, long laterRequestId) {
        return requestId < laterRequestId
                && laterRequestId - requestId <= Math.max(MIN_WINDOW, laterRequestId >>> WINDOW_SHIFT);
    }
}
