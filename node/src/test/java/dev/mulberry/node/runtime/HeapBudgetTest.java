package dev.mulberry.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftSettings;
import dev.mulberry.storage.history.HistorySettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
    @ParameterizedTest
    @ValueSource(ints = {256, 384, 512, 1024, 2560, 1 << 20})
    void cachesAndQueuesOfAnyNumberOfShardsTakeAtMostAThirdOfTheHeap(int heapMebibytes) {
        long heapBytes = (long) heapMebibytes << 20;
        for (int shardCount = 1; shardCount <= 64; shardCount++) {
            HeapBudget budget = createBudget(heapBytes, shardCount);
            HistorySettings history = budget.createHistorySettings();
            RaftSettings raft = budget.createRaftSettings();

            long shardBytes = 3L * (history.tailBlockCount() + 1) * history.blockBytes()
                    + raft.retainedBytes()
                    + 6L * raft.chunkBytes()
                    + 2L * budget.getGuaranteedImportBytes();

            assertThat(shardCount * shardBytes + budget.getFreeImportBytes()).isLessThan(heapBytes / 3);
        }
    }

    @Test
    void defaultHeapGivesEveryCacheItsFullSize() {
        HeapBudget budget = createBudget(NodeSettings.DEFAULT_HEAP_BYTES, 64);

        assertThat(budget.createRaftSettings()).isEqualTo(RaftSettings.DEFAULTS);
        assertThat(budget.createHistorySettings())
                .usingRecursiveComparison()
                .ignoringFields("packer", "compress")
                .isEqualTo(HistorySettings.DEFAULT);
    }

    private static HeapBudget createBudget(long heapBytes, int shardCount) {
        return new HeapBudget(
                new NodeSettings(1, 1, 1 << 30, 1, Duration.ZERO, false, heapBytes, false), 3, shardCount);
    }
}
