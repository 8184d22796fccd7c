package dev.mulberry.simulator;

import dev.mulberry.simulator.runtime.ClusterSettings;
import org.junit.jupiter.api.Test;

class LargestClusterTest {
    @Test
    void sixteenNodesPerSiteFailOverAndTradeOnEveryShard() {
        Simulation simulation = Simulation.start(
                ClusterSettings.DEFAULT.withNodeCounts(16, 16, 16).withShardCount(64));
        simulation.awaitLeader("a", 0).cutPower();
        simulation.awaitLeader("a", 0);

        simulation.healAndVerify();
    }
}
