package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home site c holds all that is left of a posting: a share of 40 and a reserve of 60. */
class ReserveScenarioTest extends Scenario {
    private static final long SOLD_QUANTITY = 200;

    private SimulatedClient dealer;
    private TrackedRequest<Post> posting;

    @BeforeEach
    void parkQuota() {
        startCluster();
        dealer = connectDealer("c");
        List<SimulatedClient> traders = List.of(connectTrader("a"), connectTrader("b"));
        setPolicy("park_percent", "60");
        posting = postOffer(dealer, 300);
        assertThat(traders.stream().mapToLong(trader -> buyLocally(trader, 100)).sum())
                .isEqualTo(SOLD_QUANTITY);
        simulation.runUntil(
                "site a knows of the reserve",
                () -> getEngine("a").getShipping().getTotalReserve(2) == 60);
        runForMillis(300);
    }

    @Test
    void scenario15ReductionAtAFencedHomeIsNotFinal() {
        Fault cut = dropMessages(Links.around("c"));
        TrackedRequest<Amend> reduction = simulation.awaitAnswer(dealer.amend(posting, SOLD_QUANTITY + 40));
        simulation.runUntil(
                "the peers hold the reserve",
                () -> getEngine("a").getShipping().getTotalShare(0)
                                + getEngine("b").getShipping().getTotalShare(1)
                        == 60);
        assertThat(buyLocally(connectTrader("a"), 100) + buyLocally(connectTrader("b"), 100))
                .isEqualTo(60);
        assertThat(reduction.isSettled()).isFalse();

        cut.heal();

        assertThat(simulation.awaitOutcome(reduction).getReports().getLast().quantity())
                .isEqualTo(SOLD_QUANTITY + 60);
    }

    @Test
    void scenario23ReserveIsUsableOnceThePeerThatNeverVotedIsRetired() {
        Fault cut = dropMessages(Links.around("c"));
        runForMillis(1500);
        simulation.getNodes("b").forEach(SimulatedNode::hangDisk);
        simulation.runUntil(
                "site a votes", () -> !listEvents("a", EventType.FENCE_VOTE).isEmpty());
        destroySite("b");
        assertThat(listEvents("b", EventType.FENCE_VOTE)).isEmpty();
        cut.heal();
        runForMillis(2000);
        SimulatedClient trader = connectTrader("c");
        assertThat(awaitFilledQuantity(sendFillOrKill(trader, 100))).isZero();

        runCommand("a", "site.retire", "b");
        runForMillis(1000);

        assertThat(awaitFilledQuantity(sendFillOrKill(trader, 100))).isEqualTo(100);
    }
}
