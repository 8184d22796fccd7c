package dev.mulberry.simulator.search;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Violation;
import dev.mulberry.simulator.workload.RandomWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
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
    private static final Duration PHASE_DURATION = Duration.ofSeconds(3);
    private static final int MAX_NODES_PER_SITE = 16;
    private static final int MAX_BURST_REQUEST_COUNT = 300;

    /** Runs the seed: faults under load, then the heal and the final verification. */
    public static SeedRun runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        RandomGenerator random = new SplittableRandom(seed);
        ClusterSettings settings = chooseSettings(random);
        Simulation simulation = new Simulation(settings, random.nextLong(), traceOutput);
        Recorder recorder = simulation.getCluster().getRecorder();
        recorder.recordOccurrence(
                "topology." + settings.getSiteCount() + "_sites_" + settings.replicaCount() + "_replicas", settings);
        try {
            ClockFaults.assignLegalOffsets(simulation.getCluster());
            runFaultsUnderLoad(simulation.startCluster());
            simulation.healAndVerify();
            return new SeedRun(seed, simulation.getCluster().getCoverage(), null);
        } catch (Violation | RuntimeException failure) {
            recorder.recordOccurrence("simulator.failures", failure);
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
                random.nextInt(1, 3), random.nextInt(1, 3), (128L << 10) << random.nextInt(4), 64 << random.nextInt(5));
        return new ClusterSettings(
                nodeCounts, replicaCount, random.nextInt(1, 4), random.nextInt(4) == 0, nodeSettings);
    }

    private static int chooseNodeCount(RandomGenerator random, int replicaCount) {
        if (random.nextInt(30) == 0) {
            return random.nextInt(replicaCount, MAX_NODES_PER_SITE + 1);
        }
        return replicaCount + (random.nextInt(4) == 0 ? random.nextInt(3) : 0);
    }

    private static void runFaultsUnderLoad(Simulation simulation) {
        RandomWorkload workload = startWorkload(simulation);
        RandomChoices choices = new RandomChoices(simulation);
        RandomGenerator random = choices.getRandom();
        DiskFaults diskFaults = new DiskFaults(simulation, choices);
        List<FaultKind> kinds = new ArrayList<>(diskFaults.listKinds());
        kinds.addAll(new ProcessFaults(simulation, choices).listKinds());
        kinds.addAll(new NetworkFaults(simulation, choices).listKinds());
        kinds.addAll(new ClockFaults(simulation, choices).listKinds());
        kinds.add(new FaultKind("request_burst", () -> {
            workload.sendBurst(random.nextInt(MAX_BURST_REQUEST_COUNT));
            return FaultKind.INSTANTANEOUS;
        }));
        FaultSchedule faults = new FaultSchedule(simulation.getCluster(), choices, kinds);
        faults.start();
        simulation.runFor(PHASE_DURATION);
        if (simulation.getLiveSiteNames().size() > 1 && random.nextInt(4) == 0) {
            new SiteLoss(simulation, choices, diskFaults).loseSite();
        } else {
            simulation.runFor(PHASE_DURATION);
        }
        simulation.runFor(PHASE_DURATION);
        faults.stop();
        workload.stop();
    }

    private static RandomWorkload startWorkload(Simulation simulation) {
        for (String siteName : simulation.getLiveSiteNames()) {
            simulation.connectDealer(siteName);
            simulation.connectTrader(siteName);
            simulation.connectTrader(siteName);
        }
        RandomWorkload workload = new RandomWorkload(
                simulation.getCluster().getScheduler(), simulation.getClients(), simulation.getInstruments());
        workload.start();
        return workload;
    }
}
