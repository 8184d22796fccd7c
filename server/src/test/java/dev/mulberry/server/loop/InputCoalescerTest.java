package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputCoalescerTest {
    private static final long SHORT_WAIT_NANOS = 5_000;
    private static final long LONG_WAIT_NANOS = 1_000_000;

    private final InputCoalescer coalescer = new InputCoalescer();
    private long workNanos;

    @Test
    void aShortBurstIsNotDelayed() {
        assertThat(runIterations(10, SHORT_WAIT_NANOS)).isZero();
    }

    @Test
    void frequentInputIsReadOncePerInterval() {
        assertThat(runIterations(200, SHORT_WAIT_NANOS)).isEqualTo(InputCoalescer.INTERVAL_NANOS);
    }

    @Test
    void onePauseKeepsTheIntervalAndRepeatedPausesEndIt() {
        runIterations(200, SHORT_WAIT_NANOS);
        assertThat(runIterations(1, LONG_WAIT_NANOS)).isEqualTo(InputCoalescer.INTERVAL_NANOS);
        assertThat(runIterations(3, LONG_WAIT_NANOS)).isZero();
    }

    @Test
    void aLongIterationIsFollowedByNoSleep() {
        workNanos = 300_000;
        assertThat(runIterations(500, SHORT_WAIT_NANOS)).isEqualTo(workNanos);
    }

    @Test
    void aSleepThatCostsMoreThanItsLengthIsSkipped() {
        workNanos = InputCoalescer.INTERVAL_NANOS - 10_000;
        assertThat(runIterations(500, SHORT_WAIT_NANOS)).isEqualTo(workNanos);
    }

    /** Returns the time from the last iteration's input to the end of its sleep. */
    private long runIterations(int iterationCount, long waitNanos) {
        long sleepEndNanos = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            sleepEndNanos = coalescer.computeSleepEndNanos(-waitNanos, 0, workNanos);
        }
        return sleepEndNanos;
    }
}
