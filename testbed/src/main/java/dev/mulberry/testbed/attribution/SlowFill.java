package dev.mulberry.testbed.attribution;

/**
 * An order's first fill, as the generator saw it. The times are on the trace's clock.
 *
 * @param eventIndex the fill's index in the origin log of {@code site} and {@code shard}
 * @param inSlowestPercent whether it is among the slowest 1% of its site's fills
 */
public record SlowFill(
        int generatorLoop,
        int account,
        int site,
        int shard,
        long eventIndex,
        long intendedNanos,
        long sentNanos,
        long receivedNanos,
        boolean inSlowestPercent) {
    long getLatencyNanos() {
        return receivedNanos - intendedNanos;
    }
}
