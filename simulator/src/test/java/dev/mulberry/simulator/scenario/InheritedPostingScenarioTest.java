package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the new home does with the postings of lost site c, and with the amends that were forwarded there. */
class InheritedPostingScenarioTest extends Scenario {
    private SimulatedClient dealerAtA;
    private SimulatedClient dealerAtC;
    private SimulatedClient traderAtA;
    private SimulatedClient traderAtC;

    @BeforeEach
    void connectClients() {
        startCluster();
        dealerAtC = connectDealer("c");
        dealerAtA = simulation.connectAccount(simulation.getAccount("dealer-1"), "a");
        dealerAtA.setLastRequestId(1000);
        traderAtA = connectTrader("a");
        traderAtC = connectTrader("c");
    }

    @Test
    void increaseThatTheLostHomeMayHaveSoldIsInDoubt() {
        Post post = postOffer(dealerAtC, 90).getRequest();
        dropMessages(Links.oneWay("c", "a b"));
        TrackedRequest<Amend> increase = dealerAtA.send(id -> Amend.ofQuantity(id, post, 1000));
        runForMillis(200);
        assertThat(buyLocally(traderAtC, 1000)).isEqualTo(940);

        retireSiteC();

        assertThat(buy(traderAtA, 1000)).isEqualTo(60);
        assertThat(increase.getReports().getLast().type()).isEqualTo(ReportType.AMENDED);
        assertThat(listEvents("a", EventType.IN_DOUBT).getLast().event().get(EventField.QUANTITY))
                .isEqualTo(940);
    }

    @Test
    void increaseDoesNotReleaseSharesThatTheLostHomeMayHaveIssuedAgain() {
        Post post = postOffer(dealerAtC, 900).getRequest();
        Fault importCut = dropMessages(Links.oneWay("a c", "b").and(Scenario::isEventBatch));
        dealerAtC.send(id -> Amend.ofQuantity(id, post, 400));
        simulation.runUntil(
                "site a has the reduction", () -> getEngine("a").getQueries().getPendingRequestCount() > 0);
        dropMessages(Links.oneWay("c", "a b"));
        runForMillis(200);
        dealerAtA.send(id -> Amend.ofQuantity(id, post, 900));
        runForMillis(200);
        long voidQuantity = buyLocally(traderAtC, 900);

        retireSiteC();

        importCut.heal();
        runForMillis(3000);

        assertThat(voidQuantity).isEqualTo(500);
        assertThat(voidQuantity + buy(traderAtA, 900)).isLessThanOrEqualTo(900);
    }

    @Test
    void increaseAfterTheRetirementIsSold() {
        Post post = postOffer(dealerAtC, 90).getRequest();
        retireSiteC();

        simulation.awaitOutcome(dealerAtA.send(id -> Amend.ofQuantity(id, post, 1000)));

        assertThat(buy(traderAtA, 1000)).isEqualTo(970);
    }

    @Test
    void inheritedAmendsRunInTheOrderOfTheirLog() {
        List<Post> posts = Stream.generate(() -> postOffer(dealerAtC, 900).getRequest())
                .limit(10)
                .toList();
        dropMessages(Links.around("c"));
        List<TrackedRequest<Amend>> reductions = posts.stream()
                .map(post -> dealerAtA.send(id -> Amend.ofQuantity(id, post, 400)))
                .toList();
        runForMillis(1000);
        posts.forEach(post -> dealerAtA.send(id -> Amend.ofPrice(id, post, SimulatedClient.DEFAULT_PRICE - 1)));
        runForMillis(2000);

        retireSiteC();

        assertThat(reductions).extracting(TrackedRequest::getReason).containsOnly(Reason.NONE);
        assertThat(buy(traderAtA, 9000)).isEqualTo(10 * (400 - 300));
    }

    @Test
    void postingWithASuspensionTimeoutIsCancelledWithItsHome() {
        simulation.awaitOutcome(dealerAtC.send(id -> Post.offer(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 900)
                .withSuspendAfterSilence(Duration.ofSeconds(2))));
        runForMillis(300);
        dropMessages(Links.around("c"));
        runForMillis(3000);
        traderAtA.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 500)
                .withTimeInForce(TimeInForce.DAY));

        retireSiteC();

        assertThat(simulation.getCommittedLogs().getEvents())
                .extracting(committed -> committed.event().getType())
                .containsSubsequence(EventType.SUSPENDED, EventType.IN_DOUBT, EventType.CANCELLED)
                .doesNotContain(EventType.RESUMED, EventType.FILL);
    }

    private void retireSiteC() {
        destroySite("c");
        runCommand("a", "site.retire", "c");
        runForMillis(1000);
    }
}
