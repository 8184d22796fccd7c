package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.session.LogQuery;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.client.session.ReportQueries.LogRange;
import dev.mulberry.client.session.ReportQueries.TradePage;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.Node;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.BackupVerifier;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.backup.ShardExecutor;
import dev.mulberry.node.backup.VenueRestore;
import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.recovery.PeerIdentity;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.RestoredVenue;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.CommittedEvent;
import dev.mulberry.simulator.check.ConvergenceChecker;
import dev.mulberry.simulator.check.RestoreChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.IndexAndHash;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Backups of a running venue, and new machines for all sites that start from them. */
class BackupScenarioTest extends OperatorScenario {
    private final SimulatedBackup backup = new SimulatedBackup();
    private final List<Report> reports = new ArrayList<>();
    private final List<EventId> lastSurvivors = new ArrayList<>();
    private final SessionListener listener = new SessionListener() {
        @Override
        public void onReport(Report report) {
            reports.add(report);
        }

        @Override
        public void onHistoryLost(EventId lastSurvivor) {
            lastSurvivors.add(lastSurvivor);
        }
    };

    @Test
    void quantitySoldAfterTheBackupIsInDoubtAndTheDealerLearnsWhichFillsAreVoid() {
        startCluster();
        SimulatedClient dealer = connectDealer("b");
        SessionDriver observer = new SessionDriver(simulation.getCluster(), 1, "dealer-1", listener);
        runForMillis(300);
        postOffer(dealer, 900);
        SimulatedClient trader = connectTrader("a");
        assertThat(buy(trader, 100)).isEqualTo(100);
        Manifest manifest = takeBackup(2);
        assertThat(buy(trader, 150)).isEqualTo(150);
        runForMillis(300);
        ResumeToken token = observer.getResumeToken();
        reports.clear();

        RestoredVenue venue = restoreVenue();
        new SessionDriver(venue.getCluster(), 1, "dealer-1", listener, token);
        venue.getCluster().getScheduler().runFor(Duration.ofSeconds(2));

        assertThat(lastSurvivors)
                .contains(new EventId(
                        0,
                        0,
                        LogPosition.pack(
                                0,
                                manifest.shards()
                                        .getFirst()
                                        .logs()
                                        .getFirst()
                                        .end()
                                        .index())));
        assertThat(reports)
                .filteredOn(report -> report.type() == ReportType.IN_DOUBT)
                .extracting(Report::quantity)
                .containsExactly(800L);
    }

    @Test
    void readOfTradesThatContinuesBeyondTheBackupIsRefused() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        long backupEnd = readEndOfSiteA(simulation.getCluster());
        fillOrders(connectTrader("a"), 1);
        runForMillis(500);
        long lostEnd = readEndOfSiteA(simulation.getCluster());

        Cluster restored = restoreVenue().getCluster();
        long restoredEnd = readEndOfSiteA(restored);

