package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes a1 to a3 are replaced by a4 to a6, and then start on old disks with a cluster file that lacks the new nodes.
 */
class FormerMemberScenarioTest extends Scenario {
    private List<SimulatedNode> formerMembers;
    private Topology currentTopology;
    private Fault refusedConnections;

    @AfterEach
    void reinstallFormerMembers() {
        formerMembers.forEach(node -> node.replaceDisk(new MemoryFileSystem()));
        formerMembers.forEach(node -> node.setTopology(currentTopology));
        refusedConnections.heal();
    }

    @Test
    void formerMembersElectNoLeaderAlthoughOnlyTheyReachTheOtherSites() {
        replaceAndRestoreMembers(ClusterSettings.DEFAULT.withNodeCounts(6, 3, 3), /* isRebooted= */ true);
        dropMessages(Links.between("a4 a5 a6", "b c"));
        runForMillis(5000);

        assertThat(listLedGroups(formerMembers)).isEmpty();
    }

    @Test
    void restartsOfFormerMembersDoNotTakeTheLinksOfTheCurrentOnes() {
        replaceAndRestoreMembers(ClusterSettings.DEFAULT.withNodeCounts(6, 3, 3), /* isRebooted= */ true);
        for (int restartCount = 0; restartCount < 6; restartCount++) {
            formerMembers.forEach(SimulatedNode::kill);
            formerMembers.forEach(SimulatedNode::start);
            runForMillis(3000);
        }

        assertThat(getEngine("b").getShipping().isReachable(NodeId.parseSiteName("a")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlySiteFormsNoSecondGroup(boolean isRebooted) {
        replaceAndRestoreMembers(ClusterSettings.DEFAULT.withNodeCounts(6), isRebooted);

        assertThat(listLedGroups(formerMembers)).isEmpty();
    }

    private void replaceAndRestoreMembers(ClusterSettings settings, boolean isRebooted) {
        startCluster(new Simulation(settings, 1, null));
        formerMembers = simulation.getNodes("a").subList(0, 3);
        currentTopology = getNode("a1").getNode().getContext().getTopology();
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisks(formerMembers);
        runForMillis(10_000);
        for (SimulatedNode node : formerMembers) {
            runCommand("a", "node.remove", node.getName());
            simulation.runUntil(
                    node + " holds no replica",
                    () -> node.getNode().getReplicaStatuses().getStatuses().stream()
                            .noneMatch(status -> status.member()));
        }
        Topology oldTopology = new Topology(
                currentTopology.getSiteCount(),
                currentTopology.getShardCount(),
                currentTopology.getReplicaCount(),
                simulation.getLiveNodes().stream()
                        .filter(node -> node.getSite() != 0 || formerMembers.contains(node))
                        .map(SimulatedNode::getId)
                        .toList());
        refusedConnections = dropMessages(Links.between("a1 a2 a3", "a4 a5 a6"));
        formerMembers.forEach(node -> node.setTopology(oldTopology));
        restoreDisks(formerMembers, backups, isRebooted);
        runForMillis(5000);
    }
}
