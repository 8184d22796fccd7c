package dev.mulberry.server.warmup;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeResources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades on a {@link ThrowawayCluster} until the JIT compiler has little left to do.
 *
 * <p>A market opens at its peak rate, which interpreted code cannot hold. The compiler also omits every branch that it
 * has not seen taken, and discards the compiled method when one is. So the warm-up runs the whole production stack
 * instead of a model of it, and starts and stops one short-lived cluster first: otherwise stopping the last one would
 * discard the loops' code just before it is needed.
 */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Without these, the first real failover would run interpreted and discard the code of the order path. */
    private static final int FAILOVER_COUNT = 5;

    /** The same goes for the first partition and its heal. An early one leaves less to compile twice. */
    private static final int PARTITION_INTERVAL_NUMBER = 2;

    /** The warm-up ends after two intervals in a row that each cause less compilation than this. */
    private static final long SETTLED_COMPILATION_MILLIS = 300;

    /** In virtual time. Long enough for the table of closed postings to reuse a page. */
    private static final int ENGINE_WARM_UP_SECONDS = 65;

    private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(50);

    /** Direct buffers are freed by another thread after the collection. */
    private static final Duration CLEANER_DELAY = Duration.ofMillis(300);

    /** One throwaway cluster, whose buffers are {@code bufferScale} times smaller than a real node's. */
    record Round(int bufferScale, long logBytes, int maxIntervalCount) {
        /** Reaches checkpoints, evictions and full queues within seconds. */
        static final Round RARE_PATHS = new Round(512, 2 << 20, 6);

        static final Round STEADY = new Round(16, 8 << 20, Integer.MAX_VALUE);
    }

    private WarmUp() {}

    /**
     * Blocks for about {@link NodeResources#maxWarmUpTime} at most. A failure is only logged, because a cold node is slow but correct.
     *
     * @param scratchDirectory receives the throwaway credentials, and is deleted
     * @param timeSource the node's own, because compiled code is specific to the classes that it has seen
     */
    public static void runWarmUp(NodeResources resources, int siteCount, Path scratchDirectory, TimeSource timeSource) {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + resources.maxWarmUpTime().toNanos();
        try {
            IoUtil.delete(scratchDirectory.toFile(), false);
            ClusterConfiguration configuration =
                    ThrowawayCluster.writeConfiguration(scratchDirectory, siteCount, resources.backgroundApply());
            long reportCount;
            try (var _ = new LogFilter()) {
                runRound(configuration, timeSource, Round.RARE_PATHS, deadlineNanos);
                new EngineWarmUp(siteCount).runFor(ENGINE_WARM_UP_SECONDS);
                reportCount = runRound(configuration, timeSource, Round.STEADY, deadlineNanos);
            }
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            LOGGER.info("warmed up in {} ms with {} execution reports", elapsedMillis, reportCount);
        } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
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

    /** Trades for at least one interval, and returns the number of execution reports received. */
    static long runRound(ClusterConfiguration configuration, TimeSource timeSource, Round round, long deadlineNanos)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ThrowawayCluster cluster = new ThrowawayCluster(configuration);
        try (WarmUpTraffic traffic = new WarmUpTraffic(configuration)) {
            cluster.startNodes(timeSource, round);
            traffic.openSessions(cluster::getClientAddresses);
            int intervalCount = 0;
            int settledIntervalCount = 0;
            do {
                long previousMillis = VirtualMachine.getCompilationMillis();
                if (intervalCount++ < FAILOVER_COUNT) {
                    cluster.pauseNextNode();
                }
                if (intervalCount == PARTITION_INTERVAL_NUMBER) {
                    cluster.pauseLastSite();
                    traffic.sendRequests(ThrowawayCluster.SITE_PAUSE_DURATION);
                }
                traffic.readHistory();
                traffic.sendRequests(INTERVAL);
                waitForCompiler(deadlineNanos);
                boolean settled = VirtualMachine.getCompilationMillis() - previousMillis < SETTLED_COMPILATION_MILLIS;
                settledIntervalCount = settled ? settledIntervalCount + 1 : 0;
            } while (settledIntervalCount < 2
                    && intervalCount < round.maxIntervalCount
                    && System.nanoTime() - deadlineNanos < 0);
            return traffic.getReportCount();
        } finally {
            cluster.stopNodes();
        }
    }
}
