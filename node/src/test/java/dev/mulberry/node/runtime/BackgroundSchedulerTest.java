package dev.mulberry.node.runtime;

import static dev.mulberry.node.runtime.BackgroundScheduler.NANOS_PER_ROW;
import static dev.mulberry.node.runtime.BackgroundScheduler.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundSchedulerTest {
    private static final long JOB_NANOS = 40_000;
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long nowNanos = SECOND_NANOS;
    private long jobCount;

    private final BackgroundScheduler scheduler = new BackgroundScheduler(new TimeSource() {
        @Override
        public long getWallNanos() {
            return nowNanos;
        }

        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }
    });

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endlessWorkTakesOneSliceOfAnIterationAndAThirdOfTheTime(boolean declaresRows) {
        addEndlessJob(declaresRows);
        while (nowNanos < 11 * SECOND_NANOS) {
            long previousCount = jobCount;
            nowNanos = Math.max(scheduler.poll(), nowNanos + 100_000);
            assertThat((jobCount - previousCount) * JOB_NANOS).isLessThan(SLICE_NANOS + JOB_NANOS);
        }
        assertThat((double) (jobCount * JOB_NANOS) / (10 * SECOND_NANOS)).isBetween(0.32, 0.35);
    }

    @Test
    void longIterationsDoNotStarveTheJobs() {
        addEndlessJob(/* declaresRows= */ false);
        while (nowNanos < 2 * SECOND_NANOS) {
            scheduler.poll();
            nowNanos += TimeUnit.MILLISECONDS.toNanos(12);
        }
        assertThat((double) (jobCount * JOB_NANOS) / SECOND_NANOS).isBetween(0.23, 0.27);
    }

    @Test
    void aFailoverLiftsTheShareForALimitedTime() {
        addEndlessJob(/* declaresRows= */ false);
        scheduler.beginFailover();
        while (nowNanos < SECOND_NANOS + BackgroundScheduler.FAILOVER_NANOS) {
            nowNanos = scheduler.poll();
        }
        assertThat(jobCount * JOB_NANOS).isEqualTo(nowNanos - SECOND_NANOS);

        jobCount = 0;
        long endNanos = nowNanos + SECOND_NANOS;
        while (nowNanos < endNanos) {
            nowNanos = scheduler.poll();
        }
        assertThat((double) (jobCount * JOB_NANOS) / SECOND_NANOS).isBetween(0.32, 0.35);
    }

    @Test
    void anotherOwnersJobOvertakesABacklog() {
        List<Integer> ownerIds = new ArrayList<>();
        for (int ownerId : List.of(1, 1, 1, 1, 2)) {
            scheduler.addJob(ownerId, () -> ownerIds.add(ownerId));
        }
        scheduler.poll();
        assertThat(ownerIds).containsExactly(1, 2, 1, 1, 1);
    }

    @Test
    void jobsRunAtOnceOnlyUntilTheSliceIsSpent() {
        for (int count = 0; count < 10; count++) {
            scheduler.runOrAddJob(1, () -> {
                jobCount++;
                nowNanos += SLICE_NANOS / 2;
            });
        }
        assertThat(jobCount).isEqualTo(2);
    }

    @Test
    void workOutsideAJobDelaysLaterJobs() {
        scheduler.spendRows(2 * BackgroundScheduler.MAX_CREDIT_NANOS / NANOS_PER_ROW);
        addEndlessJob(/* declaresRows= */ true);
        assertThat(scheduler.poll()).isEqualTo(nowNanos + 3 * BackgroundScheduler.MAX_CREDIT_NANOS);
        assertThat(jobCount).isZero();
    }

    @Test
    void aPauseOfTheThreadDelaysLaterJobsByAtMostThirtyMilliseconds() {
        scheduler.addJob(1, () -> nowNanos += SECOND_NANOS);
        scheduler.poll();
        nowNanos += TimeUnit.MILLISECONDS.toNanos(30);
        scheduler.runOrAddJob(1, () -> jobCount++);
        assertThat(jobCount).isOne();
    }

    private void addEndlessJob(boolean declaresRows) {
        scheduler.addJob(1, () -> {
            jobCount++;
            if (declaresRows) {
                scheduler.spendRows(JOB_NANOS / NANOS_PER_ROW);
            } else {
                nowNanos += JOB_NANOS;
            }
            addEndlessJob(declaresRows);
        });
    }
}
