package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No fill follows an order's quota wait or a posting's suspension timeout. The dealer is at site a, and the trader at
 * site b.
 */
class DeadlineScenarioTest extends Scenario {
    enum Outage {
        RESTART,
        PAUSE,
        CLOCK_FAULT
    }

    private SimulatedClient dealer;
    private SimulatedClient trader;

    @BeforeEach
    void connectClients() {
        startCluster();
        dealer = connectDealer("a");
        trader = connectTrader("b");
    }

    /**
     * The quota precedes the expiry where a leader imports before it may log: after a restart, or with a clock fault.
     */
    @ParameterizedTest
    @CsvSource({"RESTART, OVERLOADED", "PAUSE, NO_LOCAL_QUOTA", "CLOCK_FAULT, OVERLOADED"})
    void queuedOrderExpiresDuringAnOutageAlthoughItsQuotaArrives(Outage outage, Reason expectedReason) {
        postOffer(dealer, 900);
        TrackedRequest<Order> order = queueOrder(3000);

        runOutage(outage, 10_000);

        assertThat(awaitFilledQuantity(order)).isZero();
        assertThat(order.getReason()).isEqualTo(expectedReason);
    }

    @ParameterizedTest
    @EnumSource
    void queuedOrderFillsAfterAnOutageWithinItsWait(Outage outage) {
        postOffer(dealer, 900);
        TrackedRequest<Order> order = queueOrder(5000);

        runOutage(outage, 200);

        assertThat(awaitFilledQuantity(order)).isEqualTo(400);
    }

    @ParameterizedTest
    @EnumSource
    void postingIsSuspendedAfterAnOutageUntilTheSiteHasCaughtUp(Outage outage) {
        postWithTimeout(2000);
        SimulatedClient homeTrader = connectTrader("a");
        Fault backlog = dropMessages(Links.oneWay("a c", "b").and(Scenario::isEventBatch));
        homeTrader.buy(1);

        runOutage(outage, 10_000);

        assertThat(buyRepeatedly(3000)).isZero();
        assertThat(listEvents("b", EventType.SUSPENDED)).hasSize(1);
        backlog.heal();
        awaitResumption();
    }

    @Test
    void firstOrderAfterAClockCorrectionDoesNotFillAnOverduePosting() {
        postWithTimeout(2000);
        setClockOffsets(Duration.ofSeconds(2));
        dropMessages(Links.around("a"));
        runForMillis(10_000);

        setClockOffsets(Duration.ZERO);

        assertThat(buyRepeatedly(1000)).isZero();
    }

    @Test
    void leaderChangeDoesNotRestartTheSuspensionTimeout() {
        postWithTimeout(10_000);
        dropMessages(Links.around("a"));
        runForMillis(8000);

        awaitLeader("b").kill();

        runForMillis(1500);
        assertThat(buyLocally(trader, 1)).isOne();
        runForMillis(600);
        assertThat(buyRepeatedly(1000)).isZero();
    }

    @Test
    void timeoutBelowOneSecondIsMet() {
        postWithTimeout(200);
        assertThat(buyRepeatedly(1000)).isEqualTo(50);

        Fault cut = dropMessages(Links.around("b"));
        runForMillis(240);

        assertThat(buyRepeatedly(1000)).isZero();
        cut.heal();
        awaitResumption();
    }

    @Test
    void heartbeatsThatWaitedInAQueueAreNoContact() {
        // The first placement round moves the leaders, and a new leader would see the slow link as a cut.
        runForMillis(12_000);
        postWithTimeout(2000);

        for (int delayMillis = 100; delayMillis <= 5000; delayMillis += 100) {
            simulation.getNetwork().delayMessages(Links.oneWay("a", "b c"), Duration.ofMillis(delayMillis));
            runForMillis(200);
        }

        assertThat(listEvents("b", EventType.SUSPENDED)).isNotEmpty();
        assertThat(awaitLeader("b").getNode().getSiteLinks().listProblems())
                .anyMatch(problem -> problem.contains("round trip"));
        assertThat(buyRepeatedly(1000)).isZero();
    }

