package dev.mulberry.audit;

import ch.qos.logback.classic.Level;
import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.recorder.Recorder;
import dev.mulberry.audit.recorder.RetentionRecorder;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.log.ProcessLog;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.schedule.FaultSchedule;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code audit/run}. */
@Command(
        name = "audit/run",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Trades on three sites under faults, and checks what the clients saw against docs/concepts/guarantees.md."
                        + " Exits with 1 if a rule is violated or makes no check, or if a node exits unexpectedly.")
public final class AuditCommand implements Callable<Integer> {
    private static final int MAX_COMMAND_ATTEMPTS = 8;
    private static final int MIN_STALLED_REQUESTS_PER_SECOND = 100;
    private static final Logger LOG = LoggerFactory.getLogger(AuditCommand.class);
    private static final Pattern TRANSIENT_FAILURE = Pattern.compile("are not closed|UNAVAILABLE|OUTCOME_UNKNOWN");
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    /** The rules of quota need 5 s of healthy links, which random faults seldom leave. */
    private static final Duration FAULT_FREE_DURATION = Duration.ofSeconds(10);

    /** On a busy host, the main load alone can keep the round trips above what those rules allow. */
    private static final Duration LIGHT_LOAD_DURATION = Duration.ofSeconds(20);

    private enum Site {
        A(0),
        B(1),
        C(2);

        private final int id;

        Site(int id) {
            this.id = id;
        }
    }

    @Option(names = "--rate", description = "Traders' requests per second. Dealers add 4%%.")
    private int requestsPerSecond = 5000;

    @Option(names = "--seconds", description = "Duration of the faults. The load starts 10 s earlier.")
    private int durationSeconds = 60;

    @Option(names = "--accounts", description = "Number of accounts. One in 24 is a dealer.")
    private int accountCount = 480;

    @Option(names = "--seed", description = "Selects the requests and the faults.")
    private long seed = System.currentTimeMillis();

    @Option(names = "--faults", description = "A fault schedule, as for mulberry bench, instead of the random faults.")
    private @Nullable Path faultsFile;

    @Option(
            names = "--lose-site",
            description = "Destroy and retire this site after the other faults. With --config, the caller does both.")
    private @Nullable Site lostSite;

    @Option(
            names = "--replace-site",
            description = "Join a replacement for the lost site. With --config, the caller does that.")
    private boolean replacesSite;

    @Option(
            names = "--features",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Also audit these: limits, disconnects, fix, retention, stalls, export, instruments, placement, closes, senders, controls, schedule.")
    private Set<Feature> features = new HashSet<>();

    @Option(
            names = "--upgrade-from",
            paramLabel = "DIR",
            description =
                    "Start on the release that is unpacked here, and upgrade site by site instead of the node and clock faults.")
    private @Nullable Path previousRelease;

    @Option(
            names = "--client-from",
            paramLabel = "DIR",
            description = "Trade with the client library and the FIX gateway of the release that is unpacked here.")
    private @Nullable Path clientRelease;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--replicas", description = "Replicas per shard, and nodes per site, of the local cluster: 3 or 5.")
    private int replicaCount = 3;

    @Option(
            names = "--config",
            description = "The cluster file of a running, otherwise idle test cluster. The caller applies the faults.")
    private @Nullable Path clusterFile;

    @Option(names = "--directory", description = "Parent of the local cluster's directory, which a failed run keeps.")
    private Path parentDirectory = Path.of(".mulberry", "audit");

    @Option(names = "--base-port", description = "The local cluster's first port, or 0 for free ports.")
    private int basePort;

    @Option(names = "--node-setting", description = "KEY=VALUE for each node of the local cluster.")
    private Map<String, String> nodeSettings = new HashMap<>();

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(runCommand(arguments));
    }

