package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Topology;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.ZoneChecker;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven nodes take three zones in turn, so consecutive nodes would put a7 and a1 of the first zone into one group. */
class ZoneLossScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 8;

    private static final ClusterSettings WITHOUT_ZONES =
            ClusterSettings.DEFAULT.withNodeCounts(7).withShardCount(SHARD_COUNT);

    @Test
    void runningSiteMovesItsReplicasApartWhenItGetsZones() {
        startCluster(new Simulation(WITHOUT_ZONES, 1, null));
        List<SimulatedNode> nodes = simulation.getNodes("a");
        Topology zoned = WITHOUT_ZONES.withZoneCount(3).createTopology();
        Supplier<Optional<String>> checker =
                () -> ZoneChecker.findDependentGroup(nodes, zoned.getZones().namesByNodeId());
        assertThat(checker.get()).isPresent();

        nodes.forEach(node -> node.getNode().getContext().setTopology(zoned));
        simulation.runUntilNone(checker);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1 a4 a7", "a5", "a3 a6"})
    void everyShardLeadsAndFillsWithoutOneZoneAfterARemoval(String zoneNodeNames) {
        startCluster(new Simulation(WITHOUT_ZONES.withZoneCount(3), 1, null));
        postOffer(connectDealer("a"), 100);
        SimulatedClient trader = connectTrader("a");
        runCommand("a", "node.remove", "a2");
        runForMillis(25_000);
        assertThat(listLedGroups(List.of(getNode("a2")))).isEmpty();
        assertThat(listProblems()).isEmpty();

        List<SimulatedNode> zone =
                Arrays.stream(zoneNodeNames.split(" ")).map(this::getNode).toList();
        zone.forEach(SimulatedNode::cutPower);
        // Longer than the control lease, so the shards would halt without the control group.
        runForMillis(12_000);

        List<SimulatedNode> survivors = simulation.getNodes("a").stream()
                .filter(node -> !zone.contains(node))
                .toList();
        assertThat(listLedGroups(survivors)).hasSize(SHARD_COUNT + 1);
        assertThat(buy(trader, 10)).isEqualTo(10);
        zone.forEach(SimulatedNode::start);
    }
}
