package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All replicas of a shard of site c start on backups that lack one start, while another node of that site keeps running. */
class RollbackBesideRunningNodeScenarioTest extends Scenario {
    @Test
    void rollbackIsDetectedIfTheRemovedNodeRestartsToo() {
        restoreNodesAndAssertRollback(4);
    }

    @Test
    void rollbackIsDetectedWhileTheRemovedNodeKeepsRunning() {
        restoreNodesAndAssertRollback(3);
    }

    @Test
    void rollbackIsDetectedWhileAMemberOfOtherShardsKeepsRunning() {
        restoreOtherNodesAndAssertRollback("c4");
    }

    @Test
    @ExpectedToFail("the running voter repairs the control group, which alone holds the start count")
    void rollbackIsDetectedWhileAVoterOfTheControlGroupKeepsRunning() {
        restoreOtherNodesAndAssertRollback("c1");
    }

    /** The control group and shard 0 are on c1 to c3, and shard 1 is on c2 to c4. */
    private void restoreOtherNodesAndAssertRollback(String runningNodeName) {
        startClusterWithFourthNode(2);
        List<SimulatedNode> nodes = listOtherNodes(runningNodeName);
        List<MemoryFileSystem> backups = copyDisksAndRestartSite(nodes);

        restoreDisks(nodes, backups);

        assertRollbackAndRetireSite();
    }

    @Test
    void startCountIsComparedWhileANodeOutsideTheControlGroupKeepsRunning() {
        startClusterWithFourthNode(2);
        dropEventsOfSiteC();
        List<SimulatedNode> nodes = listOtherNodes("c4");
        List<MemoryFileSystem> backups = copyDisksAndRestartSite(nodes);

        restoreDisks(nodes, backups);

        assertRollbackAndRetireSite();
    }

    @Test
    void startCountIsComparedWhileANodeThatMissedItsRemovalKeepsRunning() {
        startClusterWithFourthNode(1);
        Fault cut = dropMessages(Links.around("c1"));
        runForMillis(3000);
        runCommand("c", "node.remove", "c1");
        runForMillis(15_000);
        dropEventsOfSiteC();
        dropMessages(selectRaftAround("c1"));
        cut.heal();
        List<SimulatedNode> nodes = listOtherNodes("c1");
        List<MemoryFileSystem> backups = copyDisks(nodes);
        restoreDisks(nodes, copyDisks(nodes));

        restoreDisks(nodes, backups);

        assertRollbackAndRetireSite();
    }

    private void restoreNodesAndAssertRollback(int restoredNodeCount) {
        startClusterWithFourthNode(1);
        runCommand("c", "node.remove", "c4");
        runForMillis(15_000);
        dropEventsOfSiteC();
        List<SimulatedNode> nodes = simulation.getNodes("c").subList(0, restoredNodeCount);
        restoreDisks(nodes, copyDisksAndRestartSite(nodes));
        assertRollbackAndRetireSite();
    }

    private void startClusterWithFourthNode(int shardCount) {
        startCluster(
                new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, 3, 4).withShardCount(shardCount), 1, null));
        SimulatedClient dealer = connectDealer("a");
        for (Instrument instrument : simulation.getInstruments()) {
            simulation.awaitOutcome(dealer.send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 300)));
        }
        runForMillis(2000);
    }

    /** Leaves the start count as the only evidence of a later start. */
    private void dropEventsOfSiteC() {
        dropMessages(Links.oneWay("c", "a b").and(Scenario::isEventBatch));
    }

    private List<SimulatedNode> listOtherNodes(String nodeName) {
        return simulation.getNodes("c").stream()
                .filter(node -> !node.equals(getNode(nodeName)))
                .toList();
    }

    private static List<MemoryFileSystem> copyDisks(List<SimulatedNode> nodes) {
        return nodes.stream().map(node -> node.getDisk().copy()).toList();
    }

    private List<MemoryFileSystem> copyDisksAndRestartSite(List<SimulatedNode> nodes) {
        List<MemoryFileSystem> backups = copyDisks(nodes);
        cyclePower("c");
        runForMillis(5000);
        return backups;
    }

    private void restoreDisks(List<SimulatedNode> nodes, List<MemoryFileSystem> disks) {
        nodes.forEach(node -> node.replaceDisk(disks.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedNode::start);
        runForMillis(8000);
    }

    private void assertRollbackAndRetireSite() {
        String status = runCommand("b", "status");
        destroySite("c");
        runForMillis(3000);
        runCommand("a", "site.retire", "c");
        assertThat(status).contains("Restore the current disks");
    }
}
