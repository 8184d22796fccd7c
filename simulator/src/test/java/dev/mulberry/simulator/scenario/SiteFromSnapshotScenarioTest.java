package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.replica.codec.HistoryDataDecoder;
import dev.mulberry.node.replica.codec.MessageHeaderDecoder;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A replacement site starts from a survivor's snapshot, trades, and fetches the history afterwards. */
class SiteFromSnapshotScenarioTest extends Scenario {
    /**
     * The first import window of each log, which opens before the survivors have answered, and the events of the join.
     */
    private static final int MAX_IMPORTED_EVENT_COUNT = 3 * 128 + 50;

    private TrackedRequest<Order> predecessorOrder;

    @ParameterizedTest
    @ValueSource(ints = {40, 400})
    void replacementFillsAfterABoundedImportAndWithoutHistory(int burstCount) {
        retireSiteAfterTrading(burstCount);
        dropMessages(Message::isHistoryPage);

        joinSite();
        assertThat(buy(connectTrader("c"), 5)).isEqualTo(5);

        assertThat(countInheritedEvents()).isGreaterThan(10L * burstCount);
        assertThat(sumCounters("shipping_imported_events")).isLessThan(MAX_IMPORTED_EVENT_COUNT);
        assertThat(sumCounters("history_pages_fetched")).isZero();
        assertThat(getEngine("c")
                        .getQueries()
                        .mayHaveRun(
                                predecessorOrder.getAccountId(),
                                predecessorOrder.getRequest().requestId(),
                                getInstrument().id()))
                .isTrue();
    }

    @Test
    void readOfMissingHistoryWaitsUntilItIsFetched() {
        retireSiteAfterTrading(60);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        joinSite();

        CompletableFuture<Long> fillCount = countFills(HistoryQuery.ofShard(0, HistoryView.LIVE));
        runForMillis(2000);

        assertThat(listProblems())
                .anyMatch(problem -> problem.contains("precede the snapshot that its site started from"));
        assertThat(fillCount).isNotDone();

        missingHistory.heal();
        simulation.runUntilNone(() -> listProblems().stream().findFirst());
        assertThat(simulation.awaitResult(fillCount)).isEqualTo(601);
    }

