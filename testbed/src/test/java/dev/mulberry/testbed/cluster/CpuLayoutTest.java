package dev.mulberry.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.config.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuLayoutTest {
    @Test
    void dedicatesCpusOnlyIfEveryLoopCanHaveOne(@TempDir Path directory) throws IOException {
        List<NodeConfiguration> nodes;
        try (PortReservation ports = new PortReservation()) {
            nodes = LocalClusterFile.writeFiles(
                            LocalClusterOptions.builder(directory)
                                    .nodeSetting("cores", "3")
                                    .build(),
                            ports)
                    .nodes();
        }

        Collection<List<Integer>> assignments =
                CpuLayout.assignCpus(nodes, listCpus(0, 32), 8).values();

        assertThat(assignments)
                .flatMap(cpus -> cpus.subList(0, 2))
                .containsExactlyInAnyOrderElementsOf(listCpus(0, 18));
        assertThat(assignments).allMatch(cpus -> cpus.subList(2, cpus.size()).equals(listCpus(26, 32)));

        assertThat(CpuLayout.assignCpus(nodes, listCpus(0, 24), 6)).isEmpty();
    }

    private static List<Integer> listCpus(int start, int end) {
        return IntStream.range(start, end).boxed().toList();
    }
}
