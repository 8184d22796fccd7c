package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.replica.codec.ArchiveRequestDecoder;
import dev.mulberry.node.replica.codec.SnapshotDataDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.CommittedEvent;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cost of a fetch of history or of a snapshot, on slow links and with sources that lack the events. Pages have 1
 * KiB.
 */
class HistoryFetchScenarioTest extends Scenario {
    private static final ClusterSettings SETTINGS =
            ClusterSettings.DEFAULT.withNodeSettings(new NodeSettings(1, 1, 256 << 10, 1024));
    private static final String STORED_PAGE_COUNTER = "history_pages_fetched";

    private int sentPageCount;

    @ParameterizedTest
    @ValueSource(ints = {500, 2000})
    void slowLinkCarriesFewDuplicatesAndHasAShortQueue(int bytesPerSecond) {
        startWithHistory(SETTINGS.withNodeCounts(3), 100);
        SimulatedNode rebuilt = findFollower("a");
        countHistoryPages();
        Fault slowLink = simulation.getNetwork().limitBandwidth(Message::isHistoryPage, bytesPerSecond);
        restartOnDisk(rebuilt, new MemoryFileSystem());
        runForMillis(20_000);

        assertThat(hasGaps(rebuilt)).isTrue();
        assertThat(sentPageCount - getCounter(rebuilt.getName(), STORED_PAGE_COUNTER))
                .isLessThanOrEqualTo(16);
        slowLink.heal();
        simulation.runUntil("the replica has the history", () -> !hasGaps(rebuilt));
    }

    @Test
    void snapshotArrivesOverALinkOnWhichAChunkTakesLongerThanTheFirstTimeout() {
        startWithHistory(SETTINGS.withNodeCounts(3), 100);
        SimulatedNode rebuilt = findFollower("a");
        Predicate<Message> isTransferToRebuilt =
                message -> Address.isBulk(message.destination()) && message.getDestinationNodeId() == rebuilt.getId();
        simulation.getNetwork().limitBandwidth(isTransferToRebuilt, 1500);

        restartOnDisk(rebuilt, new MemoryFileSystem());

        simulation.runUntil(
                "the replica has recovered",
                () -> rebuilt.getRaftGroup(0).isMember()
                        && rebuilt.getRaftGroup(0).isRecovered());
        assertThat(rebuilt.getShard(0).getHistory().getLog(0).isInGap(1)).isTrue();
    }

    @Test
    void snapshotOfAnotherSiteTakesFarFewerRoundTripsThanItHasChunks() {
        startWithHistory(SETTINGS, 20);
        SimulatedClient dealer = connectDealer("a");
        IntStream.range(0, 400).forEach(_ -> simulation.awaitOutcome(dealer.offer(30)));
        runForMillis(500);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        List<Long> sendTimesNanos = new ArrayList<>();
        dropMessages(Links.oneWay("a b", "c").and(message -> {
            if (message.getSchemaId() == SnapshotDataDecoder.SCHEMA_ID
                    && MessageHeaders.getTemplateId(message.bytes(), 0) == SnapshotDataDecoder.TEMPLATE_ID) {
                sendTimesNanos.add(simulation.getCluster().getScheduler().getNowNanos());
            }
            return false;
        }));

        joinSite();

        Duration roundTrip = Duration.ofMillis(70);
        assertThat(sendTimesNanos).hasSizeGreaterThan(12);
        assertThat(Duration.ofNanos(sendTimesNanos.getLast() - sendTimesNanos.getFirst()))
                .isLessThan(roundTrip.multipliedBy(sendTimesNanos.size()).dividedBy(3));
    }

    @Test
    void sourceSendsNoPageBeyondTheRequestedRange() {
        startWithHistory(SETTINGS.withNodeCounts(3), 100);
        SimulatedNode rebuilt = findFollower("a");
        countHistoryPages();

        restartOnDisk(rebuilt, new MemoryFileSystem());
        simulation.awaitReadiness();

        assertThat(getCounter(rebuilt.getName(), STORED_PAGE_COUNTER))
                .isGreaterThan(50)
                .isEqualTo(sentPageCount);
    }

    @Test
    void replacementStoresPagesInEverySecondAfterLosingItsLeader() {
        replaceSiteWithSlowHistory();
        simulation.runUntil(
                "every node has several gaps",
                () -> simulation.getNodes("c").stream().allMatch(node -> countGaps(node) >= 4));
        runForMillis(1000);

        awaitLeader("c").kill();
        SimulatedNode newLeader = awaitLeader("c");

        for (int second = 0; second < 5; second++) {
            List<Long> pageCounts = listStoredPageCounts();
            runForMillis(1000);
            assertThat(hasGaps(newLeader)).isTrue();
            assertThat(listStoredPageCounts())
                    .zipSatisfy(
                            pageCounts,
                            (count, previousCount) -> assertThat(count).isGreaterThan(previousCount));
        }
    }

