package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log entries in memory must fit the heap, which here is much smaller than the write-ahead log. */
class LogMemoryScenarioTest extends Scenario {
    private static final int BUFFER_SCALE = 256;
    private static final long SCALED_HEAP_BYTES = 512 << 10;

    private SimulatedClient trader;

    @BeforeEach
    void startSite() {
        NodeSettings settings = new NodeSettings(
                1,
                1,
                16 * SCALED_HEAP_BYTES,
                BUFFER_SCALE,
                Duration.ZERO,
                false,
                SCALED_HEAP_BYTES * BUFFER_SCALE,
                false);
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withNodeSettings(settings), 1, null));
        trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
    }

    @Test
    void leaderKeepsAFractionOfItsHeapForAFollowerWithAHungDisk() {
        SimulatedNode leader = awaitLeader("a");
        getNode(leader.getName().equals("a3") ? "a2" : "a3").hangDisk();

        applyEntries(leader, SCALED_HEAP_BYTES);

        assertThat(getRaftGroup(leader.getName()).getRetainedBytes())
                .isBetween(SCALED_HEAP_BYTES / 10, SCALED_HEAP_BYTES / 5);
    }

    @Test
    void cachesOfManyShardsShareTheHeap() {
        int shardCount = 16;
        ClusterSettings settings = simulation.getCluster().getSettings().withShardCount(shardCount);
        startCluster(new Simulation(settings, 1, null));
        trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);

        applyEntries(getNode("a1"), SCALED_HEAP_BYTES / 16);

        assertThat(getRaftGroup("a1").getRetainedBytes()).isLessThan(SCALED_HEAP_BYTES / 8 / shardCount);
    }

    @Test
    void replayKeepsAFractionOfTheHeap() {
        applyEntries(getNode("a1"), SCALED_HEAP_BYTES);
        assertThat(getCounter("a1", "checkpoints")).isZero();
        long lastIndex = getRaftGroup("a1").getLastIndex();

        cyclePower("a");

        RaftGroup group = getRaftGroup("a1");
        assertThat(group.getLastIndex()).isEqualTo(lastIndex);
        assertThat(group.getUnappliedBytes() + group.getRetainedBytes()).isLessThan(SCALED_HEAP_BYTES / 3);
        assertThat(getNode("a1").getShard(0).getHistory().isBacklogged()).isFalse();
    }

    private void applyEntries(SimulatedNode node, long byteCount) {
        while (node.getNode().getReplicaStatuses().getStatuses().getFirst().appliedBytes() < byteCount) {
            fillOrders(trader, 1);
            runForMillis(5);
        }
        runForMillis(200);
    }
}
