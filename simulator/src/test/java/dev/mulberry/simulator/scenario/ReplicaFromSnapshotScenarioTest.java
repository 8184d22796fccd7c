package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty replica starts from a snapshot, and fetches the history afterwards. */
class ReplicaFromSnapshotScenarioTest extends Scenario {
    private SimulatedClient trader;

    @ParameterizedTest
    @ValueSource(ints = {40, 400})
    void rebuiltReplicaVotesLeadsAndFillsBeforeItHasAnyHistory(int burstCount) {
        startWithHistory(3, burstCount);
        SimulatedNode leader = awaitLeader("a");
        List<SimulatedNode> followers = listFollowers();
        SimulatedNode rebuilt = followers.getFirst();
        dropHistoryPages(rebuilt);
        rebuildNode(rebuilt);
        runForMillis(1000);

        // Only the rebuilt replica gets this entry, so only it can succeed the leader.
        Fault cut = dropMessages(selectRaftAround(followers.getLast().getName()));
        assertThat(buy(trader, 1)).isEqualTo(1);
        leader.kill();
        dropMessages(message -> message.getDestinationNodeId() == leader.getId());
        cut.heal();

        assertThat(awaitLeader("a")).isEqualTo(rebuilt);
        assertThat(buy(connectTrader("a"), 1)).isEqualTo(1);
        assertThat(getCounter(rebuilt.getName(), "history_pages_fetched")).isZero();
        assertThat(getLog(rebuilt).getGaps().getFirst().getEventCount()).isGreaterThan(10L * burstCount);
    }

    @Test
    void missingRangeIsReportedAndIsNeverReadAsEmpty() {
        startWithHistory(3, 40);
        SimulatedNode rebuilt = listFollowers().getFirst();
        dropHistoryPages(rebuilt);
        rebuildNode(rebuilt);
        runForMillis(1000);
        long lastMissingIndex = getLog(rebuilt).getGaps().getFirst().last().index();

        assertThat(rebuilt.getNode().isReady()).isFalse();
        assertThat(readEvent(rebuilt, lastMissingIndex).getStatus()).isEqualTo(HistoryPage.Status.UNAVAILABLE);
        assertThat(listProblems())
                .anyMatch(problem -> problem.startsWith(rebuilt.getName() + ": events 1 to " + lastMissingIndex
                        + " of history/0-0 precede the snapshot"));
    }

    @Test
    void recentEventsComeFirstAndPowerLossesKeepTheGaps() {
        startWithHistory(3, 400);
        SimulatedNode rebuilt = listFollowers().getFirst();
        simulation.getNetwork().limitBandwidth(message -> message.isHistoryPage(), 40_000);
        rebuildNode(rebuilt);
        long snapshotIndex = getLog(rebuilt).getLastIndex();

        simulation.runUntil("the last events are stored", () -> !getLog(rebuilt).isInGap(snapshotIndex));
        assertThat(getLog(rebuilt).isInGap(snapshotIndex / 2)).isTrue();
        assertThat(readEventWhenStored(rebuilt, snapshotIndex).getEventCount()).isEqualTo(1);

        for (int count = 0; count < 3; count++) {
            runForMillis(700);
            rebuilt.cutPower();
            rebuilt.start();
            assertThat(getLog(rebuilt).isInGap(1)).isTrue();
            assertThat(getLog(rebuilt).getGaps()).allMatch(gap -> gap.cause() == HistoryGap.Cause.DEFERRED);
        }
    }

    @Test
    void successorOfALostVoterVotesBeforeItHasTheHistory() {
        startWithHistory(4, 40);
        getNode("a3").kill();
        runForMillis(12_000);
        dropHistoryPages(getNode("a4"));

        var _ = simulation.getOperator("a").runCommand("node.remove", "a3");
        simulation.runUntil(
                "a4 has replaced a3",
                () -> getRaftGroup("a4").getConfiguration().voters().equals(List.of(1, 2, 4)));

        assertThat(getLog(getNode("a4")).isInGap(1)).isTrue();
    }

    @Test
    void runningVoterKeepsItsCopyUntilItsSuccessorHasTheHistory() {
        startWithHistory(4, 40);
        Fault missingHistory = dropHistoryPages(getNode("a4"));
        runForMillis(12_000);

        var _ = simulation.getOperator("a").runCommand("node.remove", "a3");
        runForMillis(8000);
        RaftGroup group = getRaftGroup("a1");
        assertThat(getCounter("a4", "snapshots_installed")).isPositive();
        assertThat(group.getConfiguration().voters()).containsExactly(1, 2, 3);

        missingHistory.heal();
        simulation.runUntil("a3 has left", () -> !group.getConfiguration().isMember(3));
        assertThat(getLog(getNode("a4")).getGaps()).isEmpty();
    }

    private void startWithHistory(int nodeCount, int burstCount) {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(nodeCount), 1, null));
        postOffer(connectDealer("a"), 100_000);
        trader = connectTrader("a");
        fillOrders(trader, burstCount);
    }

    private List<SimulatedNode> listFollowers() {
        SimulatedNode leader = awaitLeader("a");
        return simulation.getNodes("a").stream()
                .filter(node -> !node.equals(leader))
                .toList();
    }

    private Fault dropHistoryPages(SimulatedNode node) {
        return dropMessages(message -> message.isHistoryPage() && message.getDestinationNodeId() == node.getId());
    }

    private void rebuildNode(SimulatedNode node) {
        restartOnDisk(node, new MemoryFileSystem());
        simulation.runUntil(
                "the replica has recovered",
                () -> node.getRaftGroup(0).isMember() && node.getRaftGroup(0).isRecovered());
    }

    private HistoryPage readEventWhenStored(SimulatedNode node, long index) {
        runForMillis(20);
        return readEvent(node, index);
    }

    private HistoryPage readEvent(SimulatedNode node, long index) {
        CompletableFuture<HistoryPage> page = new CompletableFuture<>();
        getLog(node).read(HistoryQuery.ofRange(index, index, 1), page::complete);
        return simulation.awaitResult(page);
    }

    private static OriginLog getLog(SimulatedNode node) {
        return node.getShard(0).getHistory().getLog(0);
    }
}
