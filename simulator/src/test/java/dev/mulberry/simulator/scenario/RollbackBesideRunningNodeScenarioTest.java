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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All replicas of a shard of site c start on backups, while another node of that site keeps running. */
class RollbackBesideRunningNodeScenarioTest extends Scenario {
    /** The control group and shard 0 are on c1 to c3, and shard 1 is on c2 to c4. */
    @ParameterizedTest
    @CsvSource({"c1, false", "c1, true", "c4, false", "c4, true"})
    void noGroupLeadsWhileAVoterOfOtherGroupsKeepsRunning(String runningNodeName, boolean isRebooted) {
        startClusterWithFourthNode(2);
        dropEventsOfSiteC();

        restoreOtherNodes(runningNodeName, isRebooted);

        assertNoLeaderAndRetireSite();
    }

    @Test
    void noGroupLeadsWhileARemovedNodeKeepsRunning() {
        startClusterWithFourthNode(1);
        runCommand("c", "node.remove", "c4");
        runForMillis(15_000);
        dropEventsOfSiteC();

        restoreOtherNodes("c4", /* isRebooted= */ true);

        assertNoLeaderAndRetireSite();
    }

    @Test
    void noGroupLeadsWhileANodeThatMissedItsRemovalKeepsRunning() {
        startClusterWithFourthNode(1);
        Fault cut = dropMessages(Links.around("c1"));
        runForMillis(3000);
        runCommand("c", "node.remove", "c1");
        runForMillis(15_000);
        dropEventsOfSiteC();
        dropMessages(selectRaftAround("c1"));
        cut.heal();

        restoreOtherNodes("c1", /* isRebooted= */ true);

        assertNoLeaderAndRetireSite();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c1", "c4"})
    void otherSitesExposeAFalseAttestation(String runningNodeName) {
        startClusterWithFourthNode(2);
        List<SimulatedNode> nodes = listOtherNodes(runningNodeName);
        List<MemoryFileSystem> backups = copyDisks(nodes);
        postOffers();
        restoreDisks(nodes, backups, /* isRebooted= */ true);

        attestSite("c");
        runForMillis(8000);

        String status = runCommand("b", "status");
        retireSiteC();
        assertThat(status).contains("Restore the current disks");
    }

    private void startClusterWithFourthNode(int shardCount) {
        startCluster(
                new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, 3, 4).withShardCount(shardCount), 1, null));
        postOffers();
    }

    private void postOffers() {
        SimulatedClient dealer = connectDealer("a");
        for (Instrument instrument : simulation.getInstruments()) {
            simulation.awaitOutcome(dealer.send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 300)));
        }
        runForMillis(2000);
    }

    /** Leaves the other sites without evidence of a rollback. */
    private void dropEventsOfSiteC() {
        dropMessages(Links.oneWay("c", "a b").and(Scenario::isEventBatch));
    }

    private List<SimulatedNode> listOtherNodes(String nodeName) {
        return simulation.getNodes("c").stream()
                .filter(node -> !node.equals(getNode(nodeName)))
                .toList();
    }

    private void restoreOtherNodes(String runningNodeName, boolean isRebooted) {
        List<SimulatedNode> nodes = listOtherNodes(runningNodeName);
        List<MemoryFileSystem> backups = copyDisks(nodes);
        postOffers();
        restoreDisks(nodes, backups, isRebooted);
        runForMillis(8000);
    }

    private void assertNoLeaderAndRetireSite() {
        List<Integer> ledGroups = listLedGroups(simulation.getNodes("c"));
        retireSiteC();
        assertThat(ledGroups).isEmpty();
    }

    private void retireSiteC() {
        destroySite("c");
        runForMillis(3000);
        runCommand("a", "site.retire", "c");
    }
}
