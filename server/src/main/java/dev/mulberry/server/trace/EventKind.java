package dev.mulberry.server.trace;

import java.util.List;

/** A kind of delay, the least duration that is recorded, and the names of its values. */
public enum EventKind {
    /** A loop did not read its input, because an iteration was long or began late. */
    STALL(500_000, 1 << 17, "stage", "cpu_us", "run_queue_us", "gc_pause_us", "block_count", "fault_count"),
    /** The write and sync of one batch of the write-ahead log. */
    LOG_WRITE(750_000, 1 << 17, "bytes"),
    /** On a leader, from the arrival of an entry's first request until the entry has been applied. */
    ENTRY(2_000_000, 1 << 19, "shard", "first_index", "last_index", "proposal_us"),
    /** On a gateway, from the arrival of an order that fills at once until its fill is reported. */
    FILL(2_500_000, 1 << 19, "shard", "index");

    private final long minDurationNanos;
    private final int capacity;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> valueNames;

    EventKind(long minDurationNanos, int capacity, String... valueNames) {
        this.minDurationNanos = minDurationNanos;
        this.capacity = capacity;
        this.valueNames = List.of(valueNames);
    }

    public long getMinDurationNanos() {
        return minDurationNanos;
    }

    int getCapacity() {
        return capacity;
    }

    List<String> getValueNames() {
        return valueNames;
    }
}
