package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.simulator.runtime.ClusterSettings;
import java.time.Duration;
import java.util.function.Predicate;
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

    @Test
    void siteOfSixteenNodesRemovesAddsDrainsAndLosesOneWithoutDelayingAnOrder() {
        Simulation simulation =
                Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(16).withShardCount(64));
        StallProbe probe = new StallProbe(simulation);
        simulation.runFor(Duration.ofSeconds(11));
        probe.takeMaxLatency();

        runCommand(simulation, "node.remove", "a2");
        simulation.runUntil("a2 has no replica", () -> countReplicas(simulation, "a2", ReplicaStatus::member) == 0);
        runCommand(simulation, "node.add", "a2");
        simulation.runUntil("a2 has its share", () -> countReplicas(simulation, "a2", ReplicaStatus::member) >= 9);
        runCommand(simulation, "node.drain", "a3");
        simulation.runUntil("a3 leads nothing", () -> countReplicas(simulation, "a3", ReplicaStatus::leader) == 0);
        simulation.getNode("a4").kill();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(probe.takeMaxLatency()).isLessThan(Duration.ofMillis(20));
        probe.stop();
        simulation.healAndVerify();
    }

    private static void runCommand(Simulation simulation, String command, String nodeName) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, nodeName));
    }

    private static long countReplicas(Simulation simulation, String nodeName, Predicate<ReplicaStatus> filter) {
        return simulation.getNode(nodeName).getNode().getReplicaStatuses().getStatuses().stream()
                .filter(filter)
                .count();
    }
}
