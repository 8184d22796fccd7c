package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.MinFillChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each site has a third of an offer of 900, and parks a third of that. */
class MinFillScenarioTest extends Scenario {
    private static final int MIN_FILL = 10;

    private SimulatedClient dealer;
    private TrackedRequest<Post> offer;

    @BeforeEach
    void startWithAnOffer() {
        startCluster();
        runCommand("a", "instruments.define-all", getInstrument().symbol(), "", "", "", Integer.toString(MIN_FILL));
        setPolicy("park_percent", "33");
        dealer = connectDealer("a");
        offer = postOffer(dealer, 900);
        runForMillis(3_000);
    }

    @AfterEach
    void checkEvents() {
        new MinFillChecker(getInstrument(), MIN_FILL).checkEvents(simulation.getCommittedLogs());
    }

    @Test
    void gatewayRefusesASmallerOrder() {
        assertThat(simulation
                        .awaitOutcome(sendFillOrKill(connectTrader("b"), MIN_FILL - 1))
                        .getReason())
                .isEqualTo(Reason.INVALID_QUANTITY);
    }

    @Test
    void bothSidesOfAPartitionLeaveNoSmallRemainder() {
        long isolatedShare = readQuota("c").shares().get(2);
        Fault cut = dropMessages(Links.around("c"));
        runForMillis(4_000);

        assertThat(buy(connectTrader("c"), isolatedShare - 1)).isEqualTo(isolatedShare - MIN_FILL);
        assertThat(buy(connectTrader("b"), 900 - isolatedShare - 1)).isEqualTo(900 - isolatedShare - MIN_FILL);
        cut.heal();
        runForMillis(3_000);
        assertThat(buy(connectTrader("a"), 900)).isEqualTo(2 * MIN_FILL);
    }

    @Test
    void newLeaderKeepsTheRuleOfAPosting() {
        awaitLeader("b").kill();
        runForMillis(3_000);

        assertThat(buy(connectTrader("b"), 895)).isEqualTo(890);
    }

    @Test
    void reductionThatWouldLeaveASmallRemainderIsRejected() {
        assertThat(buy(connectTrader("b"), 100)).isEqualTo(100);

        TrackedRequest<Amend> amend = dealer.send(id ->
                new Amend(id, getInstrument(), offer.getRequest().requestId(), Protocol.UNCHANGED, 100 + MIN_FILL - 1));

        assertThat(simulation.awaitOutcome(amend).getReason()).isEqualTo(Reason.INVALID_QUANTITY);
        runForMillis(1_000);
        assertThat(buy(connectTrader("c"), 900)).isEqualTo(800);
    }

    @Test
    void reductionCompletesAfterASiteIsRetired() {
        long lostShare = readQuota("c").shares().get(2);
        destroySite("c");
        TrackedRequest<Amend> amend = dealer.send(id ->
                new Amend(id, getInstrument(), offer.getRequest().requestId(), Protocol.UNCHANGED, lostShare + 15));
        runForMillis(3_000);
        runCommand("a", "site.retire", "c");
        simulation.awaitOutcome(amend);

        assertThat(listEvents("a", EventType.AMENDED)).hasSize(1);
        assertThat(buy(connectTrader("b"), 900)).isEqualTo(15);
    }
}
