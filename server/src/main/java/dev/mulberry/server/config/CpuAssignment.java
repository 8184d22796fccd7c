package dev.mulberry.server.config;

import java.util.List;

/**
 * The CPUs of a node's threads. A loop that shares a CPU waits for milliseconds behind other threads
 * (journal/measurements/dedicated-cpus.md).
 *
 * @param loopCpus one CPU for each shard loop and then each gateway loop, or none
 * @param logWriterCpus the CPUs of the thread that syncs the write-ahead log; if empty, those of the other threads
 * @param backgroundCpus the CPUs of all other threads; if empty, those not in {@code loopCpus}
 */
public record CpuAssignment(List<Integer> loopCpus, List<Integer> logWriterCpus, List<Integer> backgroundCpus) {
    /** Gives each loop one of the first {@code cpus}, if that leaves at least one for the other threads. */
    public static CpuAssignment divideCpus(List<Integer> cpus, int loopCount) {
        int dedicatedCount = cpus.size() > loopCount ? loopCount : 0;
        return new CpuAssignment(cpus.subList(0, dedicatedCount), List.of(), cpus.subList(dedicatedCount, cpus.size()));
    }

    public boolean isEmpty() {
        return loopCpus.isEmpty() && logWriterCpus.isEmpty() && backgroundCpus.isEmpty();
    }
}
