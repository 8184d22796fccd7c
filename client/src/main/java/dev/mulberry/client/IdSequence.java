package dev.mulberry.client;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/**
 * The state that all accounts of a process share, so that its request ids rise across them. It takes no common lock,
 * because a thread that lost its CPU while holding one would stop every event loop. Thread-safe.
 */
final class IdSequence {
    /** Selects the ids that one account may use. */
    interface SlotFilter {
        /** Returns the lowest usable id above {@code previousId}. */
        long findNextId(long previousId, long nowMicros, boolean usesFreeSlots);
    }

    /** A process whose rate has taken its ids this far ahead of the clock uses the free slots too. */
    private static final long MAX_BURST_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    private static final int STRIPE_COUNT = 16;

    // The two values lie in the middle of an array, so that they share a cache line with nothing else.
    private static final int LAST_ID = 8;

    /** What the last id would be without the ids of other processes, which may themselves follow this one's. */
    private static final int BURST_END_MICROS = 9;

    private final AtomicLongArray values = new AtomicLongArray(2 * BURST_END_MICROS);

    /** A thread always uses the same stripe, and holds its lock. */
    private final List<GeneratedIds> stripes =
            Stream.generate(GeneratedIds::new).limit(STRIPE_COUNT).toList();

    /** Returns an id above all earlier ones, {@code nowMicros} and {@code followedId}. */
    long generateId(long nowMicros, long followedId, SlotFilter slots) {
        GeneratedIds stripe = stripes.get((int) (Thread.currentThread().getId() % STRIPE_COUNT));
        synchronized (stripe) {
            while (true) {
                long lastId = values.get(LAST_ID);
                long previousId = Math.max(lastId, Math.max(nowMicros, followedId));
                boolean usesFreeSlots = values.get(BURST_END_MICROS) - nowMicros > MAX_BURST_MICROS;
                long requestId = slots.findNextId(previousId, nowMicros, usesFreeSlots);
                if (values.compareAndSet(LAST_ID, lastId, requestId)) {
                    extendBurst(nowMicros, requestId - previousId);
                    stripe.addId(requestId);
                    return requestId;
                }
            }
        }
    }

    /** Returns an id that is at least {@code nowMicros} and all generated so far, and below all later ones. */
    long getBoundaryId(long nowMicros) {
        return values.accumulateAndGet(LAST_ID, nowMicros, Math::max);
    }

    /** Returns whether {@code requestId} is among the latest ids. */
    boolean hasGenerated(long requestId) {
        return stripes.stream().anyMatch(stripe -> {
            synchronized (stripe) {
                return stripe.containsId(requestId);
            }
        });
    }

    /** A lambda for {@code updateAndGet} would be allocated for each id. */
    private void extendBurst(long nowMicros, long stepMicros) {
        long endMicros;
        do {
            endMicros = values.get(BURST_END_MICROS);
        } while (!values.compareAndSet(BURST_END_MICROS, endMicros, Math.max(endMicros, nowMicros) + stepMicros));
    }
}
