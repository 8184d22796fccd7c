package dev.mulberry.server.config;

import dev.mulberry.node.runtime.NodeSettings;
import java.nio.file.Files;
import java.nio.file.Path;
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
        boolean fastFailureDetection,
        boolean memoryHolder,
        int heapMebibytes,
        int engineMebibytes,
        int logMebibytes,
        boolean logIoUring,
        Duration historyRetention,
        boolean compressHistory,
        Duration maxWarmUpTime,
        List<String> extraJvmOptions) {
    static final int MAX_LOOP_COUNT = 16;

    /**
     * The rings of the warm-up's throwaway nodes. The JVM would otherwise limit direct memory to the size of the heap.
     */
    private static final int WARM_UP_DIRECT_MEBIBYTES = 1024;

    /** journal/measurements/jvm-options.md has the measurements. */
    private static final List<String> LOW_LATENCY_OPTIONS = List.of(
            "-XX:+UseZGC",
            "-XX:-ZProactive",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseCompactObjectHeaders",
            // Compiler threads for the warm-up, which keep their queue while it waits for them. Idle ones end
            // afterwards.
            "-XX:CICompilerCount=4",
            "-XX:TieredCompileTaskTimeout=60000",
            // Slightly smaller units than the default shorten the warm-up. Much smaller ones slow the order path.
            "-XX:FreqInlineSize=250",
            "-XX:InlineSmallCode=2000",
            "-XX:LoopOptsCount=5",
            // These guesses fail under real load, and would discard the code of the order path.
            "-XX:-UseTypeSpeculation");

    static int getDefaultShardLoopCount(int coreCount) {
        return Math.clamp((coreCount + 1) / 3, 1, MAX_LOOP_COUNT);
    }

    static int getDefaultGatewayLoopCount(int coreCount) {
        return Math.clamp((coreCount + 3) / 4, 1, MAX_LOOP_COUNT);
    }

    public NodeSettings getNodeSettings() {
        return new NodeSettings(
                shardLoopCount,
                gatewayLoopCount,
                (long) logMebibytes << 20,
                1,
                historyRetention,
                fastFailureDetection,
                (long) heapMebibytes << 20,
                (long) engineMebibytes << 20,
                compressHistory);
    }

    /** Returns the number of loops on the order path, which is all but the control loop. */
    public int getOrderLoopCount() {
        return shardLoopCount + gatewayLoopCount;
    }

    public int getHandshakeThreadCount() {
        return Math.clamp(coreCount / 2, 1, 4);
    }

    /** Returns the options of the JVM that runs the node. Later options override earlier ones. */
    public List<String> getJvmOptions() {

        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Xmx" + heapMebibytes + "m",
                "-XX:MaxDirectMemorySize=" + (heapMebibytes + WARM_UP_DIRECT_MEBIBYTES) + "m",
                "-XX:+ExitOnOutOfMemoryError",
                // The JVM otherwise updates a mapped file at safepoints, which stalls behind a busy disk.
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled"));
        if (coreCount == 1) {
            // A concurrent collector and the optimizing compiler would compete with the loops for the only core.
            options.addAll(List.of("-XX:+UseSerialGC", "-Xms128m", "-Xmn32m", "-XX:TieredStopAtLevel=1"));
        } else {
            options.add("-Xms" + heapMebibytes + "m");
            options.addAll(LOW_LATENCY_OPTIONS);
            if (Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"))) {
                // This covers compiled code. HugePages covers the heap, so the JVM's warning about it is wrong.
                options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=error"));
            }
        }
        options.addAll(extraJvmOptions);
        return options;
    }
}
