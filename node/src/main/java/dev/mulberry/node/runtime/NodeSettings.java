package dev.mulberry.node.runtime;

/**
 * The sizes that an operator, or the simulator, chooses for one node.
 *
 * @param logBytes the write-ahead log's size on disk; groups take snapshots to stay within it
 * @param bufferScale divides the size of buffers, blocks and tables; 1 in production. The simulator uses a large power
 *     of two, so that a node starts quickly and a short run reaches every limit
 */
public record NodeSettings(int shardLoopCount, int gatewayLoopCount, long logBytes, int bufferScale) {
    /** Returns {@code productionSize} divided by {@link #bufferScale}, and at least {@code minimumSize}. */
    public int scaleSize(int productionSize, int minimumSize) {
        return Math.max(minimumSize, productionSize / bufferScale);
    }
}
