package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftStatus;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a1 is the first leader. */
class ReplicationScenarioTest extends Scenario {
    private static final long SEVERAL_ELECTIONS_MILLIS = 3000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scenario01ElectsNobodyWhileTheOnlyCopyOfAFillIsPartitioned(boolean wiped) {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        MemoryFileSystem oldDisk =
                wiped ? new MemoryFileSystem() : getNode("a2").getDisk().copy();
        Fault lag = dropMessages(selectRaftAround("a3"));
        assertThat(buy(trader, 10)).isEqualTo(10);

        Fault isolation = dropMessages(Links.around("a1"));
        lag.heal();
        restartOnDisk(getNode("a2"), oldDisk);
        runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertNoLeaderAmong("a2", "a3");

        isolation.heal();
        assertFilledQuantity(10);
    }

    @Test
    void scenario02KeepsAFillThroughTwoPausesAndAPowerCut() {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        Fault followerPause = getNode("a3").pause();
        assertThat(buy(trader, 10)).isEqualTo(10);

        getNode("a2").cutPower();
        Fault leaderPause = getNode("a1").pause();
        getNode("a2").start();
        followerPause.heal();
        runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertNoLeaderAmong("a2", "a3");

        leaderPause.heal();
        assertFilledQuantity(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10, 60, 290, 400})
    void scenario03SiteRestartsUnaidedAfterTwoPowerCuts(int secondCutMillis) {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        dropMessages(selectRaftAround("a3"));
        assertThat(buy(trader, 10)).isEqualTo(10);
        dropMessages(selectRaftAround("a2"));
        TrackedRequest<Order> uncommitted = trader.buy(5);
        runForMillis(20);
        assertThat(Stream.of("a1", "a2", "a3").map(this::getLastIndex)).doesNotHaveDuplicates();

        cyclePower("a");
        simulation.getNetwork().healAll();
        runForMillis(secondCutMillis);
        cyclePower("a");

        assertFilledQuantity(10 + awaitFilledQuantity(uncommitted));
    }

    @Test
    void scenario07OverwrittenFillAndTransferReachNoReaderAndNoOtherSite() {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        SimulatedClient remoteTrader = connectTrader("b");
        Fault isolation = dropMessages(selectRaftAround("a1"));
        Fault electionBlock = dropMessages(selectRaftAround("a2"));
        TrackedRequest<Order> order = trader.buy(10);
        remoteTrader.buy(150);
        runForMillis(100);
        electionBlock.heal();
        long overwrittenIndex = getLastIndex("a1");
        assertThat(overwrittenIndex).isGreaterThanOrEqualTo(getLastIndex("a2") + 2);

        simulation.runUntil(
                "a1 resigns",
                () -> getRaftGroup("a1").getStatus().role() != RaftStatus.RoleName.LEADER
                        || getRaftGroup("a2").getTerm() > getRaftGroup("a1").getTerm());
        assertThat(order.isAnswered()).isFalse();
        assertThat(listEvents("a", EventType.FILL)).isEmpty();
        assertThat(listEvents("a", EventType.TRANSFER)).isEmpty();

        simulation.awaitOutcome(order);
        isolation.heal();
        runForMillis(1000);
        assertThat(listEvents("a", EventType.FILL)).hasSize(1);
    }

    @Test
    void scenario08KeepsOneLeaderPerTermWithLateMessagesAndAFailedVoteWrite() {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        Fault delay = simulation.getNetwork().holdMessages(selectRaftAround("a1"));
        TrackedRequest<Order> order = trader.buy(10);
        getNode("a3").getDisk().setFailNextSync(true);
        simulation.runUntil("the write of a3's vote fails", () -> !getNode("a3").isRunning());
        getNode("a3").start();
        runForMillis(500);
        delay.heal();

        Map<Long, SimulatedNode> leadersByTerm = new HashMap<>();
        simulation.runUntil("the order has its outcome", () -> {
            for (SimulatedNode node : simulation.getNodes("a")) {
                RaftGroup group = getRaftGroup(node.getName());
                if (group.getLeaderId() == node.getId()) {
                    assertThat(leadersByTerm.computeIfAbsent(group.getTerm(), _ -> node))
                            .isEqualTo(node);
                }
            }
            return order.isSettled() && !leadersByTerm.isEmpty();
        });
        assertFilledQuantity(order.getFilledQuantity());
    }

    @Test
    void scenario09ForgottenAcknowledgementDoesNotCommitAFill() {
        SimulatedClient trader =
                openMarket(ClusterSettings.DEFAULT.withNodeCounts(5, 5, 5).withReplicaCount(5));
        MemoryFileSystem oldDisk = getNode("a5").getDisk().copy();
        Fault firstCut = dropMessages(selectRaftAround("a1 a5"));
        TrackedRequest<Order> order = trader.buy(10);
        runForMillis(20);
        assertThat(getLastIndex("a5")).isGreaterThan(getLastIndex("a2"));

        Fault secondCut = dropMessages(selectRaftAround("a1"));
        firstCut.heal();
        restartOnDisk(getNode("a5"), oldDisk);
        simulation.runUntil(
                "a5 recovers without the leader", () -> getRaftGroup("a5").isRecovered());
        dropMessages(selectRaftAround("a1 a2"));
        secondCut.heal();
        simulation.runUntil("a2 has the order", () -> getLastIndex("a2") == getLastIndex("a1"));
        runForMillis(10);

        assertThat(listEvents("a", EventType.FILL)).isEmpty();
        assertThat(awaitFilledQuantity(order)).isEqualTo(10);
    }

