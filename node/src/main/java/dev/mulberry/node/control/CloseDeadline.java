package dev.mulberry.node.control;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.node.reference.ScheduleState;
import dev.mulberry.node.runtime.Loop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a shard's leader that a scheduled close is due but not yet committed, so that trading stops on time during an
 * election of the control group, and stays stopped at a site that starts after the close. Most calls read no clock.
 */
final class CloseDeadline {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ClockGuard clock;
    private @Nullable ScheduleState checkedState;
    private long closeNanos;
    private long monotonicCloseNanos = Loop.NO_DEADLINE;
    private long nextCheckNanos = Loop.NO_DEADLINE;
    private boolean passed;

    CloseDeadline(ClockGuard clock) {
        this.clock = clock;
    }

    /** Also returns true while reference time is unknown. The node then stamps no request either. */
    @SuppressWarnings("ReferenceEquality") // Each state is one immutable object.
    boolean hasPassed(@Nullable ScheduleState state, long nowNanos) {
        if (state != checkedState) {
            checkedState = state;
            passed = false;
            monotonicCloseNanos = Loop.NO_DEADLINE;
            nextCheckNanos = state == null ? Loop.NO_DEADLINE : nowNanos;
            if (state != null) {
                closeNanos = ScheduleChanges.toNanos(state.schedule().findNextClose(state.throughTime()));
            }
        }
        if (nowNanos >= nextCheckNanos) {
            long referenceNanos = clock.readReferenceNanos();
            passed = referenceNanos == HybridTimestamp.UNSTAMPED || referenceNanos >= closeNanos;
            monotonicCloseNanos = passed ? Loop.NO_DEADLINE : nowNanos + (closeNanos - referenceNanos);
            nextCheckNanos = Math.min(nowNanos + CHECK_INTERVAL_NANOS, monotonicCloseNanos);
        }
        return passed;
    }

    /** Returns the monotonic time of the next close, as of the last {@link #hasPassed} that returned false. */
    long getMonotonicCloseNanos() {
        return monotonicCloseNanos;
    }

    /** Returns the monotonic time at which {@link #hasPassed} must be called again. */
    long getNextCheckNanos() {
        return nextCheckNanos;
    }
}
