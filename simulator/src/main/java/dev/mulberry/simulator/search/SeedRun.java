package dev.mulberry.simulator.search;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.LotSizeChecker;
import dev.mulberry.simulator.check.MinFillChecker;
import dev.mulberry.simulator.check.RepriceChecker;
import dev.mulberry.simulator.check.ZoneChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.Violation;
import dev.mulberry.simulator.workload.RandomWorkload;
import dev.mulberry.simulator.workload.ReportWorkload;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.simulator.workload.SimulatedSubscriber;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param coverage how often the run reached each fault, event type and recovery path
 * @param failure null if every check passed
 */
public record SeedRun(
        long seed,
        SortedMap<String, Long> coverage,
        @Nullable Throwable failure) {

    private static final int MAX_NODES_PER_SITE = 16;
    private static final List<Long> SECOND_PROCESS_IDS = List.of(1_000_000L, 1L << 48, Long.MAX_VALUE - 1_000_000);
    private static final List<Integer> DISCONNECT_TIMEOUTS_MILLIS = List.of(1, 100, 2000);
    private static final int SEEDS_PER_CROWDED_ACCOUNT = 6;
    private static final int EXTRA_SESSION_COUNT = 9;
    private static final int SEEDS_PER_MIN_FILL = 3;
    private static final int MIN_FILL_QUANTITY = 10;
    private static final int SEEDS_PER_DEEP_BOOK = 20;
    private static final int SEEDS_PER_BUSY_CLUSTER = 3;
    private static final int SEEDS_PER_CANCEL_ON_DISCONNECT = 4;
    private static final int SEEDS_PER_ZONED_CLUSTER = 2;
    private static final int SEEDS_PER_UPGRADE = 7;
    private static final int SEEDS_PER_HISTORY_ROUND = 11;
    private static final int SEEDS_PER_MIXED_RETENTION = 2;
    private static final int SEEDS_PER_QUOTE_PROTECTION = 3;

    /** Runs the seed, passing each line of its trace to {@code traceOutput} if that is not null. */
    public static SeedRun runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        RandomGenerator random = new SplittableRandom(seed);
        ClusterSettings settings = chooseSettings(random).withZoneCount(seed % SEEDS_PER_ZONED_CLUSTER == 0 ? 3 : 0);
        Simulation simulation = new Simulation(settings, random.nextLong(), traceOutput);
        Recorder recorder = simulation.getCluster().getRecorder();
        recorder.recordOccurrence(
                "topology." + settings.getSiteCount() + "_sites_" + settings.replicaCount() + "_replicas", settings);
        try {
            ClockFaults.assignLegalOffsets(simulation.getCluster());
            if (seed % SEEDS_PER_BUSY_CLUSTER == 0) {
                changeBusyShares(simulation.getCluster(), random);
            }
            if (seed % SEEDS_PER_UPGRADE == 0) {
                scheduleUpgrade(simulation, random, EntryWriter.MIN_RULES_VERSION);
            } else if (seed % SEEDS_PER_UPGRADE == 5) {
                scheduleUpgrade(simulation, random, EntryWriter.MAX_RULES_VERSION - 1);
            }
            if (settings.hasRetention() && seed % SEEDS_PER_MIXED_RETENTION == 1) {
                removeSomeRetentionPeriods(simulation, random);
            }
            runRounds(simulation.startCluster(), seed);
            if (settings.zoneCount() > 0) {
                verifyZones(simulation, settings.createTopology().getZones().namesByNodeId());
            }
            return new SeedRun(seed, simulation.getCluster().getCoverage(), null);
        } catch (Violation | RuntimeException failure) {
            simulation.getCluster().traceStatuses();
            return new SeedRun(seed, simulation.getCluster().getCoverage(), failure);
        }
    }

    public String getReplayCommand() {
        return "./mulberry simulate --seed " + seed + " --trace";
    }

    private static ClusterSettings chooseSettings(RandomGenerator random) {
        int replicaCount = random.nextInt(5) == 0 ? 5 : 3;
        List<Integer> nodeCounts = IntStream.range(0, random.nextInt(5) == 0 ? 1 : 3)
                .mapToObj(_ -> chooseNodeCount(random, replicaCount))
                .toList();
        NodeSettings nodeSettings = new NodeSettings(
                random.nextInt(1, 3),
                random.nextInt(1, 3),
                (128L << 10) << random.nextInt(4),
                64 << random.nextInt(5),
                Duration.ofSeconds(random.nextInt(8) == 0 ? 1 : 0),
                random.nextBoolean());
        return new ClusterSettings(
                nodeCounts, replicaCount, random.nextInt(1, 4), random.nextInt(4) == 0, nodeSettings);
    }

    private static void removeSomeRetentionPeriods(Simulation simulation, RandomGenerator random) {
        simulation.getCluster().getRecorder().recordOccurrence("topology.mixed_retention");
        NodeSettings settings = simulation.getCluster().getSettings().nodeSettings();
        simulation.getLiveNodes().stream()
                .filter(_ -> random.nextBoolean())
                .forEach(node -> node.setSettings(new NodeSettings(
                        settings.shardLoopCount(),
                        settings.gatewayLoopCount(),
                        settings.logBytes(),
                        settings.bufferScale(),
                        Duration.ZERO,
                        settings.fastFailureDetection())));
    }

    private static void verifyZones(Simulation simulation, Map<Integer, String> zonesByNodeId) {
        for (String siteName : simulation.getLiveSiteNames()) {
            simulation.runUntilNone(() -> ZoneChecker.findDependentGroup(simulation.getNodes(siteName), zonesByNodeId));
        }
    }

    /** Keeps most nodes busy until the end of the run, the final verification included. */
    private static void changeBusyShares(Cluster cluster, RandomGenerator random) {
        cluster.getRecorder().recordOccurrence("fault.busy_nodes");
        cluster.getNodes().forEach(node -> node.setBusyShare(random.nextDouble(0.6, 1)));
        cluster.getScheduler()
                .schedule(Duration.ofMillis(random.nextInt(500, 20_000)), () -> changeBusyShares(cluster, random));
    }

    /** Starts under {@code rulesVersion}, and lets the newest begin at any point of the first round of faults. */
    private static void scheduleUpgrade(Simulation simulation, RandomGenerator random, int rulesVersion) {
        simulation.getCluster().getRecorder().recordOccurrence("fault.rules_upgrade");
        simulation
                .getCluster()
                .getScheduler()
                .schedule(
                        Duration.ofMillis(random.nextInt(3000, 12_000)),
                        RulesUpgrade.holdRules(simulation, rulesVersion)::heal);
    }

    private static int chooseNodeCount(RandomGenerator random, int replicaCount) {
        if (random.nextInt(30) == 0) {
            return random.nextInt(replicaCount, MAX_NODES_PER_SITE + 1);
        }
        return replicaCount + (random.nextInt(4) == 0 ? random.nextInt(3) : 0);
    }

    /**
     * Gives a dealer and a trader one or two more sessions each, whose moves and failovers can withdraw the account.
     */
    private static void connectWithCancelOnDisconnect(Simulation simulation, RandomChoices choices) {
        for (SimulatedClient first : simulation.getClients().subList(0, 2)) {
            for (long number = choices.getRandom().nextInt(1, 3); number > 0; number--) {
                Duration timeout = Duration.ofMillis(choices.chooseElement(DISCONNECT_TIMEOUTS_MILLIS));
                simulation
                        .connectWithCancelOnDisconnect(first.getAccount(), choices.chooseSiteName(), timeout)
                        .setLastRequestId(number << 40);
            }
        }
    }

    /**
     * Gives a dealer and a trader a second session each, whose request ids are unrelated to those of the first, and
     * sometimes that dealer nine more.
     */
    private static void connectSecondProcesses(Simulation simulation, RandomChoices choices) {
        for (SimulatedClient first : List.copyOf(simulation.getClients().subList(0, 2))) {
            simulation
                    .connectAccount(first.getAccount(), choices.chooseSiteName())
                    .setLastRequestId(choices.chooseElement(SECOND_PROCESS_IDS));
        }
        int extraSessionCount = choices.getRandom().nextInt(SEEDS_PER_CROWDED_ACCOUNT) == 0 ? EXTRA_SESSION_COUNT : 0;
        for (long number = 1; number <= extraSessionCount; number++) {
            simulation
                    .connectAccount(simulation.getClients().getFirst().getAccount(), choices.chooseSiteName())
                    .setLastRequestId(number << Integer.SIZE);
        }
        // A session that starts later is not owed the reports of the other one's first requests.
        simulation
                .getClients()
                .forEach(client -> simulation
                        .getInstruments()
                        .forEach(instrument -> simulation.awaitResult(client.readBook(instrument))));
    }

    private static void chooseDefaultSuspensionTimeout(Simulation simulation) {
        RandomGenerator random = simulation.getCluster().getScheduler().getRandom();
        if (random.nextInt(4) == 0) {
            String dealer = simulation.getClients().getFirst().getAccount().name();
            simulation.awaitResult(simulation
                    .getOperator("a")
                    .runCommand("accounts.limit", dealer, "", "", Integer.toString(random.nextInt(500, 2000))));
        }
    }

    /** The limit is the value of 1 to 32 ordinary fills. */
    private static void protectFirstDealer(Simulation simulation) {
        RandomGenerator random = simulation.getCluster().getScheduler().getRandom();
        simulation.protectDealer(
                simulation.getClients().getFirst(),
                1000L << random.nextInt(6),
                Duration.ofMillis(100L << random.nextInt(7)));
    }

    private static void runRounds(Simulation simulation, long seed) {
        for (String siteName : simulation.getLiveSiteNames()) {
            simulation.connectDealer(siteName);
            simulation.connectTrader(siteName);
            simulation.connectTrader(siteName);
        }
        Scheduler scheduler = simulation.getCluster().getScheduler();
        if (seed % SEEDS_PER_CANCEL_ON_DISCONNECT == 1) {
            connectWithCancelOnDisconnect(simulation, new RandomChoices(simulation));
        }
        connectSecondProcesses(simulation, new RandomChoices(simulation));
        if (seed % SEEDS_PER_DEEP_BOOK == 0) {
            DeepBookWorkload.sendRequests(simulation, simulation.connectDealer("a"), simulation.connectTrader("a"));
        }
        LotSizeChecker lotSizeChecker = chooseLotSize(simulation, new RandomChoices(simulation));
        MinFillChecker minFillChecker = chooseMinFillQuantity(simulation, seed);
        RandomWorkload workload = new RandomWorkload(
                scheduler, simulation.getClients(), simulation.getInstruments(), simulation::getLiveSiteNames);
        SimulatedSubscriber subscriber = connectSubscriber(simulation, new RandomChoices(simulation));
        RepriceChecker repriceChecker = new RepriceChecker(simulation.getCommittedLogs());
        simulation.getClients().forEach(client -> client.queryPendingSitesOfAmends(repriceChecker));
        chooseDefaultSuspensionTimeout(simulation);
        if (seed % SEEDS_PER_QUOTE_PROTECTION == 2) {
            protectFirstDealer(simulation);
        }
        CounterpartyWorkload counterparties = new CounterpartyWorkload(simulation, new RandomChoices(simulation));
        ReportWorkload reports =
                connectReportReader(simulation, counterparties.listFirmRows(), new RandomChoices(simulation));
        counterparties.start(workload::isRunning);
        reports.start(workload::isRunning);
        RiskWorkload risks = new RiskWorkload(simulation, workload, reports);
        risks.setControls(seed);
        BackupWorkload backups = new BackupWorkload(simulation, seed);
        int roundCount = scheduler.getRandom().nextInt(5) == 0 ? 2 : 1;
        for (int round = 0; round < roundCount; round++) {
            new FaultRound(simulation, workload, backups, counterparties, risks, new RandomChoices(simulation))
                    .runRound();
        }
        // A third verification would run out of accounts.
        if (seed % SEEDS_PER_HISTORY_ROUND == 3
                && roundCount == 1
                && simulation.getLiveSiteNames().size() == NodeId.MAX_SITE_COUNT) {
            new HistoryRound(simulation, new RandomChoices(simulation)).runRound();
        }
        lotSizeChecker.checkEvents(simulation.getCommittedLogs());
        minFillChecker.checkEvents(simulation.getCommittedLogs());
        repriceChecker.checkFills();
        subscriber.moveToAnySite();
        simulation.runUntilNone(() -> subscriber.findMissingEvent().or(reports::findUnfollowedTrade));
        reports.checkFinalLogs();
        backups.restoreVenue();
    }

    /** The gateway refuses the workload's odd quantities, so most seeds keep lots of 1. */
    private static LotSizeChecker chooseLotSize(Simulation simulation, RandomChoices choices) {
        Instrument instrument = simulation.getInstruments().getLast();
        int lotSize = choices.chooseElement(List.of(1, 1, 1, 2));
        simulation.awaitResult(simulation
                .getOperator("a")
                .runCommand("instruments.define", instrument.symbol(), "", Integer.toString(lotSize)));
        return new LotSizeChecker(instrument, lotSize);
    }

    /** The venue refuses firms and viewers while it runs the previous rules. */
    private static ReportWorkload connectReportReader(
            Simulation simulation, List<List<String>> firmRows, RandomChoices choices) {
        List<List<String>> rows = Stream.concat(
                        firmRows.stream(), Stream.of(List.of("viewer-1", "viewer", Cluster.SECRET)))
                .toList();
        boolean hasViewer = simulation.awaitResult(simulation
                .getOperator("a")
                .sendCommand("accounts.define", rows)
                .handle((_, failure) -> failure == null));
        simulation.runUntil(
                "every node has the firms",
                () -> !hasViewer
                        || simulation.getLiveNodes().stream()
                                .allMatch(node -> node.getNode()
                                                .getContext()
                                                .getReferenceData()
                                                .findAccount("viewer-1")
                                        != null));
        ReferenceData referenceData =
                simulation.getNode("a1").getNode().getContext().getReferenceData();
        String operator = ReferenceData.INITIAL_OPERATOR_NAME;
        String readerName = choices.chooseElement(
                List.of(operator, operator, hasViewer ? "viewer-1" : operator, "dealer-1", "trader-1"));
        return new ReportWorkload(
                simulation.getCluster(),
                simulation.getCommittedLogs(),
                referenceData,
                Objects.requireNonNull(referenceData.findAccount(readerName)),
                choices::chooseSiteName);
    }

    /**
     * The quantity is at most the smallest order of the final verification. A cluster under earlier rules refuses it.
     */
    private static MinFillChecker chooseMinFillQuantity(Simulation simulation, long seed) {
        Instrument instrument = simulation.getInstruments().getLast();
        boolean hasRule = seed % SEEDS_PER_MIN_FILL == 1
                && simulation.getCommittedLogs().getEvents().stream()
                        .noneMatch(committed -> committed.event().getInstrumentId() == instrument.id())
                && simulation.getLiveNodes().stream()
                        .allMatch(node ->
                                node.getNode().getContext().getSiteState().getSiteRulesVersion()
                                        >= InstrumentControls.MIN_FILL_RULES_VERSION);
        if (hasRule) {
            simulation.awaitResult(simulation
                    .getOperator("a")
                    .runCommand(
                            "instruments.define-all",
                            instrument.symbol(),
                            "",
                            "",
                            "",
                            Integer.toString(MIN_FILL_QUANTITY)));
        }
        return new MinFillChecker(instrument, hasRule ? MIN_FILL_QUANTITY : 0);
    }

    private static SimulatedSubscriber connectSubscriber(Simulation simulation, RandomChoices choices) {
        String accountName = choices.chooseElement(List.of(ReferenceData.INITIAL_OPERATOR_NAME, "dealer-1"));
        SimulatedSubscriber subscriber = new SimulatedSubscriber(
                simulation.getCluster(),
                simulation.getCommittedLogs(),
                simulation.getAccount(accountName),
                () -> choices.chooseElement(simulation.getLiveSiteNames()));
        subscriber.subscribeAtAnySite();
        return subscriber;
    }
}
