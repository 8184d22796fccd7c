package dev.mulberry.testbed.cluster;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.CpuAssignment;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.os.CpuAffinity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides this machine's CPUs: one for each loop, some for a load generator and the log writers, and the rest. */
public final class CpuLayout {
    private static final int LOG_WRITERS_PER_CPU = 4;

    private CpuLayout() {}

    /** Returns the CPUs that a local cluster leaves to a load generator, or none if it dedicates no CPUs. */
    public static List<Integer> getGeneratorCpus(ClusterConfiguration cluster) {
        List<Integer> cpus = new ArrayList<>(CpuAffinity.getCurrentCpus());
        cluster.nodes().forEach(node -> cpus.removeAll(node.cpus().loopCpus()));
        cluster.nodes().forEach(node -> cpus.removeAll(node.cpus().logWriterCpus()));
        return cpus.removeAll(getBackgroundCpus(cluster)) ? cpus : List.of();
    }

    public static List<Integer> getBackgroundCpus(ClusterConfiguration cluster) {
        return cluster.nodes().getFirst().cpus().backgroundCpus();
    }

    /** Returns the assignment by node id, or none if fewer than one CPU per two nodes would remain for other threads. */
    static Map<Integer, CpuAssignment> assignCpus(
            List<NodeConfiguration> nodes, List<Integer> cpus, int generatorCpuCount) {
        int loopCount = nodes.stream()
                .mapToInt(node -> node.resources().getOrderLoopCount())
                .sum();
        int firstBackgroundIndex = loopCount + generatorCpuCount;
        if (cpus.size() - firstBackgroundIndex < Math.ceilDiv(nodes.size(), 2)) {
            return Map.of();
        }
        int writerCpuCount = nodes.size() / LOG_WRITERS_PER_CPU;
        List<Integer> writerCpus = cpus.subList(cpus.size() - writerCpuCount, cpus.size());
        List<Integer> backgroundCpus = cpus.subList(firstBackgroundIndex, cpus.size() - writerCpuCount);
        Map<Integer, CpuAssignment> assignments = new HashMap<>();
        int startIndex = 0;
        for (NodeConfiguration node : nodes) {
            int endIndex = startIndex + node.resources().getOrderLoopCount();
            // One CPU each: given a choice, the kernel queues all writers on the CPU of the disk's interrupts.
            List<Integer> writerCpu =
                    writerCpus.isEmpty() ? List.of() : List.of(writerCpus.get(assignments.size() % writerCpuCount));
            assignments.put(
                    node.nodeId(), new CpuAssignment(cpus.subList(startIndex, endIndex), writerCpu, backgroundCpus));
            startIndex = endIndex;
        }
        return assignments;
    }
}
