package dev.mulberry.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class RecentTableTest {

    private static final int BURST_SIZE = 50_000;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final RecentTable table = new RecentTable(new StateStore(), 1 << 17, 64);
    private long lastKey;

    @Test
    void reusesThePagesThatABurstOfEvictionsFrees() {
        appendBurst();
        replaceBursts(10);

        long previousBytes = threads.getCurrentThreadAllocatedBytes();
        replaceBursts(10);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - previousBytes;

        assertThat(allocatedBytes).isLessThan(Table.MAX_BLOCK_LONGS * Long.BYTES);
        assertThat(table.find(0, lastKey - BURST_SIZE)).isEqualTo(RecentTable.ABSENT);
        assertThat(table.find(0, lastKey - BURST_SIZE + 1)).isEqualTo(lastKey - BURST_SIZE + 1);
    }

    private void replaceBursts(int burstCount) {
        for (int burst = 0; burst < burstCount; burst++) {
            appendBurst();
            while (table.getCount() > BURST_SIZE) {
                table.evictOldest();
            }
        }
    }

    private void appendBurst() {
        for (int count = 0; count < BURST_SIZE; count++) {
            lastKey++;
            table.append(0, lastKey, lastKey, 0);
        }
    }
}
