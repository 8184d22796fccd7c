package dev.mulberry.simulator.runtime;

import dev.mulberry.clock.TimeSource;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** One node's clocks. The wall clock can step and drift; the monotonic clock gets a new origin at each start. */
public final class SimulatedClock implements TimeSource {
    private static final long MAX_ORIGIN_NANOS = TimeUnit.HOURS.toNanos(1);

    private final Scheduler scheduler;
    private long monotonicOriginNanos;
    private long startOffsetNanos;
    private long targetOffsetNanos;
    private long driftStartNanos;
    private long driftDurationNanos;
    private Duration ntpOffset = Duration.ZERO;

    SimulatedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public long getWallNanos() {
        return scheduler.getWallNanos() + getOffsetNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + scheduler.getNowNanos();
    }

    /** Steps the wall clock to {@code offset} from true time. */
    public void setOffset(Duration offset) {
        driftToOffset(offset, Duration.ZERO);
    }

    /** Moves the wall clock to {@code offset} from true time at a constant rate, over {@code duration}. */
    public void driftToOffset(Duration offset, Duration duration) {
        startOffsetNanos = getOffsetNanos();
        targetOffsetNanos = offset.toNanos();
        driftStartNanos = scheduler.getNowNanos();
        driftDurationNanos = duration.toNanos();
    }

    public long getOffsetNanos() {
        long elapsedNanos = scheduler.getNowNanos() - driftStartNanos;
        if (elapsedNanos >= driftDurationNanos) {
            return targetOffsetNanos;
        }
        double progress = (double) elapsedNanos / driftDurationNanos;
        return startOffsetNanos + (long) ((targetOffsetNanos - startOffsetNanos) * progress);
    }

    /** Sets how far from true time the answers of this node's NTP server are. */
    public void setNtpOffset(Duration offset) {
        ntpOffset = offset;
    }

    long getNtpServerNanos() {
        return scheduler.getWallNanos() + ntpOffset.toNanos();
    }

    void resetMonotonicOrigin() {
        monotonicOriginNanos = scheduler.getRandom().nextLong(1, MAX_ORIGIN_NANOS) - scheduler.getNowNanos();
    }
}
