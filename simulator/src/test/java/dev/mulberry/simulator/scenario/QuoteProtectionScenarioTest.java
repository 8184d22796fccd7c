package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.codec.ProtectedValuesDecoder;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dealer has postings in each of three shards, and a limit of 30 units within 5 s. No shard reaches it by itself. */
class QuoteProtectionScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 3;

    private SimulatedClient dealer;
    private SimulatedClient traderAtB;
    private SimulatedClient traderAtC;

    @BeforeEach
    void openMarket() {
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        startCluster(new Simulation(
                new ClusterSettings(List.of(3, 3, 3), 3, SHARD_COUNT, false, defaults.nodeSettings()), 1, null));
        dealer = connectDealer("a");
        traderAtB = connectTrader("b");
        traderAtC = connectTrader("c");
        assertThat(simulation.protectDealer(dealer, 3000, Duration.ofSeconds(5)))
                .isTrue();
        postOffers();
    }

    @Test
    void fillsOfSeveralShardsWithdrawEveryPostingWithinMilliseconds() {
        assertThat(buyInShard(traderAtB, 0, 10) + buyInShard(traderAtB, 1, 10) + buyInShard(traderAtB, 2, 9))
                .isEqualTo(29);
        runForMillis(500);
        assertThat(countReports()).containsOnly(0);

        assertThat(buyInShard(traderAtB, 2, 1)).isEqualTo(1);
        runForMillis(65);

        assertThat(buyInShard(traderAtB, 0, 1)).isZero();
        runForMillis(500);
        assertThat(buyInShard(traderAtC, 1, 1)).isZero();
        assertThat(countReports()).containsOnly(1);
        postOffers();
        assertThat(buyInShard(traderAtC, 1, 29)).isEqualTo(29);
    }

    @Test
    void onlyTheHomeCancelsAPostingWhenEverySiteTriggers() {
        buyInShard(traderAtB, 0, 15);
        buyInShard(traderAtC, 1, 15);

        runForMillis(7000);

        assertThat(countReports()).containsOnly(1);
        assertThat(listEvents("a", EventType.CANCELLED)).hasSameSizeAs(simulation.getInstruments());
        assertThat(listEvents("b", EventType.CANCELLED)).isEmpty();
        assertThat(listEvents("c", EventType.CANCELLED)).isEmpty();
    }

    @Test
    void fillsOfSeveralSitesAddUpButOnlyWithinTheInterval() {
        buyInShard(traderAtB, 0, 20);
        runForMillis(6500);
        buyInShard(traderAtC, 1, 20);
        runForMillis(500);
        assertThat(countReports()).containsOnly(0);

        buyInShard(traderAtB, 2, 10);
        runForMillis(500);

        assertThat(countReports()).containsOnly(1);
    }

    @Test
    void partitionedSiteProtectsByItselfAndItsBacklogTriggersNoOtherSite() {
        Fault partition = dropMessages(Links.around("c"));
        buyInShard(traderAtC, 0, 15);
        buyInShard(traderAtC, 1, 15);
        runForMillis(100);
        assertThat(buyInShard(traderAtC, 2, 1)).isZero();
        assertThat(buyInShard(traderAtB, 2, 1)).isEqualTo(1);

        runForMillis(7000);
        partition.heal();
        runForMillis(3000);

        assertThat(buyInShard(traderAtB, 2, 1)).isZero();
        assertThat(countReports()).containsExactly(0, 0, 1);
    }

    @Test
    void countSurvivesTheLossOfTheLeaderThatFilled() {
        buyInShard(traderAtB, 0, 20);
        runForMillis(100);
        simulation.awaitLeader("b", 0).cutPower();
        Fault partition = dropMessages(Links.around("b"));

        assertThat(buyInShard(traderAtB, 1, 10)).isEqualTo(10);
        runForMillis(1000);

        assertThat(buyInShard(traderAtB, 0, 1)).isZero();
        partition.heal();
    }

    @Test
    void fillDoesNotCountAfterAnOutageThatOutlastsTheInterval() {
        assertThat(buyInShard(traderAtB, 0, 20)).isEqualTo(20);
        runForMillis(100);
        simulation.getNodes("b").forEach(SimulatedNode::kill);
        runForMillis(8000);
        simulation.getNodes("b").forEach(SimulatedNode::start);
        simulation.awaitReadiness();

        assertThat(buyInShard(traderAtB, 0, 20)).isEqualTo(20);
        runForMillis(500);

        assertThat(countReports()).containsOnly(0);
    }

    @Test
    void siteWithABadClockDoesNotCountItsBacklog() {
        simulation.getNodes("c").forEach(SimulatedNode::kill);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(buyInShard(traderAtB, shard, 20)).isEqualTo(20);
            runForMillis(7000);
        }
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ofSeconds(2)));
        simulation.getNodes("c").forEach(SimulatedNode::start);
        runForMillis(4000);
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ZERO));
        runForMillis(4000);

        assertThat(countReports()).containsOnly(0);
    }

    @Test
    void duplicatedMessagesBetweenNodesCountOnce() {
        Fault duplication = simulation
                .getNetwork()
                .duplicateMessages(message -> message.getSchemaId() == ProtectedValuesDecoder.SCHEMA_ID
                        && MessageHeaders.getTemplateId(message.bytes(), 0) == ProtectedValuesDecoder.TEMPLATE_ID);
        assertThat(buyInShard(traderAtB, 0, 29)).isEqualTo(29);
        runForMillis(500);
        assertThat(countReports()).containsOnly(0);

        assertThat(buyInShard(traderAtB, 1, 1)).isEqualTo(1);
        runForMillis(500);

        assertThat(countReports()).containsOnly(1);
        duplication.heal();
    }

    private void postOffers() {
        for (Instrument instrument : simulation.getInstruments()) {
            simulation.awaitOutcome(dealer.send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 300)));
        }
        runForMillis(300);
    }

    private long buyInShard(SimulatedClient trader, int shard, long quantity) {
        return awaitFilledQuantity(trader.send(
                id -> Order.buy(id, simulation.getInstruments().get(shard), SimulatedClient.DEFAULT_PRICE, quantity)));
    }

    /** Returns the number of triggers that each site has reported. */
    private List<Integer> countReports() {
        return Stream.of("a", "b", "c")
                .map(site ->
                        listEvents(site, EventType.QUOTE_PROTECTION_TRIGGERED).size())
                .toList();
    }
}
