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
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes of a site start on backups. */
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupFromBeforeTheLastStartFillsNothingAlthoughNoLostEventReachedAnotherSite(boolean isOneLinkCut) {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        cyclePower("c");
        simulation.awaitReadiness();
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("c"));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();

        restartSiteC(backups);
        cyclePower("a");
        cyclePower("b");
        dropMessages(Links.between("a", "c").and(_ -> isOneLinkCut));
        cut.heal();
        assertSiteCIsRolledBack();
        cyclePower("c");
        assertSiteCIsRolledBack();

        restartSiteC(currentDisks);
    }

    @Test
    void backupOfAnIdleSiteFillsNothingAlthoughNoLostFillReachedAnotherSite() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        runForMillis(300_000);
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("c"));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();

        restartSiteC(backups);
        cut.heal();
        assertSiteCIsRolledBack();

        restartSiteC(currentDisks);
    }

    @Test
    void restartedSiteFillsNothingUntilTheOtherSitesHaveRecordedItsStart() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        Fault cut = dropMessages(Links.oneWay("c", "a b").and(Scenario::isChangeBatch));

        cyclePower("c");
        runForMillis(4000);
        SimulatedClient trader = connectTrader("c");
        assertThat(buyLocally(trader, 5)).isZero();

        cut.heal();
        runForMillis(2000);
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
    }

    /** No remaining disk has a trace of the lost fill, so the restore looks like a power loss at the time of the backup. */
    @Test
    @ExpectedToFail
    void backupFromJustBeforeACutIsDetectedAlthoughNoLostEventReachedAnotherSite() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        SimulatedClient trader = connectTrader("c");
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        Fault cut = dropMessages(Links.around("c"));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);

        restartSiteC(backups);
        cut.heal();
        runForMillis(2000);

        String status = runCommand("a", "status");
        destroySite("c");
        runForMillis(3000);
        runCommand("a", "site.retire", "c");

        assertThat(status).contains("Restore the current disks");
    }

    @Test
    @ExpectedToFail("The result of the rollback check outlives the backups in the nodes that keep running")
    void siteFillsAfterItsCurrentDisksAreRestoredInTurn() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        cyclePower("c");
        runForMillis(5000);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();
        restartSiteC(backups);
        assertSiteCIsRolledBack();

        for (int index = 0; index < currentDisks.size(); index++) {
            SimulatedNode node = simulation.getNodes("c").get(index);
            node.replaceDisk(currentDisks.get(index));
            node.start();
            runForMillis(3000);
        }
        long filledQuantity = buyLocally(connectTrader("c"), 5);
        cyclePower("c");

        assertThat(filledQuantity).isEqualTo(5);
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
        backupsByNode.keySet().forEach(SimulatedNode::start);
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

    /** Only site a has the lost fill. If it is cut off from site b too, the last view that b has from it predates that fill. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relayedAnswerLetsNoRolledBackSiteFill(boolean isRelayCutOff) {
        startCluster();
        postOffer(connectDealer("b"), 300);
        runForMillis(2000);
        SimulatedClient trader = connectTrader("c");
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        dropMessages(Links.oneWay("a c", "b").and(Scenario::isEventBatch));
        dropMessages(Links.between("a", "b")
                .and(message -> isRelayCutOff && message.getSchemaId() == EventBatchDecoder.SCHEMA_ID));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        runForMillis(200);
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();
        dropMessages(Links.between("a", "c"));

        restartSiteC(backups);
        runForMillis(4000);

        assertThat(buyLocally(connectTrader("c"), 5)).isZero();
        assertThat(runCommand("c", "status").contains("Restore the current disks"))
                .isEqualTo(!isRelayCutOff);
        restartSiteC(currentDisks);
    }

    @Test
    void backupFromBeforeTheLastStartFillsNothingAlthoughNoOtherSiteReportsStartCounts() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        dropMessages(message -> {
            renameStartCountCommand(message);
            return false;
        });
        List<MemoryFileSystem> backups = copyDisksOfSiteC();
        cyclePower("c");
        simulation.awaitReadiness();
        runForMillis(500);
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("c"));
        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        trader.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        List<MemoryFileSystem> currentDisks = copyDisksOfSiteC();

        restartSiteC(backups);
        Fault changeLoss = dropMessages(Links.oneWay("a b", "c").and(Scenario::isChangeBatch));
        cut.heal();
        runForMillis(3000);
        changeLoss.heal();

        assertSiteCIsRolledBack();
        restartSiteC(currentDisks);
        simulation.awaitReadiness();
    }

    /** Makes the recipient answer with {@code UNKNOWN_COMMAND}, as release 0.5.0 does. */
    private static void renameStartCountCommand(Message message) {
        UnsafeBuffer bytes = new UnsafeBuffer(message.bytes());
        int offset = bytes.getStringWithoutLengthAscii(0, bytes.capacity()).indexOf("rollback.start_count");
        if (offset >= 0) {
            bytes.putByte(offset, (byte) '_');
        }
    }

    private void assertSiteCIsRolledBack() {
        runForMillis(4000);
        assertThat(runCommand("b", "status")).contains("Restore the current disks");
        assertThat(buyLocally(connectTrader("c"), 5)).isZero();
    }

    private List<MemoryFileSystem> copyDisksOfSiteC() {
        return simulation.getNodes("c").stream()
                .map(node -> node.getDisk().copy())
                .toList();
    }

    private void restartSiteC(List<MemoryFileSystem> disks) {
        List<SimulatedNode> nodes = simulation.getNodes("c");
        nodes.forEach(node -> node.replaceDisk(disks.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedNode::start);
    }
}
