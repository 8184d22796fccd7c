package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read error may be transient, so a snapshot that meets one is kept until the peers have replaced its contents. */
class SnapshotReadErrorScenarioTest extends Scenario {
    private static final String SNAPSHOT_PATH = "snapshots/0.snapshot";

    private SimulatedClient trader;

    @BeforeEach
    void writeSnapshots() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        while (!simulation.getNodes("a").stream()
                .allMatch(node -> node.getDisk().exists(SNAPSHOT_PATH))) {
            fillOrders(trader, 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 0", "2, 200", "3, 200"})
    void transientReadErrorOnMostReplicasLosesNothing(int nodeCount, int laterBurstCount) {
        fillOrders(trader, laterBurstCount);
        long filledQuantity = readQuota("a").filled();
        List<SimulatedNode> nodes = simulation.getNodes("a").subList(0, nodeCount);

        restartWithReadErrorAt(nodes, 0);
        runForMillis(5000);
        restartWithReadErrorAt(nodes, -1);
        simulation.awaitReadiness();

        assertThat(readQuota("a").filled()).isEqualTo(filledQuantity);
    }

    @Test
    void nodesAreNotReadyWhileNoReplicaCanReadItsSnapshot() {
        fillOrders(trader, 200);
        List<SimulatedNode> nodes = simulation.getNodes("a");

        restartWithReadErrorAt(nodes, 0);
        runForMillis(5000);
        boolean isAnyNodeReady = nodes.stream().anyMatch(node -> node.getNode().isReady());
        restartWithReadErrorAt(nodes, -1);

        assertThat(isAnyNodeReady).isFalse();
    }

    @Test
    void rebuiltReplicaFindsNoDamageAtItsNextStart() {
        SimulatedNode node = getNode("a2");
        restartWithReadErrorAt(List.of(node), 0);
        simulation.awaitReadiness();
        runForMillis(500);
        assertThat(getCounter("a2", "snapshots_damaged")).isOne();

        node.kill();
        node.start();

        assertThat(getCounter("a2", "snapshots_damaged")).isZero();
    }

    private static void restartWithReadErrorAt(List<SimulatedNode> nodes, long position) {
        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(node -> node.getDisk().failReadsAt(SNAPSHOT_PATH, position));
        nodes.forEach(SimulatedNode::start);
    }
}
