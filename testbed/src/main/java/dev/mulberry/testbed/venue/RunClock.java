package dev.mulberry.testbed.venue;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Measures time since the open on the monotonic clock.
 *
 * @param openNanos the value of {@link System#nanoTime} at the open
 */
public record RunClock(Instant openInstant, long openNanos) {

    public static RunClock openAt(Instant openInstant) {
        return new RunClock(
                openInstant,
                System.nanoTime() + Duration.between(Instant.now(), openInstant).toNanos());
    }

    public long getElapsedNanos() {
        return System.nanoTime() - openNanos;
    }

    public long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(getElapsedNanos());
    }

    public void sleepUntilMillis(long timeMillis) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(TimeUnit.MILLISECONDS.toNanos(timeMillis) - getElapsedNanos());
    }
}
