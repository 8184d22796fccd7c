package dev.mulberry.simulator;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.BackupVerifier;
import dev.mulberry.node.backup.ShardExecutor;
import dev.mulberry.node.backup.VenueRestore;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.ConvergenceChecker;
import dev.mulberry.simulator.check.RestoreChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * New machines for all sites, built from the backup of a lost venue. The lost venue's checkers demand every confirmed
 * event, so this one has only a {@link RestoreChecker}.
 */
public final class RestoredVenue {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final long PROBE_QUANTITY = 2;

    private final Scheduler scheduler;
    private final Cluster cluster;
    private final RestoreChecker checker;

    /**
     * Runs {@code restore} and each node's bootstrap, and starts the nodes. Time continues from that of
     * {@code lostCluster}.
     */
    public RestoredVenue(Cluster lostCluster, SimulatedBackup backup) {
        this(lostCluster, backup, Duration.ofMinutes(1));
    }

    public RestoredVenue(Cluster lostCluster, SimulatedBackup backup, Duration outageDuration) {
        ClusterSettings settings = lostCluster.getSettings();
        scheduler = new Scheduler(lostCluster.getScheduler().getSeed() + 1);
        scheduler.runFor(
                Duration.ofNanos(lostCluster.getScheduler().getNowNanos()).plus(outageDuration));
        BackupDirectory directory = backup.openDirectory();
        RestoreChecker restoreChecker = new RestoreChecker(directory.getLastManifest());
        checker = restoreChecker;
        cluster = new Cluster(
                settings,
                scheduler,
                new Recorder(scheduler, null),
                shard -> List.of(restoreChecker.createReplicaObserver(shard)));
        try {
            var _ = BackupVerifier.verifyBackup(directory, ShardExecutor.SEQUENTIAL);
            var _ = VenueRestore.appendRestore(
                    directory, scheduler.getWallNanos(), scheduler.getRandom(), ShardExecutor.SEQUENTIAL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.getNodes().forEach(node -> node.bootstrapFromBackup(directory));
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    public Cluster getCluster() {
        return cluster;
    }

    /** Demands that the venue starts halted, ends all that the lost one left open, and then trades at every site. */
    public void verifyVenue() {
        runUntilNone(() ->
                ConvergenceChecker.findUnreadyNode(cluster.getNodes()).or(() -> checker.findUnfinishedShard(cluster)));
        checker.checkCutoffs(cluster);
        ReferenceData data =
                cluster.getNodes().getFirst().getNode().getContext().getReferenceData();
        runCommand(0, "schedule.clear");
        runCommand(0, "resume", "");
        data.getHaltedInstrumentIds()
                .forEach(id ->
                        runCommand(0, "resume", data.getInstruments().get(id).symbol()));
        data.getInstruments()
                .forEach(instrument ->
                        runCommand(0, "instruments.define-all", instrument.symbol(), "", "", "", "", "0", "0", "0"));
        data.getDisabledAccountIds()
                .forEach(id -> runCommand(
                        0, "accounts.enable", data.getAccounts().get(id).name()));
        for (int site = 0; site < cluster.getSettings().getSiteCount(); site++) {
            verifyTrading(site, data.getInstruments());
        }
    }

    /** Demands that an order for any quantity fills exactly a new posting. */
    public void verifyTrading(int site, List<Instrument> instruments) {
        long requestId = scheduler.getWallNanos();
        for (Instrument instrument : instruments) {
            long id = requestId++;
            List<Report> posted =
                    runRequest(site, "dealer-16", Post.offer(id, instrument, 1, PROBE_QUANTITY), ReportType.POSTED);
            List<Report> reports = runRequest(
                    site,
                    "trader-16",
                    Order.buy(id, instrument, 2 * SimulatedClient.DEFAULT_PRICE, 1000),
                    ReportType.EXPIRED);
            long filledQuantity = reports.stream()
                    .filter(report -> report.type() == ReportType.FILL)
                    .mapToLong(Report::quantity)
                    .sum();
            require(
                    filledQuantity > 0
                            && filledQuantity
                                    <= PROBE_QUANTITY * cluster.getSettings().getSiteCount(),
                    "the restored venue answers %s after %s",
                    reports,
                    posted);
        }
    }

    public String runCommand(int site, String command, String... arguments) {
        SessionDriver driver =
                new SessionDriver(cluster, site, ReferenceData.INITIAL_OPERATOR_NAME, SessionListener.NONE);
        CompletableFuture<String> result =
                driver.sendQuery(Queries.runOperatorCommand(command, List.of(List.of(arguments))));
        require(scheduler.runUntil(result::isDone, PROGRESS_TIMEOUT), "the restored venue does not answer %s", command);
        driver.close();
        return result.join();
    }

    public void runUntilNone(Supplier<Optional<String>> obstacleFinder) {
        long deadlineNanos = scheduler.getNowNanos() + PROGRESS_TIMEOUT.toNanos();
        for (Optional<String> obstacle = obstacleFinder.get(); obstacle.isPresent(); obstacle = obstacleFinder.get()) {
            require(scheduler.getNowNanos() < deadlineNanos, "no progress after the restore: %s", obstacle.get());
            scheduler.runFor(CHECK_INTERVAL);
        }
    }

    private List<Report> runRequest(int site, String account, Request request, ReportType lastType) {
        List<Report> reports = new ArrayList<>();
        SessionDriver driver = new SessionDriver(cluster, site, account, new SessionListener() {
            @Override
            public void onReport(Report report) {
                if (report.requestId() == request.requestId()) {
                    reports.add(report);
                }
            }
        });
        driver.sendRequest(request);
        require(
                scheduler.runUntil(
                        () -> reports.stream().anyMatch(report -> report.type() == lastType), PROGRESS_TIMEOUT),
                "the restored venue answers %s to %s",
                reports,
                request);
        driver.close();
        return reports;
    }
}
