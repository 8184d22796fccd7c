package dev.mulberry.testbed.market;

/**
 * One request of a workload or trace.
 *
 * @param timeNanos the intended send time since the open; negative for set-up
 * @param account index into the run's account names
 * @param instrument index into the run's symbols
 */
public record Request(long timeNanos, int site, int account, long requestId, int instrument, Terms terms) {}
