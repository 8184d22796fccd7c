package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferThrottleTest {
    private double loadPressure = 1;
    private int readCount;
    private final TransferThrottle throttle = new TransferThrottle(createSettings(1), () -> loadPressure);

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

    @ParameterizedTest
    @ValueSource(ints = {1, 64, 1024})
    void busyNodeSends128KibibytesIn8MillisecondsAtEveryBufferScale(int bufferScale) {
        TransferThrottle scaledThrottle = new TransferThrottle(createSettings(bufferScale), () -> 1);
        scaledThrottle.addRead(() -> {});
        long nowNanos = 0;
        for (int sentBytes = 0; sentBytes < 128 * 1024; sentBytes += scaledThrottle.getChunkBytes()) {
            scaledThrottle.addRead(() -> {});
            nowNanos = scaledThrottle.poll(nowNanos);
        }

        assertThat(Duration.ofNanos(nowNanos)).hasMillis(8);
    }

    private static NodeSettings createSettings(int bufferScale) {
        return new NodeSettings(
                1,
                1,
                1 << 30,
                bufferScale,
                Duration.ZERO,
                /* backgroundApply= */ false,
                /* fastFailureDetection= */ false);
    }
}
