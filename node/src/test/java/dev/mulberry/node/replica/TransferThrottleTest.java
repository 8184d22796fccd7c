package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferThrottleTest {
    private double loadPressure = 1;
    private int readCount;
    private final TransferThrottle throttle = new TransferThrottle(() -> loadPressure);

    @Test
    void spacesReadsOnlyWhileTheNodeIsBusy() {
        for (int count = 0; count < 5; count++) {
            throttle.addRead(() -> readCount++);
        }
        long nextNanos = throttle.poll(1);
        throttle.poll(nextNanos - 1);
        assertThat(readCount).isEqualTo(1);

        loadPressure = 0;
        throttle.poll(nextNanos);
        assertThat(readCount).isEqualTo(5);
    }
}