        assertThat(readTradesOfSiteA(restored, backupEnd, restoredEnd).trades()).isNotEmpty();
        assertThatThrownBy(() -> readTradesOfSiteA(restored, lostEnd, restoredEnd))
                .hasMessageContaining("HISTORY_LOST");
    }

    @Test
    void restingOrderOfTheBackupExpires() {
        startCluster();
        SimulatedClient trader = connectTrader("c");
        SessionDriver observer = new SessionDriver(simulation.getCluster(), 2, "trader-1", listener);
        runForMillis(300);
        placeRestingOrder(trader);
        takeBackup(0);
        ResumeToken token = observer.getResumeToken();

        RestoredVenue venue = restoreVenue();
        new SessionDriver(venue.getCluster(), 2, "trader-1", listener, token);
        venue.getCluster().getScheduler().runFor(Duration.ofSeconds(2));

        assertThat(reports.getLast().type()).isEqualTo(ReportType.EXPIRED);
        assertThat(reports.getLast().reason()).isEqualTo(Reason.SITE_RETIRED);
    }

    @Test
    void restoredVenueRebuildsANodeReplacesASiteAndIsRestoredAgain() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        RestoredVenue venue = restoreVenue();
        Cluster cluster = venue.getCluster();

        SimulatedNode wipedNode = cluster.getNodes(1).getFirst();
        wipedNode.replaceDisk(new MemoryFileSystem());
        wipedNode.start();
        cluster.getNodes(2).forEach(node -> node.replaceDisk(new MemoryFileSystem()));
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        venue.runCommand(0, "site.retire", "c");
        cluster.getScheduler().runFor(Duration.ofSeconds(3));
        assertThat(venue.runCommand(0, "site.join", "c")).contains("incarnation 17");
        SiteIdentity identity = SiteIdentity.generate(17, new SplittableRandom(1));
        cluster.getNodes(2).forEach(node -> node.bootstrap(identity));
        cluster.getNodes(2).forEach(SimulatedNode::start);
        venue.runUntilNone(() -> ConvergenceChecker.findUnreadyNode(cluster.getNodes()));
        venue.verifyTrading(2, simulation.getInstruments());

        backup.takeBackup(cluster, 2);
        RestoredVenue secondVenue = new RestoredVenue(cluster, backup);
        secondVenue.verifyVenue();
        assertThat(backup.openDirectory().getLastManifest().restore().incarnation())
                .isEqualTo(33);
    }

    @Test
    void restoredNodeRefusesAReplacementOfTheLostVenueBeforeItHasReferenceData() throws IOException {
        startCluster();
        takeBackup(0);
        Node node = new RestoredVenue(simulation.getCluster(), backup)
                .getCluster()
                .getNodes(0)
                .getFirst()
                .getNode();
        PeerIdentity replacement = new PeerIdentity(new SiteIdentity(1, 7), 3, 0, false, GenerationTable.EMPTY);

        assertThat(node.getContext().getReferenceData().isLoaded()).isFalse();
        assertThat(node.getAdmission().admitPeer(getNode("c1").getId(), replacement))
                .isFalse();
    }

    @Test
    void venueWithARetiredFirstSiteIsRestoredWhole() {
        startCluster();
        postOffer(connectDealer("b"), 900);
        takeBackup(0);
        destroySite("a");
        simulation.awaitResult(simulation.getOperator("b").retireSite("a"));
        runForMillis(2000);
        takeBackup(1);

        ShardEngine engine = restoreVenue()
                .getCluster()
                .findLeader(0, 0)
                .orElseThrow()
                .getShard(0)
                .getEngine();

        assertThat(engine.getIncarnation(0)).isEqualTo(16);
    }

    @Test
    void lastSurvivingSiteSuppliesTheFillsThatFollowedTheFirstLoss() throws IOException {
        startCluster();
        postOffer(connectDealer("a"), 900);
        dropMessages(Links.around("c"));
        assertThat(buy(connectTrader("b"), 20)).isEqualTo(20);
        runForMillis(3000);
        dropMessages(Links.around("b"));
        assertThat(buyLocally(connectTrader("a"), 30)).isEqualTo(30);
        takeBackup(0);
        assertThat(verifyBackup().fillCount()).isZero();

        Manifest manifest = backup.takeUnstableBackup(simulation.getCluster(), 0);

        assertThat(verifyBackup().fillCount()).isEqualTo(2);
        new RestoreChecker(manifest).checkBackup(simulation.getCommittedLogs());
        backup.takeBackup(restoreVenue().getCluster(), 2);
        assertThat(verifyBackup().fillCount()).isGreaterThan(2);
    }

    @Test
    void singleSiteIsRestored() throws IOException {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        postOffer(connectDealer("a"), 900);
        fillOrders(connectTrader("a"), 3);
        takeBackup(0);

        restoreVenue();

        assertThat(verifyBackup().fillCount()).isEqualTo(30);
    }

    @Test
    void backupReadsArchivedEventsAndSuppliesAnArchive() throws IOException {
        startClusterWithRetention();
        postOffer(connectDealer("a"), 90_000);
        SimulatedClient trader = connectTrader("a");
        int fillCount = fillUntilSiteBArchives(trader);

        takeBackup(1);
        assertThat(verifyBackup().fillCount()).isEqualTo(fillCount);

        for (SimulatedNode node : simulation.getLiveNodes()) {
            for (String path : node.getDisk().listPaths("archive/")) {
                node.getDisk().delete(path);
            }
        }
        assertThatThrownBy(() -> new SimulatedBackup().takeBackup(simulation.getCluster(), 1))
                .hasMessageContaining("copy the archived files back");
        assertThat(backup.openDirectory().copyToArchive(awaitLeader("b").getDisk(), new SplittableRandom(1)))
                .isPositive();
        assertThat(new SimulatedBackup().takeBackup(simulation.getCluster(), 1).countEvents())
                .isGreaterThan(fillCount);
    }

    @Test
    void everyDamagedOrMissingFileIsFound() throws IOException {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        fillOrders(connectTrader("b"), 1);
        takeBackup(1);
        MemoryFileSystem disk = backup.getDisk();

        for (String path : disk.listPaths("")) {
            try (StorageFile file = disk.open(path, OpenMode.PACED)) {
                long position = file.getSizeBytes() / 2;
                byte[] original = file.readExactly(position, 1);
                file.write(position, new byte[] {(byte) ~original[0]}, 0, 1);
                assertThatThrownBy(this::verifyBackup).hasMessageContaining(path);
                file.write(position, original, 0, 1);

                byte[] contents = file.readExactly(0, (int) file.getSizeBytes());
                for (int sizeBytes : new int[] {contents.length - 1, contents.length / 2, 0}) {
                    file.truncate(sizeBytes);
                    assertThatThrownBy(this::verifyBackup).hasMessageContaining(path);
                }
                file.write(0, contents, 0, contents.length);
            }
            disk.move(path, "elsewhere");
            assertThatThrownBy(this::verifyBackup).as(path).hasMessageContaining("missing");
            disk.move("elsewhere", path);
        }
        assertThat(verifyBackup().fillCount()).isEqualTo(10);
    }

    @Test
    void copyThatStopsInsideTheLastIncrementIsNeitherVerifiedNorRestored() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        MemoryFileSystem copy = backup.getDisk().copy();
        fillOrders(connectTrader("b"), 1);
        takeBackup(1);

        List<String> newPaths = backup.getDisk().listPaths("000002/");
        assertThat(newPaths).hasSizeGreaterThan(1);
        for (String path : newPaths) {
            copy.setContents(path, backup.getDisk().getContents(path));
            List<String> copiedPaths = copy.listPaths("");

            assertThatThrownBy(() -> BackupVerifier.verifyBackup(new BackupDirectory(copy), ShardExecutor.SEQUENTIAL))
                    .hasMessageContaining("increment 2 has no manifest");
            assertThatThrownBy(() -> VenueRestore.appendRestore(
                            new BackupDirectory(copy), 1, new SplittableRandom(1), ShardExecutor.SEQUENTIAL))
                    .hasMessageContaining("increment 2 has no manifest");
            assertThat(copy.listPaths("")).isEqualTo(copiedPaths);
        }
    }

    @Test
    void incrementThatFailsWhileItCopiesEventsLeavesTheBackupIntact() throws IOException {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        fillOrders(connectTrader("b"), 1);

        backup.getDisk().failAfterChanges(4);
        assertThatThrownBy(() -> takeBackup(1)).hasMessageContaining("No such device");
        backup.getDisk().failAfterChanges(Long.MAX_VALUE);

        assertThat(verifyBackup().fillCount()).isZero();
        takeBackup(1);
        assertThat(verifyBackup().fillCount()).isEqualTo(10);
    }

    @Test
    void backupWithADamagedOrMissingFileIsNotContinued() throws IOException {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        fillOrders(connectTrader("b"), 1);
        takeBackup(1);
        MemoryFileSystem disk = backup.getDisk();

        for (String path : disk.listPaths("0")) {
            byte[] contents = disk.getContents(path);
            disk.flipBit(path, 4L * contents.length);
            assertThatThrownBy(() -> takeBackup(0)).hasMessageContaining(path);
            disk.delete(path);
            assertThatThrownBy(() -> takeBackup(0)).hasMessageContaining(path + ": the file is missing");
            disk.setContents(path, contents);
        }

        // An unchanged segment is not read again.
        disk.failReadsAt(disk.listPaths("000001/0-0/").getFirst(), 0);
        takeBackup(0);
        assertThat(backup.openDirectory().getManifests()).hasSize(3);
    }

    @Test
    void fileOrManifestOfAnotherBackupOfTheVenueIsFound() {
        startCluster();
        SimulatedBackup other = new SimulatedBackup();
        takeBackup(0);
        other.takeBackup(simulation.getCluster(), 0);
        runCommand("a", "accounts.limit", "trader-1", "5000000", "");
        other.takeBackup(simulation.getCluster(), 0);
        runCommand("a", "accounts.limit", "trader-1", "7000000", "");
        takeBackup(0);
        other.takeBackup(simulation.getCluster(), 0);
        runCommand("a", "accounts.limit", "trader-1", "9000000", "");
        takeBackup(0);

        // The first replacement has as many changes as the right file.
        for (String path : List.of("000003/changes.gz", "000002/changes.gz", "manifests/000002.json.gz")) {
            byte[] contents = backup.getDisk().getContents(path);
            backup.getDisk().setContents(path, other.getDisk().getContents(path));
            assertThatThrownBy(this::verifyBackup).hasMessageContaining("not the one that its manifest describes");
            assertThatThrownBy(() -> takeBackup(0)).hasMessageContaining("not the one that its manifest describes");
            backup.getDisk().setContents(path, contents);
        }
    }

    @Test
    void directoryWithADateAsItsNameIsNoIncrement() throws IOException {
        startCluster();
        takeBackup(0);
        backup.getDisk().setContents("20270110/notes", new byte[1]);
        backup.getDisk().setContents("202701/notes", new byte[1]);

        assertThat(verifyBackup().fillCount()).isZero();

        backup.getDisk().setContents("000005/changes.gz", new byte[1]);
        assertThatThrownBy(this::verifyBackup).hasMessageContaining("the later directory 000005");
    }

    @Test
    void incrementNeedsNoArchivedEventThatTheBackupHas() throws IOException {
        startClusterWithRetention();
        postOffer(connectDealer("a"), 90_000);
        SimulatedClient trader = connectTrader("a");
        int fillCount = fillUntilSiteBArchives(trader);
        takeBackup(1);
        for (SimulatedNode node : simulation.getLiveNodes()) {
            node.getDisk().deleteDirectory("archive");
        }
        fillOrders(trader, 1);

        takeBackup(1);

        assertThat(verifyBackup().fillCount()).isEqualTo(fillCount + 10);
    }

    @Test
    void incrementStoresOnlyTheNewChangesOfAnySite() throws IOException {
        startCluster();
        takeBackup(0);
        MemoryFileSystem disk = backup.getDisk();

        takeBackup(1);
        assertThat(disk.listPaths("000002/")).noneMatch(path -> path.contains("changes"));

        int instrumentCount = verifyBackup().instrumentCount();
        simulation.awaitResult(simulation.getOperator("a").addInstruments(instrumentCount + 1));
        takeBackup(2);
        assertThat(disk.getContents("000003/changes.gz").length)
                .isLessThan(disk.getContents("000001/changes.gz").length / 2);
        assertThat(verifyBackup().instrumentCount()).isEqualTo(instrumentCount + 1);
        restoreVenue();
    }

    @Test
    void concurrentCopiesToOneArchiveWriteTheRightBytes() throws IOException {
        startCluster();
        postOffer(connectDealer("a"), 900);
        fillOrders(connectTrader("b"), 1);
        takeBackup(0);
        MemoryFileSystem archive = new MemoryFileSystem();
        // A second command runs between the first one's write and its rename.
        FileSystem interleavedArchive = (FileSystem) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileSystem.class}, (_, method, arguments) -> {
                    if (method.getName().equals("move")) {
                        var _ = backup.openDirectory().copyToArchive(archive, new SplittableRandom(2));
                    }
                    return method.invoke(archive, arguments);
                });

        var _ = backup.openDirectory().copyToArchive(interleavedArchive, new SplittableRandom(1));

        assertThat(archive.listPaths(""))
                .hasSizeGreaterThan(1)
                .allSatisfy(path -> assertThat(archive.getContents(path))
                        .isEqualTo(backup.getDisk()
                                .getContents(path.replace("archive", "000001").replace(".backup", ""))));
    }

    @Test
    void copyToAnArchiveRepairsAWrongFileAndSkipsADamagedSource() throws IOException {
        startCluster();
        postOffer(connectDealer("a"), 900);
        fillOrders(connectTrader("b"), 1);
        takeBackup(0);
        MemoryFileSystem archive = new MemoryFileSystem();
        var _ = backup.openDirectory().copyToArchive(archive, new SplittableRandom(1));
        MemoryFileSystem expectedArchive = archive.copy();
        String damagedPath = backup.getDisk().listPaths("000001/0-0/").getFirst();

        backup.getDisk().flipBit(damagedPath, 400);
        archive.flipBit(archive.listPaths("").getLast(), 400);

        assertThatThrownBy(() -> backup.openDirectory().copyToArchive(archive, new SplittableRandom(1)))
                .hasMessageContainingAll("copied 1 files", damagedPath);
        assertThat(archive.listPaths(""))
                .allSatisfy(path -> assertThat(archive.getContents(path)).isEqualTo(expectedArchive.getContents(path)));
    }

    @Test
    void anotherHistoryAndAnotherRoleAreRefused() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        takeBackup(0);
        Simulation other = new Simulation(ClusterSettings.DEFAULT, 2, null).startCluster();
        SimulatedClient otherDealer = other.connectDealer("a");
        for (int count = 0; count < 5; count++) {
            other.awaitOutcome(otherDealer.offer(10));
            other.runFor(Duration.ofMillis(200));
        }

        assertThatThrownBy(() -> backup.takeBackup(other.getCluster(), 0)).hasMessageContaining("another history");
        assertThat(backup.openDirectory().getManifests()).hasSize(1);
        SessionDriver dealer = new SessionDriver(simulation.getCluster(), 0, "dealer-1", SessionListener.NONE);
        assertThatThrownBy(() -> simulation.awaitResult(dealer.sendQuery(new LogQuery(0, 0, 1, 1))))
                .hasMessageContaining("NOT_PERMITTED");
    }

    @Test
    void cutInsideAMatchTakesItsOtherFills() throws IOException {
        List<CommittedEvent> fills = fillOneOrderFromTwoPostings();

        Manifest manifest = backup.takeBackup(
                simulation.getCluster(), 1, fills.getFirst().event().getTimestamp());

        assertThat(verifyBackup().fillCount()).isEqualTo(2);
        new RestoreChecker(manifest).checkBackup(simulation.getCommittedLogs());
        restoreVenue();
    }

    @Test
    void eachRuleOfTheCheckerFires() {
        List<CommittedEvent> fills = fillOneOrderFromTwoPostings();
        CommittedEvent first = fills.getFirst();
        CommittedEvent second = fills.getLast();
        RestoreChecker checker = createChecker(new IndexAndHash(first.id().position(), first.runningHash()));

        assertThatThrownBy(() -> checker.checkBackup(simulation.getCommittedLogs()))
                .hasMessageContaining("of the same match");
        assertThatThrownBy(() -> createChecker(new IndexAndHash(1, 1)).checkBackup(simulation.getCommittedLogs()))
                .hasMessageContaining("no site has committed");
        assertThatThrownBy(() -> checker.createReplicaObserver(awaitLeader("a").getShard(0))
                        .onEvent(0, second.id().position(), second.runningHash(), second.event()))
                .hasMessageContaining("sells what the lost one may have sold");
        assertThat(checker.findUnfinishedShard(simulation.getCluster())).isPresent();
        takeBackup(0);
        Cluster restored = restoreVenue().getCluster();
        assertThatThrownBy(() -> checker.checkCutoffs(restored)).hasMessageContaining("does not start after");
    }

    private int fillUntilSiteBArchives(SimulatedClient trader) {
        int fillCount = 0;
        while (awaitLeader("b").getDisk().listPaths("archive/0-0/").isEmpty()) {
            fillOrders(trader, 10);
            fillCount += 100;
            runForMillis(500);
        }
        return fillCount;
    }

    private List<CommittedEvent> fillOneOrderFromTwoPostings() {
        startCluster();
        postOffer(connectDealer("a"), 30);
        postOffer(connectDealer("a"), 30);
        assertThat(buyLocally(connectTrader("a"), 20)).isEqualTo(20);
        runForMillis(500);
        assertThat(listEvents("a", EventType.FILL)).hasSize(2);
        return listEvents("a", EventType.FILL);
    }

    private static RestoreChecker createChecker(IndexAndHash endOfSiteA) {
        List<Manifest.LogPart> logs = Stream.of(endOfSiteA, IndexAndHash.START, IndexAndHash.START)
                .map(end -> new Manifest.LogPart(end, 0, List.of()))
                .toList();
        return new RestoreChecker(new Manifest(
                1, 3, List.of(new Manifest.ShardPart(0, 0, logs)), 0, 0, 0, 0, new Manifest.Restore(0, 0, 0)));
    }

    private static long readEndOfSiteA(Cluster cluster) {
        return runQuery(cluster, Queries.readDigest(0, 0)).cursor().getPosition(0);
    }

    private static TradePage readTradesOfSiteA(Cluster cluster, long afterPosition, long throughPosition) {
        TradePage page = runQuery(
                cluster,
                ReportQueries.readTrades(new LogRange(0, 0, afterPosition, throughPosition), 0, ReportFilter.ALL));
        // A page ends with its segment, even if that has no trade.
        return page.trades().isEmpty() && !page.remainder().isEmpty()
                ? readTradesOfSiteA(cluster, page.remainder().afterPosition(), throughPosition)
                : page;
    }

    private static <T> T runQuery(Cluster cluster, Query<T> query) {
        SessionDriver driver = new SessionDriver(cluster, 1, ReferenceData.INITIAL_OPERATOR_NAME, SessionListener.NONE);
        CompletableFuture<T> result = driver.sendQuery(query);
        assertThat(cluster.getScheduler().runUntil(result::isDone, Duration.ofSeconds(5)))
                .isTrue();
        driver.close();
        return result.join();
    }

    private Manifest takeBackup(int site) {
        runForMillis(500);
        return backup.takeBackup(simulation.getCluster(), site);
    }

    private BackupVerifier.Summary verifyBackup() throws IOException {
        return BackupVerifier.verifyBackup(backup.openDirectory(), ShardExecutor.SEQUENTIAL);
    }

    private RestoredVenue restoreVenue() {
        RestoredVenue venue = new RestoredVenue(simulation.getCluster(), backup);
        venue.verifyVenue();
        return venue;
    }
}
