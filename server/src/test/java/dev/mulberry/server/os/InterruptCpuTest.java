package dev.mulberry.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InterruptCpuTest {
    private static final List<Integer> CPUS = List.of(0, 1, 2, 3, 4, 5);

    @Test
    void removesTheCpuThatCompletesNearlyAllDiskRequests() {
        assertThat(removeFrom(CPUS, "0 7 0 0 90000 0")).containsExactly(0, 1, 2, 3, 5);
    }

    @Test
    void keepsEveryCpuOfASmallMachineOrADiskWithSeveralQueues() {
        assertThat(removeFrom(List.of(0, 1), "0 90000")).containsExactly(0, 1);
        assertThat(removeFrom(CPUS, "900 800 700 2000 900 800")).isEqualTo(CPUS);
        assertThat(removeFrom(CPUS, "0 0 0 0 0 0")).isEqualTo(CPUS);
    }

    private static List<Integer> removeFrom(List<Integer> cpus, String blockCounts) {
        return InterruptCpu.removeInterruptCpu(
                cpus, List.of("      NET_RX:  999999 0 0 0 0 0", "       BLOCK:  " + blockCounts));
    }
}
