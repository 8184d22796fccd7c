package dev.mulberry.node.runtime;

import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.storage.history.HistorySettings;
import java.time.Duration;

/**
 * The sizes that an operator, or the simulator, chooses for one node.
 *
 * @param logBytes the write-ahead log's size on disk; groups take snapshots to stay within it
 * @param bufferScale divides the size of buffers, blocks and tables; 1 in production. The simulator uses a large power
 *     of two, so that a node starts quickly and a short run reaches every limit
 * @param historyRetention how long events stay in the history before they are archived; zero keeps them all
 * @param fastFailureDetection whether a busy leader is replaced after 85 ms of silence instead of 275. That shortens
 *     the stall after a power loss or a cut by 190 ms. It is off because a stalled virtual CPU then causes elections;
 *     turn it on for dedicated machines. See journal/decisions/failure-detection.md
 * @param heapBytes the size of the Java heap, from which the limits on clients' memory follow
 * @param engineBytes the native memory of the engines, from which the limits on rows and retained requests follow
 * @param compressHistory whether history blocks are also compressed. That saves 40% of their disk space. It is off
 *     because it triples the CPU time of writing them; turn it on where disk is scarcer than cores. See
 *     journal/decisions/history-files.md
 */
public record NodeSettings(
        int shardLoopCount,
        int gatewayLoopCount,
        long logBytes,
        int bufferScale,
        Duration historyRetention,
        boolean fastFailureDetection,
        long heapBytes,
        long engineBytes,
        boolean compressHistory) {
    public static final long DEFAULT_HEAP_BYTES = 2560L << 20;

    /**
     * Each loop needs an eighth of this: a shard loop for unwritten log records, and a gateway loop for one session's
     * history pages.
     */
    public static final int MIN_HEAP_MEBIBYTES_PER_LOOP = 64;

    /** Takes the engine memory that goes with {@code heapBytes}. */
    public NodeSettings(
            int shardLoopCount,
            int gatewayLoopCount,
            long logBytes,
            int bufferScale,
            Duration historyRetention,
            boolean fastFailureDetection,
            long heapBytes,
            boolean compressHistory) {
        this(
                shardLoopCount,
                gatewayLoopCount,
                logBytes,
                bufferScale,
                historyRetention,
                fastFailureDetection,
                heapBytes,
                computeDefaultEngineSize(heapBytes),
                compressHistory);
    }

    public NodeSettings(
            int shardLoopCount,
            int gatewayLoopCount,
            long logBytes,
            int bufferScale,
            Duration historyRetention,
            boolean fastFailureDetection) {
        this(
                shardLoopCount,
                gatewayLoopCount,
                logBytes,
                bufferScale,
                historyRetention,
                fastFailureDetection,
                DEFAULT_HEAP_BYTES,
                /* compressHistory= */ false);
    }

    public NodeSettings(int shardLoopCount, int gatewayLoopCount, long logBytes, int bufferScale) {
        this(shardLoopCount, gatewayLoopCount, logBytes, bufferScale, Duration.ZERO, false);
    }

    /** Returns the default engine memory for a heap of {@code heapSize}, in the same unit. */
    public static long computeDefaultEngineSize(long heapSize) {
        return Math.ceilDiv(2 * heapSize, 5);
    }

    public EngineSettings createEngineSettings(int site, int siteCount) {
        EngineSettings defaults = EngineSettings.createDefault(site, siteCount);
        return new EngineSettings(
                site,
                siteCount,
                scaleSize(defaults.minRetainedRequests(), 8),
                Integer.highestOneBit(scaleSize(defaults.maxRetainedRequests(), 128)),
                defaults.requestRetentionNanos(),
                scaleSize(defaults.maxLiveRows(), 256));
    }

    public HistorySettings createHistorySettings() {
        return HistorySettings.DEFAULT
                .withEncoding(new HistoryPacker(), compressHistory)
                .scaleDown(bufferScale);
    }

    /** Returns {@code productionSize} divided by {@link #bufferScale}, and at least {@code minimumSize}. */
    public int scaleSize(int productionSize, int minimumSize) {
        return Math.max(minimumSize, productionSize / bufferScale);
    }
}
