package dev.mulberry.testbed.cluster;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.InterruptCpu;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Divides this machine's CPUs: one for each loop, some for a load generator, and the rest for the other threads of all
 * nodes.
 */
public final class CpuLayout {
    private static final int MAX_NODES_PER_SHARED_CPU = 3;

    private CpuLayout() {}

    /** Returns the CPUs that a local cluster leaves to a load generator, or none if it dedicates no CPUs. */
    public static List<Integer> getGeneratorCpus(ClusterConfiguration cluster) {
        List<Integer> cpus = new ArrayList<>(getUsableCpus());
        cluster.nodes().forEach(node -> cpus.removeAll(node.cpus().loopCpus()));

        return cpus.removeAll(cluster.nodes().getFirst().cpus().backgroundCpus()) ? cpus : List.of();
    }

    /**
     * Returns the CPUs of the generator's other threads. On the interrupt CPU, one would delay every commit by a time
     * slice.
     */
    public static List<Integer> getBackgroundCpus(ClusterConfiguration cluster) {
        List<Integer> generatorCpus = getGeneratorCpus(cluster);
        List<Integer> cpus = new ArrayList<>(getUsableCpus());
        cpus.removeAll(generatorCpus);
        cluster.nodes().forEach(node -> cpus.removeAll(node.cpus().loopCpus()));
        return cpus;
    }

    static List<Integer> getUsableCpus() {
        return InterruptCpu.removeInterruptCpu(CpuAffinity.getCurrentCpus());
    }

    /** Returns the value of {@code cpus} by node id, or none if too few CPUs would remain for other threads. */
    static Map<Integer, List<Integer>> assignCpus(
            List<NodeConfiguration> nodes, List<Integer> cpus, int generatorCpuCount) {
        int loopCount = nodes.stream()
                .mapToInt(node -> node.resources().getOrderLoopCount())
                .sum();
        int firstBackgroundIndex = loopCount + generatorCpuCount;
        if (cpus.size() - firstBackgroundIndex < Math.ceilDiv(nodes.size(), MAX_NODES_PER_SHARED_CPU)) {
            return Map.of();
        }
        List<Integer> sharedCpus = cpus.subList(firstBackgroundIndex, cpus.size());
        Map<Integer, List<Integer>> assignments = new HashMap<>();
        int startIndex = 0;
        for (NodeConfiguration node : nodes) {
            int endIndex = startIndex + node.resources().getOrderLoopCount();
            assignments.put(
                    node.nodeId(),
                    Stream.concat(cpus.subList(startIndex, endIndex).stream(), sharedCpus.stream())
                            .toList());
            startIndex = endIndex;
        }
        return assignments;
    }
}
