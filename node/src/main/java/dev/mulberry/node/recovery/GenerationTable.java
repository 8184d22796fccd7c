package dev.mulberry.node.recovery;

import java.util.List;

/**
 * What one node knows of the processes of its site, its own included.
 *
 * @param nowNanos that node's monotonic time when it sent the table
 */
public record GenerationTable(long nowNanos, List<Row> rows) {
    public static final GenerationTable EMPTY = new GenerationTable(0, List.of());

    /**
     * The process of {@code nodeId} with the highest generation.
     *
     * @param startNanos a time, on the clock of {@code nowNanos}, at which the process had already started
     */
    public record Row(int nodeId, long generation, long startNanos) {}

    /** Returns 0 if the table has no row for {@code nodeId}. */
    public long getGeneration(int nodeId) {
        for (Row row : rows) {
            if (row.nodeId == nodeId) {
                return row.generation;
            }
        }
        return 0;
    }
}
