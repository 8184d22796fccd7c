package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongLongConsumer;

/**
 * The columns of {@link CancelScopes} for the mass cancels of rules versions 4 and 5, which spare what is stamped over
 * 1 s after them.
 *
 * <p>The latest mass cancel of a scope may repeat one that this site has yet to import. What that copy would not cover
 * is behind a <em>provisional</em> watermark.
 */
public final class Rules5CancelScopes {
    /** Two clocks that may stamp differ by no more, so an event that is stamped later than this was accepted later. */
    public static final long MAX_CLOCK_DIFFERENCE_NANOS = 1000 * ShardClock.NANOS_PER_MILLI;

    /** The first slots hold the latest mass cancels. Only the one in slot 0 can be provisional. */
    private static final int RECENT_SLOT_COUNT = 8;

    /**
     * Each further slot merges the older mass cancels that one set of sites has logged. One that all have logged needs
     * none.
     */
    private static final int SLOT_COUNT = RECENT_SLOT_COUNT + (1 << MAX_SITE_COUNT) - 2;

    private static final int NOT_RECENT = -1;

    /** The number of long columns for the slots' request ids. They are apart from the others. */
    public static final int ID_COLUMN_COUNT = SLOT_COUNT;

    private static final RowLayout LAYOUT = new RowLayout();

    /** By slot: the highest timestamp that it covers. */
    private static final int SLOT_LIMITS = LAYOUT.addLongs(SLOT_COUNT);

