package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.RecordQueries;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a replacement site answers when it starts, and what it does not inherit. */
class ReplacementStartScenarioTest extends Scenario {
    private static final int SITE_A = 0;
    private static final int SITE_C = 2;

    @Test
    void replacementNeitherTradesNorIsReadyBeforeItHasTheEventsAfterItsJoin() {
        startUpgradedCluster(ClusterSettings.DEFAULT);
        retireAndJoinSiteC();
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 1000);
        fillOrders(connectTrader("a"), 100);
        postOffer(dealer, 900);
        int eventCount = listEvents("c").size();

        simulation.replaceSite("c");
        awaitLeader("c");
        simulation.runUntil(
                "the replacement has imported both votes",
                () -> simulation.getNodes("c").stream()
                        .anyMatch(node -> node.getShard(0).getEngine().getIncarnation(SITE_C) == 1));
        Fault importCut = dropMessages(Links.oneWay("a b", "c").and(Scenario::isEventBatch));
        runForMillis(3000);

        assertThat(getEngine("c").getLastIndex(SITE_A))
                .isLessThan(getEngine("a").getLastIndex(SITE_A));
        assertThat(listEvents("c")).hasSize(eventCount);
        assertThat(simulation.getNodes("c")).noneMatch(node -> node.getNode().isReady());
        importCut.heal();
        simulation.awaitReadiness();
        assertThat(buy(connectTrader("c"), 10)).isEqualTo(10);
    }

    @Test
    void noNodeOfAReplacementIsReadyDuringItsJoin() {
        startCluster();
        retireAndJoinSiteC();
        dropMessages(Links.oneWay("a b", "c").and(Scenario::isEventBatch));

        simulation.replaceSite("c");
        runForMillis(5000);

        assertThat(simulation.getNodes("c")).noneMatch(node -> node.getNode().isReady());
    }

    @Test
    void bustAtAReplacementWaitsUntilTheRulesVersionIsKnown() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        EventId nonFillId = listEvents("a").getLast().id();
        retireAndJoinSiteC();
        Fault cut = dropMessages(Links.around("c"));
        simulation.replaceSite("c");
        runForMillis(3000);

        CompletableFuture<Reason> refusal = simulation
                .getOperator("c")
                .sendQuery(RecordQueries.bustFill(nonFillId, "test"))
                .handle((_, failure) -> ((MulberryException) failure).getReason());
        runForMillis(2000);

        assertThat(refusal).isNotDone();
        cut.heal();
        assertThat(simulation.awaitResult(refusal)).isEqualTo(Reason.UNKNOWN_TARGET);
    }

    @Test
    void replacementDoesNotInheritADrain() {
        startCluster();
        runCommand("b", "node.drain", "b1");
        runCommand("c", "node.drain", "c1");
        retireAndJoinSiteC();

        simulation.replaceSite("c");
        runForMillis(5000);

        assertThat(getNode("c1").getNode().getContext().getHealth().isDraining())
                .isFalse();
        assertThat(getNode("b1").getNode().getContext().getHealth().isDraining())
                .isTrue();
    }

    @Test
    void sessionEndsAPendingAmendThatNoSurvivorKnows() {
        startCluster();
        SimulatedClient dealerAtA = connectDealer("a");
        SimulatedClient dealer = simulation.connectAccount(simulation.getAccount("dealer-1"), "c");
        dealer.setLastRequestId(1000);
        runForMillis(500);
        Post post = postOffer(dealerAtA, 900).getRequest();
        Fault cut = dropMessages(Links.around("c"));
        TrackedRequest<Amend> amend = simulation.awaitAnswer(dealer.send(id -> Amend.ofQuantity(id, post, 400)));
        retireAndJoinSiteC();

        cut.heal();
        simulation.replaceSite("c");
        simulation.runUntil("the amend has ended", amend::isFinal);

        assertThat(amend.getReason()).isEqualTo(Reason.HISTORY_LOST);
    }

    private void retireAndJoinSiteC() {
        destroySite("c");
        runCommand("a", "site.retire", "c");
        runCommand("a", "site.join", "c");
    }
}
