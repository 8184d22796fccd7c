package dev.mulberry.clock;

/**
 * A node's clock health, for operators.
 *
 * @param source where reference time comes from; with {@link ReferenceSource#NONE} the two figures are zero
 * @param offsetNanos wall time minus reference time
 * @param uncertaintyNanos the bound on the error of reference time
 * @param mayStamp whether the node passes the clock check
 */
public record ClockStatus(ReferenceSource source, long offsetNanos, long uncertaintyNanos, boolean mayStamp) {}
