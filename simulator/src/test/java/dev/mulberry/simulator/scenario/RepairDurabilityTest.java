package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Once a repaired node reports ready, the operator may replace the next disk, so the repair must be durable by then.
 */
class RepairDurabilityTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3));
    private final SimulatedNode repaired = simulation.getNode("a3");

    @ParameterizedTest
    @ValueSource(strings = {"history/", "snapshots/"})
    void repairedNodeAloneCanRebuildTheOthersAfterAPowerLoss(String damagedDirectory) {
        postUntilEveryNodeHasASnapshot();
        damageFiles(repaired, damagedDirectory);
        repaired.start();
        simulation.runUntil(
                "the repaired node is ready", () -> repaired.getNode().isReady());

        repaired.cutPower();
        simulation.getNode("a1").replaceDisk(new MemoryFileSystem());
        damageFiles(simulation.getNode("a2"), "history/");

        simulation.healAndVerify();
    }

    @Test
    void wipedNodeIsNotReadyBeforeItHasFetchedEverySnapshot() {
        postUntilEveryNodeHasASnapshot();
        simulation
                .getNetwork()
                .dropMessages(message -> Address.getRole(message.destination()) == LoopRole.SHARD
                        && Address.isBulk(message.destination()));

        repaired.replaceDisk(new MemoryFileSystem());
        repaired.start();
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(repaired.getNode().getContext().getReferenceData().isLoaded())
                .isTrue();
        assertThat(repaired.getNode().isReady()).isFalse();
        simulation.healAndVerify();
    }

    private void postUntilEveryNodeHasASnapshot() {
        SimulatedClient dealer = simulation.connectDealer("a");
        while (!simulation.getNodes("a").stream()
                .allMatch(node -> node.getDisk().exists("snapshots/0.snapshot"))) {
            simulation.awaitOutcome(dealer.offer(10));
        }
    }

    private static void damageFiles(SimulatedNode node, String directory) {
        node.kill();
        node.getDisk().listPaths(directory).forEach(path -> node.getDisk().flipBit(path, 0));
    }
}
