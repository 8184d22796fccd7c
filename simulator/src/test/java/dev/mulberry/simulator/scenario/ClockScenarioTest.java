package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockScenarioTest extends Scenario {
    private static final Duration FAST = Duration.ofSeconds(2);
    private static final long MAX_ERROR_NANOS = Duration.ofMillis(500).toNanos();

    private SimulatedClient dealer;
    private TrackedRequest<Post> posting;
    private List<SimulatedClient> traders;

    @ParameterizedTest
    @CsvSource({"PT2S, PT0S, 3", "PT2S, PT20S, 23", "-PT2S, PT0S, 3", "PT8H, PT0S, 1"})
    void scenario27OnlyTheLeaderWithTheBadClockStopsAndItReturnsUnaided(
            Duration offset, Duration driftTime, int seconds) {
        openMarket(ClusterSettings.DEFAULT, _ -> Duration.ZERO);
        SimulatedNode leader = awaitLeader("a");
        leader.getClock().driftToOffset(offset, driftTime);

        assertOnlyNodeStops(leader, seconds);
    }

    @Test
    void scenario27ClockThatIsFastAtStartUpStampsNothing() {
        openMarket(ClusterSettings.DEFAULT, node -> node.getName().equals("a1") ? FAST : Duration.ZERO);

        assertOnlyNodeStops(getNode("a1"), 3);
    }

    @Test
    void scenario28LegalClocksKeepStampingThroughAPartitionAndLinkLag() {
        openMarket(ClusterSettings.DEFAULT, node -> Duration.ofMillis(300L * (2 - NodeId.getNumber(node.getId()))));
        Fault cut = dropMessages(Links.around("c"));
        for (int minute = 0; minute < 10; minute++) {
            simulation.runFor(Duration.ofMinutes(1));
            assertEverySiteFills();
        }
        cut.heal();
        simulation.getNetwork().delayMessages(Links.around("c"), Duration.ofSeconds(2));
        simulation.runFor(Duration.ofSeconds(30));
        assertEverySiteFills();

        assertThat(listStoppedClocks()).isEmpty();
        assertThat(simulation.getLiveNodes()).allMatch(node -> getCounter(node.getName(), "clock_check_failures") == 0);
    }

    @Test
    void scenario29PartitionedSiteKeepsFillingWithOneBadClock() {
        openMarket(ClusterSettings.DEFAULT, _ -> Duration.ZERO);
        dropMessages(Links.around("a"));
        runForMillis(5000);
        SimulatedNode leader = awaitLeader("a");
        leader.getClock().setOffset(FAST);

        assertOnlyNodeStops(leader, 3);
    }

    @Test
    void scenario30FastSiteWithMostNodesStopsAloneAndAcceptsCancels() {
        openMarket(ClusterSettings.DEFAULT.withNodeCounts(7, 3, 3), _ -> Duration.ZERO);
        List<SimulatedNode> fastNodes = simulation.getNodes("a");
        fastNodes.forEach(node -> node.getClock().setOffset(FAST));
        runForMillis(10_000);

        assertThat(listStoppedClocks()).isEqualTo(fastNodes);
        assertThat(traders.stream().map(trader -> buyLocally(trader, 1))).containsExactly(0L, 1L, 1L);
        TrackedRequest<Cancel> cancel = simulation.awaitAnswer(dealer.cancel(posting));
        assertThat(cancel.hasReport(ReportType.CANCEL_PENDING)).isTrue();

        fastNodes.forEach(node -> node.getClock().setOffset(Duration.ZERO));
        assertThat(simulation.awaitOutcome(cancel).hasReport(ReportType.CANCELLED))
                .isTrue();
    }

    @Test
    void scenario31TimestampsRiseAcrossAFailoverAndARestartOnSlowerClocks() {
        openMarket(
                ClusterSettings.DEFAULT,
                node -> Duration.ofMillis(
                        node.getSite() != 0 ? 0 : node.getName().equals("a1") ? 300 : -300));
        assertEverySiteFills();
        getNode("a1").kill();
        assertEverySiteFills();
        getNode("a1").getClock().setOffset(Duration.ofMillis(-300));
        cyclePower("a");
        simulation.awaitReadiness();
        assertEverySiteFills();

        assertThat(listEvents("a"))
                .extracting(committed -> committed.event().getTimestamp())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void scenario31FillSortsAfterTheTransferThatItSpendsWithAllClocksFrozen() {
        openMarket(ClusterSettings.DEFAULT, _ -> Duration.ZERO);
        Duration freezeTime = Duration.ofMillis(300);
        simulation.getLiveNodes().forEach(node -> node.getClock().driftToOffset(freezeTime.negated(), freezeTime));

        assertThat(awaitFilledQuantity(sendFillOrKill(traders.getFirst(), 30_000)))
                .isEqualTo(30_000);

        assertThat(listEvents("a", EventType.FILL).getLast().event().getTimestamp())
                .isGreaterThan(
                        listEvents("c", EventType.TRANSFER).getLast().event().getTimestamp());
    }

    private void openMarket(ClusterSettings settings, Function<SimulatedNode, Duration> clockOffset) {
        Simulation stoppedSimulation = new Simulation(settings, 1, null);
        stoppedSimulation.getLiveNodes().forEach(node -> node.getClock().setOffset(clockOffset.apply(node)));
        startCluster(stoppedSimulation);
        dealer = connectDealer("a");
        traders =
                simulation.getLiveSiteNames().stream().map(this::connectTrader).toList();
        posting = postOffer(dealer, 30_000);
    }

    /**
     * Trades at site a while one of its nodes has a bad clock, checks each fill's wall time, and corrects the clock.
     */
    private void assertOnlyNodeStops(SimulatedNode node, int seconds) {
        Scheduler scheduler = simulation.getCluster().getScheduler();
        for (int orderCount = 0; orderCount < 50 * seconds; orderCount++) {
            if (buyLocally(traders.getFirst(), 1) > 0) {
                assertThat(listEvents("a", EventType.FILL).getLast().event().getWallNanos())
                        .isCloseTo(scheduler.getWallNanos(), within(MAX_ERROR_NANOS));
            }
            runForMillis(20);
        }
        assertThat(listStoppedClocks()).containsExactly(node);
        assertEverySiteFills();

        node.getClock().setOffset(Duration.ZERO);
        simulation.runUntil(
                "the node may stamp again", () -> listStoppedClocks().isEmpty());
    }

    private void assertEverySiteFills() {
        assertThat(traders.stream().map(trader -> buyLocally(trader, 1))).containsOnly(1L);
    }

    private List<SimulatedNode> listStoppedClocks() {
        return simulation.getLiveNodes().stream()
                .filter(node -> !node.getNode().getContext().getClockGuard().mayStamp())
                .toList();
    }
}
