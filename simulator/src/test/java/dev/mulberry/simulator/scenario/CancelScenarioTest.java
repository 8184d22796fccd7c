package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.shipping.codec.EarlyMassCancelsDecoder;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Cancels that are repeated late, or that overtake their log. */
class CancelScenarioTest extends Scenario {
    private static final int SITE_C = 2;

    @Test
    void lateRetryOfAMassCancelSparesLaterPostings() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<MassCancel> massCancel = cancelAll(dealer);
        postOffer(dealer, 90);
        runForMillis(29_000);

        simulation.awaitOutcome(dealer.repeat(massCancel));

        assertThat(buy(connectTrader("a"), 90)).isEqualTo(90);
    }

    @Test
    void reconnectionAfterManyMassCancelsOfAnotherSessionSparesLaterPostings() {
        startCluster();
        SimulatedClient idleDealer = connectDealer("a");
        SimulatedClient activeDealer = connectSecondSession(idleDealer, "b");
        runForMillis(300);
        cancelAll(idleDealer);
        runForMillis(300);
        for (int count = 0; count < 20; count++) {
            cancelAll(activeDealer);
        }
        postOffer(activeDealer, 90);

        idleDealer.moveToSite("c", MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(1000);

        assertThat(buy(connectTrader("a"), 90)).isEqualTo(90);
    }

    @Test
    void moveToAPartitionedSiteEndsWhatWasPostedThereAndSparesWhatFollowsTheRepeat() {
        startCluster();
        SimulatedClient movingDealer = connectDealer("a");
        SimulatedClient localDealer = connectSecondSession(movingDealer, "c");
        Fault cut = dropMessages(Links.around("c"));
        runForMillis(3000);
        postOffer(localDealer, 7);
        cancelAll(movingDealer);
        runForMillis(2000);
        postOffer(localDealer, 90);
        runForMillis(29_000);

        movingDealer.moveToSite("c", MovePolicy.ACCEPT_OLDER_STATE);
        runForMillis(1000);
        postOffer(movingDealer, 50);
        assertThat(buyLocally(connectTrader("c"), 20)).isEqualTo(20);
        cut.heal();
        runForMillis(10_000);

        assertThat(buy(connectTrader("a"), 200)).isEqualTo(30);
    }

    @Test
    void massCancelThatIsDeferredAcrossAFailoverSparesLaterPostings() {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        SimulatedClient remoteDealer = connectSecondSession(dealer, "a");
        runForMillis(300);
        postOffer(remoteDealer, 7);
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ofSeconds(2)));
        runForMillis(10_000);

        cancelAll(dealer);
        runForMillis(5000);
        postOffer(remoteDealer, 90);
        runForMillis(5000);
        awaitLeader("c").kill();
        runForMillis(2000);
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ZERO));
        runForMillis(15_000);

        assertThat(buy(connectTrader("a"), 100)).isEqualTo(90);
    }

    @Test
    void massCancelsOfASiteThatMayNotStampStopFillsAtTheOthers() {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        SimulatedClient remoteDealer = connectSecondSession(dealer, "a");
        SimulatedClient trader = connectTrader("b");
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ofSeconds(2)));
        runForMillis(10_000);
        long lastIndex = getEngine("c").getLastIndex(SITE_C);

        for (int count = 0; count < 3; count++) {
            postOffer(remoteDealer, 90);
            assertThat(buyLocally(trader, 1)).isOne();
            cancelAll(dealer);
            runForMillis(200);
            assertThat(buyLocally(trader, 1)).isZero();
        }

        assertThat(getEngine("c").getLastIndex(SITE_C)).isEqualTo(lastIndex);
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ZERO));
        runForMillis(15_000);
    }

    @Test
    void healEndsWhatAnotherSessionPostedAtThePartitionedSite() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient partitionedDealer = connectSecondSession(dealer, "c");
        Fault cut = dropMessages(Links.around("c"));
        runForMillis(3000);
        cancelAll(dealer);
        postOffer(dealer, 7);
        runForMillis(10_000);
        postOffer(partitionedDealer, 90);

        cut.heal();
        runForMillis(5000);
        postOffer(partitionedDealer, 50);

        assertThat(buy(connectTrader("b"), 200)).isEqualTo(57);
    }

    @Test
    void healSparesThePostingsThatFollowTheMassCancelsOfManyProcesses() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient partitionedDealer = connectSecondSession(dealer, "c");
        Fault partition = dropMessages(Links.around("c"));
        runForMillis(3000);
        for (int processNumber = 2; processNumber < 14; processNumber++) {
            SimulatedClient process = simulation.connectAccount(dealer.getAccount(), "a");
            process.setLastRequestId(processNumber * 1_000_000L);
            cancelAll(process);
        }
        postOffer(dealer, 90);

        Fault backlog = dropMessages(Links.around("c").and(Scenario::isEventBatch));
        partition.heal();
        runForMillis(3000);
        postOffer(partitionedDealer, 7);
        backlog.heal();
        runForMillis(10_000);

        assertThat(buy(connectTrader("b"), 200)).isEqualTo(97);
    }

    @Test
    void massCancelIsRelayedAheadToASiteThatIsPartitionedFromItsOwn() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("c");
        postOffer(dealer, 90);
        dropMessages(Links.oneWay("a", "c").or(Links.oneWay("c", "a")));
        dropMessages(Links.oneWay("a", "b").and(Scenario::isEventBatch));
        postOffer(dealer, 7);
        runForMillis(3000);

        for (int count = 0; count < 4; count++) {
            cancelAll(dealer);
        }
        runForMillis(500);

        assertThat(buyLocally(trader, 1)).isZero();
        assertThat(getEngine("c").getLastIndex(0)).isLessThan(getEngine("a").getLastIndex(0));
    }

    @Test
    void massCancelStopsALaterPostingOfASiteThatHadNotHeardOfIt() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("a");
        SimulatedClient remoteDealer = connectSecondSession(dealer, "c");
        runForMillis(300);
        dropMessages(Links.oneWay("a", "c")
                .or(Links.oneWay("b", "c"))
                .and(message -> isEventBatch(message)
                        || (message.getSchemaId() == EarlyMassCancelsDecoder.SCHEMA_ID
                                && MessageHeaders.getTemplateId(message.bytes(), 0)
                                        == EarlyMassCancelsDecoder.TEMPLATE_ID)));

        cancelAll(dealer);
        runForMillis(800);
        postOffer(remoteDealer, 90);

        assertThat(buyLocally(trader, 1)).isZero();
    }

    @Test
    void retirementKeepsASurvivorsCancelThatOvertookItsLog() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("b");
        TrackedRequest<Post> posting = postOffer(dealer, 90);
        destroySite("c");
        runForMillis(5000);
        Predicate<Message> batches = Links.oneWay("a", "b").and(Scenario::isEventBatch);
        Fault heldVote = simulation.getNetwork().holdMessages(batches);
        runCommand("a", "site.retire", "c");
        runForMillis(1500);
        dropMessages(batches);
        dealer.cancel(posting);
        runForMillis(500);
        assertThat(readQuota("b").state()).isEqualTo(PostingState.CANCEL_PENDING);
        assertThat(getEngine("b").getCutoffIndex(SITE_C, 0)).isEqualTo(ShardEngine.NO_CUTOFF);

        heldVote.heal();
        runForMillis(500);

        assertThat(getEngine("b").getCutoffIndex(SITE_C, 0)).isNotEqualTo(ShardEngine.NO_CUTOFF);
        assertThat(buyLocally(trader, 1)).isZero();
    }

    /** Connects another process of the account of {@code client}, with request ids of its own. */
    private SimulatedClient connectSecondSession(SimulatedClient client, String site) {
        SimulatedClient session = simulation.connectAccount(client.getAccount(), site);
        session.setLastRequestId(1_000_000);
        return session;
    }

    private TrackedRequest<MassCancel> cancelAll(SimulatedClient dealer) {
        return simulation.awaitOutcome(dealer.send(id -> new MassCancel(id, getInstrument())));
    }
}
