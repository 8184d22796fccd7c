package dev.mulberry.raft;

import java.util.concurrent.TimeUnit;

/**
 * The timeouts and size limits of a replica. No value affects safety.
 *
 * @param heartbeatIntervalNanos heartbeats go out at multiples of this interval, so all groups of a loop share a write
 * @param electionTimeoutNanos the silence after which a follower suspects its leader
 * @param electionStaggerNanos the delay between the candidacies of successive followers; longer than a round trip
 * @param chunkBytes the allocation unit of the in-memory log, a power of two
 * @param maxBatchBytes the entries in one message or one record; a larger entry travels alone
 * @param maxInFlightBytes the entries sent to one follower and not yet durable there
 * @param retainedBytes the applied entries that every replica keeps in memory for followers that lag
 * @param maxRetainedBytes the applied entries that a leader keeps while a responsive follower still needs them
 */
public record RaftSettings(
        long heartbeatIntervalNanos,
        long electionTimeoutNanos,
        long electionStaggerNanos,
        int chunkBytes,
        int maxBatchBytes,
        int maxInFlightBytes,
        int retainedBytes,
        int maxRetainedBytes) {
    static final int MIN_CHUNK_BYTES = 64;

    public static final RaftSettings DEFAULTS = new RaftSettings(
            TimeUnit.MILLISECONDS.toNanos(50),
            TimeUnit.MILLISECONDS.toNanos(275),
            TimeUnit.MILLISECONDS.toNanos(8),
            64 << 10,
            32 << 10,
            1 << 20,
            2 << 20,
            128 << 20);

    public RaftSettings {
        if (electionStaggerNanos <= 0
                || heartbeatIntervalNanos < electionStaggerNanos
                || electionTimeoutNanos < 3 * heartbeatIntervalNanos) {
            throw new IllegalArgumentException("expected 0 < electionStaggerNanos (" + electionStaggerNanos
                    + ") <= heartbeatIntervalNanos (" + heartbeatIntervalNanos + ") <= electionTimeoutNanos ("
                    + electionTimeoutNanos + ") / 3");
        }
        if (chunkBytes < MIN_CHUNK_BYTES || Integer.bitCount(chunkBytes) != 1) {
            throw new IllegalArgumentException(
                    "chunkBytes must be a power of two of at least " + MIN_CHUNK_BYTES + ": " + chunkBytes);
        }
        if (maxBatchBytes <= 0 || maxInFlightBytes < maxBatchBytes) {
            throw new IllegalArgumentException("expected 0 < maxBatchBytes (" + maxBatchBytes
                    + ") <= maxInFlightBytes (" + maxInFlightBytes + ")");
        }
        if (retainedBytes < 0 || maxRetainedBytes < retainedBytes) {
            throw new IllegalArgumentException("expected 0 <= retainedBytes (" + retainedBytes
                    + ") <= maxRetainedBytes (" + maxRetainedBytes + ")");
        }
    }

    public RaftSettings withRetention(int newRetainedBytes, int maxChunkBytes) {
        return new RaftSettings(
                heartbeatIntervalNanos,
                electionTimeoutNanos,
                electionStaggerNanos,
                Math.clamp(Integer.highestOneBit(maxChunkBytes), MIN_CHUNK_BYTES, chunkBytes),
                maxBatchBytes,
                maxInFlightBytes,
                newRetainedBytes,
                maxRetainedBytes);
    }

    /** Returns these settings with every size divided by {@code divisor}, so that short tests reach the limits. */
    public RaftSettings divideSizes(int divisor) {
        return new RaftSettings(
                heartbeatIntervalNanos,
                electionTimeoutNanos,
                electionStaggerNanos,
                Math.max(MIN_CHUNK_BYTES, Integer.highestOneBit(chunkBytes / divisor)),
                Math.ceilDiv(maxBatchBytes, divisor),
                Math.ceilDiv(maxInFlightBytes, divisor),
                retainedBytes / divisor,
                maxRetainedBytes / divisor);
    }
}
