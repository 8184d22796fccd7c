package dev.mulberry.testbed.bench;

import dev.mulberry.server.os.ThreadCounters;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.record.Observations.ClusterUsage;
import dev.mulberry.testbed.record.Observations.GeneratorUsage;
import dev.mulberry.testbed.venue.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Measures resource use between the open and the end of the load. Disk and memory figures need Linux's /proc. */
final class UsageMeter {
    /** A killed node's counters vanish with it, so they are sampled throughout. */
    private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

    private static final long MAX_CLOCK_JITTER_MILLIS = 10;

    private record ProcessUsage(long cpuNanos, long diskBytes, long residentBytes) {
        ProcessUsage takeMaximum(ProcessUsage other) {
            return new ProcessUsage(
                    Math.max(cpuNanos, other.cpuNanos),
                    Math.max(diskBytes, other.diskBytes),
                    Math.max(residentBytes, other.residentBytes));
        }
    }

    private UsageMeter() {}

    static ClusterUsage measureCluster(
            LocalCluster cluster, NodeHistograms initialHistograms, RunClock clock, long endMillis)
            throws InterruptedException {
        clock.sleepUntilMillis(0);
        long initialWanBytes = cluster.getWanByteCount();
        Map<Long, ProcessUsage> initial = new HashMap<>();
        sampleProcesses(cluster, initial);
        Map<Long, ProcessUsage> latest = new HashMap<>(initial);
        for (long timeMillis = 0; timeMillis < endMillis; timeMillis += SAMPLE_INTERVAL_MILLIS) {
            clock.sleepUntilMillis(Math.min(endMillis, timeMillis + SAMPLE_INTERVAL_MILLIS));
            sampleProcesses(cluster, latest);
        }
        long wanBytes = cluster.getWanByteCount() - initialWanBytes;
        NodeHistograms histograms =
                NodeHistograms.scrapeNodes(cluster.getConfiguration()).subtract(initialHistograms);
        return new ClusterUsage(
                sumUsage(latest, ProcessUsage::cpuNanos) - sumUsage(initial, ProcessUsage::cpuNanos),
                sumUsage(latest, ProcessUsage::diskBytes) - sumUsage(initial, ProcessUsage::diskBytes),
                wanBytes,
                latest.values().stream()
                        .mapToLong(ProcessUsage::residentBytes)
                        .max()
                        .orElse(0),
                histograms.summarizeDurations(),
                histograms.computeBusyShares(endMillis / 1e3));
    }

    static GeneratorUsage measureGenerator(RunClock clock, long endMillis) throws InterruptedException {
        long processId = ProcessHandle.current().pid();
        long initialPauseMillis = ThreadCounters.getGcPauseMillis();
        clock.sleepUntilMillis(0);
        long initialCpuNanos = getCpuNanos(processId);
        long clockStepTimeMillis = Long.MIN_VALUE;
        for (long timeMillis = 0; timeMillis < endMillis; timeMillis += SAMPLE_INTERVAL_MILLIS) {
            if (measureClockStepMillis(clock) <= MAX_CLOCK_JITTER_MILLIS) {
                clockStepTimeMillis = timeMillis;
            }
            clock.sleepUntilMillis(Math.min(endMillis, timeMillis + SAMPLE_INTERVAL_MILLIS));
        }
        return new GeneratorUsage(
                getCpuNanos(processId) - initialCpuNanos,
                ThreadCounters.getGcPauseMillis() - initialPauseMillis,
                measureClockStepMillis(clock),
                clockStepTimeMillis);
    }

    private static long measureClockStepMillis(RunClock clock) {
        return System.currentTimeMillis() - clock.openInstant().toEpochMilli() - clock.getElapsedMillis();
    }

    private static void sampleProcesses(LocalCluster cluster, Map<Long, ProcessUsage> usageByProcess) {
        for (long processId : cluster.getProcessIds().values()) {
            ProcessUsage usage = new ProcessUsage(
                    getCpuNanos(processId),
                    readProcValue(processId, "io", "write_bytes:"),
                    1024 * readProcValue(processId, "status", "VmRSS:"));
            usageByProcess.merge(processId, usage, ProcessUsage::takeMaximum);
        }
    }

    private static long sumUsage(Map<Long, ProcessUsage> usageByProcess, ToLongFunction<ProcessUsage> amount) {
        return usageByProcess.values().stream().mapToLong(amount).sum();
    }

    private static long getCpuNanos(long processId) {
        return ProcessHandle.of(processId)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO)
                .toNanos();
    }

    /** Returns 0 if the process has ended or the system has no /proc. */
    private static long readProcValue(long processId, String fileName, String key) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(processId), fileName)).stream()
                    .filter(line -> line.startsWith(key))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }
}
