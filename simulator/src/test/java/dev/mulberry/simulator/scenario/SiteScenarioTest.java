package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each site starts with a share of 100 of one posting. */
class SiteScenarioTest extends Scenario {
    private static final int SITE_A = 0;
    private static final int SITE_C = 2;

    private SimulatedClient traderAtA;
    private SimulatedClient traderAtB;
    private SimulatedClient traderAtC;

    @BeforeEach
    void openMarket() {
        startCluster();
        traderAtA = connectTrader("a");
        traderAtB = connectTrader("b");
        traderAtC = connectTrader("c");
        postOffer(connectDealer("b"), 300);
    }

    @Test
    void scenario20LostSitesFillAndTransferReachTheThirdSiteThroughTheSecond() {
        assertThat(buyLocally(traderAtC, 100)).isEqualTo(100);
        runForMillis(300);
        dropMessages(Links.between("a", "c"));
        Fault relayCut = dropMessages(Links.oneWay("b", "c"));
        Report fill = simulation.awaitOutcome(traderAtA.buy(10)).getReports().getFirst();
        simulation.runUntil("the fill is confirmed", () -> traderAtA.isConfirmed(fill));
        TrackedRequest<Order> order = sendFillOrKill(traderAtB, 150);
        simulation.runUntil(
                "site b has the transfer",
                () -> listEvents("a", EventType.TRANSFER).stream()
                        .anyMatch(transfer -> simulation.getCommittedLogs().isImported(transfer.id())));

        destroySite("a");
        relayCut.heal();
        assertThat(awaitFilledQuantity(order)).isEqualTo(150);
        runForMillis(3000);

        assertThat(readQuota("c").filled()).isEqualTo(260);
        assertThat(getEngine("c").getRunningHash(SITE_A))
                .isEqualTo(getEngine("b").getRunningHash(SITE_A));
        runCommand("b", "site.retire", "a");
    }

    @Test
    void cutoffDoesNotFallBetweenTheFillsOfOneOrder() {
        SimulatedClient dealer = connectDealer("b");
        for (int count = 0; count < 60; count++) {
            postOffer(dealer, 3);
        }
        AtomicInteger batchCount = new AtomicInteger();
        dropMessages(Links.oneWay("a", "c"));
        dropMessages(Links.oneWay("a", "b")
                .and(Scenario::isEventBatch)
                .and(_ -> !listEvents("a", EventType.FILL).isEmpty() && batchCount.incrementAndGet() > 1));
        assertThat(awaitFilledQuantity(sendFillOrKill(traderAtA, 160))).isEqualTo(160);
        runForMillis(300);

        destroySite("a");
        runCommand("b", "site.retire", "a");

        assertThat(listEvents("a", EventType.FILL))
                .noneMatch(fill -> simulation.getCommittedLogs().isImported(fill.id()));
    }

    @Test
    void scenario21ImportsTwoBacklogsThatDependOnEachOther() {
        Fault cut = dropMessages(Links.around("c"));
        for (int round = 0; round < 40; round++) {
            for (SimulatedClient trader : List.of(traderAtA, traderAtB)) {
                buyLocally(trader, 1);
                runForMillis(60);
            }
        }

        cut.heal();
        runForMillis(3000);

        assertThat(readQuota("c").filled()).isEqualTo(80);
    }

