package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.session.Queries;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.placement.NodePlacement;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.RandomWorkload;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The operator's procedures for the nodes of site a, while clients trade there and at site b. */
class NodeLifecycleTest {
    private static final Duration SEVERAL_ELECTION_TIMEOUTS = Duration.ofSeconds(2);

    private final Simulation simulation =
            Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(4, 3, 3).withShardCount(4));
    private final RandomWorkload workload = new RandomWorkload(
            simulation.getCluster().getScheduler(),
            List.of(simulation.connectDealer("a"), simulation.connectTrader("a"), simulation.connectTrader("b")),
            simulation.getInstruments(),
            simulation::getLiveSiteNames);

    @BeforeEach
    void removeTheSpareNodeAndStartTrading() {
        removeNode("a4");
        workload.start();
        simulation.runFor(Duration.ofSeconds(1));
    }

    @AfterEach
    void verifyPromises() {
        workload.stop();
        simulation.healAndVerify();
    }

    @Test
    void restartsASiteNodeByNode() {
        for (SimulatedNode node : simulation.getNodes("a").subList(0, 3)) {
            changeNode("node.drain", node.getName(), NodePlacement::canStop);
            node.kill();
            node.start();
            assertThat(changeNode("node.undrain", node.getName(), NodePlacement::settled)
                            .leaderCount())
                    .isPositive();
        }
    }

    @Test
    void refusesASecondDrainAndARemovalWithoutASpareNode() {
        changeNode("node.drain", "a1", NodePlacement::canStop);

        assertThatThrownBy(() -> runCommand("node.drain", "a2")).hasMessageContaining("without a majority");
        assertThatThrownBy(() -> runCommand("node.remove", "a1")).hasMessageContaining("add a node first");
        assertThatThrownBy(() -> runCommand("node.drain", "a9")).hasMessageContaining("does not list a9");
    }

    @Test
    void drainWaitsForAReplicaThatLagsBriefly() {
        Fault lag = simulation
                .getNetwork()
                .dropMessages(Links.around("a3").and(message -> message.getSchemaId() == RaftGroup.SCHEMA_ID));
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getCluster().getScheduler().schedule(Duration.ofSeconds(2), lag::heal);

        changeNode("node.drain", "a2", NodePlacement::canStop);
    }

    @Test
    void addsANodeRemovesAnotherAndBringsThatBack() {
        assertThat(changeNode("node.add", "a4", NodePlacement::settled).replicaCount())
                .isPositive();

        removeNode("a1");

        assertThat(changeNode("node.add", "a1", NodePlacement::settled).replicaCount())
                .isPositive();
    }

    @Test
    void attestsADiskAndReplacesTheLostNode() {
        simulation.getNode("a1").kill();
        simulation.getNode("a2").kill();
        simulation.getNode("a2").start();
        simulation.runFor(SEVERAL_ELECTION_TIMEOUTS);
        assertThat(simulation.getCluster().findLeader(0, 0)).isEmpty();
        assertThat(runCommand("status")).contains("mulberry node attest a2");

        assertThat(runCommand("node.attest", "a2")).contains("attested 5 replicas");
        runCommand("node.add", "a4");

        removeNode("a1");
    }

    @Test
    void refusesToAttestAnEmptyDiskUnlessTheLossIsAccepted() {
        // After a kill, a3 would become the witness of a2, which would then need no attestation.
        simulation.getNode("a1").cutPower();
        simulation.runFor(SEVERAL_ELECTION_TIMEOUTS);
        workload.stop();
        simulation.runFor(SEVERAL_ELECTION_TIMEOUTS);
        simulation.getNode("a2").replaceDisk(new MemoryFileSystem());
        simulation.getNode("a2").start();
        simulation.runFor(SEVERAL_ELECTION_TIMEOUTS);

        assertThatThrownBy(() -> runCommand("node.attest", "a2")).hasMessageContaining("--accept-data-loss");
        runCommand("node.attest", "a2", "true");
        simulation.awaitLeader("a", 0);
    }

    private void removeNode(String nodeName) {
        changeNode("node.remove", nodeName, placement -> placement.replicaCount() == 0 && placement.canStop());
    }

    private NodePlacement changeNode(String command, String nodeName, Predicate<NodePlacement> goal) {
        runCommand(command, nodeName);
        simulation.runUntilNone(
                () -> Optional.of(readPlacement(nodeName)).filter(goal.negate()).map(NodePlacement::toString));
        return readPlacement(nodeName);
    }

    private NodePlacement readPlacement(String nodeName) {
        return ControlJson.decodeValue(runCommand("node.placement", nodeName), NodePlacement.class);
    }

    private String runCommand(String command, String... arguments) {
        return simulation.awaitResult(simulation
                .getOperator("a")
                .sendQuery(Queries.runOperatorCommand(command, List.of(List.of(arguments)))));
    }
}
