package dev.mulberry.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Generates a session's request ids from the wall clock in microseconds. An amend just below the id of an applied one is stale,
 * and another process of the account may have a faster clock. So the clock gets an offset that keeps it ahead of the ids in
 * the account's reports. Thread-safe.
 */
final class RequestIds {
    /** An id further ahead is not from a clock. Following it would leave the ids of a restarted process behind. */
    private static final long MAX_LEAD_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** Keeps two processes that follow the same report from drawing the same id. */
    private static final long MAX_JITTER_MICROS = 100;

    /** Shared, so that two sessions of one account in this process never draw the same id. */
    private static final AtomicLong LAST_ID = new AtomicLong();

    private volatile long offsetMicros;

    long generateId() {
        return LAST_ID.accumulateAndGet(readClockMicros() + offsetMicros, (last, now) -> Math.max(last + 1, now));
    }

    /** Only the session's event loop calls it. */
    void recordReportedId(long requestId) {
        // These two tests spare nearly every report the precise clock, which allocates.
        if (requestId > LAST_ID.get() && requestId >= TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis())) {
            long leadMicros = requestId - readClockMicros();
            if (leadMicros >= offsetMicros && leadMicros < MAX_LEAD_MICROS) {
                offsetMicros = leadMicros + ThreadLocalRandom.current().nextLong(1, MAX_JITTER_MICROS);
            }
        }
    }

    private static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
