package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.ShortNight;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pre-open and the schedule, at sites that are partitioned, down or without a control leader. */
class TradingDayScenarioTest extends OperatorScenario {
    private static final List<String> SITES = List.of("a", "b", "c");

    @Test
    void preOpenAcceptsPostingsAndRefusesOrdersAcrossAFailover() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("b");
        runCommand("a", "close", "");
        assertThat(postOffer(dealer, 30).getReason()).isEqualTo(Reason.HALTED);

        runCommand("c", "pre-open");
        awaitLeader("a").cutPower();
        awaitLeader("b").cutPower();

        assertThat(postOffer(dealer, 90).hasReport(ReportType.POSTED)).isTrue();
        assertOrderIsRefused(trader);
        runCommand("c", "resume", "");
        assertThat(buy(trader, 100)).isEqualTo(90);
        assertThat(listEvents("a").stream().map(committed -> committed.event().getType()))
                .containsSubsequence(EventType.PRE_OPEN_STARTED, EventType.POSTED, EventType.PRE_OPEN_ENDED);
    }

    @Test
    void haltsRefusePostingsDuringThePreOpenAndWinAtAHeal() {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        dropMessages(Links.around("c"));
        runCommand("c", "pre-open");
        runCommand("c", "halt", getInstrument().symbol());
        assertThat(postOffer(dealer, 30).getReason()).isEqualTo(Reason.HALTED);
        runCommand("c", "resume", getInstrument().symbol());
        assertThat(postOffer(dealer, 30).hasReport(ReportType.POSTED)).isTrue();

        runCommand("a", "halt", "");
        healLinks();

        assertThat(postOffer(dealer, 30).getReason()).isEqualTo(Reason.HALTED);
        runCommand("b", "resume", "");
    }

    /** If only the shard loops pause, the node has committed the close when they resume. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderThatArrivesDuringAPauseAcrossTheCloseDoesNotFill(boolean pausesOnlyShardLoops) {
        startCluster();
        postOffer(connectDealer("c"), 90);
        // Some of them are connected to other nodes than the leader.
        List<SimulatedClient> traders =
                List.of(connectTrader("c"), connectTrader("c"), connectTrader("c"), connectTrader("c"));
        ShortNight night = loadNight(2, 5, 0);
        runUntilMillisAfter(night.closeTime(), -30);
        var pause = pausesOnlyShardLoops
                ? awaitLeader("c").pauseShardLoops()
                : awaitLeader("c").pause();
        List<TrackedRequest<Order>> orders =
                traders.stream().map(trader -> trader.buy(1)).toList();
        runUntilMillisAfter(night.closeTime(), 60);

        pause.heal();

        assertThat(orders).map(this::awaitFilledQuantity).containsOnly(0L);
    }

    @Test
    void partitionedSiteFollowsTheScheduleAndTheHealEndsNothing() {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        SimulatedClient trader = connectTrader("c");
        TrackedRequest<Order> dayOrder = placeRestingOrder(trader);
        ShortNight night = loadNight(2, 3, 3);
        dropMessages(Links.around("c"));

        runUntilMillisAfter(night.closeTime(), 200);
        assertThat(dayOrder.getReason()).isEqualTo(Reason.HALTED);
        assertThat(postOffer(dealer, 30).getReason()).isEqualTo(Reason.HALTED);
        runUntilMillisAfter(night.getPreOpenTime(), 200);
        postOffer(dealer, 90);
        postOffer(connectDealer("a"), 60);
        assertOrderIsRefused(trader);
        runUntilMillisAfter(night.getOpenTime(), 200);
        assertThat(buyLocally(trader, 10)).isEqualTo(10);
        healLinks();

        assertThat(buy(trader, 200)).isEqualTo(140);
        assertCloseCount(1);
    }

    @Test
    void siteThatWasDownOverTheNightCatchesUpAloneAndEndsOnlyOlderPostings() {
        startCluster();
        postOffer(connectDealer("c"), 900);
        ShortNight night = loadNight(2, 2, 2);
        simulation.getNodes("c").forEach(SimulatedNode::kill);
        runUntilMillisAfter(night.getOpenTime(), 500);
        postOffer(connectDealer("a"), 60);

        // The site starts with the others in reach, as its check for a rollback needs, but gets none of their changes.
        dropMessages(Links.around("c").and(Scenario::isChangeBatch));
        simulation.getNodes("c").forEach(SimulatedNode::start);
        SimulatedClient trader = connectTrader("c");
        for (int attempt = 0; attempt < 30; attempt++) {
            assertThat(buyLocally(trader, 1)).isZero();
            runForMillis(200);
        }
        assertThat(postOffer(connectDealer("c"), 90).hasReport(ReportType.POSTED))
                .isTrue();
        healLinks();

        assertThat(buy(trader, 2000)).isEqualTo(150);
        assertCloseCount(1);
    }

    @Test
    void venueThatWasDownForDaysRunsEachMissedCloseOnce() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        ShortNight night = loadNight(2, 2, 2);
        simulation.getLiveNodes().forEach(SimulatedNode::kill);
        runUntilMillisAfter(night.getOpenTime().plus(Duration.ofDays(1)), 500);

        dropMessages(Links.around("c").and(Scenario::isChangeBatch));
        simulation.getLiveNodes().forEach(SimulatedNode::start);
        runForMillis(8_000);
        postOffer(connectDealer("a"), 60);
        postOffer(connectDealer("c"), 90);
        healLinks();

        assertThat(buy(connectTrader("b"), 2000)).isEqualTo(150);
        assertCloseCount(2);
    }

    @Test
    void siteThatWasDownGetsTheNewScheduleBeforeItCatchesUp() {
        startCluster();
        postOffer(connectDealer("a"), 90);
        ShortNight night = loadNight(8, 2, 2);
        simulation.getNodes("c").forEach(SimulatedNode::kill);
        runCommand("a", "schedule.clear");
        runUntilMillisAfter(night.getOpenTime(), 500);

        simulation.getNodes("c").forEach(SimulatedNode::start);
        runForMillis(8_000);

        assertThat(buy(connectTrader("c"), 90)).isEqualTo(90);
        assertCloseCount(0);
    }

    @Test
    void tradingStopsOnTimeWithoutAControlLeader() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        ShortNight night = loadNight(2, 5, 1);
        dropMessages(Links.around("c"));
        runUntilMillisAfter(night.closeTime(), -100);
        SimulatedNode controlLeader = simulation.getNodes("c").stream()
                .filter(node -> ((ControlLoop) node.getNode().getLoop(Address.ofControl(node.getId())))
                        .getControlReplica()
                        .isLeader())
                .findAny()
                .orElseThrow();
        dropMessages(message -> message.destination() == Address.ofControl(controlLeader.getId())
                || message.source() == Address.ofControl(controlLeader.getId()));

        runUntilMillisAfter(night.closeTime(), 50);

        assertThat(listEvents("c", EventType.VENUE_CLOSED)).isEmpty();
        assertThat(getEngine("c").getControls().isHalted(Protocol.ALL_INSTRUMENTS))
                .isTrue();
    }

    @Test
    void scheduleLiftsNoOperatorsHaltAndResumeOpensNoClosedVenue() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("b");
        ShortNight night = loadNight(1, 4, 1);
        runCommand("b", "halt", "");
        runUntilMillisAfter(night.closeTime(), 200);

        assertThat(runCommand("b", "resume", "")).contains("The scheduled phase is closed until");
        assertOrderIsRefused(trader);
        runCommand("b", "halt", "");
        runUntilMillisAfter(night.getOpenTime(), 2000);
        assertThat(postOffer(dealer, 90).getReason()).isEqualTo(Reason.HALTED);
        assertOrderIsRefused(trader);

        runCommand("c", "resume", "");
        postOffer(dealer, 90);
        assertThat(buy(trader, 90)).isEqualTo(90);
    }

    @Test
    void loadOutsideTheHoursClosesOnceAndClearKeepsTheVenueClosed() {
        startCluster();
        SimulatedClient trader = connectTrader("b");
        TrackedRequest<Order> dayOrder = placeRestingOrder(trader);

        ShortNight night = loadNight(-5, 600, 1);
        assertThat(loadSchedule("b", night.createSchedule())).contains("unchanged");
        loadNight(-5, 700, 1);
        runCommand("c", "schedule.clear");

        assertThat(dayOrder.getReason()).isEqualTo(Reason.HALTED);
        assertCloseCount(1);
        assertOrderIsRefused(trader);
        runCommand("a", "resume", "");
    }

    @Test
    void replacementSiteFollowsTheSchedule() {
        startCluster();
        ShortNight firstNight = loadNight(1, 1, 1);
        runUntilMillisAfter(firstNight.getOpenTime(), 500);
        TrackedRequest<Post> posting = postOffer(connectDealer("a"), 90);
        replaceSiteC();
        assertThat(posting.hasReport(ReportType.CANCELLED)).isFalse();
        assertThat(buy(connectTrader("c"), 10)).isEqualTo(10);

        ShortNight night = loadNight(1, 3, 1);
        dropMessages(Links.around("c"));
        runUntilMillisAfter(night.closeTime(), 200);

        // The first is its predecessor's.
        assertThat(listEvents("c", EventType.VENUE_CLOSED)).hasSize(2);
    }

    @Test
    void restingOrdersMatchNoPostingOrAmendOfThePreOpenUntilTheOpen() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        List<TrackedRequest<Order>> orders = SITES.stream()
                .map(site -> placeRestingOrder(connectTrader(site)))
                .toList();
        runCommand("b", "pre-open");

        TrackedRequest<Post> posting = postOffer(dealer, 6);
        assertThat(simulation.awaitOutcome(dealer.amend(posting, 24)).hasReport(ReportType.REJECTED))
                .isFalse();
        runForMillis(2_000);
        assertThat(orders).allMatch(order -> order.getFilledQuantity() == 0);

        runCommand("c", "resume", "");
        runForMillis(2_000);
        assertThat(orders.stream().mapToLong(TrackedRequest::getFilledQuantity).sum())
                .isEqualTo(24);
    }

    @Test
    void orderThatWaitsForQuotaGetsNoFillAfterTheClose() {
        startCluster();
        postOffer(connectDealer("a"), 90);
        SimulatedClient trader = connectTrader("c");
        ShortNight night = ShortNight.startingIn(getWallNanos(), 2, 1, 2, /* cancelPostings= */ false);
        loadSchedule("a", night.createSchedule());
        runUntilMillisAfter(night.closeTime(), -30);

        TrackedRequest<Order> order = sendFillOrKill(trader, 90);

        assertThat(awaitFilledQuantity(order)).isZero();
        runUntilMillisAfter(night.getOpenTime(), 500);
        assertThat(buy(trader, 100)).isEqualTo(90);
    }

    @Test
    void survivorsFollowTheScheduleWhileASiteIsLostAndItsReplacementEndsNoLaterPosting() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        TrackedRequest<Order> dayOrder = simulation.awaitOutcome(connectTrader("b")
                .send(id -> Order.buy(id, getInstrument(), 1, 10).withTimeInForce(TimeInForce.DAY)));
        ShortNight night = loadNight(2, 2, 40);
        destroySite("a");
        runUntilMillisAfter(night.getPreOpenTime(), 200);
        assertThat(dayOrder.getReason()).isEqualTo(Reason.HALTED);
        postOffer(connectDealer("b"), 60);

        simulation.awaitResult(simulation.getOperator("b").retireSite("a"));
        simulation.replaceSite("a");
        simulation.awaitResult(simulation.getOperator("b").joinSite("a"));
        runForMillis(10_000);
        SimulatedClient trader = connectTrader("a");
        assertOrderIsRefused(trader);
        postOffer(connectDealer("a"), 30);
        runUntilMillisAfter(night.getOpenTime(), 500);

        assertThat(buy(trader, 2000)).isEqualTo(90);
    }

    @Test
    void siteThatRestartsOverTheOpenKeepsThePostingsOfThePreOpen() {
        startCluster();
        ShortNight night = loadNight(1, 1, 3);
        runUntilMillisAfter(night.getPreOpenTime(), 200);
        postOffer(connectDealer("c"), 90);
        simulation.getNodes("c").forEach(SimulatedNode::kill);
        runUntilMillisAfter(night.getOpenTime(), 3_000);

        simulation.getNodes("c").forEach(SimulatedNode::start);
        runForMillis(5_000);

        assertThat(buy(connectTrader("c"), 100)).isEqualTo(90);
        assertCloseCount(1);
    }

    @Test
    void commandsAreRefusedUntilEveryNodeIsUpgraded() throws IOException {
        startClusterBeforeUpgrade();
        TradingSchedule schedule =
                ShortNight.startingIn(getWallNanos(), -60, 1, 1, false).createSchedule();

        assertThatThrownBy(() -> loadSchedule("b", schedule)).hasMessageContaining("upgraded from 0.6.0");
        assertThatThrownBy(
                        () -> simulation.awaitResult(simulation.getOperator("c").sendCommand("pre-open", List.of())))
                .hasMessageContaining("upgraded from 0.6.0");

        upgradeLastNode();
        healLinks();
        assertThat(loadSchedule("b", schedule)).contains("The scheduled phase is open");
    }

    @Test
    void closeEndsAnOrderAlthoughARolledBackSiteCommitsItsCopyUnderAnOldSequenceNumber() {
        startClusterWithNtp();
        ShortNight night = loadNight(5, 1, 1);
        runForMillis(300);
        List<SimulatedNode> rolledBackNodes = simulation.getNodes("b");
        List<MemoryFileSystem> backups = copyDisks(rolledBackNodes);
        runCommand("b", "halt", getInstrument().symbol());
        runCommand("b", "resume", getInstrument().symbol());
        TrackedRequest<Order> order = simulation.awaitOutcome(connectTrader("c")
                .send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 1)
                        .withTimeInForce(TimeInForce.DAY)));
        dropMessages(Links.around("b"));
        simulation.declareSiteLost("b");
        restoreDisks(rolledBackNodes, backups, /* isRebooted= */ true);
        attestSite("b");
        // Site b then commits its copy first.
        simulation.getNodes("c").forEach(node -> node.setDiskLatency(Duration.ofMillis(10)));

        runUntilMillisAfter(night.closeTime(), 500);

        assertThat(order.getReason()).isEqualTo(Reason.HALTED);
        rolledBackNodes.forEach(SimulatedNode::kill);
        simulation.awaitResult(simulation.getOperator("a").retireSite("b"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a b c", "c"})
    void fastNtpServersRunNoTransitionEarly(String sites) {
        startClusterWithNtp();
        ShortNight night = loadNight(12, 1, 1);
        List<SimulatedNode> nodes = Stream.of(sites.split(" "))
                .flatMap(site -> simulation.getNodes(site).stream())
                .toList();

        nodes.forEach(node -> node.getClock().setNtpOffset(Duration.ofHours(23)));
        runForMillis(5_000);
        nodes.forEach(node -> node.getClock().setNtpOffset(Duration.ZERO));
        runForMillis(3_000);

        assertCloseCount(0);
        runUntilMillisAfter(night.closeTime(), 500);
        assertCloseCount(1);
    }

    @Test
    void transitionOfAPartitionedSiteWithFastClocksWaitsForItsTime() {
        startClusterWithNtp();
        ShortNight night = loadNight(16, 1, 1);
        // Its shards then stamp nothing, which the checkers would judge by true time.
        Fault partition = dropMessages(Links.around("c")
                .or(message -> message.getSchemaId() == RaftGroup.SCHEMA_ID
                        && Address.getRole(message.source()) == LoopRole.SHARD
                        && Address.getSite(message.source()) == 2));
        runForMillis(2_500);
        for (Duration offset : List.of(Duration.ofSeconds(15), Duration.ZERO)) {
            for (SimulatedNode node : simulation.getNodes("c")) {
                node.getClock().setNtpOffset(offset);
                node.getClock().setOffset(offset);
            }
            runForMillis(offset.isZero() ? 1_500 : 5_000);
        }
        partition.heal();
        runForMillis(3_000);

        assertThat(getNode("c1")
                        .getNode()
                        .getContext()
                        .getReferenceData()
                        .getScheduleState()
                        .throughTime())
                .isAfterOrEqualTo(night.closeTime());
        assertThat(listEvents("a", EventType.VENUE_CLOSED)).isEmpty();
        runUntilMillisAfter(night.closeTime(), 500);
        assertThat(listEvents("a", EventType.VENUE_CLOSED)).hasSize(1);
    }

    private void startClusterWithNtp() {
        startCluster(new Simulation(
                new ClusterSettings(List.of(3, 3, 3), 3, 1, /* hasNtp= */ true, ClusterSettings.DEFAULT.nodeSettings()),
                1,
                null));
    }

    private ShortNight loadNight(int delaySeconds, int closedSeconds, int preOpenSeconds) {
        ShortNight night = ShortNight.startingIn(getWallNanos(), delaySeconds, closedSeconds, preOpenSeconds, true);
        loadSchedule("a", night.createSchedule());
        return night;
    }

    private String loadSchedule(String site, TradingSchedule schedule) {
        return simulation.awaitResult(simulation.getOperator(site).sendCommand("schedule.load", schedule.encodeRows()));
    }

    private void assertOrderIsRefused(SimulatedClient trader) {
        assertThat(simulation.awaitOutcome(trader.buy(1)).getReason()).isEqualTo(Reason.HALTED);
    }

    private void assertCloseCount(int count) {
        assertThat(SITES)
                .allSatisfy(site ->
                        assertThat(listEvents(site, EventType.VENUE_CLOSED)).hasSize(count));
    }

    private void runUntilMillisAfter(Instant time, int millis) {
        simulation.runFor(Duration.between(Instant.EPOCH.plusNanos(getWallNanos()), time.plusMillis(millis)));
    }

    private long getWallNanos() {
        return simulation.getCluster().getScheduler().getWallNanos();
    }
}
