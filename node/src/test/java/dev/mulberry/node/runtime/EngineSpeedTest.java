package dev.mulberry.node.runtime;

import static dev.mulberry.node.runtime.BackgroundScheduler.NANOS_PER_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineSpeedTest {
    private final EngineSpeed speed = new EngineSpeed();

    @Test
    void costFollowsTheMeasuredTimeAndNeverFallsBelowTheRows() {
        recordEntries(1000, 5 * 1000 * NANOS_PER_ROW);
        assertThat(speed.scaleRows(100)).isBetween(490L, 500L);

        recordEntries(1000, 0);
        assertThat(speed.scaleRows(100)).isEqualTo(100);
    }

    @Test
    void smallEntriesAndOnePauseHardlyCount() {
        recordEntries(10, 1_000_000);
        speed.recordEntry(1000, 1_000_000_000);

        assertThat(speed.scaleRows(100)).isLessThan(200);
    }

    private void recordEntries(long rowCount, long durationNanos) {
        for (int count = 0; count < 200; count++) {
            speed.recordEntry(rowCount, durationNanos);
        }
    }
}
