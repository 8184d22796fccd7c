package dev.mulberry.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PreferredCpuTest {
    private final List<Integer> cpus = CpuAffinity.getCurrentCpus();

    @BeforeEach
    void requireTwoCpus() {
        assumeTrue(cpus.size() >= 2);
    }

    @Test
    void aThreadRegainsItsCpuAndTheFallbackUntilItEnds() throws Exception {
        Future<List<Thread>> result;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            result = executor.submit(() -> {
                assertThat(PreferredCpu.assignToCurrentThread(cpus.get(0), cpus.subList(1, 2)))
                        .isTrue();
                waitForCpus(cpus.subList(0, 2));
                CpuAffinity.restrictCurrentThread(cpus.subList(1, 2));
                waitForCpus(cpus.subList(0, 2));
                return Thread.getAllStackTraces().keySet().stream()
                        .filter(thread -> thread.getName().equals("preferred-cpu-" + cpus.get(0)))
                        .toList();
            });
        }

        assertThat(result.get()).hasSize(1);
        result.get().getFirst().join();
    }

    @Test
    void anUnavailableCpuChangesNothing() {
        assertThat(PreferredCpu.assignToCurrentThread(CpuAffinity.MAX_CPU_COUNT - 1, cpus.subList(0, 1)))
                .isFalse();
        assertThat(CpuAffinity.getCurrentCpus()).isEqualTo(cpus);
    }

    private static void waitForCpus(List<Integer> expectedCpus) throws InterruptedException {
        while (!CpuAffinity.getCurrentCpus().equals(expectedCpus)) {
            Thread.sleep(1);
        }
    }
}
