package dev.mulberry.server.loop;

import static dev.mulberry.server.loop.WanFlushes.PHASE_NANOS;
import static dev.mulberry.server.loop.WanFlushes.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Loop;
import org.junit.jupiter.api.Test;

class WanFlushesTest {
    private long nowNanos = 10 * TICK_NANOS;
    private double loadPressure = 1;
    private int flushCount;
    private final WanFlushes flushes = new WanFlushes(() -> nowNanos, () -> loadPressure);

    @Test
    void nodeWithTimeToSpareDefersNothing() {
        loadPressure = 0;

        assertThat(flushes.tryDeferFlush(() -> flushCount++)).isFalse();
        assertThat(flushes.runDueFlushes()).isEqualTo(Loop.NO_DEADLINE);
    }

    @Test
    void busyNodeFlushesOncePerTick() {
        assertThat(flushes.tryDeferFlush(() -> flushCount++)).isTrue();
        assertThat(flushes.tryDeferFlush(() -> flushCount++)).isTrue();
        long deadlineNanos = flushes.runDueFlushes();
        assertThat(deadlineNanos).isEqualTo(nowNanos + PHASE_NANOS);
        assertThat(flushCount).isZero();

        nowNanos = deadlineNanos;
        assertThat(flushes.runDueFlushes()).isEqualTo(Loop.NO_DEADLINE);
        assertThat(flushCount).isEqualTo(2);

        assertThat(flushes.tryDeferFlush(() -> flushCount++)).isTrue();
        assertThat(flushes.runDueFlushes()).isEqualTo(deadlineNanos + TICK_NANOS);
    }
}
