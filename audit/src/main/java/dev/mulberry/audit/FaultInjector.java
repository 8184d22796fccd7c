package dev.mulberry.audit;

import dev.mulberry.audit.record.Incidents.Isolation;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.NodeAddresses;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.Fault.Kind;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.schedule.FaultSchedule.TimedFault;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies seeded random faults to a local cluster. Five sequences run at once, so that faults overlap: one for the
 * nodes and disks of each site, one for links and one for clocks. The seed fixes each sequence, but not their
 * interleaving.
 */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final List<Long> CLOCK_OFFSETS_MILLIS = List.of(2000L, 2000L, -2000L, 800L, -800L, 3_600_000L);
    private static final List<Kind> STOP_KINDS = List.of(Kind.KILL, Kind.REBOOT);
    private static final List<String> LINKS = List.of("a-b", "a-c", "b-c", "a>b", "b>c", "c>a");

    private interface FaultStep {
        void applyAndRevert(RandomGenerator random) throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final List<Isolation> isolations;

    /** Adds each period for which it cuts a site off to {@code isolations}. */
    FaultInjector(LocalCluster cluster, List<Isolation> isolations) {
        this.cluster = cluster;
        this.isolations = isolations;
    }

    /** Sets every clock to one {@code offset}, and waits for the probe rounds in which the nodes adopt it. */
    static void stepAllClocks(LocalCluster cluster, Duration offset) throws InterruptedException {
        LOG.info("Setting the offset of all clocks to {}", offset);
        for (NodeConfiguration node : cluster.getConfiguration().nodes()) {
            cluster.applyFault(new Fault(Kind.CLOCK_OFFSET, node.getName(), offset.toMillis()));
        }
        Thread.sleep(Duration.ofSeconds(2));
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
    }

    /** Starts faults for {@code duration}, and returns when the last is reverted and its nodes are ready. */
    void injectFaults(long seed, Duration duration) throws InterruptedException, ExecutionException {
        List<FaultStep> steps = new ArrayList<>(List.of(this::injectLinkFault, this::injectClockFault));
        IntStream.range(0, Protocol.MAX_SITE_COUNT).forEach(site -> steps.add(random -> injectNodeFault(site, random)));
        repeatSteps(steps, seed, duration);
    }

    /** Runs the upgrade, with link faults until {@code duration} has passed. Returns whether it ended within that. */
    boolean runUpgrade(SiteUpgrader upgrader, long seed, Duration duration)
            throws InterruptedException, ExecutionException {
        Instant end = Instant.now().plus(duration);
        Duration interval = duration.dividedBy(4L * Protocol.MAX_SITE_COUNT);
        RandomGenerator random = new SplittableRandom(seed);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> upgrade = executor.submit(() -> {
                upgrader.upgradeSites(interval);
                return upgrader;
            });
            executor.shutdown();
            while (!executor.awaitTermination(random.nextLong(100, 10_000), TimeUnit.MILLISECONDS)) {
                injectLinkFault(random);
            }
            upgrade.get();
        }
        Duration remainingDuration = Duration.between(Instant.now(), end);
        repeatSteps(List.of(this::injectLinkFault), seed, remainingDuration);
        return remainingDuration.isPositive();
    }

    /**
     * Cuts links while each site replaces every second one of its nodes and restarts the others, in turn. A site
     * finishes the pass over its nodes that it has started within {@code duration}.
     */
    void runMaintenance(Maintenance maintenance, long seed, Duration duration)
            throws InterruptedException, ExecutionException {
        List<FaultStep> steps = new ArrayList<>(List.of(this::injectLinkFault));
        IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .mapToObj(this::listNodes)
                .forEach(nodes -> steps.add(_ -> {
                    for (int index = 0; index < nodes.size(); index++) {
                        if (index % 2 == 0) {
                            maintenance.replaceNode(nodes.get(index));
                        } else {
                            maintenance.restartNode(nodes.get(index));
                        }
                    }
                }));
        repeatSteps(steps, seed, duration);
    }

    private static void repeatSteps(List<FaultStep> steps, long seed, Duration duration)
            throws InterruptedException, ExecutionException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        SplittableRandom seeds = new SplittableRandom(seed);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> sequences = new ArrayList<>();
            for (FaultStep step : steps) {
                RandomGenerator random = seeds.split();
                sequences.add(executor.submit(() -> {
                    for (sleepUpTo(10, random); System.nanoTime() - deadlineNanos < 0; sleepUpTo(10, random)) {
                        step.applyAndRevert(random);
                    }
                    return step;
                }));
            }
            for (Future<?> sequence : sequences) {
                sequence.get();
            }
        }
    }

    /** Applies {@code schedule}, whose times count from this call, and returns when all running nodes are ready. */
    void applySchedule(FaultSchedule schedule) throws InterruptedException {
        Instant start = Instant.now();
        for (TimedFault timedFault : schedule.faults()) {
            Thread.sleep(Duration.between(Instant.now(), start.plusMillis(timedFault.timeMillis())));
            applyFault(timedFault.fault());
        }
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
    }

    /** Cuts {@code site} off for good, waits until it holds unconfirmed fills, and returns the time of the cut. */
    long isolateSite(int site) throws InterruptedException {
        applyFault(Kind.PARTITION, Protocol.formatSite(site));
        long startWallNanos = Observation.readWallNanos();
        Thread.sleep(Duration.ofSeconds(3));
        return startWallNanos;
    }

    /** Erases all nodes of {@code site}, which has been cut off since {@code isolationWallNanos}. */
    void destroySite(int site, long isolationWallNanos) {
        listNodes(site).forEach(node -> applyFault(Kind.WIPE, node));
        isolations.add(new Isolation(site, isolationWallNanos, Observation.readWallNanos()));
    }

    /** Starts a destroyed site as {@code incarnation}, and returns when its nodes are ready. */
    void startReplacement(int site, int incarnation) throws IOException, InterruptedException {
        applyFault(Kind.HEAL, Protocol.formatSite(site));
        for (String node : listNodes(site)) {
            cluster.bootstrapNode(node, incarnation);
        }
        startNodes(listNodes(site));
    }

    /** Affects the largest minority of a group's replicas, or all nodes of {@code site}. */
    private void injectNodeFault(int site, RandomGenerator random) throws IOException, InterruptedException {
        List<String> siteNodes = new ArrayList<>(listNodes(site));
        Collections.shuffle(siteNodes, random);
        List<String> nodes = siteNodes.subList(0, siteNodes.size() / 2);
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                nodes.forEach(node -> applyFault(Kind.PAUSE, node));
                sleepUpTo(5, random);
                nodes.forEach(node -> applyFault(Kind.RESUME, node));
            }
            case 2, 3 -> restartNodes(pickOne(STOP_KINDS, random), nodes, random);
            case 4 -> restartNodes(Kind.WIPE, nodes, random);
            case 5, 6 -> {
                nodes.forEach(node -> applyFault(Kind.SAVE_DISK, node));
                sleepUpTo(5, random);
                restartNodes(Kind.RESTORE_DISK, nodes, random);
            }
            case 7, 8 -> {
                for (String node : nodes) {
                    applyFault(Kind.KILL, node);
                    DiskDamage.damageFiles(
                            cluster.getConfiguration().getNode(node).dataDirectory(), random);
                }
                startNodes(nodes);
            }
            default -> restartNodes(pickOne(STOP_KINDS, random), siteNodes, random);
        }
    }

    private void restartNodes(Kind stopKind, List<String> nodes, RandomGenerator random) throws InterruptedException {
        nodes.forEach(node -> applyFault(stopKind, node));
        sleepUpTo(4, random);
        startNodes(nodes);
    }

    /**
     * Waits until the nodes are ready, because the guarantees allow only a minority of old or empty disks at a time.
     */
    private void startNodes(List<String> nodes) throws InterruptedException {
        nodes.forEach(node -> applyFault(Kind.RESTART, node));
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        for (String node : nodes) {
            NodeAddresses addresses = cluster.getConfiguration().getNode(node).addresses();
            for (Readiness state = Readiness.queryNode(addresses);
                    !state.ready();
                    state = Readiness.queryNode(addresses)) {
                if (System.nanoTime() - deadlineNanos > 0
                        || !cluster.getFailures().isEmpty()) {
                    throw new IllegalStateException(
                            node + " did not recover: " + state.description() + " " + cluster.getFailures());
                }
                Thread.sleep(Duration.ofMillis(200));
            }
            LOG.info("{} is ready", node);
        }
    }

    private void injectLinkFault(RandomGenerator random) throws InterruptedException {
        int site = random.nextInt(Protocol.MAX_SITE_COUNT);
        boolean isolatesSite = random.nextBoolean();
        String target = isolatesSite ? Protocol.formatSite(site) : pickOne(LINKS, random);
        applyFault(Kind.PARTITION, target);
        long startWallNanos = Observation.readWallNanos();
        sleepUpTo(12, random);
        if (isolatesSite) {
            isolations.add(new Isolation(site, startWallNanos, Observation.readWallNanos()));
        }
        applyFault(Kind.HEAL, target);
    }

    private void injectClockFault(RandomGenerator random) throws InterruptedException {
        List<String> siteNodes = listNodes(random.nextInt(Protocol.MAX_SITE_COUNT));
        List<String> nodes = random.nextInt(4) == 0 ? siteNodes : List.of(pickOne(siteNodes, random));
        long offsetMillis = pickOne(CLOCK_OFFSETS_MILLIS, random);
        nodes.forEach(node -> applyFault(new Fault(Kind.CLOCK_OFFSET, node, offsetMillis)));
        sleepUpTo(10, random);
        nodes.forEach(node -> applyFault(new Fault(Kind.CLOCK_OFFSET, node, 0)));
    }

    private List<String> listNodes(int site) {
        return cluster.getConfiguration().nodes().stream()
                .filter(node -> node.getSite() == site)
                .map(NodeConfiguration::getName)
                .toList();
    }

    private void applyFault(Kind kind, String target) {
        applyFault(new Fault(kind, target));
    }

    private void applyFault(Fault fault) {
        LOG.info("Fault: {}", fault);
        cluster.applyFault(fault);
    }

    private static <T> T pickOne(List<T> values, RandomGenerator random) {
        return values.get(random.nextInt(values.size()));
    }

    private static void sleepUpTo(int maxSeconds, RandomGenerator random) throws InterruptedException {
        Thread.sleep(random.nextLong(100, maxSeconds * 1000L));
    }
}