    /** By site, then by slot: the index of the site's copy, or 0. A client that moves leaves several copies. */
    private static final int COPY_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT * SLOT_COUNT);

    /** Above this timestamp, the latest mass cancel covers only provisionally. 0 if all its watermarks are final. */
    private static final int FINAL_LIMIT = LAYOUT.addLong();

    /** The lowest limit among the copies of the latest mass cancel. */
    private static final int EARLIEST_LIMIT = LAYOUT.addLong();

    private static final int PROVISIONAL_WATERMARKS = LAYOUT.addLongs(MAX_SITE_COUNT);

    /** 1 or {@link #POSTPONED} while {@link HeldPostings} refers to the scope. */
    private static final int QUEUED = LAYOUT.addLong();

    /** Since the scope was queued it has had another mass cancel, whose decision comes later. */
    private static final int POSTPONED = 2;

    /** The latest mass cancel that this site logged for another site, and not for a client. */
    private static final int EARLY_COPY_ID = LAYOUT.addLong();

    private static final int MERGED_COLUMNS = LAYOUT.addLongs(MergedMassCancels.SCOPE_COLUMN_COUNT);
    private static final int UNLOGGED_COLUMNS = LAYOUT.addLongs(UnloggedMassCancels.SCOPE_COLUMN_COUNT);

    public static final int COLUMN_COUNT = LAYOUT.getWidth();

    private final CancelScopes scopes;
    private final Table table;
    private final int slotIdColumns;

    /** The scope's column at which {@link #LAYOUT} starts. */
    private final int firstColumn;

    private final OriginLogs logs;
    private final Membership membership;
    private final int localSite;
    private final MergedMassCancels merged;
    private final UnloggedMassCancels unlogged;

    /** The highest of all {@link #SLOT_LIMITS}. */
    private final Scalar highestLimit;

    public Rules5CancelScopes(
            StateStore store,
            CancelScopes scopes,
            int slotIdColumns,
            int firstColumn,
            OriginLogs logs,
            Membership membership,
            EngineSettings settings) {
        this.scopes = scopes;
        table = scopes.getTable();
        this.slotIdColumns = slotIdColumns;
        this.firstColumn = firstColumn;
        this.logs = logs;
        this.membership = membership;
        localSite = settings.site();
        merged = new MergedMassCancels(
                store, scopes, firstColumn + MERGED_COLUMNS, logs, membership, settings.maxLiveRows());
        unlogged = new UnloggedMassCancels(table, firstColumn + UNLOGGED_COLUMNS, membership);
        highestLimit = store.createScalar("cancelScopes.highestLimit");
    }

    boolean hasRecentId(int scope, long requestId) {
        return findRecent(scope, requestId) != NOT_RECENT;
    }

    /** Returns whether {@code requestId} is a merged mass cancel of which another site's copy may still be imported. */
    boolean hasMergedId(int scope, long requestId) {
        return scope != NO_ROW && merged.containsId(scope, requestId);
    }

    /**
     * Returns whether only other sites have accepted the recent mass cancel {@code requestId}, and it was accepted
     * after {@code timestamp}.
     */
    boolean isRemoteAndAcceptedAfter(int scope, long requestId, long timestamp) {
        int slot = findRecent(scope, requestId);
        return slot != NOT_RECENT
                && (table.get(scope, getCopyColumns(localSite) + slot) == 0
                        || table.get(scope, firstColumn + EARLY_COPY_ID) == requestId)
                && table.get(scope, firstColumn + SLOT_LIMITS + slot) > timestamp + MAX_CLOCK_DIFFERENCE_NANOS;
    }

    /**
     * Counts the recent mass cancels that only this site has logged, and that were accepted within 1 s of
     * {@code timestamp}.
     */
    int countLocalCopiesNear(int scope, long timestamp) {
        int copyCount = 0;
        for (int slot = 0; scope != NO_ROW && slot < RECENT_SLOT_COUNT; slot++) {
            long acceptanceTimestamp = table.get(scope, firstColumn + SLOT_LIMITS + slot) - MAX_CLOCK_DIFFERENCE_NANOS;
            if (getOrigins(scope, slot) == Sites.toSet(localSite)
                    && Math.abs(acceptanceTimestamp - timestamp) <= MAX_CLOCK_DIFFERENCE_NANOS) {
                copyCount++;
            }
        }
        return copyCount;
    }

    /** Returns whether the latest early copy is recent, and was accepted at most 1 s before {@code timestamp}. */
    boolean hasEarlyCopyNearOrAfter(int scope, long timestamp) {
        int slot = findRecent(scope, table.get(scope, firstColumn + EARLY_COPY_ID));
        return slot != NOT_RECENT && table.get(scope, firstColumn + SLOT_LIMITS + slot) >= timestamp;
    }

    /**
     * Covers each log, as far as it is imported, for a mass cancel that this site has neither logged nor imported.
     *
     * @param localLimit replaces {@code limit} in this site's log
     * @param minTimestamp the earliest timestamp of another copy that this site may lack
     */
    void coverBeforeImport(int scope, long requestId, long limit, long localLimit, long minTimestamp) {
        long finalLimit = Long.MAX_VALUE;
        boolean isRepeat = requestId == unlogged.getRequestId(scope);
        if (isRepeat || limit > unlogged.getLimit(scope)) {
            if (!isRepeat) {
                finalizeUnloggedWatermarks(scope);
                postponeDecision(scope);
            }
            unlogged.setMassCancel(scope, requestId, limit);
            finalLimit = minTimestamp + MAX_CLOCK_DIFFERENCE_NANOS;
        }
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long timestamp = Math.min(site == localSite ? localLimit : limit, logs.getLastTimestamp(site));
            if (timestamp > finalLimit) {
                unlogged.raiseWatermark(scope, site, timestamp);
            }
            // Only whether the origin is local matters.
            raiseWatermark(scope, site, Math.min(timestamp, finalLimit), Sites.getFirstPeer(localSite), requestId);
        }
    }

    private void finalizeUnloggedWatermarks(int scope) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            raiseWatermark(
                    scope,
                    site,
                    unlogged.getWatermark(scope, site) - 1,
                    Sites.getFirstPeer(localSite),
                    unlogged.getRequestId(scope));
        }
    }

    void markEarlyCopy(int scope, long requestId) {
        table.set(scope, firstColumn + EARLY_COPY_ID, requestId);
    }

    /**
     * Passes to {@code consumer} the id and acceptance timestamp of each recent mass cancel that {@code site} has not
     * acknowledged.
     */
    public void visitUnacknowledged(int scope, int site, LongLongConsumer consumer) {
        for (int slot = RECENT_SLOT_COUNT - 1; slot >= 0; slot--) {
            if (table.get(scope, slotIdColumns + slot) != 0 && !hasImportedCopy(scope, site, slot)) {
                consumer.accept(
                        table.get(scope, slotIdColumns + slot),
                        table.get(scope, firstColumn + SLOT_LIMITS + slot) - MAX_CLOCK_DIFFERENCE_NANOS);
            }
        }
    }

    /** Applies the mass cancel that is the last event of {@code origin}. */
    public void addMassCancel(int scope, int origin, long requestId, long ageMillis) {
        insertMassCancel(scope, origin, requestId, computeLimit(origin, ageMillis), 0, RECENT_SLOT_COUNT - 1);
        coverKnownEvents(scope, origin, 0);
    }

    private void insertMassCancel(int scope, int origin, long requestId, long limit, int slot, int evictedSlot) {
        mergeRecent(scope, evictedSlot);
        insertCell(scope, slotIdColumns + slot, evictedSlot - slot, requestId);
        insertCell(scope, firstColumn + SLOT_LIMITS + slot, evictedSlot - slot, limit);
        highestLimit.set(Math.max(highestLimit.get(), limit));
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            insertCell(
                    scope,
                    getCopyColumns(site) + slot,
                    evictedSlot - slot,
                    site == origin ? logs.getLastIndex(origin) : 0);
        }
    }

    private void coverKnownEvents(int scope, int origin, int slot) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long throughTimestamp =
                    Math.min(table.get(scope, firstColumn + SLOT_LIMITS + slot), logs.getLastTimestamp(site));
            raiseWatermark(scope, site, throughTimestamp, origin, table.get(scope, slotIdColumns + slot));
        }
    }

    /**
     * Like {@link #addMassCancel}, for one that may repeat a copy which this site lacks.
     *
     * @param minTimestamp the earliest timestamp of such a copy
     */
    void addPossibleRepeat(int scope, int origin, long requestId, long ageMillis, long minTimestamp) {
        long limit = computeLimit(origin, ageMillis);
        unlogged.recordApplication(scope, requestId);
        postponeDecision(scope);
        // One with a lower limit does not cover the held postings, so their decision stays open.
        int slot =
                table.get(scope, firstColumn + FINAL_LIMIT) != 0 && limit < table.get(scope, firstColumn + SLOT_LIMITS)
                        ? 1
                        : 0;
        if (slot == 0) {
            // A sweep may be unfinished, so this must lower no watermark.
            finalizeWatermarks(scope, Long.MAX_VALUE);
            table.set(scope, firstColumn + FINAL_LIMIT, minTimestamp + MAX_CLOCK_DIFFERENCE_NANOS);
            table.set(scope, firstColumn + EARLIEST_LIMIT, Long.MAX_VALUE);
        }
        int evictedSlot = findEarliestRecent(scope, slot);
        trackMerge(scope, evictedSlot);
        insertMassCancel(scope, origin, requestId, limit, slot, evictedSlot);
        coverKnownEvents(scope, origin, slot);
    }

    /** Covers this site's log through {@code timestamp}, for the mass cancel {@code requestId} of {@code origin}. */
    void coverLocalEvents(int scope, int origin, long requestId, long timestamp) {
        raiseWatermark(scope, localSite, Math.min(timestamp, logs.getLastTimestamp(localSite)), origin, requestId);
    }

    /** Like {@link #addCopy}, but covers nothing more, because a mass cancel dates from its earliest copy. */
    void addRepeat(int scope, int origin, long requestId, long limit) {
        recordCopy(scope, origin, requestId);
        merged.recordCopy(scope, origin, requestId);
        if (isProvisional(scope, requestId)) {
            table.set(
                    scope,
                    firstColumn + EARLIEST_LIMIT,
                    Math.min(table.get(scope, firstColumn + EARLIEST_LIMIT), limit));
        }
    }

    /**
     * Records that the last event of {@code origin} is a copy of a later rules version, which spares no held posting.
     */
    void recordNewerCopy(int scope, int origin, long requestId) {
        addRepeat(scope, origin, requestId, /* limit= */ Long.MAX_VALUE);
        unlogged.recordApplication(scope, requestId);
    }

    /**
     * Applies the last event of {@code origin}, with which that site learnt of a mass cancel that this site already
     * knows.
     */
    public void addCopy(int scope, int origin, long requestId, long ageMillis) {
        raiseWatermark(
                scope,
                origin,
                Math.min(computeLimit(origin, ageMillis), logs.getLastTimestamp(origin)),
                origin,
                requestId);
        recordCopy(scope, origin, requestId);
    }

    private void recordCopy(int scope, int origin, long requestId) {
        int slot = findRecent(scope, requestId);
        if (slot != NOT_RECENT) {
            table.set(scope, getCopyColumns(origin) + slot, logs.getLastIndex(origin));
        }
    }

    /** Returns false if no mass cancel of any scope covers a posting with {@code timestamp}. */
    public boolean mayCoverTimestamp(long timestamp) {
        return timestamp <= highestLimit.get();
    }

    /** Raises the watermark of {@code site} if a mass cancel covers its last event, and returns whether one does. */
    public boolean coverLastEvent(int scope, int site) {
        boolean hasAppliedMerged = scope != NO_ROW && merged.checkAppliedAll(scope, site);
        return coverBySlots(scope, site, hasAppliedMerged ? RECENT_SLOT_COUNT : SLOT_COUNT);
    }

    /** Likewise for the recent mass cancels alone, whose ids are exact. */
    boolean coverLastEventByRecent(int scope, int site) {
        return coverBySlots(scope, site, RECENT_SLOT_COUNT);
    }

    private boolean coverBySlots(int scope, int site, int slotCount) {
        long timestamp = logs.getLastTimestamp(site);
        boolean covered = false;
        for (int slot = slotCount - 1; scope != NO_ROW && slot >= 0; slot--) {
            if (timestamp <= table.get(scope, firstColumn + SLOT_LIMITS + slot)
                    && !hasImportedCopy(scope, site, slot)) {
                raiseWatermark(scope, site, timestamp, findOrigin(scope, slot), table.get(scope, slotIdColumns + slot));
                covered = true;
            }
        }
        return covered;
    }

    /** Returns the id of the mass cancel that set {@link #getProvisionalWatermark}. */
    public long getProvisionalId(int scope, int site) {
        return unlogged.getWatermark(scope, site) > table.get(scope, firstColumn + PROVISIONAL_WATERMARKS + site)
                ? unlogged.getRequestId(scope)
                : table.get(scope, slotIdColumns);
    }

    public long getProvisionalWatermark(int scope, int site) {
        return Math.max(
                table.get(scope, firstColumn + PROVISIONAL_WATERMARKS + site), unlogged.getWatermark(scope, site));
    }

    public boolean coversProvisionally(int scope, int site, long timestamp, boolean onlyIfAcceptedHere) {
        return (!onlyIfAcceptedHere && timestamp < unlogged.getWatermark(scope, site))
                || (timestamp < table.get(scope, firstColumn + PROVISIONAL_WATERMARKS + site)
                        && (!onlyIfAcceptedHere || findOrigin(scope, 0) == localSite));
    }

    /** Returns whether no copy that would lower a provisional watermark can still be imported. */
    boolean isDecidable(int scope) {
        boolean hasProvisionalWatermark = false;
        boolean isAcknowledged = true;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            hasProvisionalWatermark |= table.get(scope, firstColumn + PROVISIONAL_WATERMARKS + site) != 0;
            isAcknowledged &= !isLoggingPeer(site) || hasImportedCopy(scope, site, 0);
        }
        return (isAcknowledged || !hasProvisionalWatermark) && !unlogged.awaitsImport(scope);
    }

    /** Makes the provisional watermarks final, as far as the earliest copy reaches. */
    void finalizeWatermarks(int scope) {
        finalizeWatermarks(scope, table.get(scope, firstColumn + EARLIEST_LIMIT));
        if (!unlogged.isApplied(scope)) {
            finalizeUnloggedWatermarks(scope);
        }
        unlogged.clearScope(scope);
    }

    private void finalizeWatermarks(int scope, long limit) {
        if (table.get(scope, firstColumn + FINAL_LIMIT) == 0) {
            return;
        }
        table.set(scope, firstColumn + FINAL_LIMIT, 0);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long throughTimestamp = Math.min(limit, table.get(scope, firstColumn + PROVISIONAL_WATERMARKS + site) - 1);
            raiseWatermark(scope, site, throughTimestamp, findOrigin(scope, 0), table.get(scope, slotIdColumns));
            table.set(scope, firstColumn + PROVISIONAL_WATERMARKS + site, 0);
        }
    }

    boolean isQueued(int scope) {
        return table.get(scope, firstColumn + QUEUED) != 0;
    }

    boolean isPostponed(int scope) {
        return table.get(scope, firstColumn + QUEUED) == POSTPONED;
    }

    private void postponeDecision(int scope) {
        if (isQueued(scope)) {
            table.set(scope, firstColumn + QUEUED, POSTPONED);
        }
    }

    void setQueued(int scope, boolean queued) {
        table.set(scope, firstColumn + QUEUED, queued ? 1 : 0);
    }

    /** Returns whether a posting that {@code scope} covers is held, or may yet be imported. */
    public boolean awaitsAcknowledgement(int scope) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (isLoggingPeer(site) && !hasImportedAll(scope, site)) {
                return true;
            }
        }
        return isQueued(scope);
    }

    private boolean isLoggingPeer(int site) {
        return site != localSite && Sites.contains(membership.getLoggingSites(), site);
    }

    private boolean isProvisional(int scope, long requestId) {
        return table.get(scope, firstColumn + FINAL_LIMIT) != 0 && requestId == table.get(scope, slotIdColumns);
    }

    /**
     * Returns the highest timestamp that a mass cancel covers, if it is {@code ageMillis} older than the last event of
     * {@code origin}.
     */
    long computeLimit(int origin, long ageMillis) {
        return logs.getLastTimestamp(origin) - TimeUnit.MILLISECONDS.toNanos(ageMillis) + MAX_CLOCK_DIFFERENCE_NANOS;
    }

    private boolean hasImportedAll(int scope, int site) {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            if (table.get(scope, slotIdColumns + slot) != 0 && !hasImportedCopy(scope, site, slot)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasImportedCopy(int scope, int site, int slot) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            long copyIndex = table.get(scope, getCopyColumns(origin) + slot);
            if (copyIndex > 0 && logs.getImportedIndex(site, origin) >= copyIndex) {
                return true;
            }
        }
        return false;
    }

    private int findRecent(int scope, long requestId) {
        for (int slot = 0; scope != NO_ROW && slot < RECENT_SLOT_COUNT; slot++) {
            if (table.get(scope, slotIdColumns + slot) == requestId) {
                return slot;
            }
        }
        return NOT_RECENT;
    }

    /** Returns a site that logged a copy: this one, if it did. */
    private int findOrigin(int scope, int slot) {
        int origin = localSite;
        while (table.get(scope, getCopyColumns(origin) + slot) == 0) {
            origin = (origin + 1) % MAX_SITE_COUNT;
        }
        return origin;
    }

    /** A site with a backlog can apply a mass cancel before it imports any number of older ones. */
    private int findEarliestRecent(int scope, int firstSlot) {
        int earliest = firstSlot;
        for (int slot = firstSlot + 1; slot < RECENT_SLOT_COUNT; slot++) {
            earliest = table.get(scope, firstColumn + SLOT_LIMITS + slot)
                            <= table.get(scope, firstColumn + SLOT_LIMITS + earliest)
                    ? slot
                    : earliest;
        }
        return earliest;
    }

    private void trackMerge(int scope, int evictedSlot) {
        if (table.get(scope, slotIdColumns + evictedSlot) == 0) {
            return;
        }
        long limit = table.get(scope, firstColumn + SLOT_LIMITS + evictedSlot);
        long mergedLimit = 0;
        for (int slot = RECENT_SLOT_COUNT; slot < SLOT_COUNT; slot++) {
            mergedLimit = Math.max(mergedLimit, table.get(scope, firstColumn + SLOT_LIMITS + slot));
        }
        long[] copyIndexes = new long[MAX_SITE_COUNT];
        Arrays.setAll(copyIndexes, site -> table.get(scope, getCopyColumns(site) + evictedSlot));
        merged.addMassCancel(scope, table.get(scope, slotIdColumns + evictedSlot), limit, copyIndexes, mergedLimit);
    }

    private int getOrigins(int scope, int slot) {
        int origins = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            origins |= table.get(scope, getCopyColumns(site) + slot) > 0 ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        return origins;
    }

    private void mergeRecent(int scope, int oldest) {
        int origins = getOrigins(scope, oldest);
        int slot = RECENT_SLOT_COUNT - 1 + origins;
        if (origins != Sites.EMPTY_SET && slot < SLOT_COUNT) {
            table.set(scope, slotIdColumns + slot, table.get(scope, slotIdColumns + oldest));
            raiseCell(scope, firstColumn + SLOT_LIMITS + slot, table.get(scope, firstColumn + SLOT_LIMITS + oldest));
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                raiseCell(scope, getCopyColumns(site) + slot, table.get(scope, getCopyColumns(site) + oldest));
            }
        }
    }

    private void insertCell(int scope, int targetColumn, int shiftedCellCount, long value) {
        for (int column = targetColumn + shiftedCellCount; column > targetColumn; column--) {
            table.set(scope, column, table.get(scope, column - 1));
        }
        table.set(scope, targetColumn, value);
    }

    private void raiseCell(int scope, int column, long value) {
        table.set(scope, column, Math.max(table.get(scope, column), value));
    }

    private int getCopyColumns(int site) {
        return firstColumn + COPY_INDEXES + site * SLOT_COUNT;
    }

    private void raiseWatermark(int scope, int site, long throughTimestamp, int origin, long requestId) {
        long watermark = throughTimestamp + 1;
        if (isProvisional(scope, requestId) && throughTimestamp > table.get(scope, firstColumn + FINAL_LIMIT)) {
            raiseCell(scope, firstColumn + PROVISIONAL_WATERMARKS + site, watermark);
            watermark = table.get(scope, firstColumn + FINAL_LIMIT) + 1;
        }
        scopes.raiseWatermark(scope, site, watermark - 1, origin == localSite, requestId);
    }
}
