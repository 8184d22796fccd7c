package dev.mulberry.clock;

/**
 * What a node answers to a probe.
 *
 * @param wallNanos its wall clock, unchecked
 * @param referenceNanos its reference time, or {@link #NO_REFERENCE}
 * @param uncertaintyNanos the bound on the error of {@code referenceNanos}
 */
public record ClockReading(long wallNanos, long referenceNanos, long uncertaintyNanos) {
    public static final long NO_REFERENCE = 0;
}
