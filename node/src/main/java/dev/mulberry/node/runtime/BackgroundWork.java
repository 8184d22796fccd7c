package dev.mulberry.node.runtime;

/**
 * The kinds of a node's own work in a shard loop's {@link BackgroundScheduler}. Each kind is one owner, however many
 * shards do it. No client waits for this work, so its cost rises with the node's load, and its share falls from a third
 * of the loop to a 24th.
 */
public enum BackgroundWork {
    BACKLOG_IMPORT,
    BACKLOG_EXPORT,
    EARLY_CANCELS,
    ENGINE_SCAN,
    STATE_TRANSFER;

    private static final int MAX_COST_FACTOR = 8;

    /** Returns the rows to spend for work of {@code rowCount} rows at a {@code pressure} from 0 to 1. */
    public static long computeCost(long rowCount, double pressure) {
        return (long) ((double) rowCount * (1 + pressure * (MAX_COST_FACTOR - 1)));
    }

    @SuppressWarnings("EnumOrdinal") // The id is neither stored nor sent.
    public int getOwnerId() {
        return Integer.MIN_VALUE + ordinal();
    }
}
