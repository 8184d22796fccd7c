package dev.mulberry.server.warmup;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeResources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades on a {@link WarmUpCluster} until the JIT compiler has compiled the order path.
 *
 * <p>A market opens at its peak rate, which interpreted code cannot hold. The compiler also omits every branch that it
 * has not seen taken, and discards the compiled method when one is. So the warm-up runs the whole production stack
 * instead of a model of it, and starts and stops one short-lived cluster first: otherwise stopping the last one would
 * discard the loops' code just before it is needed.
 */
public final class WarmUp {
    static final String THREAD_NAME = "warm-up-rounds";

    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Each round first trades without venue controls, because the real venue may have none. */
    private static final Duration UNCONTROLLED_DURATION = Duration.ofMillis(250);

    /**
     * Every interval has a failover, and one has a partition and its heal. Without them the first real one would run
     * interpreted, and discard the code of the order path. An early one leaves less to compile twice.
     */
    private static final int PARTITION_INTERVAL_NUMBER = 2;

    private static final int MIN_INTERVALS_PER_ROUND = 3;

    /**
     * The compiler selects methods by their call counts, so a slow machine needs more intervals; see
     * journal/measurements/restart-time.md.
     */
    static final int MIN_REPORTS_PER_ROUND = 40_000;

    /** Two throwaway clusters at once need about 400 MiB beside the real node. */
    private static final int MIN_OVERLAP_HEAP_MEBIBYTES = 1536;

    /** In virtual time. Long enough for the table of closed postings to reuse a page. */
    private static final int ENGINE_WARM_UP_SECONDS = 65;

    /**
     * The rest of the limit is for stopping the throwaway nodes and returning their memory. On a ready node, that has
     * blocked the loops for seconds; see journal/measurements/where-the-time-goes.md.
     */
    private static final int TRADING_TIME_PERCENT = 67;

    private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(50);

    /** Direct buffers are freed by another thread after the collection. */
    private static final Duration CLEANER_DELAY = Duration.ofMillis(300);

    /** One throwaway cluster, whose buffers are {@code bufferScale} times smaller than a real node's. */
    record Round(int bufferScale, long logBytes, boolean hasOutages) {
        /** Reaches checkpoints, evictions and full queues within seconds. */
        static final Round RARE_PATHS = new Round(512, 2 << 20, /* hasOutages= */ true);

        static final Round STEADY = new Round(16, 8 << 20, /* hasOutages= */ false);
    }

    private WarmUp() {}

    /**
     * Blocks for {@link NodeResources#maxWarmUpTime} at most, after which the throwaway cluster stops in the
     * background. A failure is only logged, because a cold node is slow but correct.
     *
     * @param scratchDirectory receives the throwaway credentials, and is deleted
     * @param timeSource the node's own, because compiled code is specific to the classes that it has seen
     */
    public static void runWarmUp(NodeResources resources, int siteCount, Path scratchDirectory, TimeSource timeSource) {
        Thread thread = Thread.ofPlatform()
                .name(THREAD_NAME)
                .daemon()
                .start(() -> runStages(resources, siteCount, scratchDirectory, timeSource));
        try {
            if (!thread.join(resources.maxWarmUpTime())) {
                LOGGER.info("the warm-up has reached max_warm_up_seconds, so the first orders may be slow");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runStages(
            NodeResources resources, int siteCount, Path scratchDirectory, TimeSource timeSource) {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + resources.maxWarmUpTime().toNanos() / 100 * TRADING_TIME_PERCENT;
        try {
            ClassPreloader.loadClasses();
            LibraryWarmUp.runRareBranches();
            IoUtil.delete(scratchDirectory.toFile(), false);
            ClusterConfiguration configuration =
                    WarmUpCluster.writeConfiguration(scratchDirectory, siteCount, resources.logIoUring());
            long reportCount;
            try (var _ = new LogFilter()) {
                boolean mayOverlap = resources.heapMebibytes() >= MIN_OVERLAP_HEAP_MEBIBYTES;
                reportCount = runRounds(configuration, timeSource, mayOverlap, deadlineNanos);
            }
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            LOGGER.info("warmed up in {} ms with {} execution reports", elapsedMillis, reportCount);
        } catch (IOException | ClassNotFoundException | ExecutionException | TimeoutException | RuntimeException e) {
            LOGGER.warn("the warm-up failed, so the first orders will be slow", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            IoUtil.delete(scratchDirectory.toFile(), true);
        }
        releaseMemory();
        waitForCompiler(deadlineNanos);
    }

    /** Traffic meanwhile would take the CPUs from the compiler, and teach it nothing new. */
    private static void waitForCompiler(long deadlineNanos) {
        while (VirtualMachine.countPendingCompilations() > 1 && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(COMPILER_POLL_INTERVAL.toNanos());
        }
    }

    /** Returns the throwaway nodes' memory, and lets the market open on an empty young generation. */
    private static void releaseMemory() {
        System.gc();
        LockSupport.parkNanos(CLEANER_DELAY.toNanos());
        VirtualMachine.trimNativeHeap();
    }

    /**
     * Returns the number of execution reports of both rounds.
     *
     * @param mayOverlap whether to prepare the second round while the first one trades
     */
    static long runRounds(
            ClusterConfiguration configuration, TimeSource timeSource, boolean mayOverlap, long deadlineNanos)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Long> firstRound = executor.submit(() -> runRound(
                    configuration, timeSource, Round.RARE_PATHS, CompletableFuture.completedFuture(0L), deadlineNanos));
            if (!mayOverlap) {
                long reportCount = firstRound.get();
                if (System.nanoTime() - deadlineNanos > 0) {
                    return reportCount;
                }
            }
            new EngineWarmUp(configuration.topology().getSiteCount()).runFor(ENGINE_WARM_UP_SECONDS);
            return runRound(configuration, timeSource, Round.STEADY, firstRound, deadlineNanos);
        }
    }

    /**
     * Trades for at least one interval after {@code previousRound} has ended, and adds its execution reports to that
     * one's.
     */
    private static long runRound(
            ClusterConfiguration configuration,
            TimeSource timeSource,
            Round round,
            Future<Long> previousRound,
            long deadlineNanos)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        WarmUpCluster cluster = new WarmUpCluster(configuration);
        try (WarmUpTraffic traffic = new WarmUpTraffic(configuration)) {
            cluster.startNodes(timeSource, round);
            traffic.openSessions(cluster::getClientAddresses);
            long previousReportCount = previousRound.get();
            traffic.sendRequests(UNCONTROLLED_DURATION);
            boolean hasControls = false;
            int intervalCount = 0;
            do {
                hasControls = hasControls || traffic.tryEnableControls();
                cluster.pauseNextNode();
                if (++intervalCount == PARTITION_INTERVAL_NUMBER && round.hasOutages) {
                    cluster.pauseLastSite();
                    traffic.sendRequests(WarmUpCluster.SITE_PAUSE_DURATION);
                }
                traffic.readHistory();
                traffic.sendRequests(INTERVAL);
                waitForCompiler(deadlineNanos);
            } while ((intervalCount < MIN_INTERVALS_PER_ROUND || traffic.getReportCount() < MIN_REPORTS_PER_ROUND)
                    && System.nanoTime() - deadlineNanos < 0);
            if (round.hasOutages && System.nanoTime() - deadlineNanos < 0) {
                cluster.stopLastNode();
                traffic.sendRequests(INTERVAL);
            }
            return previousReportCount + traffic.getReportCount();
        } finally {
            cluster.stopNodes();
        }
    }
}
