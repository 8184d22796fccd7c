package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which restarts of site c need an attestation. Only the script gives one. */
class StartRuleScenarioTest extends Scenario {
    private List<SimulatedNode> nodes;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void killedProcessesAndARebootedMinorityNeedNoAttestation(int replicaCount) {
        startSiteC(replicaCount);

        for (int round = 0; round < replicaCount; round++) {
            nodes.forEach(SimulatedNode::kill);
            for (int index = 0; index < replicaCount / 2; index++) {
                nodes.get((round + index) % replicaCount).cutPower();
            }
            nodes.forEach(SimulatedNode::start);

            assertSiteCFills();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void rebootedMajorityWaitsForAnAttestation(int replicaCount) {
        startSiteC(replicaCount);

        rebootNodes(nodes.subList(0, replicaCount / 2 + 1));

        assertSiteCWaits();
        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(SimulatedNode::start);
        assertSiteCWaits();
        attestSite("c");
        assertSiteCFills();
    }

    @Test
    void attestationOutlastsTheProcessButNotTheBoot() {
        startSiteC(3);
        rebootNodes(nodes);
        attestSite("c");
        runForMillis(1);

        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(SimulatedNode::start);
        assertSiteCFills();

        rebootNodes(nodes);
        assertSiteCWaits();
        attestSite("c");
    }

    @Test
    void attestationSkipsAnEmptyDiskWhichThenCatchesUp() {
        startSiteC(3);
        restartOnDisk(getNode("c1"), new MemoryFileSystem());
        rebootNodes(nodes);
        assertSiteCWaits();

        assertThat(runCommand("c", "node.attest", "c1", "skip")).contains("attested 0 replicas on c1, and skipped 2");
        assertSiteCWaits();
        attestSite("c");

        assertSiteCFills();
    }

    @Test
    void attestationResumesTheSiteWhileOneHostStaysDown() {
        startSiteC(3);
        nodes.forEach(SimulatedNode::cutPower);
        nodes.subList(0, 2).forEach(SimulatedNode::start);

        attestSite("c");

        assertSiteCFills();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void bootstrappedMajorityCountsAsEmptyBesideARestoredDisk(int replicaCount) {
        startSiteC(replicaCount);
        List<MemoryFileSystem> backup = copyDisks(nodes.subList(0, 1));
        assertSiteCFills();
        nodes.forEach(SimulatedNode::kill);
        List<MemoryFileSystem> currentDisks = copyDisks(nodes);

        nodes.subList(1, replicaCount).forEach(node -> node.bootstrap(SiteIdentity.ofIncarnation(0)));
        restoreDisks(nodes.subList(0, 1), backup, /* isRebooted= */ true);
        nodes.subList(1, replicaCount).forEach(SimulatedNode::start);
        runForMillis(5000);

        assertThat(listLedGroups(nodes)).isEmpty();
        assertThat(runCommand("c", "status")).contains("most members have empty, damaged or restored logs");
        assertThat(runCommand("c", "node.attest", "c2", "skip")).contains("attested 0 replicas on c2, and skipped 2");
        restoreDisks(nodes, currentDisks, /* isRebooted= */ true);
        attestSite("c");
        assertSiteCFills();
    }

    private void startSiteC(int replicaCount) {
        startCluster(new Simulation(
                ClusterSettings.DEFAULT
                        .withNodeCounts(replicaCount, replicaCount, replicaCount)
                        .withReplicaCount(replicaCount),
                1,
                null));
        nodes = simulation.getNodes("c");
        nodes.forEach(SimulatedNode::withholdAttestation);
        postOffer(connectDealer("a"), 300);
    }

    private static void rebootNodes(List<SimulatedNode> rebootedNodes) {
        rebootedNodes.forEach(SimulatedNode::cutPower);
        rebootedNodes.forEach(SimulatedNode::start);
    }

    private void assertSiteCWaits() {
        runForMillis(5000);
        assertThat(listLedGroups(nodes)).isEmpty();
        for (String site : List.of("a", "c")) {
            assertThat(runCommand(site, "status")).contains("run `mulberry site attest c`. Do not run it if");
        }
    }

    private void assertSiteCFills() {
        simulation.awaitReadiness();
        assertThat(buyLocally(connectTrader("c"), 5)).isEqualTo(5);
    }
}
