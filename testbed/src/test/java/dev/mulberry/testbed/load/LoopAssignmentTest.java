package dev.mulberry.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LoopAssignmentTest {
    private static final int LOOP_COUNT = 6;

    @Test
    void eachLoopGetsAnEqualShareOfEachSite() {
        Workload workload =
                new Workload(WorkloadKind.OPEN, 20_000, Duration.ofSeconds(2), 1, Population.create(3, 3_000, 200));
        try (Schedule schedule = Schedule.generate(workload)) {
            LoopAssignment assignment = new LoopAssignment(schedule, GeneratorPartition.ALL, 3, LOOP_COUNT);

            RequestTable requests = schedule.requests();
            int[][] countsBySiteAndLoop = new int[3][LOOP_COUNT];
            for (int index = 0; index < requests.getCount(); index++) {
                countsBySiteAndLoop[requests.getSite(index)][assignment.getLoopIndex(requests.getAccount(index))]++;
            }
            for (int[] counts : countsBySiteAndLoop) {
                int meanCount = Arrays.stream(counts).sum() / LOOP_COUNT;
                assertThat(Arrays.stream(counts))
                        .allSatisfy(count -> assertThat(count).isCloseTo(meanCount, withinPercentage(15)));
            }
        }
    }
}
