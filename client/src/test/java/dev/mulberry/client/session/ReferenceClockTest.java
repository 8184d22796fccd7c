package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Protocol;
import org.junit.jupiter.api.Test;

class ReferenceClockTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long START_TIMESTAMP = 1_800_000_000L * SECOND_NANOS;

    private final ReferenceClock clock = new ReferenceClock();

    @Test
    void aNodeWithoutReferenceTimeGivesNoEstimate() {
        clock.recordSample(Protocol.NO_TIMESTAMP, 0, 10);

        assertThat(clock.getTimestampAt(10)).isEqualTo(Protocol.NO_TIMESTAMP);
        assertThat(clock.correctWallMicros(123, 10)).isEqualTo(123);
    }

    @Test
    void anEchoThatIsReadLateLeavesTheEstimate() {
        clock.recordSample(START_TIMESTAMP, 0, 0);
        clock.recordSample(START_TIMESTAMP + SECOND_NANOS, SECOND_NANOS, 20 * SECOND_NANOS);

        assertThat(clock.getTimestampAt(20 * SECOND_NANOS)).isEqualTo(START_TIMESTAMP + 20 * SECOND_NANOS);
    }

    @Test
    void aLogonThatIsReadLateCorrectsOnlyAWallClockOutsideItsBounds() {
        long readNanos = 30 * SECOND_NANOS;
        long wallMicros = (START_TIMESTAMP + readNanos) / 1000;
        clock.recordSample(START_TIMESTAMP, 0, readNanos);

        assertThat(clock.correctWallMicros(wallMicros, readNanos)).isEqualTo(wallMicros);
        assertThat(clock.correctWallMicros(wallMicros + 60_000_000, readNanos)).isEqualTo(wallMicros + 500_000);
        assertThat(clock.correctWallMicros(0, readNanos)).isEqualTo(START_TIMESTAMP / 1000 - 500_000);
    }

    @Test
    void theEstimateFollowsAStepInEitherDirection() {
        clock.recordSample(START_TIMESTAMP, 0, 0);
        clock.recordSample(START_TIMESTAMP + SECOND_NANOS, 100, 110);
        assertThat(clock.getTimestampAt(110)).isEqualTo(START_TIMESTAMP + SECOND_NANOS);

        clock.recordSample(START_TIMESTAMP - SECOND_NANOS, 200, 210);
        assertThat(clock.getTimestampAt(200)).isEqualTo(START_TIMESTAMP - SECOND_NANOS);
    }
}
