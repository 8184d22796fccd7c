package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.BustStatus;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.RecordQueries;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.client.session.ReportQueries.LogRange;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.OriginLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads, resends and further failures while a replacement site or a rebuilt replica lacks the history before its
 * snapshot.
 */
class MissingHistoryScenarioTest extends Scenario {
    private static final ClusterSettings SETTINGS =
            ClusterSettings.DEFAULT.withNodeSettings(new NodeSettings(1, 1, 256 << 10, 1024));

    private SimulatedClient dealer;
    private SimulatedClient lostTrader;
    private TrackedRequest<Order> lostOrder;

    @Test
    void siteWithTheLastCompleteHistoryIsRetiredOnlyOnceAnotherHasIt() {
        startWithHistory(SETTINGS, 60);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");
        replaceSiteFromSnapshot("b");

        assertThatThrownBy(() -> sendRetirement("a"))
                .hasMessageContaining("neither has the whole history of 1 of 1 shards")
                .hasMessageContaining("Nothing changed");
        assertThatThrownBy(() -> sendRetirement("a", "yes"))
                .hasMessageContaining("must be empty or accept-history-loss");

        missingHistory.heal();
        simulation.runUntil("site c has the history", () -> !hasGaps(awaitLeader("c")));
        destroySite("a");
        assertThat(sendRetirement("a")).contains("retired incarnation 0 of site a");
    }

    @Test
    void overrideRetiresASiteWhileTheOthersCompleteReplicasAreDown() {
        startWithHistory(SETTINGS, 60);
        dropMessages(Message::isHistoryPage);
        for (String site : List.of("b", "c")) {
            rebuildNode(getNode(site + "1"));
            rebuildNode(getNode(site + "2"));
            getNode(site + "3").kill();
        }
        destroySite("a");
        runForMillis(2000);

        assertThatThrownBy(() -> sendRetirement("a")).hasMessageContaining("--accept-history-loss");
        assertThat(sendRetirement("a", "accept-history-loss")).contains("retired incarnation 0 of site a");
    }

    @Test
    void replacementNeitherLogsNorIsReadyBeforeItHasTheEventsAfterItsSnapshot() {
        startWithHistory(SETTINGS, 60);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        runCommand("a", "site.join", "c");
        SimulatedClient trader = connectTrader("a");
        runForMillis(1000);
        int eventCount = listEvents("c").size();
        Fault importCut = dropMessages(Links.oneWay("a b", "c").and(Scenario::isEventBatch));

        simulation.replaceSite("c");
        for (int round = 0; round < 100; round++) {
            assertThat(buy(trader, 1)).isEqualTo(1);
            runForMillis(40);
        }

        assertThat(getEngine("c")
                        .getShipping()
                        .getInheritedPositions()
                        .getFirst()
                        .index())
                .isPositive();
        assertThat(listEvents("c")).hasSize(eventCount);
        assertThat(simulation.getNodes("c")).noneMatch(node -> node.getNode().isReady());
        importCut.heal();
        simulation.awaitReadiness();
        assertThat(buy(connectTrader("c"), 10)).isEqualTo(10);
    }