    /** Returns the exit status. */
    public static int runCommand(String[] arguments) {
        ProcessLog.setLevel("quickfixj", Level.WARN);
        return new CommandLine(new AuditCommand())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException, ReflectiveOperationException {
        if (clientRelease != null && !PreviousClientLoader.isActive()) {
            return runWithClient(clientRelease);
        }
        LOG.info(
                "Using the client library in {}",
                Session.class.getProtectionDomain().getCodeSource().getLocation());
        if (requestsPerSecond < 1 || durationSeconds < 1 || accountCount < 2) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this), "--rate and --seconds must be at least 1, and --accounts at least 2");
        }
        if (replacesSite && lostSite == null) {
            throw new CommandLine.ParameterException(new CommandLine(this), "--replace-site needs --lose-site");
        }
        if (clusterFile != null
                && !Collections.disjoint(features, Set.of(Feature.RETENTION, Feature.STALLS, Feature.PLACEMENT))) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this),
                    "--features retention, stalls and placement need a local cluster, and cannot be used with --config");
        }
        if (features.containsAll(Set.of(Feature.CLOSES, Feature.SCHEDULE))) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this), "--features closes and schedule both set the phase; choose one");
        }
        if ((previousRelease != null || clientRelease != null)
                && !Collections.disjoint(features, Set.of(Feature.CONTROLS, Feature.SCHEDULE))) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this),
                    "--features controls and schedule cannot be used with --upgrade-from or --client-from");
        }
        Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "seed-" + seed + "-");
        boolean passed =
                clusterFile == null ? auditLocalCluster(directory) : auditRunningCluster(clusterFile, directory);
        if (passed) {
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ false);
        }
        System.out.println((passed ? "PASSED" : "FAILED") + " with --seed " + seed);
        return passed ? 0 : 1;
    }

    private int runWithClient(Path release) throws IOException, ReflectiveOperationException {
        ClassLoader loader = new PreviousClientLoader(release);
        Thread.currentThread().setContextClassLoader(loader);
        Object arguments = spec.commandLine().getParseResult().originalArgs().toArray(String[]::new);
        return (int) loader.loadClass(AuditCommand.class.getName())
                .getMethod("runCommand", String[].class)
                .invoke(null, arguments);
    }

    private static String getClassPath(@Nullable Path release) {
        return release == null
                ? JavaCommand.getCurrentClassPath()
                : release.resolve("mulberry.jar")
                        + File.pathSeparator
                        + release.resolve("lib").resolve("*");
    }

    private boolean auditRunningCluster(Path file, Path directory)
            throws IOException, InterruptedException, ExecutionException {
        try (AuditRun run = new AuditRun(ClusterConfiguration.read(file), seed, /* retention= */ null)) {
            startLoad(run, listLiveSites().getFirst(), directory);
            return checkRecord(run);
        }
    }

    private boolean auditLocalCluster(Path directory) throws IOException, InterruptedException, ExecutionException {
        LocalClusterOptions options = buildClusterOptions(directory);
        LOG.info("Starting {} nodes per site in {}", options.nodesPerSite(), directory);
        FaultSchedule schedule = faultsFile == null ? null : FaultSchedule.read(faultsFile, options);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            cluster.waitUntilReady(READY_TIMEOUT);
            // The site that will be lost is the hardest case for its FIX gateway and for its archived history.
            int featureSite = Objects.requireNonNullElse(lostSite, Site.A).id;
            RetentionRecorder retention =
                    features.contains(Feature.RETENTION) ? writeOldHistory(cluster, featureSite) : null;
            try (AuditRun run = new AuditRun(cluster.getConfiguration(), seed, retention)) {
                startLoad(run, featureSite, directory);
                Thread.sleep(FAULT_FREE_DURATION);
                FaultInjector faults = new FaultInjector(
                        cluster, run.getRecorder().getIncidents().isolations());
                int phaseCount = lostSite == null ? 1 : replacesSite ? 3 : 2;
                Duration faultDuration = Duration.ofSeconds(durationSeconds).dividedBy(phaseCount);
                if (schedule != null) {
                    faults.applySchedule(schedule);
                } else if (previousRelease != null) {
                    if (!faults.runUpgrade(new SiteUpgrader(cluster, run.getRecorder()), seed, faultDuration)) {
                        throw new IllegalStateException(
                                "the load ended before the new rules began; raise --seconds above " + durationSeconds);
                    }
                } else if (features.contains(Feature.PLACEMENT)) {
                    Maintenance maintenance = new Maintenance(cluster, run::checkPlacementStep);
                    faults.runMaintenance(maintenance, seed, faultDuration);
                } else {
                    faults.injectFaults(seed, faultDuration);
                }
                if (lostSite != null) {
                    loseSite(lostSite.id, run, faults);
                }
                return checkRecord(run) && cluster.getFailures().isEmpty();
            } finally {
                cluster.getFailures().forEach(LOG::error);
            }
        }
    }

    private LocalClusterOptions buildClusterOptions(Path directory) {
        LocalClusterOptions.Builder options = LocalClusterOptions.builder(directory)
                .basePort(basePort)
                .nodesPerSite(replicaCount + (features.contains(Feature.PLACEMENT) ? 1 : 0))
                .replicaCount(replicaCount);
        if (features.contains(Feature.RETENTION)) {
            // History is archived after a snapshot, and the smallest log makes those frequent.
            options.nodeSetting("history_retention_hours", "1").nodeSetting("log_mib", "64");
        }
        options.initialClassPath(getClassPath(previousRelease));
        nodeSettings.forEach(options::nodeSetting);
        return options.build();
    }

    /** Trades while all clocks are two hours slow, which nodes without NTP servers cannot detect. */
    private static RetentionRecorder writeOldHistory(LocalCluster cluster, int site)
            throws IOException, InterruptedException {
        FaultInjector.stepAllClocks(cluster, Duration.ofHours(-2));
        RetentionRecorder retention = RetentionRecorder.writeHistory(cluster.getConfiguration(), site);
        FaultInjector.stepAllClocks(cluster, Duration.ZERO);
        return retention;
    }

    private void loseSite(int site, AuditRun run, FaultInjector faults) throws IOException, InterruptedException {
        int survivor = (site + 1) % Protocol.MAX_SITE_COUNT;
        Session operator = run.getRecorder().getOperatorSession(survivor);
        long isolationWallNanos = faults.isolateSite(site);
        run.exportAtSite(site);
        faults.destroySite(site, isolationWallNanos);
        run.moveFixGateway(survivor);
        runSiteCommand(operator, "site.retire", site, MAX_COMMAND_ATTEMPTS).join();
        if (replacesSite) {
            runSiteCommand(operator, "site.join", site, MAX_COMMAND_ATTEMPTS).join();
            faults.startReplacement(site, run.getRecorder().getInitialIncarnation(site) + 1);
        }
    }

    /**
     * A command fails if the control leader changes, and a join if the retired site's logs take longer to close than
     * the node waits.
     */
    private static CompletableFuture<String> runSiteCommand(
            Session operator, String command, int site, int attemptCount) {
        CompletableFuture<String> result = operator.runOperatorCommand(command, Protocol.formatSite(site));
        return result.exceptionallyCompose(failure -> attemptCount > 1
                        && TRANSIENT_FAILURE.matcher(failure.toString()).find()
                ? runSiteCommand(operator, command, site, attemptCount - 1)
                : result);
    }

    private void startLoad(AuditRun run, int fixSite, Path directory) throws IOException, InterruptedException {
        Duration duration = FAULT_FREE_DURATION.plusSeconds(durationSeconds);
        AccountDefinition trader = run.getRecorder().connectAccounts(accountCount);
        run.getRecorder().startReserveLoad(LIGHT_LOAD_DURATION.plus(duration));
        LOG.info("Sending a light load for {} s", LIGHT_LOAD_DURATION.toSeconds());
        Thread.sleep(LIGHT_LOAD_DURATION);
        if (features.contains(Feature.FIX)) {
            run.startFixLoad(fixSite, directory, getClassPath(clientRelease), trader, duration);
        }
        if (features.contains(Feature.LIMITS)) {
            run.getRecorder().startLimitedTrader(duration);
        }
        if (features.contains(Feature.DISCONNECTS)) {
            run.getRecorder().startDisconnectCycle(duration);
        }
        if (features.contains(Feature.STALLS)) {
            double ratePerAccount = (double) requestsPerSecond / accountCount;
            run.getRecorder().startStalledSessions(Math.max(MIN_STALLED_REQUESTS_PER_SECOND, ratePerAccount), duration);
        }
        if (features.contains(Feature.INSTRUMENTS)) {
            run.startInstrumentLoad(duration, /* isUpgrade= */ previousRelease != null);
        }
        if (features.contains(Feature.EXPORT)) {
            run.startExports(directory, duration);
        }
        if (features.contains(Feature.SENDERS)) {
            run.getRecorder().startSenders(duration);
            if (previousRelease == null) {
                run.getRecorder().enableExpiry();
            }
        }
        if (features.contains(Feature.CONTROLS)) {
            run.getRecorder().startControlLoad(duration);
        }
        if (features.contains(Feature.SCHEDULE)) {
            run.getRecorder().startScheduleCycle(duration);
        }
        if (features.contains(Feature.CLOSES)) {
            run.getRecorder().startCloseCycle(duration);
        }
        run.startLoad(requestsPerSecond, duration);
    }

    private boolean checkRecord(AuditRun run) throws IOException, InterruptedException, ExecutionException {
        if (lostSite != null) {
            Recorder recorder = run.getRecorder();
            recorder.getIncidents()
                    .retirements()
                    .add(new Retirement(lostSite.id, recorder.getInitialIncarnation(lostSite.id)));
        }
        return run.checkRecord(
                listLiveSites(),
                ExpectedRules.selectRules(features, run.getRecorder().getIncidents()));
    }

    private List<Integer> listLiveSites() {
        return Arrays.stream(Site.values())
                .filter(site -> site != lostSite || replacesSite)
                .map(site -> site.id)
                .toList();
    }
}
