package dev.mulberry.server.config;

import dev.mulberry.node.runtime.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The share of a machine that one node uses. Every thread count follows from {@code coreCount} unless it is set,
 * because a JVM otherwise sizes its collector and compiler for the whole machine, which several nodes may share.
 */
public record NodeResources(
        int coreCount,
        int shardLoopCount,
        int gatewayLoopCount,
        int heapMebibytes,
        int logMebibytes,
        Duration historyRetention,
        Duration maxWarmUpTime,
        List<String> extraJvmOptions) {
    static final int MAX_LOOP_COUNT = 16;

    private static final List<String> LOW_LATENCY_OPTIONS = List.of(
            "-XX:+UseZGC",
            "-XX:-ZUncommit",
            "-XX:-ZProactive",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseCompactObjectHeaders",
            // Compiles branches that have not been taken yet. Otherwise the first overload, eviction or failover
            // discards the loops' compiled code at the moment when it is needed most (journal/warm-up.md).
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            // A node sees more events in one second at peak than in its whole warm-up.
            "-XX:CompileThresholdScaling=0.25");

    static int getDefaultShardLoopCount(int coreCount) {
        return Math.clamp(coreCount / 2, 1, MAX_LOOP_COUNT);
    }

    static int getDefaultGatewayLoopCount(int coreCount) {
        return Math.clamp((coreCount + 1) / 3, 1, MAX_LOOP_COUNT);
    }

    public NodeSettings getNodeSettings() {
        return new NodeSettings(shardLoopCount, gatewayLoopCount, (long) logMebibytes << 20, 1, historyRetention);
    }

    public int getHandshakeThreadCount() {
        return Math.clamp(coreCount / 2, 1, 4);
    }

    /** Returns the options of the JVM that runs the node. Later options override earlier ones. */
    public List<String> getJvmOptions() {
        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Xmx" + heapMebibytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                // The JVM otherwise updates a mapped file at safepoints, which stalls behind a busy disk.
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled"));
        if (coreCount == 1) {
            // A concurrent collector and the optimizing compiler would compete with the loops for the only core.
            options.addAll(List.of("-XX:+UseSerialGC", "-Xms128m", "-Xmn32m", "-XX:TieredStopAtLevel=1"));
        } else {
            options.add("-Xms" + heapMebibytes / 2 + "m");
            options.addAll(LOW_LATENCY_OPTIONS);
        }
        options.addAll(extraJvmOptions);
        return options;
    }
}
