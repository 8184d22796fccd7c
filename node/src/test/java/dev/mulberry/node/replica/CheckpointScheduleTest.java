package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointScheduleTest {
    private static final long LOG_BYTES = 1 << 30;
    private static final int SEGMENT_COUNT = 16;
    private static final long SEGMENT_BYTES = LOG_BYTES / SEGMENT_COUNT;
    private static final long POLL_BYTES = LOG_BYTES / 256;
    private static final int PASS_COUNT = 10;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6, 21, 64})
    void checkpointsAreSpreadAndNoneBecomesOverdue(int groupCount) {
        CheckpointSchedule schedule = new CheckpointSchedule(LOG_BYTES, SEGMENT_COUNT);
        long[] releasedSegments = new long[groupCount];
        List<Long> checkpointSegments = new ArrayList<>();
        for (long writtenBytes = 0; writtenBytes < PASS_COUNT * LOG_BYTES; writtenBytes += POLL_BYTES) {
            long segment = writtenBytes / SEGMENT_BYTES;
            int[] pinnedCounts = Arrays.stream(releasedSegments)
                    .mapToInt(released -> (int) (segment - released))
                    .filter(count -> count > 0)
                    .toArray();
            assertThat(Arrays.stream(pinnedCounts).max().orElse(0)).isLessThan(SEGMENT_COUNT * 3 / 4);
            if (schedule.tryStartCheckpoint(writtenBytes, pinnedCounts)) {
                int oldestGroup = IntStream.range(0, groupCount)
                        .boxed()
                        .min(Comparator.comparingLong(group -> releasedSegments[group]))
                        .orElseThrow();
                releasedSegments[oldestGroup] = segment;
                checkpointSegments.add(segment);
            }
        }

        // At most two checkpoints of each group in one pass through the log, and an eighth of the groups in one
        // segment.
        assertThat(checkpointSegments).hasSizeLessThanOrEqualTo(2 * PASS_COUNT * groupCount);
        assertThat(checkpointSegments)
                .allSatisfy(segment -> assertThat(checkpointSegments)
                        .filteredOn(segment::equals)
                        .hasSizeLessThanOrEqualTo(Math.ceilDiv(groupCount, 8) + 1));
    }
}
