package dev.mulberry.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.mulberry.engine.settings.EngineSettings;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentTableTest {

    private static final int BURST_SIZE = 20_000;
    private static final int RETAINED_COUNT = 20 * BURST_SIZE;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final RecentTable table = new RecentTable(new StateStore(), "recent", 1 << 19, 64);
    private long lastKey;

    @Test
    void reusesThePagesThatABurstOfEvictionsFrees() {
        replaceBursts(60);

        long previousBytes = threads.getCurrentThreadAllocatedBytes();
        long previousNativeBytes = NativeHeap.getUsedBytes();
        replaceBursts(10);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - previousBytes;

        assertThat(allocatedBytes).isLessThan(Table.MAX_BLOCK_LONGS * Long.BYTES);
        assertThat(NativeHeap.getUsedBytes() - previousNativeBytes)
                .isLessThanOrEqualTo(Table.MAX_PAGE_LONGS * Long.BYTES);
        assertThat(table.find(0, lastKey - RETAINED_COUNT)).isEqualTo(RecentTable.ABSENT);
        assertThat(table.find(0, lastKey - RETAINED_COUNT + 1)).isEqualTo(lastKey - RETAINED_COUNT + 1);
    }

    @Test
    void tagHolds26BitsOfItsHashAndChangesNeitherKeysNorChains() {
        long packedIds = RequestRows.packIds(EngineSettings.MAX_ID, EngineSettings.MAX_ID);
        long untaggedKey = RequestRows.packIds(1, -1);
        for (long id = 1; id <= 1000; id++) {
            table.appendWithTag(packedIds, id, id, 0, KeyHash.combine(id, 0));
            table.append(untaggedKey, id, id, 0);
        }
        table.rebuildChains();

        assertThat(table.getOldestFirstKey()).isEqualTo(packedIds);
        assertThat(table.getFirstKeyAt(1)).isEqualTo(untaggedKey);
        LongStream.rangeClosed(1, 1000).forEach(id -> {
            long hash = KeyHash.combine(id, 0);
            assertThat(table.find(packedIds, id)).isEqualTo(id);
            assertThat(table.find(untaggedKey, id)).isEqualTo(id);
            assertThat(table.hasOtherTag(untaggedKey, id, hash)).isFalse();
            assertThat(table.hasOtherTag(packedIds, id, hash)).isFalse();
            assertThat(IntStream.range(21, Long.SIZE)
                            .filter(bit -> table.hasOtherTag(packedIds, id, hash ^ (1L << bit))))
                    .hasSize(26);
        });
    }

    private void replaceBursts(int burstCount) {
        for (int burst = 0; burst < burstCount; burst++) {
            appendBurst();
            while (table.getCount() > RETAINED_COUNT) {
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
