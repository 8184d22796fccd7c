package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.placement.NodePlacement;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The steps of a rolling restart that sets a retention period, at a site whose disks are all nearly full. */
class FullDiskRestartScenarioTest extends Scenario {
    @Test
    void retentionArchivesHistoryWithoutNewOrders() {
        NodeSettings retentionSettings = createSettings(Duration.ofSeconds(1));
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeSettings(retentionSettings), 1, null));
        SimulatedNode node = getNode("a3");
        restartNode(node, createSettings(Duration.ZERO));
        postOffer(connectDealer("a"), 30_000);
        SimulatedClient trader = connectTrader("a");
        fillOrders(trader, 100);
        // Events age from the first frontier sample that covers them, and the burst is shorter than the samples'
        // interval.
        runForMillis(500);
        fillOrders(trader, 1);
        runForMillis(3000);
        fillOrders(trader, 1);
        fillDisks();
        assertThat(node.getDisk().listPaths("archive/")).isEmpty();

        restartNode(node, retentionSettings);
        runForMillis(2000);

        assertThat(node.getDisk().listPaths("archive/")).isNotEmpty();
    }

    @Test
    void retentionTakesNoSnapshotWhileTheReserveIsAlmostExhausted() {
        NodeSettings retentionSettings = createSettings(Duration.ofSeconds(1));
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeSettings(retentionSettings), 1, null));
        postOffer(connectDealer("a"), 30_000);
        runForMillis(2000);
        SimulatedNode node = getNode("a3");
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (64 << 10));

        restartNode(node, retentionSettings);
        runForMillis(2000);

        assertThat(node.isRunning()).isTrue();
        assertThat(getCounter("a3", "checkpoints")).isZero();

        fillDisks();

        assertThat(getCounter("a3", "checkpoints")).isPositive();
    }

    @Test
    void drainedLeaderHandsOverToANodeWhoseDiskIsAlsoNearlyFull() {
        startCluster();
        fillDisks();
        String leaderName = awaitLeader("a").getName();

        runCommand("a", "node.drain", leaderName);
        runForMillis(7000);
        long term = getRaftGroup(leaderName).getTerm();
        runForMillis(3000);

        assertThat(ControlJson.decodeValue(runCommand("a", "node.placement", leaderName), NodePlacement.class))
                .matches(NodePlacement::canStop);
        assertThat(getRaftGroup(leaderName).getTerm()).isEqualTo(term);
        runCommand("a", "node.undrain", leaderName);
    }

    /** The log is large enough that the scenario's orders make no checkpoint due. */
    private static NodeSettings createSettings(Duration retention) {
        return new NodeSettings(1, 1, 8 << 20, 1024, retention, false);
    }

    private void fillDisks() {
        for (SimulatedNode node : simulation.getNodes("a")) {
            node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (256 << 10));
        }
        runForMillis(2000);
        assertThat(simulation.getNodes("a"))
                .allMatch(node -> node.getNode().getContext().getDisk().isDiskNearlyFull());
    }

    private static void restartNode(SimulatedNode node, NodeSettings settings) {
        node.kill();
        node.setSettings(settings);
        node.start();
    }
}
