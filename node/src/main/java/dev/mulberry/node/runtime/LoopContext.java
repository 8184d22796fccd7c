package dev.mulberry.node.runtime;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.storage.BackgroundExecutor;
import java.util.random.RandomGenerator;

/** What the runtime provides to one {@link Loop}. Only {@link #wake} may be called from another thread. */
public interface LoopContext {
    /** Returns the {@link Address} of this loop: its node, its role and its number within the role. */
    int getAddress();

    /** Returns the node's clocks. Monotonic time is positive and shared by all loops of the node. */
    TimeSource getTimeSource();

    Transport getTransport();

    /** Returns the executor for short blocking tasks, such as the read or write of one history block. */
    BackgroundExecutor getBackgroundExecutor();

    /** Returns the executor for tasks that can take seconds, which would delay the short ones. */
    BackgroundExecutor getSnapshotExecutor();

    /** Returns the executor for accesses to the archive, which may block without limit. */
    default BackgroundExecutor getArchiveExecutor() {
        return getSnapshotExecutor();
    }

    /** Returns the executor on which followers apply their entries. */
    ApplyExecutor getApplyExecutor();

    RandomGenerator getRandom();

    /** Adds a sample to the histogram of {@code stage}. */
    default void recordDuration(Stage stage, long durationNanos) {}

    /**
     * Tells the flight recorder that a leader has applied an entry that a client awaits. The entry's events are among
     * those from {@code firstIndex} to {@code lastIndex} in the shard's local origin log.
     */
    default void traceEntry(
            int shard, long firstIndex, long lastIndex, long arrivalNanos, long proposalNanos, long appliedNanos) {}

    /**
     * Tells the flight recorder that a gateway has reported an order's first fill, the event {@code index} of the local
     * origin log.
     */
    default void traceFill(int shard, long index, long arrivalNanos, long reportNanos) {}

    /** Returns the recent fraction of time, from 0 to 1, for which the busiest loop of this node had work. */
    default double getNodeBusyShare() {
        return 0;
    }

    /**
     * Returns how far work that no first answer waits for should be postponed and batched: from 0 on a node with time
     * to spare, to 1 on one that needs its time for orders.
     */
    default double getLoadPressure() {
        return getBusyPressure();
    }

    /** Returns the part of {@link #getLoadPressure} that follows from the busiest loop alone. */
    default double getBusyPressure() {
        return Math.clamp((getNodeBusyShare() - 0.7) / 0.15, 0, 1);
    }

    /** Makes the runtime call {@link Loop#poll} soon. */
    void wake();
}
