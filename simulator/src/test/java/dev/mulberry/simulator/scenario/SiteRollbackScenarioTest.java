package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes of a site start on backups. They elect no leader, and the other sites expose most false attestations. */
class SiteRollbackScenarioTest extends Scenario {
    @Test
    void idleShardOfARolledBackSiteLogsNothingSoThatTheCurrentDisksRepairTheSite() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withShardCount(2), 1, null));
        Instrument idleInstrument = simulation.getInstruments().stream()
                .filter(instrument -> instrument.shard() != getInstrument().shard())
                .findFirst()
                .orElseThrow();
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 300);
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, idleInstrument, SimulatedClient.DEFAULT_PRICE, 300)));
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        SimulatedClient trader = connectTrader("c");
        assertThat(buy(trader, 5)).isEqualTo(5);
        runForMillis(500);
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();
        int eventCount = listEvents("c").size();

        restartSiteC(backups);
        runForMillis(1500);
        connectTrader("c").send(id -> Order.buy(id, idleInstrument, SimulatedClient.DEFAULT_PRICE, 5));
        runForMillis(1500);

        assertThat(listEvents("c")).hasSize(eventCount);
        restartSiteC(currentDisks);
    }

    /** No remaining disk has a trace of the lost fill, so after a reboot the restore looks like a power loss. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void backupElectsNoLeaderAlthoughNoLostEventReachedAnotherSite(boolean isRebooted, boolean isRestartedAfterBackup) {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        if (isRestartedAfterBackup) {
            cyclePower("c");
            simulation.awaitReadiness();
        }
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("c"));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();

        restoreDisks(simulation.getNodes("c"), backups, isRebooted);
        cut.heal();
        assertSiteCElectsNoLeader();
        cyclePower("c");
        assertSiteCElectsNoLeader();

        restartSiteC(currentDisks);
        simulation.awaitReadiness();
        assertThat(buyLocally(connectTrader("c"), 100)).isEqualTo(95);
    }

    @Test
    void attestationIsRefusedForBackupsThatStartedWithinTheSameBoot() {
        startCluster();
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        postOffer(connectDealer("a"), 300);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();

        restoreDisks(simulation.getNodes("c"), backups, /* isRebooted= */ false);
        attestSite("c");

        assertSiteCElectsNoLeader();
        assertThat(runCommand("b", "status")).contains("restored logs").doesNotContain("site attest");
        restartSiteC(currentDisks);
    }

    @Test
    void siteFillsAfterItsCurrentDisksAreRestoredInTurn() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        cyclePower("c");
        runForMillis(5000);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();
        restoreDisks(simulation.getNodes("c"), backups, /* isRebooted= */ true);
        assertSiteCElectsNoLeader();

        for (int index = 0; index < currentDisks.size(); index++) {
            restartOnDisk(simulation.getNodes("c").get(index), currentDisks.get(index));
            runForMillis(3000);
        }
        attestSite("c");
        simulation.awaitReadiness();

        assertThat(buyLocally(connectTrader("c"), 5)).isEqualTo(5);
    }

    @Test
    void siteThatLosesPowerDuringACutFillsAfterTheHeal() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        Fault cut = dropMessages(Links.around("c"));
        runForMillis(3000);

        cyclePower("c");
        cut.heal();
        runForMillis(5000);

        assertThat(buyLocally(connectTrader("c"), 5)).isEqualTo(5);
    }

    @Test
    void idleClusterStartsOnBackupsThatWereTakenSecondsApart() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        Map<SimulatedNode, MemoryFileSystem> backupsByNode = new LinkedHashMap<>();
        for (String site : simulation.getLiveSiteNames()) {
            runForMillis(3000);
            simulation
                    .getNodes(site)
                    .forEach(node -> backupsByNode.put(node, node.getDisk().copy()));
        }

        backupsByNode.forEach(SimulatedNode::replaceDisk);
        backupsByNode.keySet().forEach(SimulatedNode::reboot);
        backupsByNode.keySet().forEach(SimulatedNode::start);
        simulation.getLiveSiteNames().forEach(this::attestSite);
        runForMillis(5000);

        assertThat(listProblems()).isEmpty();
    }

    @Test
    void siteThatRestartsWhileOneLinkIsCutTakesOrders() {
        startCluster();
        postOffer(connectDealer("b"), 300);
        dropMessages(Links.between("a", "c"));
        runForMillis(2000);

        cyclePower("c");
        runForMillis(5000);

        assertThat(awaitLeader("c").getNode().getReplicaStatuses().getStatuses())
                .noneMatch(ReplicaStatus::awaitingRollbackCheck);
        assertThat(buyLocally(connectTrader("c"), 5)).isEqualTo(5);
    }

    /**
     * Only site a has the lost fill. If it is partitioned from site b too, the last view that b has from it predates
     * that fill.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relayedAnswerLetsNoRolledBackSiteFill(boolean isRelayPartitioned) {
        startCluster();
        postOffer(connectDealer("b"), 300);
        runForMillis(2000);
        SimulatedClient trader = connectTrader("c");
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        dropMessages(Links.oneWay("a c", "b").and(Scenario::isEventBatch));
        dropMessages(Links.between("a", "b")
                .and(message -> isRelayPartitioned && message.getSchemaId() == EventBatchDecoder.SCHEMA_ID));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        runForMillis(200);
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();
        dropMessages(Links.between("a", "c"));

        restartSiteC(backups);
        runForMillis(4000);

        assertThat(buyLocally(connectTrader("c"), 5)).isZero();
        assertThat(runCommand("c", "status").contains("Restore the current disks"))
                .isEqualTo(!isRelayPartitioned);
        restartSiteC(currentDisks);
    }

    private void assertSiteCElectsNoLeader() {
        runForMillis(4000);
        assertThat(listLedGroups(simulation.getNodes("c"))).isEmpty();
        assertThat(runCommand("b", "status")).contains("Site c takes no orders").containsIgnoringCase("put the");
    }

    private List<MemoryFileSystem> copyDisksOfSiteC() {
        return copyDisks(simulation.getNodes("c"));
    }

    /** The operator attests {@code disks}, even if they are backups. */
    private void restartSiteC(List<MemoryFileSystem> disks) {
        restoreDisks(simulation.getNodes("c"), disks, /* isRebooted= */ true);
        attestSite("c");
    }
}
