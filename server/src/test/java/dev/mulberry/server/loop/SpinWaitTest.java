package dev.mulberry.server.loop;

import static dev.mulberry.server.loop.SpinWait.MAX_SPIN_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpinWaitTest {
    private static final long POLL_NANOS = 1_000;
    private static final long LONG_WAIT_NANOS = 10 * MAX_SPIN_NANOS;

    private long nowNanos;
    private long inputNanos = Long.MAX_VALUE;
    private final SpinWait spinWait = new SpinWait(() -> nowNanos, this::pollInput);

    @Test
    void aLoopBlocksAtOnceAfterALongWait() {
        spinWait.recordWait(POLL_NANOS);
        spinWait.recordWait(LONG_WAIT_NANOS);

        assertThat(spinWait.spinForInput(LONG_WAIT_NANOS)).isEqualTo(LONG_WAIT_NANOS);
        assertThat(nowNanos).isZero();
    }

    @Test
    void inputEndsTheSpin() {
        spinWait.recordWait(POLL_NANOS);
        inputNanos = 5 * POLL_NANOS;

        assertThat(spinWait.spinForInput(LONG_WAIT_NANOS)).isZero();
        assertThat(nowNanos).isEqualTo(inputNanos);
    }

    @Test
    void aDeadlineEndsTheSpin() {
        spinWait.recordWait(POLL_NANOS);

        assertThat(spinWait.spinForInput(5 * POLL_NANOS)).isZero();
        assertThat(nowNanos).isEqualTo(5 * POLL_NANOS);
    }

    @Test
    void theLoopBlocksForTheRestOfALongWait() {
        spinWait.recordWait(POLL_NANOS);

        assertThat(spinWait.spinForInput(LONG_WAIT_NANOS)).isEqualTo(LONG_WAIT_NANOS - MAX_SPIN_NANOS);
        assertThat(nowNanos).isEqualTo(MAX_SPIN_NANOS);
    }

    private boolean pollInput() {
        nowNanos += POLL_NANOS;
        return nowNanos >= inputNanos;
    }
}
