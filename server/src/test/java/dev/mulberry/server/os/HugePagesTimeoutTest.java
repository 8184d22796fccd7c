package dev.mulberry.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HugePagesTimeoutTest {
    private static final long PAGE_BYTES = 2 << 20;

    @Test
    void collapseStopsAtTheFirstPageAfterItsTimeout() {
        AtomicInteger checkCount = new AtomicInteger();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment range = arena.allocate(4 * PAGE_BYTES, PAGE_BYTES);

            long collapsedBytes = HugePages.collapseRange(
                    range.address(), range.address() + range.byteSize(), () -> checkCount.incrementAndGet() > 1);

            assertThat(collapsedBytes).isLessThanOrEqualTo(PAGE_BYTES);
            assertThat(checkCount).hasValue(2);
        }
    }
}
