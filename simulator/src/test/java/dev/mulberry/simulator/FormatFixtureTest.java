package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.OriginLog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts a cluster on data directories that an earlier release wrote. A fixture is never regenerated: a change that
 * breaks one needs a new format version and a reader for the old. docs/formats.md says how to add the next fixture.
 */
class FormatFixtureTest {
    private static final ClusterSettings SETTINGS = ClusterSettings.DEFAULT;
    private static final int POSTING_COUNT = 40;
    private static final int POSTING_QUANTITY = 90;
    private static final int ORDER_QUANTITY = 7;
    private static final int ARCHIVE_FILL_COUNT = 400;
    /** Later than every timestamp in a fixture. */
    private static final Duration RESTART_TIME = Duration.ofMinutes(10);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/format-version-1.zip",
                "/format-version-2.zip",
                "/format-version-3.zip",
                "/format-version-4.zip",
                "/format-version-5.zip",
                "/format-version-5-release.zip"
            })
    void clusterFindsEveryAccountPostingAndFill(String fixture) throws IOException {
        Scheduler scheduler = new Scheduler(1);
        Cluster cluster = startCluster(scheduler, fixture);

        for (int site = 0; site < SETTINGS.getSiteCount(); site++) {
            ReferenceData data =
                    cluster.getNodes(site).getFirst().getNode().getContext().getReferenceData();
            Instrument instrument = data.findInstrument("BOND0");
            SessionDriver dealer = new SessionDriver(cluster, site, "dealer-1", SessionListener.NONE);
            CompletableFuture<List<PostingQuota>> postings = dealer.sendQuery(Queries.readQuota(instrument));
            List<HistoryPage.Event> events = readHistory(scheduler, dealer);

            assertThat(data.getAccounts()).hasSize(33);
            assertThat(postings.resultNow())
                    .hasSize(POSTING_COUNT)
                    .allMatch(posting -> posting.issued() == POSTING_QUANTITY && posting.filled() == ORDER_QUANTITY);
            assertThat(events)
                    .filteredOn(event -> event.type().equals("POSTED"))
                    .hasSize(POSTING_COUNT);
            assertThat(events).filteredOn(event -> event.type().equals("FILL")).hasSize(POSTING_COUNT);
        }
        assertThat(cluster.getNodes())
                .allMatch(node -> node.getNode().isReady())
                .allMatch(node -> node.getShard(0).getEngine().getRulesVersion() == EntryWriter.MAX_RULES_VERSION);
        assertThat(cluster.getCoverage()).doesNotContainKeys("node.snapshots_damaged", "node.history_pages_fetched");
    }

    @Test
    void archiveAndHistoryOfEveryNodeHoldAWholeOriginLog() throws IOException {
        Scheduler scheduler = new Scheduler(1);
        for (SimulatedNode node :
                startCluster(scheduler, "/format-version-3-archive.zip").getNodes()) {
            OriginLog log = node.getShard(0).getHistory().getLog(0);
            List<EventType> types = new ArrayList<>();
            long runningHash = RunningHash.INITIAL;
            while (types.size() < log.getLastIndex()) {
                HistoryEvent event = readEvent(scheduler, log, types.size() + 1);
                types.add(EventCodec.readType(event.getBuffer(), event.getOffset()));
                runningHash = RunningHash.extend(runningHash, event.getBuffer(), event.getOffset(), event.getLength());
            }

            assertThat(node.getNode().isReady()).isTrue();
            assertThat(log.getStartPosition().index()).isPositive();
            assertThat(types).filteredOn(EventType.FILL::equals).hasSize(ARCHIVE_FILL_COUNT);
            assertThat(runningHash).isEqualTo(node.getShard(0).getEngine().getRunningHash(0));
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "fixture.path", matches = ".+")
    void writeFixture() throws IOException {
        Simulation simulation = Simulation.start(SETTINGS);
        Instrument instrument = simulation.getInstruments().getFirst();
        SimulatedClient dealer = simulation.connectDealer("a");
        List<SimulatedClient> traders = List.of(simulation.connectTrader("b"), simulation.connectTrader("c"));
        for (int i = 0; i < POSTING_COUNT; i++) {
            long price = SimulatedClient.DEFAULT_PRICE - i;
            dealer.send(id -> Post.offer(id, instrument, price, POSTING_QUANTITY));
            simulation.runFor(Duration.ofMillis(100));
            simulation.awaitOutcome(traders.get(i % 2).send(id -> Order.buy(id, instrument, price, ORDER_QUANTITY)));
        }
        // A refused order adds entries that no snapshot covers yet.
        while (!simulation.getLiveNodes().stream().allMatch(FormatFixtureTest::hasSnapshotsAndLaterEntries)) {
            simulation.awaitOutcome(traders.getFirst().send(id -> Order.buy(id, instrument, 1, 1)));
            simulation.runFor(Duration.ofMillis(300));
        }
        saveDisks(simulation);
    }

    @Test
    @EnabledIfSystemProperty(named = "fixture.path", matches = ".+")
    void writeArchiveFixture() throws IOException {
        Simulation simulation = Simulation.start(ClusterSettings.SHORT_RETENTION);
        Instrument instrument = simulation.getInstruments().getFirst();
        SimulatedClient trader = simulation.connectTrader("a");
        simulation.awaitOutcome(simulation
                .connectDealer("a")
                .send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 1_000_000)));
        for (int i = 0; i < ARCHIVE_FILL_COUNT; i++) {
            simulation.awaitOutcome(trader.buy(1));
            simulation.runFor(Duration.ofMillis(50));
        }
        saveDisks(simulation);
    }

    private static Cluster startCluster(Scheduler scheduler, String fixture) throws IOException {
        Cluster cluster = new Cluster(SETTINGS, scheduler, new Recorder(scheduler, null), _ -> List.of());
        loadDisks(cluster, FormatFixtureTest.class.getResourceAsStream(fixture));
        scheduler.runFor(RESTART_TIME);
        cluster.getNodes().forEach(SimulatedNode::start);
        // An earlier release left no continuity record.
        scheduler.runFor(Duration.ofMillis(500));
        cluster.getNodes().forEach(SimulatedNode::attestDisk);
        scheduler.runFor(Duration.ofSeconds(3));
        return cluster;
    }

    private static HistoryEvent readEvent(Scheduler scheduler, OriginLog log, long index) {
        var query = dev.mulberry.storage.history.HistoryQuery.ofRange(index, index, EventCodec.MAX_EVENT_BYTES);
        CompletableFuture<HistoryEvent> event = new CompletableFuture<>();
        if (index <= log.getStartPosition().index()) {
            log.readArchived(query, page -> event.complete(page.getEvent(0)));
        } else {
            log.read(query, page -> event.complete(page.getEvent(0)));
        }
        scheduler.runFor(Duration.ofMillis(20));
        return event.resultNow();
    }

    private static void saveDisks(Simulation simulation) throws IOException {
        try (ZipOutputStream zip =
                new ZipOutputStream(Files.newOutputStream(Path.of(System.getProperty("fixture.path"))))) {
            for (SimulatedNode node : simulation.getLiveNodes()) {

                for (String path : node.getDisk().listPaths("")) {
                    zip.putNextEntry(new ZipEntry(node + "/" + path));
                    zip.write(node.getDisk().getContents(path));
                }
            }
        }
    }

    private static boolean hasSnapshotsAndLaterEntries(SimulatedNode node) {
        ReplicaStatus status = node.getNode().getReplicaStatuses().getStatus(0);
        return node.getDisk().listPaths("snapshots/").size() == 2
                && status.raft().appliedIndex() > status.snapshotIndex();
    }

    private static void loadDisks(Cluster cluster, InputStream fixture) throws IOException {
        cluster.getNodes().forEach(node -> node.replaceDisk(new MemoryFileSystem()));
        try (ZipInputStream zip = new ZipInputStream(fixture)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                String[] nodeAndPath = entry.getName().split("/", 2);
                cluster.getNode(NodeId.parseName(nodeAndPath[0]))
                        .getDisk()
                        .setContents(nodeAndPath[1], zip.readAllBytes());
            }
        }
    }

    private static List<HistoryPage.Event> readHistory(Scheduler scheduler, SessionDriver session) {
        List<HistoryPage.Event> events = new ArrayList<>();
        HistoryQuery query = HistoryQuery.ofShard(0, HistoryView.LIVE);
        HistoryPage page;
        do {
            CompletableFuture<HistoryPage> answer = session.sendQuery(Queries.readHistory(query));
            scheduler.runFor(Duration.ofMillis(200));
            page = answer.resultNow();
            events.addAll(page.events());
            query = query.withAfter(page.nextCursor());
        } while (!page.endReached());
        return events;
    }
}
