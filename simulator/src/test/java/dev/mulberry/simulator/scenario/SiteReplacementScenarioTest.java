package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a lost site's orders, and what its replacement survives. */
class SiteReplacementScenarioTest extends Scenario {
    private static final int SITE_B = 1;
    private static final int SITE_C = 2;

    @Test
    void survivorEndsAnOrderThatRestedAtTheLostSite() {
        startCluster();
        SimulatedClient trader = connectTrader("c");
        TrackedRequest<Order> order = sendDayOrder(trader);
        postOffer(connectDealer("a"), 30);
        runForMillis(1000);

        destroySite("c");
        trader.moveToSite("b", MovePolicy.REQUIRE_SEEN_HISTORY);
        retireSite("c", SITE_C);

        simulation.runUntil("the order has ended", order::isFinal);
        assertThat(order.getReports().getLast())
                .extracting(Report::type, Report::reason, Report::filledQuantity, Report::remainingQuantity)
                .containsExactly(ReportType.EXPIRED, Reason.SITE_RETIRED, 30L, 70L);
    }

    @Test
    void sessionEndsAnOrderThatNoSurvivorKnows() {
        startCluster();
        SimulatedClient trader = connectTrader("c");
        dropMessages(Links.around("c"));
        TrackedRequest<Order> order = sendDayOrder(trader);

        destroySite("c");
        trader.moveToSite("b", MovePolicy.REQUIRE_SEEN_HISTORY);
        retireSite("c", SITE_C);

        simulation.runUntil("the order has ended", order::isFinal);
        assertThat(order.getReason()).isEqualTo(Reason.HISTORY_LOST);
    }

    @Test
    void joinCompletesWhenASurvivorIsLostAfterItsVote() {
        openMarketAndRetireSiteC();
        runCommand("a", "site.join", "c");
        runForMillis(1000);
        PostingQuota before = readQuota("a");

        destroySite("b");
        simulation.replaceSite("c");
        retireSite("b", SITE_B);

        assertThat(readQuota("c").inDoubt())
                .isEqualTo(before.inDoubt() + before.shares().get(SITE_B));
    }

    @Test
    void joinCompletesWithoutTheVoteOfALostSurvivorWhoseReserveIsThenInDoubt() {
        openMarketAndRetireSiteC();
        PostingQuota before = readQuota("a");
        assertThat(before.reserves().get(SITE_B)).isPositive();
        long holding = before.shares().get(SITE_B) + before.reserves().get(SITE_B);
        SimulatedClient trader = connectTrader("b");
        dropMessages(Links.around("b"));
        simulation.declareSiteLost("b");
        assertThat(buy(trader, holding)).isEqualTo(holding);

        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        retireSite("b", SITE_B);

        assertThat(readQuota("c").inDoubt()).isEqualTo(before.inDoubt() + holding);
        runCommand("c", "site.join", "b");
        simulation.getNetwork().healAll();
        simulation.replaceSite("b");
    }