    @Test
    void followersOfAReplacementFetchTheOldestRangeWhileTheirLeaderDoes() {
        replaceSiteWithSlowHistory();
        SimulatedNode leader = awaitLeader("c");

        simulation.runUntil("the leader has the history", () -> !hasGaps(leader));
        runForMillis(1500);

        assertThat(simulation.getNodes("c")).noneMatch(HistoryFetchScenarioTest::hasGaps);
    }

    @Test
    void leaderOfAReplacementFetchesMoreThanTwentyPagesPerRoundTrip() {
        startWithHistory(SETTINGS.withNodeCounts(1, 1, 1).withReplicaCount(1), 1);
        fillOrders(connectTrader("a"), 3000);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        joinSite();
        missingHistory.heal();
        simulation.runUntil("the long ranges are left", () -> getCounter("c1", STORED_PAGE_COUNTER) >= 600);

        runForMillis(10 * 70);

        assertThat(getCounter("c1", STORED_PAGE_COUNTER)).isGreaterThan(600 + 10 * 20);
    }

    @Test
    void archiveIsStreamedWhileAMoreUrgentRangeHasExpiredToo() {
        startWithHistory(ClusterSettings.SHORT_RETENTION, 60);
        SimulatedClient trader = connectTrader("a");
        tradeUntilArchived(trader, 500);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        joinSite();
        OriginLog log = awaitLeader("c").getShard(0).getHistory().getLog(0);
        long lastIndex = log.getGaps().getLast().last().index();
        CommittedEvent anchor = listEvents("a").get((int) lastIndex - 20);
        log.splitGap(new IndexAndHash(anchor.id().position(), anchor.runningHash()));
        tradeUntilArchived(trader, lastIndex);
        List<Message> archiveRequests = new ArrayList<>();
        dropMessages(Links.oneWay("c", "a b").and(message -> {
            if (message.getSchemaId() == ArchiveRequestDecoder.SCHEMA_ID
                    && MessageHeaders.getTemplateId(message.bytes(), 0) == ArchiveRequestDecoder.TEMPLATE_ID) {
                archiveRequests.add(message);
            }
            return false;
        }));

        missingHistory.heal();
        simulation.runUntil("the leader has the history", () -> !hasGaps(awaitLeader("c")));

        assertThat(archiveRequests).hasSizeBetween(1, 20);
    }

    private void tradeUntilArchived(SimulatedClient trader, long index) {
        while (Stream.of("a", "b")
                .flatMap(site -> simulation.getNodes(site).stream())
                .anyMatch(node -> node.getShard(0)
                                .getHistory()
                                .getLog(0)
                                .getStartPosition()
                                .index()
                        < index)) {
            fillOrders(trader, 1);
            runForMillis(20);
        }
    }

    private void replaceSiteWithSlowHistory() {
        startWithHistory(SETTINGS, 100);
        Fault missingHistory = dropMessages(Message::isHistoryPage);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        joinSite();
        simulation.getNetwork().limitBandwidth(Message::isHistoryPage, 20_000);
        missingHistory.heal();
    }

    private void joinSite() {
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
    }

    private void startWithHistory(ClusterSettings settings, int burstCount) {
        startCluster(new Simulation(settings, 1, null));
        postOffer(connectDealer("a"), 90_000);
        for (String site : simulation.getLiveSiteNames()) {
            SimulatedClient trader = connectTrader(site);
            fillOrders(trader, burstCount);
        }
        runForMillis(500);
    }

    private void countHistoryPages() {
        dropMessages(message -> {
            sentPageCount += message.isHistoryPage() ? 1 : 0;
            return false;
        });
    }

    private SimulatedNode findFollower(String site) {
        SimulatedNode leader = awaitLeader(site);
        return simulation.getNodes(site).stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
    }

    private List<Long> listStoredPageCounts() {
        return simulation.getNodes("c").stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> getCounter(node.getName(), STORED_PAGE_COUNTER))
                .toList();
    }

    private static int countGaps(SimulatedNode node) {
        return IntStream.range(0, 3)
                .map(origin ->
                        node.getShard(0).getHistory().getLog(origin).getGaps().size())
                .sum();
    }

    private static boolean hasGaps(SimulatedNode node) {
        return node.getShard(0).getHistory().hasGaps();
    }
}
