package dev.mulberry.testbed.record;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one generator measured beside the load. The checker uses only {@code faults} and the step of the host's clock.
 *
 * @param reclaimedRatio null unless the fault schedule partitioned a site that held quota
 * @param clusterUsage null for a cluster that the generator did not start
 * @param hostUsage null on a system without {@code /proc}
 * @param trace null until the load has been drained, and in a record of release 0.6.0 or earlier
 */
public record Observations(
        List<AppliedFault> faults,
        List<QuotaSample> hotQuota,
        @Nullable Double reclaimedRatio,
        @Nullable ClusterUsage clusterUsage,
        GeneratorUsage generatorUsage,
        @Nullable HostUsage hostUsage,
        @Nullable Trace trace) {

    public Observations withTrace(Trace newTrace) {
        return new Observations(faults, hotQuota, reclaimedRatio, clusterUsage, generatorUsage, hostUsage, newTrace);
    }

    /** A fault and the time since the open at which it took effect. */
    public record AppliedFault(long timeMs, String fault, String target, long value) {}

    /** One site's quota of the hot instrument, summed over postings. */
    public record QuotaSample(long timeMs, String site, long share, long reserve) {}

    /**
     * Resources that all nodes together used during the load.
     *
     * @param durations by stage of the order path, and for the iterations of each kind of loop
     * @param busySharesByLoop the fraction of the load's duration that each loop spent in iterations
     */
    public record ClusterUsage(
            long cpuNanos,
            long diskBytes,
            long wanBytes,
            long maxNodeResidentBytes,
            Map<String, DurationSummary> durations,
            Map<String, Double> busySharesByLoop) {}

    /** A histogram of the nodes. The percentiles are the upper bounds of its buckets. */
    public record DurationSummary(long count, double meanMs, double p50Ms, double p99Ms, double p999Ms) {}

    /** The mean number of threads of one kind that were running, and that were runnable but waiting for a CPU. */
    public record ThreadUsage(double cores, double waitingCores) {}

    /**
     * What the generator's host did during the load.
     *
     * @param stealCores the mean number of virtual CPUs that the hypervisor withheld
     * @param threads by kind of thread, for the generator and any local nodes
     * @param cpu null in a record of release 0.6.0 or earlier
     */
    public record HostUsage(
            double stealCores,
            long tcpSegmentCount,
            Map<String, ThreadUsage> threads,
            @Nullable CpuUsage cpu) {}

    /**
     * The whole host's idle CPUs and context switches, and the threads of the generator and any local nodes.
     *
     * @param kernelCores the mean number of the kernel's own threads that were running, by kind
     */
    public record CpuUsage(
            int cpuCount,
            double idleCores,
            long contextSwitchCount,
            List<ThreadCpu> threads,
            Map<String, Double> kernelCores) {}

    /**
     * What one thread used during the load.
     *
     * @param kernelNanos the part of {@code cpuNanos} in the kernel
     * @param switchCount how often the thread was given a CPU
     */
    public record ThreadCpu(
            String name, long cpuNanos, long kernelNanos, long runQueueNanos, long switchCount, long faultCount) {}

    /**
     * Resources that the generator's process, which includes any link emulator, used during the load.
     *
     * @param clockStepMillis how far the host's wall clock jumped during the load, as after a suspension
     * @param clockStepTimeMillis the last time since the open at which that jump had not yet happened
     */
    public record GeneratorUsage(long cpuNanos, long gcMillis, long clockStepMillis, long clockStepTimeMillis) {}
}