    @Test
    void readsWaitAndEqualThoseOfASurvivorThroughoutTheFetch() {
        startWithHistory(SETTINGS, 80);
        long timestamp = getEngine("a").getFrontier();
        long lastIndex = getEngine("a").getLastIndex(0);
        long middleTimestamp = listEvents("a").get((int) lastIndex / 2).event().getTimestamp();
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");
        List<Function<String, CompletableFuture<?>>> reads = List.of(
                site -> readDigest(site, timestamp),
                site -> readDigest(site, middleTimestamp),
                site -> readEvents(
                        site,
                        timestamp,
                        Cursor.START,
                        cursor -> Queries.readHistory(
                                HistoryQuery.ofShard(0, HistoryView.STABLE).withAfter(cursor))),
                site -> readEvents(
                        site,
                        timestamp,
                        Cursor.START,
                        cursor -> Queries.readHistory(HistoryQuery.ofInstrument(getInstrument(), HistoryView.LIVE)
                                .withAfter(cursor))),
                site -> readEvents(
                        site,
                        timestamp,
                        Cursor.START,
                        cursor -> RecordQueries.readRequestHistory(
                                dealer.getAccount().name(), getInstrument(), 1, cursor)),
                site -> readTrades(site, new LogRange(0, 0, 0, lastIndex), middleTimestamp),
                site -> readTrades(site, new LogRange(0, 0, lastIndex / 3, lastIndex), 0));
        List<Object> expectedAnswers = reads.stream()
                .<Object>map(read -> simulation.awaitResult(read.apply("a")))
                .toList();

        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            reads.forEach(read -> answers.add(read.apply("c")));
            runForMillis(500);
            if (round == 1) {
                assertThat(answers).noneMatch(CompletableFuture::isDone);
                missingHistory.heal();
                simulation.getNetwork().limitBandwidth(Message::isHistoryPage, 20_000);
            }
        }

