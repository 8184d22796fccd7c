package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Post;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault of a node's storage stops no more than it must, and {@code status} names it for as long as it lasts. */
class StorageFaultScenarioTest extends Scenario {
    @Test
    void siteWhoseDisksAllHangCountsAsPartitioned() {
        startCluster();
        SimulatedClient trader = connectTrader("a");
        simulation.awaitOutcome(connectDealer("b")
                .send(id -> Post.offer(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 900)
                        .withSuspendAfterSilence(Duration.ofSeconds(2))));
        runForMillis(300);
        simulation.getNodes("b").forEach(SimulatedNode::hangDisk);
        assertThat(buyLocally(trader, 1)).isEqualTo(1);
        runForMillis(4000);

        assertThat(buyLocally(trader, 1)).isZero();
        assertThat(getEngine("a").getShipping().isReachable(1)).isFalse();
        assertThat(listProblems())
                .anyMatch(problem -> problem.startsWith("a") && problem.contains("cannot log events"));
    }

    @Test
    void nodeWithAHungDiskIsNotReadyAndIsNamed() {
        startCluster();
        SimulatedNode node = getNode("a3");
        Fault hang = node.hangDisk();
        postOffer(connectDealer("a"), 300);
        runForMillis(6000);

        assertThat(node.getNode().isReady()).isFalse();
        assertThat(listProblems()).anyMatch(problem -> problem.startsWith("a3: its disk"));

        hang.heal();
        simulation.awaitReadiness();
        assertThat(listProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400})
    void nodeWithASlowDiskStaysReadyAndIsNamed(int latencyMillis) {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        postOffer(connectDealer("a"), 300);
        SimulatedClient trader = connectTrader("a");
        SimulatedNode node = getNode("a3");
        node.setDiskLatency(Duration.ofMillis(latencyMillis));
        buyOncePerSecond(trader, 21);

        assertThat(node.getNode().isReady()).isTrue();
        assertThat(listProblems()).singleElement().asString().startsWith("a3: its disk is slow");

        node.setDiskLatency(SimulatedNode.NORMAL_DISK_LATENCY);
        buyOncePerSecond(trader, 21);
        assertThat(listProblems()).isEmpty();
    }

    private void buyOncePerSecond(SimulatedClient trader, int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            assertThat(buyLocally(trader, 1)).isEqualTo(1);
            runForMillis(1000);
        }
    }

    @Test
    void nodeStopsWhenItsLogIsDeleted() {
        startCluster();
        SimulatedNode node = getNode("a3");

        node.getDisk().listPaths("wal/").forEach(node.getDisk()::removeFile);
        runForMillis(1500);

        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void siteTradesWhileItsArchiveHangs() {
        startClusterWithRetention();
        List<Fault> hangs = simulation.getNodes("a").stream()
                .map(SimulatedNode::hangArchive)
                .toList();
        postOffer(connectDealer("a"), 300_000);
        SimulatedClient trader = connectTrader("a");
        for (int round = 0; round < 300; round++) {
            fillOrders(trader, 1);
            runForMillis(100);
        }

        assertThat(getNode("a1").getDisk().listPaths("archive/")).isEmpty();
        assertThat(simulation.getNodes("a")).allMatch(node -> node.getNode().isReady());
        assertThat(listProblems()).hasSize(3).allMatch(problem -> problem.contains("its archive"));

        hangs.forEach(Fault::heal);
        runForMillis(1000);
        assertThat(getNode("a1").getDisk().listPaths("archive/")).isNotEmpty();
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void importsLeaveTheLastDiskSpaceToCancels() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        var posting = postOffer(dealer, 300_000);
        SimulatedClient trader = connectTrader("b");
        simulation
                .getNodes("a")
                .forEach(node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (64 << 10)));
        runForMillis(600);

        // Sites b and c must catch up with each other without waiting for a.
        Fault cut = dropMessages(Links.between("b", "c"));
        fillOrders(trader, 150);
        runForMillis(3000);
        fillOrders(trader, 150);
        long lastIndex = getEngine("b").getLastIndex(1);
        cut.heal();
        runForMillis(8000);

        assertThat(simulation.getNodes("a")).allMatch(SimulatedNode::isRunning);
        assertThat(getEngine("b").getConfirmedIndex(1)).isGreaterThanOrEqualTo(lastIndex);
        assertThat(listProblems()).anyMatch(problem -> problem.startsWith("a1: its disk has no space"));
        assertCancelStopsPosting(dealer, posting);
    }

    @Test
    void leaderWithFreeSpaceKeepsTheReserveOfTheFollowersThatItNeeds() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        var posting = postOffer(dealer, 300_000);
        for (SimulatedNode node : List.of(getNode("a2"), getNode("a3"))) {
            node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (64 << 10));
        }
        runForMillis(1000);

        fillOrders(connectTrader("b"), 300);

        assertThat(simulation.getNodes("a")).allMatch(SimulatedNode::isRunning);
        assertThat(simulation.awaitOutcome(connectTrader("a").buy(1)).getReason())
                .hasToString("DISK_FULL");
        assertCancelStopsPosting(dealer, posting);
    }

    @Test
    void siteThatImportsNothingTakesTheOthersForUnreachable() {
        startCluster();
        postOffer(connectDealer("c"), 900);
        List<SimulatedNode> nodes = simulation.getNodes("c");

        nodes.forEach(node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (1 << 20)));
        runForMillis(4000);

        assertThat(getEngine("c").getShipping().isReachable(0)).isFalse();
        assertThat(getEngine("a").getShipping().isReachable(1)).isTrue();
        nodes.forEach(SimulatedNode::healAll);
        simulation.runUntil(
                "site a is reachable",
                () -> nodes.getFirst().getShard(0).getEngine().getShipping().isReachable(0));
    }

    @Test
    void historyThatNoReplicaCanRepairIsNamed() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        postOffer(connectDealer("a"), 300_000);
        SimulatedClient trader = connectTrader("a");
        while (listSegments(getNode("a1")).size() < 5) {
            fillOrders(trader, 1);
        }
        String path = listSegments(getNode("a1")).getFirst();
        byte[] contents = getNode("a1").getDisk().getContents(path);
        simulation
                .getNodes("a")
                .forEach(node -> node.getDisk().removeFile(listSegments(node).getFirst()));
        cyclePower("a");
        runForMillis(3000);

        assertThat(listProblems()).anyMatch(problem -> problem.matches("a2: events 1 to [0-9]+ of history/0-0 .*"));

        getNode("a1").kill();
        getNode("a1").getDisk().setContents(path, contents);
    }

    private void assertCancelStopsPosting(SimulatedClient dealer, TrackedRequest<Post> posting) {
        simulation.awaitAnswer(dealer.cancel(posting));
        assertThat(getEngine("a")
                        .getQueries()
                        .isFillable(
                                posting.getAccountId(),
                                posting.getRequest().requestId(),
                                getInstrument().id()))
                .isFalse();
    }

    private static List<String> listSegments(SimulatedNode node) {
        return node.getDisk().listPaths("history/0-0/0");
    }
}
