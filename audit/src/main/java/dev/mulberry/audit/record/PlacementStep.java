package dev.mulberry.audit.record;

/** A {@code mulberry node} command, and the leaderships that its node's metrics showed when it had returned. */
public record PlacementStep(Kind kind, CommandResult command, long leaderCount) {
    /** The subcommand. */
    public enum Kind {
        DRAIN,
        UNDRAIN,
        REMOVE,
        ADD
    }
}
