package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.replica.StorageFault;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No restart, move, retirement or fetch gives up a copy of the history, or takes the disk space of cancels. */
class HistoryCopyScenarioTest extends Scenario {
    private static final NodeSettings NO_RETENTION = new NodeSettings(1, 1, 128 << 10, 1024);
    private static final NodeSettings RETENTION = ClusterSettings.SHORT_RETENTION.nodeSettings();

    /** A leader retains the whole command log of a quiet replacement, so an empty replica replays the adoption. */
    private static final ClusterSettings LARGE_LOG =
            ClusterSettings.DEFAULT.withNodeSettings(new NodeSettings(1, 1, 512 << 10, 64));

    private SimulatedClient trader;

    @Test
    void restartFromACheckpointBeforeTheAdoptionKeepsTheFetchedHistory() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION), 60);
        retireSite("c");
        runCommand("a", "site.join", "c");
        Fault missingSnapshot = dropMessages(Links.around("c").and(Message::isSnapshotChunk));
        simulation.replaceSite("c");
        simulation.runUntil(
                "site c has imported events", () -> getLog(getNode("c1")).getLastIndex() > 0);
        SimulatedNode leader = awaitLeader("c");
        // The leader takes a checkpoint for the node that is rebuilt.
        runForMillis(500);
        restartOnDisk(findFollower("c"), new MemoryFileSystem());
        simulation.runUntil("the leader has a snapshot", () -> leader.getDisk().exists("snapshots/0.snapshot"));
        missingSnapshot.heal();
        awaitHistory(leader);

        dropMessages(Message::isHistoryPage);
        leader.kill();
        leader.start();
        runForMillis(2000);

        assertThat(leader.getShard(0).getHistory().hasGaps()).isFalse();
        assertThat(leader.getNode().isReady()).isTrue();
    }

    @Test
    void lastCompleteSiteIsNotRetiredBesideAReplacementThatIsImporting() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION), 60);
        dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("b");
        retireSite("c");
        runCommand("a", "site.join", "c");
        runForMillis(1000);
        dropMessages(Links.around("a").and(message -> Address.getRole(message.destination()) == LoopRole.SHARD));
        simulation.replaceSite("c");
        runForMillis(3000);

        assertThatThrownBy(() -> simulation.awaitResult(
                        simulation.getOperator("b").sendCommand("site.retire", List.of(List.of("a")))))
                .hasMessageContaining("neither has the whole history");
    }

    @Test
    void siteIsNotRetiredWhileAReplacementNeedsEventsThatTheThirdHasArchived() {
        startWithRetention(ClusterSettings.SHORT_RETENTION, node -> node.getSite() == 0);
        simulation.getNodes("a").forEach(HistoryCopyScenarioTest::deleteArchive);
        dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");

        assertThatThrownBy(() -> simulation.awaitResult(
                        simulation.getOperator("a").sendCommand("site.retire", List.of(List.of("b")))))
                .hasMessageContaining("neither has the whole history");
    }

    @Test
    void replacementAdoptsTheSnapshotOfItsOnlySurvivorOnceTheLossIsAccepted() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION), 60);
        dropMessages(Links.around("a").and(Message::isHistoryPage));
        replaceSiteFromSnapshot("b");
        MemoryFileSystem lostDisk = getNode("a1").getDisk();
        SimulatedClient lateTrader = connectTrader("b");
        assertThat(buy(lateTrader, 5)).isEqualTo(5);
        retireSite("c");
        runForMillis(1000);
        dropMessages(Links.around("a"));
        simulation.declareSiteLost("a");
        assertThat(buyLocally(lateTrader, 1)).isNotNegative();
        long lastIndex = getEngine("b").getLastIndex(1);
        runCommand("b", "site.join", "c");
        simulation.replaceSite("c");
        Fault missingHistory = dropMessages(Message::isHistoryPage);

        runCommand("b", "site.retire", "a", "accept-history-loss");
        runForMillis(10_000);

        assertThat(getEngine("c").getLastIndex(1)).isGreaterThanOrEqualTo(lastIndex);
        assertThat(awaitLeader("b").getShard(0).getConfirmedIndex()).isLessThan(lastIndex);
        missingHistory.heal();
        simulation.awaitReadiness();
        simulation.runUntil(
                "b's events are confirmed", () -> awaitLeader("b").getShard(0).getConfirmedIndex() >= lastIndex);
        assertThat(getEngine("c").getCutoffIndex(0, 0)).isNotEqualTo(ShardEngine.NO_CUTOFF);
        simulation.runUntil(
                "the loss is named",
                () -> awaitLeader("c").getNode().getReplicaStatuses().getStorageFaults().stream()
                        .anyMatch(fault -> fault.kind() == StorageFault.Kind.HISTORY_MISSING));

        // The final checks need the whole history, so the operator supplies the files of the retired site.
        for (String path : lostDisk.listPaths("history/0-")) {
            if (path.endsWith(".events")) {
                getNode("b1").getDisk().setContents(path.replace("history/", "archive/"), lostDisk.getContents(path));
            }
        }
    }

    @Test
    void replicaThatReplaysTheAdoptionReplacesNoCopyBeforeItHasTheHistory() {
        startWithHistory(LARGE_LOG.withNodeCounts(1, 1, 2).withReplicaCount(1), 150);
        retireSite("c");
        runCommand("a", "site.join", "c");
        Fault importCut = dropMessages(Links.oneWay("a b", "c").and(Scenario::isEventBatch));
        simulation.replaceSite("c");
        runForMillis(3000);
        importCut.heal();
        runForMillis(15_000);
        SimulatedNode source = awaitLeader("c");
        SimulatedNode target = findFollower("c");
        awaitHistory(source);

        Fault missingHistory = dropMessages(Message::isHistoryPage);
        var _ = simulation.getOperator("c").runCommand("node.remove", source.getName());
        runForMillis(5000);

        assertThat(getLog(target).getGaps()).isNotEmpty().allMatch(gap -> gap.cause() == HistoryGap.Cause.INHERITED);
        assertThat(target.getNode().isReady()).isFalse();
        assertThat(source.getRaftGroup(0).getConfiguration().voters()).containsExactly(source.getId());
        missingHistory.heal();
        simulation.runUntil("the source has left", () -> !source.getRaftGroup(0).isMember());
    }

    @Test
    void nodeThatIsRebuiltAfterAnAcceptedLossIsReadyOnceItHasWhatItsPeersHave() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION), 60);
        dropMessages(Links.around("a").and(Message::isHistoryPage));
        replaceSiteFromSnapshot("b");
        replaceSiteFromSnapshot("c");
        fillOrders(connectTrader("c"), 20);
        runForMillis(10_000);
        SimulatedNode rebuilt = findFollower("c");

        restartOnDisk(rebuilt, new MemoryFileSystem());
        simulation.awaitReadiness();

        assertThat(getCounter(rebuilt.getName(), "snapshots_installed")).isPositive();
        assertThat(listGapStarts(rebuilt)).isNotEmpty().containsAll(listGapStarts(awaitLeader("c")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementWaitsForACutOffSiteThatHasTheOldestEvents(boolean hasRetention) {
        startWithRetention(
                ClusterSettings.SHORT_RETENTION, node -> node.getSite() == 0 || (hasRetention && node.getSite() == 2));
        simulation.getNodes("a").forEach(HistoryCopyScenarioTest::deleteArchive);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");

        Fault cut = dropMessages(Links.between("b", "c"));
        runForMillis(1500);
        missingHistory.heal();
        runForMillis(12_000);

        assertThat(simulation.getNodes("c"))
                .allMatch(node -> getLog(node).getStartPosition().index() == 0);
        cut.heal();
        awaitHistory(awaitLeader("c"));
        assertThat(hasFirstEvent(awaitLeader("c"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newReplicaFetchesWhatAnotherPeerThanItsLeaderRetains(boolean hasRetention) {
        startWithRetention(
                ClusterSettings.SHORT_RETENTION.withNodeCounts(3),
                node -> node.getName().equals("a1")
                        || (hasRetention && node.getName().equals("a2")));
        deleteArchive(getNode("a1"));
        assertThat(awaitLeader("a").getName()).isEqualTo("a1");

        restartOnDisk(getNode("a2"), new MemoryFileSystem());
        simulation.awaitReadiness();

        assertThat(hasFirstEvent(getNode("a2"))).isTrue();
    }

    @Test
    void nodeWithoutRetentionKeepsItsHistoryWhenItReturnsAfterItsPeersHaveArchivedLaterEvents() {
        startWithRetention(
                ClusterSettings.SHORT_RETENTION.withNodeCounts(3),
                node -> !node.getName().equals("a3"));
        long lastIndex = getLog(getNode("a3")).getLastIndex();
        getNode("a3").kill();
        fillUntilArchived(List.of(getNode("a1"), getNode("a2")), lastIndex + 100);

        getNode("a3").start();
        simulation.awaitReadiness();
        awaitHistory(getNode("a3"));

        assertThat(getLog(getNode("a3")).getStartPosition().index()).isZero();
    }

    /** Release 0.7.0 left a skipped range as a start position without archive files. */
    @Test
    void followerFetchesSkippedEventsFromAnotherSite() {
        startWithRetention(ClusterSettings.SHORT_RETENTION, node -> node.getSite() == 0);
        simulation.getNodes("a").forEach(HistoryCopyScenarioTest::deleteArchive);
        SimulatedNode follower = findFollower("a");

        restartWithoutRetention(follower);
        runForMillis(1000);
        awaitHistory(follower);

        assertThat(awaitLeader("a")).isNotEqualTo(follower);
        assertThat(getLog(follower).getStartPosition().index()).isZero();
    }

    @Test
    void skippedEventsThatNobodyHasAreNamedUntilTheirFilesReturn() {
        startWithRetention(ClusterSettings.SHORT_RETENTION.withNodeCounts(3), _ -> true);
        MemoryFileSystem archiveCopy = getNode("a1").getDisk().copy();
        simulation.getNodes("a").forEach(HistoryCopyScenarioTest::deleteArchive);

        restartWithoutRetention(getNode("a2"));
        runForMillis(3000);

        assertThat(getNode("a2").getNode().isReady()).isTrue();
        assertThat(listProblems())
                .anyMatch(problem -> problem.matches("a2: events 1 to [0-9]+ of history/0-0 are missing, and no .*"));
        copyArchive(archiveCopy, getNode("a1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsThatEveryNodeHasReopenedReturnFromAnArchiveOrExpire(boolean restoresFiles) {
        startWithRetention(ClusterSettings.SHORT_RETENTION.withNodeCounts(3), _ -> true);
        MemoryFileSystem archiveCopy = getNode("a1").getDisk().copy();
        List<SimulatedNode> nodes = simulation.getNodes("a");
        nodes.forEach(HistoryCopyScenarioTest::deleteArchive);
        nodes.forEach(HistoryCopyScenarioTest::restartWithoutRetention);
        runForMillis(5000);
        assertThat(nodes).allMatch(node -> getLog(node).isInGap(1));

        if (restoresFiles) {
            copyArchive(archiveCopy, getNode("a2"));
        } else {
            nodes.forEach(node -> node.setSettings(RETENTION));
            cyclePower("a");
        }

        nodes.forEach(this::awaitHistory);
    }

    @Test
    void nodeThatEndsItsRetentionFetchesNothingThatItsArchiveHas() {
        startWithRetention(ClusterSettings.SHORT_RETENTION.withNodeCounts(3), _ -> true);

        restartWithoutRetention(getNode("a2"));
        runForMillis(2000);

        assertThat(getLog(getNode("a2")).getStartPosition().index()).isPositive();
        assertThat(listProblems()).isEmpty();
        getNode("a2").kill();
        getNode("a2").setSettings(RETENTION);
    }

    @Test
    void originalSiteFetchesWhatAllItsReplicasHaveLost() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION), 60);
        for (SimulatedNode node : simulation.getNodes("a")) {
            node.getDisk().removeFile(node.getDisk().listPaths("history/0-0/0").getFirst());
        }

        cyclePower("a");

        simulation.awaitReadiness();
    }

    @Test
    void moveThatRunsOutOfSpaceIsAbandonedAndNamed() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION).withNodeCounts(4), 200);
        runForMillis(12_000);
        List<Integer> voterIds =
                awaitLeader("a").getRaftGroup(0).getConfiguration().voters();
        SimulatedNode target = simulation.getNodes("a").stream()
                .filter(node -> !voterIds.contains(node.getId()))
                .findFirst()
                .orElseThrow();
        long pageCount = getCounter(target.getName(), "history_pages_fetched");
        Fault slowHistory = simulation.getNetwork().limitBandwidth(Message::isHistoryPage, 5_000);
        var _ = simulation.getOperator("a").runCommand("node.remove", NodeId.formatName(voterIds.getLast()));
        simulation.runUntil(
                "the target is fetching", () -> getCounter(target.getName(), "history_pages_fetched") > pageCount);

        target.getDisk().setCapacityBytes(target.getDisk().getUsedBytes() + (24 << 10));
        runForMillis(1000);
        slowHistory.heal();
        runForMillis(5000);

        assertThat(target.isRunning()).isTrue();
        assertThat(awaitLeader("a").getRaftGroup(0).getConfiguration().getMembers())
                .hasSameElementsAs(voterIds);
        assertThat(listProblems()).anyMatch(problem -> problem.contains("no other node has the disk space"));
    }

    @Test
    void fetchOfARebuiltNodeStopsAboveTheReserve() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION).withNodeCounts(3), 200);
        SimulatedNode rebuilt = findFollower("a");
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        restartOnDisk(rebuilt, new MemoryFileSystem());
        runForMillis(3000);
        long fetchLimitBytes = NO_RETENTION.scaleSize(1280 << 20, 1);
        rebuilt.getDisk().setCapacityBytes(rebuilt.getDisk().getUsedBytes() + fetchLimitBytes + (8 << 10));
        runForMillis(1000);

        missingHistory.heal();
        runForMillis(8000);

        assertThat(getCounter(rebuilt.getName(), "history_pages_fetched")).isPositive();
        assertThat(listProblems()).anyMatch(problem -> problem.contains("its disk has no space for them"));
        assertThat(rebuilt.getNode().getContext().getDisk().isDiskNearlyFull()).isFalse();
    }

    @Test
    void periodFreesTheDiskOfANodeWhoseFetchHasStopped() {
        startWithRetention(ClusterSettings.SHORT_RETENTION.withNodeCounts(3), _ -> false);
        fillOrders(trader, 60);
        SimulatedNode rebuilt = findFollower("a");
        dropMessages(message -> message.isHistoryPage() && message.getDestinationNodeId() == rebuilt.getId());
        rebuilt.setSettings(RETENTION);
        restartOnDisk(rebuilt, new MemoryFileSystem());
        simulation.runUntil("the replica has a gap", () -> getLog(rebuilt).isInGap(1));
        long lastIndex = getLog(rebuilt).getLastIndex();

        rebuilt.getDisk().setCapacityBytes(rebuilt.getDisk().getUsedBytes() + NO_RETENTION.scaleSize(1200 << 20, 1));
        for (int round = 0; round < 100; round++) {
            fillOrders(trader, 1);
            runForMillis(50);
        }

        assertThat(getLog(rebuilt).getStartPosition().index()).isGreaterThan(lastIndex);
    }

    @Test
    void successorWithoutAPeriodFetchesTheArchiveBeforeItsOwnerLeaves() {
        startWithRetention(
                ClusterSettings.SHORT_RETENTION.withNodeCounts(2).withReplicaCount(1),
                node -> node.getName().equals("a1"));
        Fault hungArchive = getNode("a1").hangArchive();
        runForMillis(12_000);

        var _ = simulation.getOperator("a").runCommand("node.remove", "a1");
        runForMillis(5000);

        assertThat(getRaftGroup("a1").getConfiguration().voters()).containsExactly(1);
        hungArchive.heal();
        simulation.runUntil("a1 has left", () -> !getRaftGroup("a1").isMember());
        assertThat(getLog(getNode("a2")).getGaps()).isEmpty();
    }

    @Test
    void snapshotThatDoesNotFitIsNotDownloaded() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeSettings(NO_RETENTION).withNodeCounts(3), 1);
        SimulatedNode follower = findFollower("a");
        Fault cut = dropMessages(selectRaftAround(follower.getName()));
        SimulatedClient dealer = connectDealer("a");
        IntStream.range(0, 200).forEach(_ -> simulation.awaitOutcome(dealer.offer(30)));
        fillOrders(trader, 60);
        follower.getDisk().setCapacityBytes(follower.getDisk().getUsedBytes() + (4 << 10));
        runForMillis(1000);

        cut.heal();
        runForMillis(3000);

        assertThat(follower.isRunning()).isTrue();
        assertThat(getCounter(follower.getName(), "snapshots_installed")).isZero();
    }

    private void startWithHistory(ClusterSettings settings, int burstCount) {
        startTrading(new Simulation(settings, 1, null));
        fillOrders(trader, burstCount);
        runForMillis(500);
    }

    private void startWithRetention(ClusterSettings settings, Predicate<SimulatedNode> hasRetention) {
        Simulation stoppedSimulation = new Simulation(settings, 1, null);
        List<SimulatedNode> nodes = stoppedSimulation.getLiveNodes();
        nodes.stream().filter(hasRetention.negate()).forEach(node -> node.setSettings(NO_RETENTION));
        startTrading(stoppedSimulation);
        fillUntilArchived(nodes.stream().filter(hasRetention).toList(), 300);
        runForMillis(500);
    }

    private void startTrading(Simulation stoppedSimulation) {
        startCluster(stoppedSimulation);
        postOffer(connectDealer("a"), 90_000);
        trader = connectTrader("a");
    }

    private void fillUntilArchived(List<SimulatedNode> nodes, long index) {
        while (nodes.stream().anyMatch(node -> getLog(node).getStartPosition().index() < index)) {
            fillOrders(trader, 1);
            runForMillis(20);
        }
    }

    private void retireSite(String site) {
        destroySite(site);
        simulation.awaitResult(simulation.getOperator("a").retireSite(site));
    }

    private void awaitHistory(SimulatedNode node) {
        simulation.runUntil(
                node + " has the history",
                () -> node.getNode().isReady() && !node.getShard(0).getHistory().hasGaps());
    }

    private SimulatedNode findFollower(String site) {
        SimulatedNode leader = awaitLeader(site);
        return simulation.getNodes(site).stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether the history or the archive of {@code node} has the first event of site a. */
    private boolean hasFirstEvent(SimulatedNode node) {
        runForMillis(200);
        OriginLog log = getLog(node);
        CompletableFuture<Integer> eventCount = new CompletableFuture<>();
        if (log.getStartPosition().index() == 0) {
            log.read(HistoryQuery.ofRange(1, 1, 1), page -> eventCount.complete(page.getEventCount()));
        } else {
            log.readArchived(HistoryQuery.ofRange(1, 1, 1), page -> eventCount.complete(page.getEventCount()));
        }
        return simulation.awaitResult(eventCount) == 1;
    }

    private static void restartWithoutRetention(SimulatedNode node) {
        node.kill();
        node.setSettings(NO_RETENTION);
        node.start();
    }

    private static void copyArchive(MemoryFileSystem source, SimulatedNode target) {
        source.listPaths("archive/").forEach(path -> target.getDisk().setContents(path, source.getContents(path)));
    }

    private static void deleteArchive(SimulatedNode node) {
        List.copyOf(node.getDisk().listPaths("archive/")).forEach(node.getDisk()::removeFile);
    }

    private static List<Long> listGapStarts(SimulatedNode node) {
        return getLog(node).getGaps().stream().map(gap -> gap.getFirstIndex()).toList();
    }

    private static OriginLog getLog(SimulatedNode node) {
        return node.getShard(0).getHistory().getLog(0);
    }
}