    @Test
    void replacementFetchesArchivedEventsFromTheSurvivorsArchives() {
        startClusterWithRetention();
        postOffer(connectDealer("a"), 90_000);
        fillUntilArchived(connectTrader("a"));
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));

        joinSite();
        simulation.runUntilNone(() -> listProblems().stream().findFirst());

        assertThat(countInheritedEvents()).isPositive();
        assertThat(simulation.getNodes("c"))
                .allMatch(node -> node.getShard(0)
                                        .getHistory()
                                        .getLog(0)
                                        .getStartPosition()
                                        .index()
                                == 0
                        || !node.getDisk()
                                .listPaths("archive/0-0/0000000000000000-")
                                .isEmpty());
    }

    @Test
    void fetchContinuesThroughPowerLossesOfEveryNode() {
        retireSiteAfterTrading(200);
        simulation.getNetwork().limitBandwidth(Message::isHistoryPage, 40_000);
        joinSite();

        for (SimulatedNode node : simulation.getNodes("c")) {
            runForMillis(700);
            node.cutPower();
            node.start();
            simulation.awaitReadiness();
            assertThat(node.getShard(0).getHistory().getLog(0).getGaps())
                    .isNotEmpty()
                    .allMatch(gap -> gap.cause() == HistoryGap.Cause.INHERITED);
        }
        assertThat(buy(connectTrader("c"), 5)).isEqualTo(5);
    }

    @Test
    void followerThatMissedTheAdoptionNeedsNoHistoryToCatchUp() {
        retireSiteAfterTrading(60);
        dropMessages(Message::isHistoryPage);
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        SimulatedNode leader = awaitLeader("c");
        SimulatedNode follower = simulation.getNodes("c").stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        Fault cut = dropMessages(selectRaftAround(follower.getName()));
        simulation.runUntil("the snapshot is adopted", () -> countInheritedEvents() > 0);
        // Only the events that follow the snapshot can be fetched.
        runForMillis(3000);

        simulation.getNetwork().healAll();
        dropMessages(Links.around("c").and(Message::isHistoryPage));
        cut.heal();
        simulation.awaitReadiness();

        assertThat(getCounter(follower.getName(), "snapshots_installed")).isPositive();
        assertThat(follower.getShard(0).getHistory().hasGaps()).isTrue();
    }

    @Test
    void replacementImportsTheHistoryWhileOnlyOneSurvivorAnswers() {
        retireSiteAfterTrading(60);
        runCommand("a", "site.join", "c");
        runForMillis(1000);
        dropMessages(Links.around("b"));

        simulation.replaceSite("c");
        simulation.runUntil(
                "the history is imported",
                () -> getNode("c1").getShard(0).getEngine().getIncarnation(2) == 1);

        assertThat(countInheritedEvents()).isZero();
    }

    @Test
    void replacementStartsAndRelaysWhileTheSurvivorsLinkIsCut() {
        retireSiteAfterTrading(60);
        runCommand("a", "site.join", "c");
        runForMillis(1000);
        dropMessages(Links.between("a", "b"));
        assertThat(buyLocally(connectTrader("a"), 1)).isEqualTo(1);
        long lastIndex = getEngine("a").getLastIndex(0);

        simulation.replaceSite("c");

        simulation.awaitReadiness();
        simulation.runUntil(
                "site b has the fill",
                () -> getNode("b1").getShard(0).getEngine().getLastIndex(0) >= lastIndex);
    }

    @Test
    void resumedSessionWaitsOnlyForTheEventsAfterItsToken() {
        retireSiteAfterTrading(400);
        SimulatedClient trader = connectTrader("a");
        assertThat(buy(trader, 1)).isEqualTo(1);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        SimulatedClient otherTrader = connectTrader("a");
        trader.moveToSite("c", MovePolicy.REQUIRE_SEEN_HISTORY);
        fillOrders(otherTrader, 10);
        joinSite();

        dropMessages(message -> {
            if (!message.isHistoryPage()) {
                return false;
            }
            var page = new HistoryDataDecoder().wrapAndApplyHeader(message.bytes(), 0, new MessageHeaderDecoder());
            return page.origin() == 0 && page.firstIndex() < 3000;
        });
        missingHistory.heal();

        assertThat(buy(trader, 1)).isEqualTo(1);
        assertThat(awaitLeader("c").getShard(0).getHistory().getLog(0).isInGap(2000))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a snapshot does not say that an account has no event after its token",
            withExceptions = MultipleFailuresError.class)
    void resumedSessionThatMissedNoReportWaitsForNoHistory() {
        retireSiteAfterTrading(400);
        SimulatedClient trader = connectTrader("a");
        assertThat(buy(trader, 1)).isEqualTo(1);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        trader.moveToSite("c", MovePolicy.REQUIRE_SEEN_HISTORY);
        fillOrders(connectTrader("a"), 10);
        joinSite();

        TrackedRequest<Order> order = trader.buy(1);
        runForMillis(5000);
        long filledQuantity = order.getFilledQuantity();
        missingHistory.heal();

        assertThat(awaitFilledQuantity(order)).isEqualTo(1);
        assertAll(() -> assertThat(filledQuantity).isEqualTo(1));
    }

    private void retireSiteAfterTrading(int burstCount) {
        startCluster(new Simulation(
                ClusterSettings.DEFAULT.withNodeSettings(new NodeSettings(1, 1, 256 << 10, 1024)), 1, null));
        postOffer(connectDealer("a"), 90_000);
        SimulatedClient lostTrader = connectTrader("c");
        predecessorOrder = simulation.awaitOutcome(lostTrader.buy(1));
        fillOrders(connectTrader("a"), burstCount);
        runForMillis(500);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
    }

    private CompletableFuture<Long> countFills(HistoryQuery query) {
        return simulation.getOperator("c").sendQuery(Queries.readHistory(query)).thenCompose(page -> {
            long fillCount = page.events().stream()
                    .filter(event -> event.type().equals("FILL"))
                    .count();
            return page.endReached()
                    ? CompletableFuture.completedFuture(fillCount)
                    : countFills(query.withAfter(page.nextCursor())).thenApply(laterCount -> fillCount + laterCount);
        });
    }

    private void joinSite() {
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
    }

    private long countInheritedEvents() {
        ShardEngine engine = simulation.getNodes("c").stream()
                .map(node -> node.getShard(0))
                .filter(shard -> shard.isLeader())
                .map(shard -> shard.getEngine())
                .findFirst()
                .orElse(null);
        return engine == null
                ? 0
                : engine.getShipping().getInheritedPositions().stream()
                        .mapToLong(IndexAndHash::index)
                        .sum();
    }

    private long sumCounters(String name) {
        return simulation.getNodes("c").stream()
                .mapToLong(node -> getCounter(node.getName(), name))
                .sum();
    }
}
