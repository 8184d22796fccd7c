package dev.mulberry.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Generates a session's request ids: the wall clock in microseconds, raised above the ids in the account's reports. A cancel,
 * mass cancel or amend acts only on lower ids, and another process of the account may have a faster clock. Thread-safe.
 */
final class RequestIds {
    /** An id further ahead is not from a clock. Following it would leave the ids of a restarted process behind. */
    private static final long MAX_LEAD_MILLIS = 5_000;

    /** Shared, so that two sessions of one account in this process never draw the same id. */
    private static final AtomicLong LAST_ID = new AtomicLong();

    private final AtomicLong maxReportedId = new AtomicLong();

    long generateId() {
        long minId = Math.max(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), maxReportedId.get() + 1);
        return LAST_ID.accumulateAndGet(minId, (last, min) -> Math.max(last + 1, min));
    }

    /** Only the session's event loop calls it. */
    void recordReportedId(long requestId) {
        if (requestId > maxReportedId.getPlain()
                && requestId < TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + MAX_LEAD_MILLIS)) {
            maxReportedId.setRelease(requestId);
        }
    }
}