        for (int index = 0; index < answers.size(); index++) {
            assertThat((Object) simulation.awaitResult(answers.get(index)))
                    .isEqualTo(expectedAnswers.get(index % reads.size()));
        }
    }

    @Test
    void resendOfThePredecessorsOrderDoesNotRunAndItsStatusWaits() {
        startWithHistory(SETTINGS, 60);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");
        assertThat(buy(connectTrader("c"), 5)).isEqualTo(5);
        lostTrader.moveToSite("c", MovePolicy.ACCEPT_OLDER_STATE);

        TrackedRequest<Order> resend = lostTrader.repeat(lostOrder);
        CompletableFuture<List<Report>> status = lostTrader.sendQuery(Queries.readRequestStatus(
                getInstrument(), lostOrder.getRequest().requestId()));
        runForMillis(3000);
        assertThat(resend.getReason()).isEqualTo(Reason.OUTCOME_UNKNOWN);
        assertThat(status).isNotDone();
        missingHistory.heal();

        assertThat(listEvents("c", EventType.FILL)).hasSize(2);
        assertThat(simulation.awaitResult(status))
                .extracting(Report::eventId)
                .containsExactly(lostOrder.getReports().getFirst().eventId());
    }

    @Test
    void bustOfTheSnapshotIsNotRepeatedAndAnotherWaitsForItsFill() {
        startWithHistory(SETTINGS, 60);
        EventId bustedId = lostOrder.getReports().getFirst().eventId();
        EventId otherId =
                new EventId(0, 0, listEvents("a", EventType.FILL).get(300).id().position());
        simulation.awaitResult(simulation.getOperator("a").sendQuery(RecordQueries.bustFill(bustedId, "error")));
        runForMillis(300);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");

        CompletableFuture<BustStatus> repeated =
                simulation.getOperator("c").sendQuery(RecordQueries.bustFill(bustedId, "error"));
        CompletableFuture<BustStatus> other =
                simulation.getOperator("c").sendQuery(RecordQueries.bustFill(otherId, "error"));
        runForMillis(2000);
        assertThat(other).isNotDone();
        missingHistory.heal();

        assertThat(simulation.awaitResult(repeated).bustId()).isNotNull();
        assertThat(simulation.awaitResult(other).quantity()).isEqualTo(1);
        runForMillis(300);
        assertThat(listEvents("c", EventType.FILL_BUSTED)).hasSize(1);
    }

    @Test
    void backupFailsInsteadOfOmittingEvents() {
        startWithHistory(SETTINGS, 60);
        dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");

        assertThatThrownBy(() -> new SimulatedBackup().takeBackup(simulation.getCluster(), 2))
                .hasCauseInstanceOf(TimeoutException.class);
    }

    @Test
    void blockAndDailyLimitHoldAtAReplacementWithoutHistory() {
        startWithHistory(SETTINGS, 60);
        runCommand("a", "accounts.define", dealer.getAccount().name(), "dealer", "", "", "", "", "", "Bank");
        runCommand("a", "accounts.define", "trader-3", "trader", "", "", "", "", "", "Blocked");
        runCommand("a", "accounts.define", "trader-4", "trader", "", "", "", "", "", "Limited");
        runCommand("a", "accounts.define", "trader-5", "trader", "", "", "", "", "", "Limited");
        runCommand("a", "firms.limit", "Limited", "90000");
        simulation.awaitResult(
                dealer.sendQuery(Queries.runOperatorCommand("dealer.block", List.of(List.of("Blocked")))));
        SimulatedClient blocked = connectTrader("a");
        assertThat(buy(connectTrader("c"), 100)).isEqualTo(100);
        runForMillis(500);
        dropMessages(Message::isHistoryPage);
        replaceSiteFromSnapshot("c");
        blocked.moveToSite("c", MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(3000);

        assertThat(buy(blocked, 1)).isZero();
        SimulatedClient limited = connectTrader("c");
        assertThat(simulation.awaitOutcome(limited.buy(801)).getReason()).isEqualTo(Reason.DAILY_VALUE_LIMIT);
        assertThat(buy(limited, 10)).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void replacementWaitsForTheSurvivorsHungArchives(int replicaCount) {
        startWithArchives(replicaCount);
        List<SimulatedNode> survivors = Stream.of("a", "b")
                .flatMap(site -> simulation.getNodes(site).stream())
                .toList();
        List<Fault> hungArchives =
                survivors.stream().map(SimulatedNode::hangArchive).toList();
        replaceSiteFromSnapshot("c");
        runForMillis(45_000);

        assertThat(simulation.getNodes("c")).allMatch(MissingHistoryScenarioTest::hasGaps);
        hungArchives.forEach(Fault::heal);
        simulation.runUntil(
                "site c has the history",
                () -> simulation.getNodes("c").stream().noneMatch(MissingHistoryScenarioTest::hasGaps));
        runForMillis(1000);

        for (SimulatedNode node : simulation.getNodes("c")) {
            OriginLog log = node.getShard(0).getHistory().getLog(0);
            assertThat(countArchivedEvents(log))
                    .isGreaterThanOrEqualTo(log.getStartPosition().index());
        }
    }

    @Test
    void replacementSkipsArchivedEventsThatBothSurvivorsLack() {
        startWithArchives(3);
        runForMillis(500);
        simulation
                .getLiveNodes()
                .forEach(node ->
                        List.copyOf(node.getDisk().listPaths("archive/0-0/")).forEach(node.getDisk()::removeFile));

        replaceSiteFromSnapshot("c");

        simulation.runUntil(
                "site c has no gap",
                () -> simulation.getNodes("c").stream().noneMatch(MissingHistoryScenarioTest::hasGaps));
        OriginLog log = awaitLeader("c").getShard(0).getHistory().getLog(0);
        assertThat(countArchivedEvents(log)).isLessThan(log.getStartPosition().index());
    }

    @Test
    void replacementFetchesItsHistoryAfterLosingItsDonorAndTwoDisksInTurn() {
        startWithHistory(SETTINGS, 100);
        simulation.getNetwork().limitBandwidth(Message::isHistoryPage, 5_000);
        replaceSiteFromSnapshot("c");
        destroySite("a");
        simulation.awaitResult(simulation.getOperator("b").retireSite("a"));

        for (int count = 0; count < 2; count++) {
            SimulatedNode leader = awaitLeader("c");
            assertThat(hasGaps(leader)).isTrue();
            rebuildNode(leader);
        }

        assertThat(buy(connectTrader("c"), 5)).isEqualTo(5);
    }

    @Test
    void lastCompleteReplicaStaysWhileTheOthersLackTheHistory() {
        startWithHistory(ClusterSettings.DEFAULT.withNodeCounts(4), 60);
        runForMillis(12_000);
        List<Integer> voterIds =
                awaitLeader("a").getRaftGroup(0).getConfiguration().voters();
        List<SimulatedNode> voters = simulation.getNodes("a").stream()
                .filter(node -> voterIds.contains(node.getId()))
                .toList();
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        rebuildNode(voters.get(0));
        rebuildNode(voters.get(1));
        SimulatedNode complete = voters.get(2);

        var _ = simulation.getOperator("a").runCommand("node.remove", complete.getName());
        runForMillis(15_000);
        assertThat(awaitLeader("a").getRaftGroup(0).getConfiguration().isMember(complete.getId()))
                .isTrue();
        assertThat(hasGaps(complete)).isFalse();

        missingHistory.heal();
        simulation.runUntil(
                "the node has left",
                () -> !voters.get(0).getRaftGroup(0).getConfiguration().isMember(complete.getId()));
        assertThat(voters.subList(0, 2)).noneMatch(MissingHistoryScenarioTest::hasGaps);
    }

    private void startWithHistory(ClusterSettings settings, int burstCount) {
        startCluster(new Simulation(settings, 1, null));
        dealer = connectDealer("a");
        postOffer(dealer, 90_000);
        lostTrader = connectTrader(simulation.getLiveSiteNames().getLast());
        lostOrder = simulation.awaitOutcome(lostTrader.buy(1));
        fillOrders(connectTrader("a"), burstCount);
        runForMillis(500);
    }

    private void startWithArchives(int replicaCount) {
        startWithHistory(
                ClusterSettings.SHORT_RETENTION
                        .withNodeCounts(replicaCount, replicaCount, replicaCount)
                        .withReplicaCount(replicaCount),
                10);
        fillUntilArchived(connectTrader("a"));
    }

    private String sendRetirement(String... arguments) {
        return simulation.awaitResult(
                simulation.getOperator("b").sendCommand("site.retire", List.of(List.of(arguments))));
    }

    private void rebuildNode(SimulatedNode node) {
        restartOnDisk(node, new MemoryFileSystem());
        simulation.runUntil(
                "the replica has recovered",
                () -> node.getRaftGroup(0).isMember() && node.getRaftGroup(0).isRecovered());
        runForMillis(1000);
    }

    private CompletableFuture<Long> readDigest(String site, long timestamp) {
        return simulation
                .getOperator(site)
                .sendQuery(Queries.readDigest(0, timestamp))
                .thenApply(HistoryDigest::digest);
    }

    private CompletableFuture<Set<HistoryPage.Event>> readEvents(
            String site, long maxTimestamp, Cursor after, Function<Cursor, Query<HistoryPage>> queryFactory) {
        return simulation.getOperator(site).sendQuery(queryFactory.apply(after)).thenCompose(page -> {
            CompletableFuture<Set<HistoryPage.Event>> laterEvents = page.endReached()
                    ? CompletableFuture.completedFuture(new HashSet<>())
                    : readEvents(site, maxTimestamp, page.nextCursor(), queryFactory);
            return laterEvents.thenApply(events -> {
                page.events().stream()
                        .filter(event -> event.timestamp() <= maxTimestamp)
                        .forEach(events::add);
                return events;
            });
        });
    }

    private CompletableFuture<List<Trade>> readTrades(String site, LogRange range, long minTimestamp) {
        return range.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : simulation
                        .getOperator(site)
                        .sendQuery(ReportQueries.readTrades(range, minTimestamp, ReportFilter.ALL))
                        .thenCompose(page -> readTrades(site, page.remainder(), minTimestamp)
                                .thenApply(laterTrades -> Stream.concat(page.trades().stream(), laterTrades.stream())
                                        .toList()));
    }

    private long countArchivedEvents(OriginLog log) {
        long eventCount = 0;
        while (true) {
            CompletableFuture<Integer> pageEventCount = new CompletableFuture<>();
            log.readArchived(
                    dev.mulberry.storage.history.HistoryQuery.ofRange(eventCount + 1, Long.MAX_VALUE, 1 << 20),
                    page -> pageEventCount.complete(page.getEventCount()));
            if (simulation.awaitResult(pageEventCount) == 0) {
                return eventCount;
            }
            eventCount += pageEventCount.join();
        }
    }

    private static boolean hasGaps(SimulatedNode node) {
        return node.getShard(0).getHistory().hasGaps();
    }
}
