package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;

class TornHistoryScenarioTest extends Scenario {
    /** A power loss can tear any block after the last sync, and so the same one on every replica. */
    @Test
    void replayRestoresABlockThatAllReplicasLostBeforeTheirFirstSnapshot() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        SimulatedClient trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        simulation.getNodes("a").forEach(node -> node.getShard(0).getHistory().sync(() -> {}));
        runForMillis(100);
        int syncedBytes = getSegmentBytes(getNode("a1"));
        for (int blockCount = 0; blockCount < 2; blockCount++) {
            int writtenBytes = getSegmentBytes(getNode("a1"));
            while (getSegmentBytes(getNode("a1")) == writtenBytes) {
                fillOrders(trader, 1);
            }
        }
        runForMillis(100);

        for (SimulatedNode node : simulation.getNodes("a")) {
            assertThat(node.getDisk().exists("snapshots/0.snapshot")).isFalse();
            node.getDisk().flipBit(getSegmentPath(node), (long) Byte.SIZE * syncedBytes);
        }
        cyclePower("a");

        simulation.awaitReadiness();
    }

    private static int getSegmentBytes(SimulatedNode node) {
        return node.getDisk().getContents(getSegmentPath(node)).length;
    }

    private static String getSegmentPath(SimulatedNode node) {
        return node.getDisk().listPaths("history/0-0/0").getFirst();
    }
}
