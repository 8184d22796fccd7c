package dev.mulberry.clock;

/**
 * Arithmetic on hybrid logical timestamps. A timestamp is one {@code long}: nanoseconds since 1970 whose low 16 bits
 * are a logical counter. The counter carries into the physical part, so it cannot overflow, and timestamps compare as
 * plain numbers.
 *
 * <p>The caller keeps the last timestamp in its replicated state, which is what keeps timestamps rising across failover
 * and restart.
 */
public final class HybridTimestamp {
    /** Stands for the wall reading of a node that may not stamp. It is below every timestamp. */
    public static final long UNSTAMPED = 0;

    private static final long COUNTER_MASK = 0xFFFF;

    private HybridTimestamp() {}

    /** Returns the timestamp of a new local event, which is always greater than {@code lastTimestamp}. */
    public static long computeNext(long lastTimestamp, long wallNanos) {
        return Math.max(Math.incrementExact(lastTimestamp), getPhysicalNanos(wallNanos));
    }

    /** Returns the clock's state after importing an event, so that every later local event sorts after that event. */
    public static long mergeRemote(long lastTimestamp, long remoteTimestamp) {
        return Math.max(lastTimestamp, remoteTimestamp);
    }

    /** Returns the physical part: nanoseconds since 1970, rounded down to a multiple of 65,536. */
    public static long getPhysicalNanos(long timestamp) {
        return timestamp & ~COUNTER_MASK;
    }

    public static int getLogicalCounter(long timestamp) {
        return (int) (timestamp & COUNTER_MASK);
    }
}
