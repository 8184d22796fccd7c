package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.NodeId;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Disks and messages of a lost site meet its replacement, and replacements start before they are admitted. */
class SiteIdentityScenarioTest extends Scenario {
    private static final int SITE_C = 2;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void retiredDisksInsideTheReplacementNeverFillOrReplicate(int diskCount) {
        tradeAtSiteC();
        List<SimulatedNode> nodes = simulation.getNodes("c").subList(0, diskCount);
        List<MemoryFileSystem> retiredDisks =
                nodes.stream().map(SimulatedNode::getDisk).toList();
        retireAndReplaceSiteC();
        List<MemoryFileSystem> currentDisks =
                nodes.stream().map(SimulatedNode::getDisk).toList();
        int fillCount = listEvents("c", EventType.FILL).size();

        nodes.forEach(node -> restartOnDisk(node, retiredDisks.get(nodes.indexOf(node))));
        simulation.connectTrader("c").buy(1);
        runForMillis(3000);

        assertThat(listEvents("c", EventType.FILL)).hasSize(diskCount == 1 ? fillCount + 1 : fillCount);
        assertThat(nodes).noneMatch(node -> node.getNode().isReady());
        assertThat(nodes)
                .noneMatch(node -> node.getShard(0).getEngine().getShipping().isAdmitted(SITE_C, 1));
        nodes.forEach(node -> restartOnDisk(node, currentDisks.get(nodes.indexOf(node))));
        attestSite("c");
    }

    @Test
    void emptyDiskFollowsTheReplacementAlthoughItHearsARetiredDiskFirst() {
        tradeAtSiteC();
        MemoryFileSystem retiredDisk = getNode("c1").getDisk();
        retireAndReplaceSiteC();
        MemoryFileSystem currentDisk = getNode("c1").getDisk();

        Fault cut = dropMessages(Links.around("c3"));
        restartOnDisk(getNode("c1"), retiredDisk);
        restartOnDisk(getNode("c2"), new MemoryFileSystem());
        runForMillis(400);
        cut.heal();
        runForMillis(2000);

        assertThat(getIdentity("c2")).isEqualTo(getIdentity("c3"));
        assertThat(runCommand("a", "status")).contains("its data directory belongs to incarnation 0");
        restartOnDisk(getNode("c1"), currentDisk);
        attestSite("c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskWithADamagedIdentityIsQuarantinedAndRebuilt(boolean isDiskRetired) {
        tradeAtSiteC();
        MemoryFileSystem disk = getNode("c1").getDisk();
        if (isDiskRetired) {
            retireAndReplaceSiteC();
        }

        disk.flipBit("site-identity", 70);
        restartOnDisk(getNode("c1"), disk);
        simulation.awaitReadiness();

        assertThat(getIdentity("c1")).isEqualTo(getIdentity("c2"));
        assertThat(disk.listPaths("quarantine/unidentified/wal/")).isNotEmpty();
    }

    @Test
    void replacementIgnoresLateMessagesOfTheLostMachines() {
        tradeAtSiteC();
        Fault hold = simulation
                .getNetwork()
                .holdMessages(message -> NodeId.getSite(message.getSourceNodeId()) == SITE_C
                        && message.senderIdentity().incarnation() == 0);
        runForMillis(500);
        retireAndReplaceSiteC();
        long term = getRaftGroup("c1").getTerm();

        hold.heal();
        runForMillis(1000);

        assertThat(getRaftGroup("c1").getTerm()).isEqualTo(term);
        assertThat(buy(connectTrader("c"), 1)).isEqualTo(1);
    }

    @Test
    void diskOfAnotherClusterWithTheSameNodeNamesIsIsolated() {
        startCluster();
        MemoryFileSystem foreignDisk = getNode("c1").getDisk();
        startCluster(new Simulation(ClusterSettings.DEFAULT, 2, null));

        restartOnDisk(getNode("c1"), foreignDisk);
        runForMillis(2000);

        assertThat(getNode("c1").getNode().isReady()).isFalse();
        assertThat(runCommand("a", "status")).contains("Empty the outdated directory");
        restartOnDisk(getNode("c1"), new MemoryFileSystem());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementStartedBeforeTheRetirementWaitsAndThenJoins(boolean hasPredecessorTraded) {
        if (hasPredecessorTraded) {
            tradeAtSiteC();
        } else {
            startCluster();
        }
        destroySite("c");
        int eventCount = listEvents("c").size();

        simulation.replaceSite("c");
        postOffer(connectDealer("a"), 300);
        runForMillis(3000);
        assertThat(listEvents("c")).hasSize(eventCount);
        runCommand("a", "site.retire", "c");
        runForMillis(1000);
        runCommand("a", "site.join", "c");
        simulation.awaitReadiness();

        assertThat(getEngine("c").getIncarnation(SITE_C)).isEqualTo(1);
    }

    /** Leaves site c with a longer log and a higher term than its replacement will have. */
    private void tradeAtSiteC() {
        startCluster();
        postOffer(connectDealer("b"), 3000);
        SimulatedClient trader = connectTrader("c");
        for (int i = 0; i < 3; i++) {
            fillOrders(trader, 5);
            SimulatedNode leader = awaitLeader("c");
            restartOnDisk(leader, leader.getDisk());
            simulation.awaitReadiness();
        }
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
    }

    private void retireAndReplaceSiteC() {
        destroySite("c");
        runCommand("a", "site.retire", "c");
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
        runForMillis(1000);
    }

    private SiteIdentity getIdentity(String nodeName) {
        return getNode(nodeName).getNode().getIdentityGuard().getIdentity();
    }
}
