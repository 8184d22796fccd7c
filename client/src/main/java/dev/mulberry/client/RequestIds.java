package dev.mulberry.client;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.session.PostingSites;
import dev.mulberry.client.session.ReferenceClock;
import dev.mulberry.client.session.UnsentIds;
import dev.mulberry.protocol.Protocol;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Generates the request ids of one account in this process, from the wall clock in microseconds. A clock that is over
 * 500 ms from the venue's reference time is corrected. Thread-safe.
 *
 * <p>Other processes of the account read the same clock. Each therefore uses the ids of one <em>slot</em>, which is a residue modulo
 * {@link #SLOT_COUNT}. It starts with the slot of its first logon, and moves to a free one when a report shows an id in its slot
 * that it did not generate.
 *
 * <p>An amend just below the id of an applied one is stale, and another process may have a faster clock. So ids also stay above
 * those in the account's reports.
 */
final class RequestIds {
    private static final int SLOT_COUNT = Protocol.REQUEST_ID_SLOT_COUNT;

    /** An id further ahead is not from a clock. Following it would leave the ids of a restarted process behind. */
    private static final long MAX_LEAD_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** A process whose rate has taken its ids this far ahead of the clock uses the free slots too. */
    private static final long MAX_BURST_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** A slot is free if no other process has used an id in it that is this close to the clock. */
    private static final long SLOT_TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Exceeds the usual delay of a report, also from another site. */
    private static final long RETENTION_MICROS = TimeUnit.SECONDS.toMicros(2);

    private static final Map<Integer, RequestIds> INSTANCES_BY_ACCOUNT_ID = new ConcurrentHashMap<>();

    private static final Sequence PROCESS_SEQUENCE = new Sequence();

    /** The state that all accounts of a process share, so that its ids rise across them. Guarded by its own lock. */
    static final class Sequence {
        private final GeneratedIds generatedIds = new GeneratedIds();
        private long lastId;

        /** What {@link #lastId} would be without the ids of other processes, which may themselves follow this one's. */
        private long burstEndMicros;
    }

    private final UnsentIds unsentIds = new UnsentIds();
    private final PostingSites postingSites = new PostingSites();
    private final Sequence sequence;
    private final LongSupplier wallMicrosClock;
    private final RandomGenerator random;
    private final long[] highestForeignIdsBySlot = new long[SLOT_COUNT];
    private volatile ReferenceClock referenceClock = new ReferenceClock();
    private long highestFollowedId;
    private int slot;

    /** The generated ids above {@link #highestEvictedId}, in ascending order. */
    private long[] recentIds = new long[16];

    private int recentIdCount;
    private long highestEvictedId;

    /** No lower id is from a running clock. It spares the reports of an application's own counter the lock and the clock. */
    private volatile long minClockId;

    RequestIds(Sequence sequence, LongSupplier wallMicrosClock, RandomGenerator random, int firstSlot) {
        this.sequence = sequence;
        this.wallMicrosClock = wallMicrosClock;
        this.random = random;
        slot = firstSlot < SLOT_COUNT ? firstSlot : random.nextInt(SLOT_COUNT);
        minClockId = readClockMicros() - SLOT_TIMEOUT_MICROS;
    }

    static RequestIds getForAccount(LogonDetails logon) {
        return INSTANCES_BY_ACCOUNT_ID.computeIfAbsent(
                logon.accountId(),
                unused -> new RequestIds(
                        PROCESS_SEQUENCE,
                        RequestIds::readWallMicros,
                        new SplittableRandom(new SecureRandom().nextLong()),
                        logon.requestIdSlot()));
    }

    /** Corrects the wall clock by {@code newClock}. The estimate of a closed session is no longer kept current. */
    RequestIds followClock(ReferenceClock newClock) {
        if (!newClock.equals(referenceClock)) {
            referenceClock = newClock;
            minClockId = Math.min(minClockId, readClockMicros() - SLOT_TIMEOUT_MICROS);
        }
        return this;
    }

    /** Returns whether {@code requestId} is among the latest ids that this process has generated. */
    boolean hasGenerated(long requestId) {
        synchronized (sequence) {
            return sequence.generatedIds.containsId(requestId);
        }
    }

    PostingSites getPostingSites() {
        return postingSites;
    }

    UnsentIds getUnsentIds() {
        return unsentIds;
    }

    /** Returns an id that is at least as high as all generated so far, and below all later ones. */
    long getBoundaryId() {
        synchronized (sequence) {
            sequence.lastId = Math.max(sequence.lastId, readClockMicros());
            return sequence.lastId;
        }
    }

    synchronized long generateId() {
        long nowMicros = readClockMicros();
        long requestId = advanceSequence(nowMicros);
        if (recentIdCount == recentIds.length) {
            evictIdsBelow(nowMicros - RETENTION_MICROS);
        }
        recentIds[recentIdCount++] = requestId;
        unsentIds.addId(requestId);
        return requestId;
    }

    private long advanceSequence(long nowMicros) {
        synchronized (sequence) {
            boolean usesFreeSlots = sequence.burstEndMicros - nowMicros > MAX_BURST_MICROS;
            long previousId = Math.max(sequence.lastId, Math.max(nowMicros, highestFollowedId));
            long requestId = previousId + 1;
            while (getSlot(requestId) != slot
                    && !(usesFreeSlots
                            && highestForeignIdsBySlot[getSlot(requestId)] < nowMicros - SLOT_TIMEOUT_MICROS)) {
                requestId++;
            }
            sequence.burstEndMicros = Math.max(sequence.burstEndMicros, nowMicros) + requestId - previousId;
            sequence.lastId = requestId;
            sequence.generatedIds.addId(requestId);
            return requestId;
        }
    }

    void recordReportedId(long requestId) {
        if (requestId >= minClockId) {
            recordIfForeign(requestId);
        }
    }

    private synchronized void recordIfForeign(long requestId) {
        if (requestId <= highestEvictedId || Arrays.binarySearch(recentIds, 0, recentIdCount, requestId) >= 0) {
            return;
        }
        long leadMicros = requestId - readClockMicros();
        if (leadMicros < MAX_LEAD_MICROS) {
            highestFollowedId = Math.max(highestFollowedId, requestId);
        }
        if (leadMicros < SLOT_TIMEOUT_MICROS && requestId > highestForeignIdsBySlot[getSlot(requestId)]) {
            highestForeignIdsBySlot[getSlot(requestId)] = requestId;
            if (getSlot(requestId) == slot) {
                moveToLeastRecentlyUsedSlot();
            }
        }
    }

    /** Chooses among a random quarter of the slots, because the other process may move at the same time. */
    private void moveToLeastRecentlyUsedSlot() {
        int firstCandidate = random.nextInt(SLOT_COUNT);
        for (int offset = 0; offset < SLOT_COUNT / 4; offset++) {
            int candidate = (firstCandidate + offset) % SLOT_COUNT;
            if (highestForeignIdsBySlot[candidate] < highestForeignIdsBySlot[slot]) {
                slot = candidate;
            }
        }
    }

    private void evictIdsBelow(long minId) {
        int evictedCount = 0;
        while (evictedCount < recentIdCount && recentIds[evictedCount] < minId) {
            highestEvictedId = recentIds[evictedCount++];
        }
        recentIdCount -= evictedCount;
        recentIds = Arrays.copyOfRange(recentIds, evictedCount, evictedCount + 2 * recentIdCount + 16);
    }

    private static int getSlot(long requestId) {
        return (int) (requestId % SLOT_COUNT);
    }

    private long readClockMicros() {
        return referenceClock.correctWallMicros(wallMicrosClock.getAsLong(), System.nanoTime());
    }

    private static long readWallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
