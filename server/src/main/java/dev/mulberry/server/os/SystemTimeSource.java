package dev.mulberry.server.os;

import dev.mulberry.clock.TimeSource;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The operating system's clocks. */
public final class SystemTimeSource implements TimeSource {
    /** Starts monotonic time at one hour, so that a time field that is still 0 reads as long ago. */
    public static final long ORIGIN_NANOS = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

    @Override
    public long getWallNanos() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    @Override
    public long getRawMonotonicNanos() {
        return RawClock.readNanos();
    }
}
