package dev.mulberry.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineWarmUpTest {

    private static final int MAX_MINUTE_COUNT = 20;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    /** The compiler and a queue that reaches a new maximum also allocate, so not every minute is free of it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void enginesAllocateNothingOnceTheirTablesHaveGrown(int siteCount) {
        EngineWarmUp warmUp = new EngineWarmUp(siteCount);

        LongStream bytesByMinute = LongStream.generate(() -> measureAllocatedBytes(() -> warmUp.runFor(60)));

        assertThat(bytesByMinute.limit(MAX_MINUTE_COUNT).anyMatch(bytes -> bytes == 0))
                .isTrue();
    }

    private long measureAllocatedBytes(Runnable action) {
        long previousBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - previousBytes;
    }
}
