package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Queries;
import dev.mulberry.node.Node;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.ReplacedHost;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two processes have one node name, or a replaced site is still running. */
class ReplacedHostScenarioTest extends Scenario {
    @Test
    void earlierProcessFormsNoQuorumWithAPeerThatNoLongerHearsItsSuccessor() {
        startCluster();
        postOffer(connectDealer("b"), 3000);
        ReplacedHost replaced = getNode("a1").replaceHost();
        simulation.awaitReadiness();
        runForMillis(2000);

        dropMessages(Links.between("a2", "a3"));
        dropMessages(Links.oneWay("a1", "a2").and(message -> !message.isFromReplacedHost()));
        dropMessages(Links.oneWay("a1", "a3").and(Message::isFromReplacedHost));
        runForMillis(1000);
        long commitIndex = getRaftGroup("a2").getCommitIndex();
        replaced.resumeProcess();
        runForMillis(3000);

        assertThat(getRaftGroup("a2").getCommitIndex()).isEqualTo(commitIndex);
        assertThat(getRaftGroup("a3").getCommitIndex()).isGreaterThanOrEqualTo(commitIndex);
        assertThat(replaced.isRunning()).isFalse();
    }

    @Test
    void nodeOnAnOldDiskRecoversWithoutARestartAfterItsClockWasSetBack() {
        startCluster();
        SimulatedNode node = getNode("a1");
        MemoryFileSystem oldDisk = node.getDisk().copy();
        postOffer(connectDealer("b"), 3000);
        node.getClock().setOffset(Duration.ofHours(8));
        restartOnDisk(node, node.getDisk());
        runForMillis(1000);

        node.getClock().setOffset(Duration.ZERO);
        restartOnDisk(node, oldDisk);
        Node process = node.getNode();
        simulation.awaitReadiness();

        assertThat(node.getNode()).isSameAs(process);
    }

    @Test
    void replacedSiteStopsFillingAlthoughItGetsNoHeartbeat() {
        startCluster();
        postOffer(connectDealer("b"), 3000);
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("c"));
        simulation.declareSiteLost("c");
        runForMillis(3000);
        runCommand("a", "site.retire", "c");
        runCommand("a", "site.join", "c");

        dropMessages(Links.oneWay("a b", "c").and(message -> message.getSchemaId() == EventBatchDecoder.SCHEMA_ID));
        cut.heal();
        runForMillis(1500);

        assertThat(buyLocally(trader, 1)).isZero();
        assertThat(getEngine("c").getShipping().isRetired(NodeId.parseSiteName("c"), 0))
                .isTrue();
        assertThat(simulation.getNodes("c")).noneMatch(node -> node.getNode().isReady());
        assertThat(runCommand("a", "status")).contains("it refuses a process named c1", "incarnation 1 has replaced");
        assertHaltIsRefused("c");
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
    }

    @Test
    void retiredSiteRefusesOperatorChanges() {
        startCluster();
        simulation.declareSiteLost("c");
        runCommand("a", "site.retire", "c");
        runForMillis(1500);

        assertHaltIsRefused("c");
    }

    @Test
    void emptyDiskAmongRetiredDisksAdoptsNoIdentity() {
        verifyEmptyDiskAdoptsNoIdentity(/* isSitePartitioned= */ false);
    }

    @Test
    void emptyDiskAmongRetiredDisksAdoptsNoIdentityWhileItsSiteIsPartitioned() {
        verifyEmptyDiskAdoptsNoIdentity(/* isSitePartitioned= */ true);
    }

    @Test
    void emptyDiskJoinsARunningSiteThatIsPartitioned() {
        startCluster();
        dropMessages(Links.around("c"));

        restartOnDisk(getNode("c3"), new MemoryFileSystem());
        runForMillis(4000);

        assertThat(getNode("c3").getNode().isReady()).isTrue();
    }

    private void assertHaltIsRefused(String site) {
        CompletableFuture<String> halt =
                simulation.getOperator(site).sendQuery(Queries.runOperatorCommand("halt", List.of(List.of())));
        simulation.runUntil("the halt is answered", halt::isDone);
        assertThatThrownBy(halt::join).hasMessageContaining("belongs to a retired site");
    }

    private void verifyEmptyDiskAdoptsNoIdentity(boolean isSitePartitioned) {
        startCluster();
        List<SimulatedNode> peers = List.of(getNode("c1"), getNode("c2"));
        List<MemoryFileSystem> retiredDisks =
                peers.stream().map(SimulatedNode::getDisk).toList();
        destroySite("c");
        runCommand("a", "site.retire", "c");
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
        List<MemoryFileSystem> currentDisks =
                peers.stream().map(SimulatedNode::getDisk).toList();

        Fault cut = dropMessages(Links.around("c").and(_ -> isSitePartitioned));
        peers.forEach(node -> restartOnDisk(node, retiredDisks.get(peers.indexOf(node))));
        restartOnDisk(getNode("c3"), new MemoryFileSystem());
        runForMillis(3000);
        SiteIdentity identity = getNode("c3").getNode().getIdentityGuard().getIdentity();

        cut.heal();
        peers.forEach(node -> restartOnDisk(node, currentDisks.get(peers.indexOf(node))));
        if (!identity.equals(SiteIdentity.UNKNOWN)) {
            // The checks after the test need a site that recovers.
            restartOnDisk(getNode("c3"), new MemoryFileSystem());
        }
        attestSite("c");
        assertThat(identity).isEqualTo(SiteIdentity.UNKNOWN);
    }
}