    @Test
    void restingOrderBacksOffWhileItsQuotaRequestsGoUnanswered() {
        dropMessages(Links.oneWay("a", "b").or(Links.oneWay("a", "c")).and(Scenario::isEventBatch));

        traderAtA.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 200)
                .withTimeInForce(TimeInForce.DAY));
        runForMillis(10_000);

        assertThat(listEvents("a", EventType.QUOTA_REQUESTED)).hasSizeBetween(5, 15);
    }

    @Test
    void scenario22SurvivorsCloseTheLogAtTheLargerIndexAndRejectTheSite() {
        dropMessages(Links.around("b"));
        buyLocally(traderAtC, 1);
        buyLocally(traderAtC, 1);
        runForMillis(100);
        simulation.getNetwork().healAll();
        Fault cut = dropMessages(Links.around("c"));
        Fault relayCut = dropMessages(
                Links.between("a", "b").and(message -> Address.getRole(message.destination()) == LoopRole.SHARD));
        simulation.declareSiteLost("c");
        runCommand("a", "site.retire", "c");
        long largerIndex = getEngine("a").getLastIndex(SITE_C);
        assertThat(getEngine("b").getLastIndex(SITE_C)).isLessThan(largerIndex);

        relayCut.heal();
        runForMillis(3000);
        assertThat(List.of("a", "b")).allMatch(site -> getEngine(site).getCutoffIndex(SITE_C, 0) == largerIndex);

        assertThat(buyLocally(traderAtC, 1)).isEqualTo(1);
        cut.heal();
        runForMillis(3000);
        assertThat(simulation.awaitOutcome(traderAtC.buy(1)).getReason()).isEqualTo(Reason.SITE_RETIRED);
        assertThat(getEngine("a").getLastIndex(SITE_C)).isEqualTo(largerIndex);
    }

    @Test
    void scenario24PowerCycledSiteResumesOnceTheLostSiteIsRetired() {
        destroySite("b");
        cyclePower("a");
        runForMillis(3000);
        SimulatedClient trader = connectTrader("a");
        assertThat(buyLocally(trader, 10)).isZero();

        runCommand("a", "site.retire", "b");
        simulation.awaitReadiness();

        assertThat(buyLocally(trader, 10)).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scenario25SiteThatLostItsDisksNeverSpendsItsQuotaAgain(boolean wiped) {
        List<SimulatedNode> nodes = simulation.getNodes("c");
        List<MemoryFileSystem> oldDisks =
                nodes.stream().map(node -> node.getDisk().copy()).toList();
        assertThat(buyLocally(traderAtC, 100)).isEqualTo(100);
        runForMillis(300);

        simulation.declareSiteLost("c");
        for (SimulatedNode node : nodes) {
            node.replaceDisk(wiped ? new MemoryFileSystem() : oldDisks.get(nodes.indexOf(node)));
        }
        Fault cut = dropMessages(Links.around("c"));
        nodes.forEach(SimulatedNode::start);
        SimulatedClient newTrader = simulation.connectTrader("c");
        simulation.getCluster().getScheduler().schedule(Duration.ofSeconds(2), cut::heal);
        for (int orderCount = 0; orderCount < 100; orderCount++) {
            newTrader.buy(1);
            runForMillis(50);
        }

        assertThat(listEvents("c", EventType.FILL)).hasSize(1);
        runCommand("a", "site.retire", "c");
    }

    @Test
    void replacementImportsNothingBeforeItHasTheReferenceData() {
        destroySite("c");
        int oldEventCount = listEvents("c").size();
        runCommand("a", "site.retire", "c");
        runCommand("a", "site.join", "c");
        Fault controlCut = dropMessages(
                Links.oneWay("c", "c").and(message -> Address.getRole(message.destination()) == LoopRole.CONTROL));
        simulation.replaceSite("c");
        runForMillis(5000);
        assertThat(getEngine("c").getLastIndex(SITE_A)).isZero();
        assertThat(listEvents("c")).hasSize(oldEventCount);

        controlCut.heal();
        simulation.awaitReadiness();
        assertThat(buy(connectTrader("c"), 10)).isEqualTo(10);
    }

    @Test
    void scenario26ReplacementWithASlowClockLeavesTheStableHistoryUnchanged() {
        destroySite("c");
        int oldEventCount = listEvents("c").size();
        simulation.getLiveNodes().forEach(node -> node.getClock().setOffset(Duration.ofMillis(150)));
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(Duration.ofMillis(-250)));
        runCommand("a", "site.retire", "c");
        buyLocally(traderAtA, 1);
        buyLocally(traderAtB, 1);
        runForMillis(100);
        long frontier = getEngine("a").getFrontier();

        simulation.replaceSite("c");
        runCommand("a", "site.join", "c");
        simulation.awaitReadiness();
        assertThat(buy(connectTrader("c"), 10)).isEqualTo(10);

        assertThat(listEvents("c").stream().skip(oldEventCount))
                .allMatch(committed -> committed.event().getTimestamp() > frontier);
    }
}