    @Test
    void contactThroughTheThirdSiteCountsOnlyWhileThatSiteHasIt() {
        postWithTimeout(2000);
        dropMessages(Links.between("a", "b"));
        assertThat(buyRepeatedly(4000)).isEqualTo(200);

        dropMessages(Links.between("a", "c"));
        runForMillis(2040);

        assertThat(buyRepeatedly(1000)).isZero();
    }

    /** The other nodes of the home elect a leader and accept a cancel, which reaches no other site. */
    @ParameterizedTest
    @CsvSource({"false, 200", "true, 2000"})
    void heartbeatsOfADeposedLeaderAreNoContact(boolean isPaused, int timeoutMillis) {
        long postingId = postWithTimeout(timeoutMillis);
        SimulatedNode leader = awaitLeader("a");
        String otherNames = simulation.getNodes("a").stream()
                .filter(node -> node != leader)
                .map(SimulatedNode::getName)
                .collect(Collectors.joining(" "));
        dropMessages(Links.around(otherNames));
        Fault pause = isPaused ? leader.pause() : () -> {};
        simulation.awaitAnswer(dealer.send(id -> new Cancel(id, getInstrument(), postingId)));
        runForMillis(timeoutMillis / 2);

        pause.heal();
        runForMillis(timeoutMillis / 2 + 100);

        assertThat(buyRepeatedly(1000)).isZero();
    }

    @Test
    void idleHomeIsInContactAgainAfterAllItsNodesWerePaused() {
        postWithTimeout(1000);
        runForMillis(4000);
        // A heartbeat that waited through the pause would change the round trip, which takes an entry.
        Fault cut = dropMessages(Links.oneWay("b c", "a"));
        runForMillis(50);
        List<Fault> pauses =
                simulation.getNodes("a").stream().map(SimulatedNode::pause).toList();
        runForMillis(200);

        pauses.forEach(Fault::heal);
        cut.heal();
        runForMillis(1500);

        assertThat(listEvents("b", EventType.SUSPENDED)).isEmpty();
    }

    private long postWithTimeout(long timeoutMillis) {
        TrackedRequest<Post> posting = simulation.awaitOutcome(
                dealer.send(id -> Post.offer(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 900)
                        .withSuspendAfterSilence(Duration.ofMillis(timeoutMillis))));
        runForMillis(300);
        return posting.getRequest().requestId();
    }

    /** Returns once site b has queued an order for more than its share, and has sent its quota request. */
    private TrackedRequest<Order> queueOrder(long quotaWaitMillis) {
        TrackedRequest<Order> order = simulation.awaitAnswer(
                trader.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 400)
                        .withTimeInForce(TimeInForce.FOK)
                        .withQuotaWait(Duration.ofMillis(quotaWaitMillis))));
        assertThat(order.hasReport(ReportType.QUEUED)).isTrue();
        runForMillis(20);
        return order;
    }

    private void runOutage(Outage outage, long millis) {
        List<Fault> faults = simulation.getNodes("b").stream()
                .map(node -> startOutage(outage, node))
                .toList();
        runForMillis(millis);
        faults.forEach(Fault::heal);
    }

    private static Fault startOutage(Outage outage, SimulatedNode node) {
        return switch (outage) {
            case RESTART -> {
                node.kill();
                yield node::start;
            }
            case PAUSE -> node.pause();
            case CLOCK_FAULT -> {
                node.getClock().setOffset(Duration.ofSeconds(2));
                yield () -> node.getClock().setOffset(Duration.ZERO);
            }
        };
    }

    private void setClockOffsets(Duration offset) {
        simulation.getNodes("b").forEach(node -> node.getClock().setOffset(offset));
    }

    /** Sends an order of 1 for each 20 ms of {@code millis}, and returns the filled quantity. */
    private long buyRepeatedly(long millis) {
        long filledQuantity = 0;
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 20) {
            filledQuantity += buyLocally(trader, 1);
            runForMillis(20);
        }
        return filledQuantity;
    }

    private void awaitResumption() {
        simulation.runUntil(
                "site b resumes the posting",
                () -> !listEvents("b", EventType.RESUMED).isEmpty());
        assertThat(buyLocally(trader, 1)).isOne();
    }
}