    @Test
    void scenario10DiskThatNamesTheOldMembersFindsTheNewOnes() {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT.withNodeCounts(5, 3, 3));
        MemoryFileSystem oldDisk = getNode("a1").getDisk().copy();
        getNode("a2").kill();
        runCommand("a", "node.remove", "a2");
        runCommand("a", "node.remove", "a3");
        simulation.runUntil(
                "a4 and a5 replace them",
                () -> Set.copyOf(getRaftGroup("a1").getConfiguration().voters()).equals(Set.of(1, 4, 5)));
        assertThat(buy(trader, 10)).isEqualTo(10);

        Fault isolation = dropMessages(Links.around("a4 a5"));
        restartOnDisk(getNode("a1"), oldDisk);
        getNode("a2").start();
        runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertNoLeaderAmong("a1", "a2", "a3");

        isolation.heal();
        assertFilledQuantity(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1", "a2"})
    void nodeOnAnEmptyDiskRecoversFromItsWitnessWhileTheThirdIsDown(String restartedName) {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        getNode("a3").kill();
        runForMillis(1000);
        assertThat(buy(trader, 10)).isEqualTo(10);

        restartOnDisk(getNode(restartedName), new MemoryFileSystem());
        runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(buy(trader, 5)).isEqualTo(5);
        assertThat(readQuota("a").filled()).isEqualTo(15);
    }

    @Test
    void cleanRestartIsWitnessedJustAfterTheThirdNodeLostPower() {
        SimulatedClient trader = openMarket(ClusterSettings.DEFAULT);
        getNode("a3").cutPower();
        assertThat(buy(trader, 10)).isEqualTo(10);
        runForMillis(100);

        getNode("a1").shutDown();
        runForMillis(1000);
        getNode("a1").start();
        runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(buy(trader, 5)).isEqualTo(5);
        assertThat(getCounter("a1", "witnessed_recoveries")).isPositive();
    }

    @Test
    void cancelReachesTheOtherSitesWhileItsShardWaits() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Post> posting = postOffer(dealer, 300);
        getNode("a1").kill();
        getNode("a2").kill();

        TrackedRequest<Cancel> cancel = dealer.send(id -> Cancel.of(id, posting.getRequest()));
        runForMillis(SEVERAL_ELECTIONS_MILLIS + 500);

        assertThat(cancel.isAnswered()).isFalse();
        assertThat(buyLocally(connectTrader("b"), 1)).isZero();
        assertThat(buyLocally(connectTrader("c"), 1)).isZero();
    }

    @Test
    void everyNodeIsReadyAsSoonAsAPlannedHandoverHasEnded() {
        openMarket(ClusterSettings.DEFAULT);

        Scheduler scheduler = simulation.getCluster().getScheduler();
        List<Duration> announcementDelays = new ArrayList<>();

        for (String successor : List.of("a2", "a3", "a1")) {
            SimulatedNode leader = awaitLeader("a");
            long startNanos = scheduler.getNowNanos();
            simulation.runUntil(
                    "the leader accepts the handover",
                    () -> getRaftGroup(leader.getName()).transferLeadership(NodeId.parseName(successor)));
            leader.getShard(0).requestPoll();
            simulation.runUntil(
                    "the successor leads", () -> getNode(successor).getShard(0).isLeader());
            long electedNanos = scheduler.getNowNanos();
            simulation.runUntil(
                    "every node has heard from the successor",
                    () -> simulation.getNodes("a").stream()
                            .allMatch(
                                    node -> getRaftGroup(node.getName()).getLeaderId() == NodeId.parseName(successor)));
            announcementDelays.add(Duration.ofNanos(scheduler.getNowNanos() - electedNanos));

            assertThat(Duration.ofNanos(electedNanos - startNanos)).isLessThan(Duration.ofMillis(60));
            assertThat(simulation.getNodes("a")).allMatch(node -> node.getNode().isReady());
        }
        // One simulated message in a hundred takes up to 4.5 ms.
        assertThat(announcementDelays)
                .filteredOn(delay -> delay.toMillis() >= 2)
                .hasSizeLessThan(2)
                .allMatch(delay -> delay.toMillis() < 5);
    }

    private SimulatedClient openMarket(ClusterSettings settings) {
        startCluster(new Simulation(settings, 1, null));
        SimulatedClient trader = connectTrader("a");
        postOffer(connectDealer("a"), 300);
        assertThat(awaitLeader("a").getName()).isEqualTo("a1");
        return trader;
    }

    private long getLastIndex(String nodeName) {
        return getRaftGroup(nodeName).getStatus().lastIndex();
    }

    private void assertNoLeaderAmong(String... nodeNames) {
        assertThat(nodeNames).allMatch(name -> getRaftGroup(name).getLeaderId() == RaftGroup.NO_NODE);
    }

    private void assertFilledQuantity(long expected) {
        simulation.awaitReadiness();
        assertThat(readQuota("a").filled()).isEqualTo(expected);
    }
}
