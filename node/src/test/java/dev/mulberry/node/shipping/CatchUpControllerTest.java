package dev.mulberry.node.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class CatchUpControllerTest {
    private final CatchUpController controller = new CatchUpController();
    private DoubleSupplier busyShare = () -> 0;
    private boolean isCutOff;
    private long nowNanos;
    private long proposedBytes;

    @Test
    void speedSettlesWhereLatencyStartsToRise() {
        runIntervals(50, false, () -> 2);
        runIntervals(200, true, () -> controller.getSpeed() > 4 ? 10 : 2);

        assertThat(controller.getSpeed()).isBetween(3.4f, 4.25f);
    }

    @Test
    void backlogStillDrainsUnderOverloadAndRegainsFullSpeedAfterIt() {
        runIntervals(50, false, () -> 2);
        runIntervals(200, true, () -> 50);
        assertThat(controller.getSpeed()).isEqualTo(CatchUpController.MIN_SPEED);

        runIntervals(30, true, () -> 3);
        assertThat(controller.getSpeed()).isEqualTo(CatchUpController.MAX_SPEED);
    }

    @Test
    void siteThatIsAlwaysSlowCatchesUpAtFullSpeed() {
        runIntervals(50, false, () -> 30);
        runIntervals(50, true, () -> 40);

        assertThat(controller.getSpeed()).isEqualTo(CatchUpController.MAX_SPEED);
    }

    @Test
    void lowLatencyDuringThePartitionDoesNotSlowTheCatchUp() {
        runIntervals(50, false, () -> 10);
        isCutOff = true;
        runIntervals(500, false, () -> 4);
        runIntervals(50, true, () -> 12);

        assertThat(controller.getSpeed()).isEqualTo(CatchUpController.MAX_SPEED);
    }

    @Test
    void backlogTakesOnlyTheTimeThatLocalRequestsLeave() {
        busyShare = () -> 0.4;
        runIntervals(50, false, () -> 2);
        assertThat(controller.getSpeed()).isEqualTo(1.25f);

        busyShare = () -> 0.4 + 0.15 * controller.getSpeed();
        for (int interval = 0; interval < 100; interval++) {
            runIntervals(1, true, () -> 2);
            assertThat(busyShare.getAsDouble()).isLessThan(0.81);
        }
        assertThat(controller.getSpeed()).isGreaterThan(2.5f);
    }

    private void runIntervals(int intervalCount, boolean hasBacklog, IntSupplier latencyMillis) {
        for (int interval = 0; interval < intervalCount; interval++) {
            controller.sampleLatency(++proposedBytes, 1, nowNanos);
            controller.sampleLatency(
                    proposedBytes, 0, nowNanos + TimeUnit.MILLISECONDS.toNanos(latencyMillis.getAsInt()));
            nowNanos += LeaderSession.HEARTBEAT_INTERVAL_NANOS;
            controller.adjustSpeed(hasBacklog, !isCutOff && !hasBacklog, busyShare.getAsDouble(), nowNanos);
        }
    }
}
