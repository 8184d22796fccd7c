package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.MovePolicy;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EscrowScenarioTest extends Scenario {
    private SimulatedClient dealer;
    private List<SimulatedClient> traders;

    @BeforeEach
    void connectClients() {
        startCluster();
        dealer = connectDealer("a");
        traders =
                simulation.getLiveSiteNames().stream().map(this::connectTrader).toList();
    }

    /**
     * The offsets cover the request, the giver's commit, the shipping, the receiver's commit and the acknowledgement.
     */
    static IntStream listCrashOffsetsMillis() {
        return IntStream.iterate(0, millis -> millis <= 130, millis -> millis + 5);
    }

    @ParameterizedTest
    @MethodSource("listCrashOffsetsMillis")
    void scenario12TransferMovesQuotaExactlyOnceThroughCrashesAndReplays(int crashOffsetMillis) {
        postOffer(dealer, 90);
        Fault replays = simulation.getNetwork().disorderMessages(Links.between("a", "b"), 0.2, Duration.ofMillis(500));
        TrackedRequest<Order> order = traders.get(1).buy(80);
        runForMillis(crashOffsetMillis);
        for (SimulatedNode leader : List.of(awaitLeader("a"), awaitLeader("b"))) {
            leader.cutPower();
            leader.start();
        }
        long filledQuantity = awaitFilledQuantity(order);
        replays.heal();
        runForMillis(2000);

        assertThat(filledQuantity + buyAllShares()).isEqualTo(90);
    }

    @Test
    void scenario13RaisingAPendingReductionIssuesNothing() {
        TrackedRequest<Post> posting = postOffer(dealer, 150);
        simulation.awaitOutcome(dealer.amend(posting, 100));
        assertThat(readQuota("a").shares()).containsExactly(0L, 50L, 50L);

        Fault cut = dropMessages(Links.around("a"));
        simulation.awaitAnswer(dealer.amend(posting, 40));
        TrackedRequest<Amend> raise = simulation.awaitAnswer(dealer.amend(posting, 80));
        assertThat(buyLocally(traders.getFirst(), 1)).isZero();
        cut.heal();
        simulation.awaitOutcome(raise);
        runForMillis(300);

        assertThat(readQuota("a").issued()).isEqualTo(150);
        assertThat(buyAllShares()).isEqualTo(80);
    }

    @Test
    void scenario14OlderAmendFromAnotherSiteIsRejectedOnArrival() {
        TrackedRequest<Post> posting = postOffer(dealer, 75);
        Fault cut = dropMessages(Links.around("b"));
        dealer.moveToSite("b", MovePolicy.ACCEPT_OLDER_STATE);
        simulation.awaitAnswer(dealer.amend(posting, 200));
        dealer.moveToSite("a", MovePolicy.ACCEPT_OLDER_STATE);
        assertThat(simulation.awaitOutcome(dealer.amend(posting, 50)).hasReport(ReportType.AMENDED))
                .isTrue();
        cut.heal();
        runForMillis(1000);

        assertThat(listEvents("a", EventType.REJECTED))
                .extracting(committed -> committed.event().getReason())
                .containsExactly(Reason.STALE_AMEND);
        assertThat(buyAllShares()).isEqualTo(50);
    }

    @Test
    void scenario16FragmentsBelowTheMinimumDoNotFillButStillSell() {
        postOffer(dealer, 450, 100);
        List<TrackedRequest<Order>> orders =
                traders.stream().map(trader -> trader.buy(100)).toList();
        assertThat(orders).allMatch(order -> awaitFilledQuantity(order) == 100);

        assertThat(traders).allMatch(trader -> buy(trader, 50) == 0);
        runForMillis(500);
        assertThat(buy(traders.getLast(), 150)).isEqualTo(150);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 900})
    void scenario17ContendedBlockFillsExactlyOnce(long minQuantity) {
        postOffer(dealer, 900, minQuantity);

        List<TrackedRequest<Order>> orders =
                traders.stream().map(trader -> sendFillOrKill(trader, 900)).toList();

        assertThat(orders.stream().map(this::awaitFilledQuantity)).containsExactlyInAnyOrder(900L, 0L, 0L);
    }

    @Test
    void scenario18UnansweredRequestsDoNotFollowTheirClientToAnotherSite() {
        postOffer(dealer, 90);
        List<Fault> pauses =
                simulation.getNodes("a").stream().map(SimulatedNode::pause).toList();
        dealer.offer(60);
        traders.getFirst().buy(10);
        runForMillis(3000);
        dealer.moveToSite("b", MovePolicy.ACCEPT_OLDER_STATE);
        traders.getFirst().moveToSite("b", MovePolicy.ACCEPT_OLDER_STATE);
        runForMillis(1000);
        pauses.forEach(Fault::heal);
        runForMillis(3000);

        for (EventType type : List.of(EventType.POSTED, EventType.FILL)) {
            assertThat(listEvents("b", type)).isEmpty();
            assertThat(listEvents("a", type))
                    .extracting(committed -> committed.event().getRequestId())
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void scenario18RetryBeforeTheDelayedOriginalFillsOnceWithTheSameAnswer() {
        postOffer(dealer, 90);
        SimulatedClient trader = traders.getFirst();
        Fault pause = awaitLeader("a").pause();
        TrackedRequest<Order> order = simulation.awaitOutcome(trader.buy(10));
        pause.heal();
        simulation.awaitReadiness();
        awaitLeader("a").kill();

        assertThat(simulation.awaitOutcome(trader.repeat(order)).getReports()).isEqualTo(order.getReports());
        assertThat(listEvents("a", EventType.FILL)).hasSize(1);
    }

    @Test
    void scenario19CancelThatArrivesTenMinutesBeforeItsTargetStopsIt() {
        Fault cut = dropMessages(Links.oneWay("a c", "b"));
        TrackedRequest<Post> posting = postOffer(dealer, 90);
        assertThat(readQuota("a").shares()).containsExactly(30L, 30L, 30L);
        dealer.moveToSite("b", MovePolicy.REQUIRE_SEEN_HISTORY);
        TrackedRequest<Cancel> cancel = simulation.awaitAnswer(dealer.cancel(posting));
        assertThat(cancel.hasReport(ReportType.CANCEL_PENDING)).isTrue();
        traders.get(1)
                .send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 10)
                        .withTimeInForce(TimeInForce.DAY));

        simulation.runFor(Duration.ofMinutes(10));
        cut.heal();

        assertThat(simulation.awaitOutcome(cancel).hasReport(ReportType.CANCELLED))
                .isTrue();
        assertThat(listEvents("b", EventType.FILL)).isEmpty();
    }

    private long buyAllShares() {
        return traders.stream().mapToLong(trader -> buyLocally(trader, 1000)).sum();
    }
}
