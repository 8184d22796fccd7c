package dev.mulberry.client;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.session.PostingSites;
import dev.mulberry.client.session.ReferenceClock;
import dev.mulberry.client.session.UnsentIds;
import dev.mulberry.protocol.Protocol;
import java.security.SecureRandom;
import java.time.Instant;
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
 * <p>Other processes of the account read the same clock. Each therefore uses the ids of one <em>slot</em>, which is a
 * residue modulo {@link #SLOT_COUNT}. It starts with the slot of its first logon, and moves to a free one when a report
 * shows an id in its slot that it did not generate.
 *
 * <p>An amend just below the id of an applied one is stale, and another process may have a faster clock. So ids also
 * stay above those in the account's reports.
 */
final class RequestIds implements IdSequence.SlotFilter {
    private static final int SLOT_COUNT = Protocol.REQUEST_ID_SLOT_COUNT;

    /** An id further ahead is not from a clock. Following it would leave the ids of a restarted process behind. */
    private static final long MAX_LEAD_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** A slot is free if no other process has used an id in it that is this close to the clock. */
    private static final long SLOT_TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Exceeds the usual delay of a report, also from another site. */
    private static final long RETENTION_MICROS = TimeUnit.SECONDS.toMicros(2);

    private static final Map<Integer, RequestIds> INSTANCES_BY_ACCOUNT_ID = new ConcurrentHashMap<>();

    private static final IdSequence PROCESS_SEQUENCE = new IdSequence();

    private final UnsentIds unsentIds = new UnsentIds();
    private final PostingSites postingSites = new PostingSites();
    private final IdSequence sequence;
    private final LongSupplier wallMicrosClock;
    private final RandomGenerator random;
    private final long[] highestForeignIdsBySlot = new long[SLOT_COUNT];
    private volatile ReferenceClock referenceClock = new ReferenceClock();
    private long highestFollowedId;
    private long highestForeignId;
    private int slot;

    /** The generated ids above {@link #highestEvictedId}, in ascending order. */
    private long[] recentIds = new long[16];

    private int recentIdCount;

    /** Most reports are about the latest id or about an evicted one, and need neither the lock nor the search. */
    private volatile long latestId;

    private volatile long highestEvictedId;

    /**
     * No lower id is from a running clock. It spares the reports of an application's own counter the lock and the
     * clock.
     */
    private volatile long minClockId;

    RequestIds(IdSequence sequence, LongSupplier wallMicrosClock, RandomGenerator random, int firstSlot) {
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
        return sequence.hasGenerated(requestId);
    }

    PostingSites getPostingSites() {
        return postingSites;
    }

    UnsentIds getUnsentIds() {
        return unsentIds;
    }

    /** Returns an id that is at least as high as all generated so far, and below all later ones. */
    long getBoundaryId() {
        return sequence.getBoundaryId(readClockMicros());
    }

    synchronized long generateId() {
        long nowMicros = readClockMicros();
        long requestId = sequence.generateId(nowMicros, highestFollowedId, this);
        if (recentIdCount == recentIds.length) {
            evictIdsBelow(nowMicros - RETENTION_MICROS);
        }
        recentIds[recentIdCount++] = requestId;
        latestId = requestId;
        unsentIds.addId(requestId);
        return requestId;
    }

    @Override
    public long findNextId(long previousId, long nowMicros, boolean usesFreeSlots) {
        long requestId = previousId + 1;
        long ownId = requestId + Math.floorMod(slot - requestId, SLOT_COUNT);
        if (!usesFreeSlots) {
            return ownId;
        }
        long minLiveId = nowMicros - SLOT_TIMEOUT_MICROS;
        while (requestId < ownId
                && highestForeignId >= minLiveId
                && highestForeignIdsBySlot[getSlot(requestId)] >= minLiveId) {
            requestId++;
        }
        return requestId;
    }

    void recordReportedId(long requestId) {
        if (requestId >= minClockId && requestId != latestId && requestId > highestEvictedId) {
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
            highestForeignId = Math.max(highestForeignId, requestId);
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
            evictedCount++;
        }
        if (evictedCount > 0) {
            highestEvictedId = recentIds[evictedCount - 1];
        }
        recentIdCount -= evictedCount;
        long[] keptIds = 2 * recentIdCount > recentIds.length ? new long[2 * recentIds.length] : recentIds;
        System.arraycopy(recentIds, evictedCount, keptIds, 0, recentIdCount);
        recentIds = keptIds;
    }

    private static int getSlot(long requestId) {
        return (int) (requestId % SLOT_COUNT);
    }

    private long readClockMicros() {
        return referenceClock.correctWallMicros(wallMicrosClock.getAsLong(), System.nanoTime());
    }

    private static long readWallMicros() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(now.getNano());
    }
}