    @Test
    void voteThatOnlyTheReplacementHoldsIsNotCastByProxy() {
        openMarketAndRetireSiteC();
        dropMessages(Links.between("a", "b"));
        Fault relayCut = dropMessages(Links.oneWay("c", "a").and(Scenario::isEventBatch));
        runCommand("a", "site.join", "c");
        runCommand("b", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();

        destroySite("b");
        runCommand("a", "site.retire", "b");
        runForMillis(2000);
        assertThat(getEngine("a").getShipping().canVoteByProxy(SITE_C)).isTrue();
        relayCut.heal();
        retireSite("b", SITE_B);

        assertThat(listEvents("a", EventType.PROXY_JOIN_VOTE)).isEmpty();
    }

    @Test
    void retirementThatIsOrderedDuringAJoinWaitsForTheReplacement() {
        openMarketAndRetireSiteC();
        SimulatedClient trader = connectTrader("b");
        Fault shardCut = dropMessages(
                Links.between("a", "b").and(message -> Address.getRole(message.destination()) == LoopRole.SHARD));
        runCommand("a", "site.join", "c");
        simulation.declareSiteLost("b");
        var _ = simulation.getOperator("a").retireSite("b");
        runForMillis(3000);
        shardCut.heal();

        Report fill = simulation.awaitOutcome(trader.buy(1)).getReports().getLast();
        simulation.runUntil("site a confirms the fill", () -> trader.isConfirmed(fill));
        simulation.replaceSite("c");
        retireSite("b", SITE_B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementIsServedFromTheArchiveWithoutARestart(boolean isArchiveMovedAway) throws IOException {
        startUpgradedCluster(ClusterSettings.SHORT_RETENTION);
        postOffer(connectDealer("a"), 30_000);
        fillUntilArchived(connectTrader("a"));
        destroySite("c");
        retireSite("c", SITE_C);
        if (isArchiveMovedAway) {
            // The nodes of b keep the moved files. Their own archives may end earlier.
            simulation.getNodes("b").forEach(node -> simulation.getNodes("a").forEach(node::copyArchiveFrom));
            deleteArchives("a");
        }

        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        if (isArchiveMovedAway) {
            runForMillis(5000);
            assertThat(runCommand("a", "status")).contains("lack archived events that the replacement of site c needs");
            simulation.getNodes("a").forEach(node -> simulation.getNodes("b").forEach(node::copyArchiveFrom));
        }

        simulation.awaitReadiness();
        assertThat(buy(connectTrader("c"), 10)).isEqualTo(10);
    }

    @Test
    void replacementRefusesNoLogonBeforeItHasTheAccounts() {
        openMarketAndRetireSiteC();
        runCommand("a", "site.join", "c");
        Fault cut = dropMessages(Links.around("c"));
        simulation.replaceSite("c");

        SimulatedClient trader = simulation.connectTrader("c");
        runForMillis(5000);
        cut.heal();

        simulation.runUntil("the trader has logged on", trader::isConnected);
    }

    @Test
    void orderGoesOnWhenItsOwnReleaseRefillsTheShare() {
        openMarketAndRetireSiteC();
        PostingQuota quota = readQuota("b");
        long holding = quota.shares().get(SITE_B) + quota.reserves().get(SITE_B);

        assertThat(buyLocally(connectTrader("b"), holding))
                .isEqualTo(holding)
                .isGreaterThan(quota.shares().get(SITE_B));
    }

    @Test
    void cancelThatTheLostSiteAndItsSuccessorBothLoggedLeavesNothingPending() {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        TrackedRequest<Post> posting = postOffer(dealer, 300);
        Fault cut = dropMessages(Links.around("b"));
        simulation.awaitAnswer(dealer.cancel(posting));
        runForMillis(100);
        destroySite("c");
        dealer.moveToSite("a", MovePolicy.REQUIRE_SEEN_HISTORY);
        simulation.runUntil(
                "site a has logged the cancel",
                () -> !listEvents("a", EventType.CANCEL_PENDING).isEmpty());

        cut.heal();
        retireSite("c", SITE_C);

        simulation.runUntil(
                "no request is pending", () -> getEngine("a").getQueries().getPendingRequestCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionRepeatsALostCancelAtTheReplacement(boolean isMassCancel) {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        TrackedRequest<Post> posting = postOffer(dealer, 300);
        Fault cut = dropMessages(Links.around("c"));
        var _ = isMassCancel ? dealer.send(MassCancel::ofAllInstruments) : dealer.cancel(posting);
        runForMillis(100);
        destroySite("c");
        retireSite("c", SITE_C);

        runCommand("a", "site.join", "c");
        cut.heal();
        simulation.replaceSite("c");

        simulation.runUntil(
                "the posting is cancelled",
                () -> simulation.getCommittedLogs().getEvents().stream()
                        .anyMatch(committed -> committed.event().getType() == EventType.CANCELLED));
    }

    private void deleteArchives(String site) throws IOException {
        for (SimulatedNode node : simulation.getNodes(site)) {
            for (String path : node.getDisk().listPaths("archive/")) {
                node.getDisk().delete(path);
            }
        }
    }

    private void openMarketAndRetireSiteC() {
        startCluster();
        setPolicy("park_idle_ms", "200");
        setPolicy("park_percent", "50");
        postOffer(connectDealer("a"), 3000);
        runForMillis(2000);
        destroySite("c");
        retireSite("c", SITE_C);
        runForMillis(2000);
    }

    private void retireSite(String siteName, int site) {
        runCommand("a", "site.retire", siteName);
        simulation.runUntilNone(() -> getEngine("a").getCutoffIndex(site, 0) == ShardEngine.NO_CUTOFF
                ? Optional.of("the log of site " + siteName + " is open")
                : Optional.empty());
    }

    private TrackedRequest<Order> sendDayOrder(SimulatedClient trader) {
        return simulation.awaitOutcome(
                trader.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 100)
                        .withTimeInForce(TimeInForce.DAY)));
    }
}
