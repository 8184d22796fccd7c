package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's only replica has no peer to repair it, so a transient read error must not make it discard a file. */
class UnreplicatedReadErrorScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"snapshots/0.snapshot", "wal/1.log", "history/0-0/0"})
    void readErrorFailsOneStartAndLosesNothing(String pathPrefix) {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withReplicaCount(1).withNodeCounts(1), 1, null));
        SimulatedClient trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        SimulatedNode node = getNode("a1");
        MemoryFileSystem disk = node.getDisk();
        while (!disk.exists("snapshots/0.snapshot")) {
            fillOrders(trader, 1);
        }
        node.kill();
        String path = disk.listPaths(pathPrefix).getFirst();

        disk.failReadsAt(path, 0);
        node.start();

        assertThat(node.isRunning()).isFalse();
        disk.failReadsAt(path, -1);
        node.start();
        simulation.awaitReadiness();
        assertThat(listProblems()).isEmpty();
        assertThat(buy(connectTrader("a"), 10)).isEqualTo(10);
    }
}
