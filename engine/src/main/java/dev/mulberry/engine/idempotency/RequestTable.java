package dev.mulberry.engine.idempotency;

import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import dev.mulberry.protocol.Protocol;
import java.util.concurrent.TimeUnit;

/**
 * Makes requests idempotent at this site. A request is named by (account, instrument, request id).
 *
 * <p>Ids usually rise, so a request above the account's highest id is new without a search. An unknown id among the
 * account's {@link EvictedIds} is never run, because it may have been. Rules versions 1 to 3 instead keep one floor per
 * account, and version 3 keeps its mass cancels in this table.
 */
public final class RequestTable {
    /** What this site knows of a request. */
    public enum Status {
        NEW,
        /** It ran with the same arguments. */
        DUPLICATE,
        /** Its id was used with other arguments. */
        ID_REUSED,
        /** It has not run, and a cancel for it came first. */
        CANCELLED,
        /** It is older than the table. */
        EVICTED
    }

    public static final int IDLE_EVICTION_RULES_VERSION = 4;

    /**
     * Under earlier rules, a replacement site answers a request again that its predecessor rejected, or that was
     * cancelled since.
     */
    public static final int PREDECESSOR_ANSWER_RULES_VERSION = 5;

    /** Under earlier rules, an evicted id stands for all lower ids of its account. */
    private static final int ID_RANGE_RULES_VERSION = 4;

    /** Rules version 4 ignores the lower half of a floor of at least {@link #MIN_CLOCK_ID}. */
    private static final int WHOLE_FLOOR_RULES_VERSION = 5;

    /** From this version, an entry's tag extends the fingerprint of its arguments from 20 to 46 bits. */
    private static final int TAG_RULES_VERSION = 7;

    /** An idle table keeps up to this many expired entries beyond its minimum. */
    private static final int IDLE_SURPLUS_COUNT = 4096;

    /**
     * In units of entry time. A new request evicts entries one unit after they expire, so a busy shard needs no timer.
     */
    private static final int IDLE_EVICTION_DELAY = 3;

    /** A second's entries expire together, on all shards. This spreads their eviction over half of the next second. */
    private static final int EVICTIONS_PER_APPEND = 2;

    private static final int HIGHEST_ID = 0;
    private static final int HIGHEST_EVICTED_ID = 1;
    private static final int EVICTED_RANGE = 2;
    private static final int ACCOUNT_WIDTH = 4;

    /** A value is the index of the request's first event above a fingerprint of its arguments. */
    private static final int FINGERPRINT_BITS = 20;

    private static final long FINGERPRINT_MASK = (1L << FINGERPRINT_BITS) - 1;
    private static final long TOMBSTONE = 0;

    /**
     * A tombstone that has yet to be sent to the other sites. No request has this value, because event indexes start at
     * 1.
     */
    private static final long UNSENT_TOMBSTONE = 1;

    /** An evicted request for which a withdrawal has been sent to the other sites. */
    private static final long EVICTED_AND_WITHDRAWN = 2;

    /**
     * In place of a request id, marks an entry whose value is the id of the latest mass cancel of its account and
     * instrument.
     */
    private static final long MASS_CANCEL_KEY = 0;

    /** Likewise marks the entry that locates that mass cancel's event, as {@code index * MAX_SITE_COUNT + origin}. */
    private static final long MASS_CANCEL_EVENT_KEY = -1;

    /** Bounds one step. A full table drops an unacknowledged mass cancel only after this many such entries in a row. */
    private static final int MAX_RENEWALS_PER_APPEND = 4096;

    /** 1,000 s for ids in microseconds. */
    private static final long MAX_MASS_CANCEL_LEAD = 1_000_000_000;

    /** Entry times are shard time in units of about 1 s. */
    private static final int TIME_SHIFT = 30;

    /** The table is written for every request and searched rarely. */
    private static final int ENTRIES_PER_BUCKET = 64;

    /** Ids that count milliseconds or less since 1970 are above this. */
    private static final long MIN_CLOCK_ID = 1L << 40;

    private final RecentTable entries;
    private final EvictedIds evictedIds;
    private final RemoteRequestIds remoteIds;
    private final Table accounts;
    private final RowMeter meter;

    /**
     * Of all accounts. It spares two long searches for each imported posting of a dealer who also trades at this site.
     */
    private long highestMassCancelId;

    /**
     * The time of the last event before {@link #WHOLE_FLOOR_RULES_VERSION}, and so after all that floors stand for. 0
     * until then.
     */
    private long upgradeMicros;

    private final ShardClock clock;
    private final OriginLogs logs;
    private final Membership membership;
    private final Controls controls;
    private final EngineSettings settings;

    public RequestTable(
            StateStore store,
            ShardClock clock,
            OriginLogs logs,
            Membership membership,
            Controls controls,
            EngineSettings settings) {
        entries = new RecentTable(store, "requestTable.entries", settings.maxRetainedRequests(), ENTRIES_PER_BUCKET);
        accounts = store.createTable("requestTable.accounts", ACCOUNT_WIDTH);
        store.addScalar(
                "requestTable.highestMassCancelId", () -> highestMassCancelId, value -> highestMassCancelId = value);
        store.addScalar("requestTable.upgradeMicros", () -> upgradeMicros, value -> upgradeMicros = value);
        evictedIds = new EvictedIds(store, "evictedIds", accounts, EVICTED_RANGE, clock, controls);
        store.addMergedTable("evictedIds.singleRanges", accounts, EVICTED_RANGE, 2);
        remoteIds = new RemoteRequestIds(store, clock, logs, controls, settings.site(), settings.siteCount());
        meter = store.getRowMeter();
        store.addRestoreListener(this::countRestoredEntries);
        this.controls = controls;
        this.clock = clock;
        this.logs = logs;
        this.membership = membership;
        this.settings = settings;
    }

    /** Call before the first command of each entry. */
    public void beginEntry() {
        remoteIds.beginEntry();
        if (upgradeMicros == 0 && controls.getRulesVersion() >= WHOLE_FLOOR_RULES_VERSION) {
            upgradeMicros = Math.max(1, TimeUnit.NANOSECONDS.toMicros(clock.getLastTimestamp()));
        }
    }

    public RemoteRequestIds getRemoteIds() {
        return remoteIds;
    }

    /** Empties this table, which is that of {@code donorSite}, into the remote ids of that site. */
    public void convertToRemoteIds(int donorSite) {
        while (entries.getCount() > 0) {
            evictOldest(/* mayRenew= */ false);
        }
        for (int accountId = 0; accountId < accounts.getRowLimit(); accountId++) {
            if (evictedIds.getHighestId(accountId) != 0) {
                remoteIds.includeAccount(accountId);
                remoteIds.getIds(donorSite).addAll(accountId, evictedIds);
            }
        }
    }

    /** Marks as evicted the ids that an adopted snapshot has for this site. */
    public void evictPredecessorIds() {
        EvictedIds predecessorIds = remoteIds.getIds(settings.site());
        for (int accountId = 0; accountId < remoteIds.getAccountCount(); accountId++) {
            long highestId = predecessorIds.getHighestId(accountId);
            if (highestId != 0) {
                raiseHighestId(accountId, highestId);
                evictedIds.addAll(accountId, predecessorIds);
            }
        }
    }

    /**
     * Returns whether this site has, or may have, logged a request with this name. No further copy of it can then run.
     */
    public boolean mayHaveRun(int accountId, long requestId, int instrumentId) {
        Status status = getStatus(accountId, requestId, instrumentId, 0);
        return status != Status.NEW && status != Status.CANCELLED;
    }

    /** Returns an id above which {@link #mayHaveRun} is false for the account. */
    public long getHighestId(int accountId) {
        return Math.max(accounts.get(accountId, HIGHEST_ID), accounts.get(accountId, HIGHEST_EVICTED_ID));
    }

    public Status getStatus(int accountId, long requestId, int instrumentId, long argumentHash) {
        long value = findValue(accountId, requestId, instrumentId);
        if (value == RecentTable.ABSENT) {
            return mayBeEvicted(accountId, requestId) ? Status.EVICTED : Status.NEW;
        }
        if (value == EVICTED_AND_WITHDRAWN) {
            return Status.EVICTED;
        }
        if (value == TOMBSTONE || value == UNSENT_TOMBSTONE) {
            return mayHaveRunAtPredecessor(accountId, requestId) ? Status.EVICTED : Status.CANCELLED;
        }
        boolean hasOtherArguments = ((value ^ argumentHash) & FINGERPRINT_MASK) != 0
                || entries.hasOtherTag(RequestRows.packIds(accountId, instrumentId), requestId, argumentHash);
        return hasOtherArguments ? Status.ID_REUSED : Status.DUPLICATE;
    }

    /**
     * Returns the shard time from which {@link #evictExpired} frees the memory of a burst that no request has followed.
     */
    public long getIdleEvictionNanos() {
        long dueNanos = ((entries.getOldestTime() + (long) IDLE_EVICTION_DELAY) << TIME_SHIFT)
                + settings.requestRetentionNanos();
        // No branch: the first surplus arises after the open, and would deoptimize the compiled callers.
        int surplusCount = entries.getCount() - settings.minRetainedRequests() - IDLE_SURPLUS_COUNT;
        long neverMask =
                ((surplusCount - 1L) | (controls.getRulesVersion() - IDLE_EVICTION_RULES_VERSION)) >> (Long.SIZE - 1);
        return (dueNanos & ~neverMask) | (Long.MAX_VALUE & neverMask);
    }

    /** Evicts one batch of expired entries at most, and returns their number. */
    public int evictExpired() {
        return evictExpired(RecentTable.BATCH_SIZE);
    }

    private int evictExpired(int maxCount) {
        int count = 0;
        for (; count < maxCount && isEvictionDue(); count++) {
            evictOldest(/* mayRenew= */ true);
        }
        return count;
    }

    public int getCount() {
        return entries.getCount();
    }

    /**
     * Adds what new requests of the first {@code requestCount} accounts will read and write, including the entries that
     * they evict. It overwrites the following elements of {@code accountIds}, as far as they exist.
     */
    public void prefetchRequests(int[] accountIds, int requestCount, CacheLineLoader loader) {
        int evictionCount =
                isEvictionDue() ? Math.min(requestCount * EVICTIONS_PER_APPEND, accountIds.length - requestCount) : 0;
        for (int index = 0; index < evictionCount; index++) {
            accountIds[requestCount + index] = RequestRows.unpackAccountId(entries.getFirstKeyAt(index));
        }
        for (int index = 0; index < requestCount + evictionCount; index++) {
            loader.addLine(accounts.getAddress(accountIds[index]));
        }
        entries.prefetchAppends(requestCount);
        meter.loadRequestCounts(accountIds, requestCount + evictionCount, loader);
    }

    public long findFirstEventIndex(int accountId, long requestId, int instrumentId) {
        return Math.max(0, findValue(accountId, requestId, instrumentId)) >>> FINGERPRINT_BITS;
    }

    public void addRequest(int accountId, long requestId, int instrumentId, long argumentHash, long firstEventIndex) {
        long value = (firstEventIndex << FINGERPRINT_BITS) | (argumentHash & FINGERPRINT_MASK);
        if (controls.getRulesVersion() < TAG_RULES_VERSION) {
            appendEntry(accountId, requestId, instrumentId, value);
        } else {
            prepareAppend(accountId, requestId);
            entries.appendWithTag(
                    RequestRows.packIds(accountId, instrumentId), requestId, value, getEntryTime(), argumentHash);
        }
    }

    /** Makes sure that no unknown request of the account with {@code requestId} ever runs. */
    public void markEvicted(int accountId, long requestId) {
        if (controls.getRulesVersion() < ID_RANGE_RULES_VERSION) {
            raiseFloor(accountId, requestId);
        } else {
            raiseHighestId(accountId, requestId);
            evictedIds.addId(accountId, requestId);
        }
    }

    /** Returns whether a mass cancel with {@code requestId} may have been applied under rules version 3. */
    public boolean mayBeRules3MassCancel(int accountId, long requestId, int instrumentId) {
        return isInSequenceOfFloor(accountId, requestId - 1) || findMassCancelId(accountId, instrumentId) == requestId;
    }

    /**
     * Keeps the postings and orders below {@code requestId} from ever running: by this entry, and then by the floor. It
     * ignores an id far above both the clock and the account's other ids, which would bar the account for good.
     *
     * @param origin the site whose log has the mass cancel as its last event
     */
    public void addMassCancel(int origin, int accountId, long requestId, int instrumentId) {
        long referenceId =
                Math.max(TimeUnit.NANOSECONDS.toMicros(clock.getLastTimestamp()), accounts.get(accountId, HIGHEST_ID));
        if (requestId - referenceId < MAX_MASS_CANCEL_LEAD && requestId > findMassCancelId(accountId, instrumentId)) {
            raiseHighestId(accountId, requestId);
            highestMassCancelId = Math.max(highestMassCancelId, requestId);
            appendEntry(accountId, MASS_CANCEL_KEY, instrumentId, requestId);
            appendEntry(
                    accountId,
                    MASS_CANCEL_EVENT_KEY,
                    instrumentId,
                    logs.getLastIndex(origin) * Protocol.MAX_SITE_COUNT + origin);
        }
    }

    /** Returns the id of a recent mass cancel that covers the posting or order {@code requestId}, or 0. */
    public long findCoveringMassCancel(int accountId, long requestId, int instrumentId) {
        if (requestId >= highestMassCancelId || requestId >= accounts.get(accountId, HIGHEST_ID)) {
            return 0;
        }
        long massCancelId = Math.max(
                findMassCancelId(accountId, instrumentId), findMassCancelId(accountId, Protocol.ALL_INSTRUMENTS));
        return massCancelId > requestId ? massCancelId : 0;
    }

    /** Keeps a request that has not run from ever running: first by this entry, and then as an evicted id. */
    public void addTombstone(int accountId, long requestId, int instrumentId) {
        if (getStatus(accountId, requestId, instrumentId, 0) == Status.NEW) {
            appendEntry(accountId, requestId, instrumentId, TOMBSTONE);
        }
    }

    /** Adds a tombstone for a withdrawal at all sites that was refused, and so has not reached the others. */
    public void addUnsentTombstone(int accountId, long requestId, int instrumentId) {
        if (getStatus(accountId, requestId, instrumentId, 0) == Status.NEW) {
            appendEntry(accountId, requestId, instrumentId, UNSENT_TOMBSTONE);
        }
    }

    public boolean hasUnsentTombstone(int accountId, long requestId, int instrumentId) {
        return findValue(accountId, requestId, instrumentId) == UNSENT_TOMBSTONE;
    }

    public void markTombstoneSent(int accountId, long requestId, int instrumentId) {
        if (hasUnsentTombstone(accountId, requestId, instrumentId)) {
            appendEntry(accountId, requestId, instrumentId, TOMBSTONE);
        }
    }

    /**
     * Records that the withdrawal of an evicted request, which can have no tombstone, has been sent to the other sites.
     */
    public void markEvictedRequestWithdrawn(int accountId, long requestId, int instrumentId) {
        appendEntry(accountId, requestId, instrumentId, EVICTED_AND_WITHDRAWN);
    }

    public boolean isEvictedRequestWithdrawn(int accountId, long requestId, int instrumentId) {
        return findValue(accountId, requestId, instrumentId) == EVICTED_AND_WITHDRAWN;
    }

    /** A replacement site can import a tombstone before its predecessor's events of the target. */
    private boolean mayHaveRunAtPredecessor(int accountId, long requestId) {
        return controls.getRulesVersion() >= PREDECESSOR_ANSWER_RULES_VERSION
                && membership.getIncarnation(settings.site()) > 0
                && mayBeEvicted(accountId, requestId);
    }

    private boolean mayBeEvicted(int accountId, long requestId) {
        return isBelowFloor(accountId, requestId)
                || (requestId <= accounts.get(accountId, HIGHEST_ID) && evictedIds.containsId(accountId, requestId));
    }

    /**
     * Any id up to the floor may have run, except a clock id from after the upgrade that lies far below a floor of
     * larger ids.
     */
    private boolean isBelowFloor(int accountId, long requestId) {
        return requestId <= accounts.get(accountId, HIGHEST_EVICTED_ID)
                && (isInSequenceOfFloor(accountId, requestId)
                        || (upgradeMicros > 0 && !isClockIdAfterUpgrade(requestId)));
    }

    private boolean isClockIdAfterUpgrade(long requestId) {
        long upgradeMillis = TimeUnit.MICROSECONDS.toMillis(upgradeMicros);
        return (requestId > upgradeMicros && requestId / 2 < upgradeMicros)
                || (requestId > upgradeMillis && requestId / 2 < upgradeMillis);
    }

    /**
     * Returns whether {@code requestId} is at most the floor and, if the floor came from a clock, can be from the same
     * clock.
     */
    private boolean isInSequenceOfFloor(int accountId, long requestId) {
        long floor = accounts.get(accountId, HIGHEST_EVICTED_ID);
        if (requestId > floor) {
            return false;
        }
        boolean isClockRange = floor >= MIN_CLOCK_ID && controls.getRulesVersion() >= ID_RANGE_RULES_VERSION;
        return requestId > (isClockRange ? floor / 2 : 0);
    }

    private void raiseFloor(int accountId, long requestId) {
        accounts.set(accountId, HIGHEST_EVICTED_ID, Math.max(accounts.get(accountId, HIGHEST_EVICTED_ID), requestId));
    }

    private long findMassCancelId(int accountId, int instrumentId) {
        return entries.find(RequestRows.packIds(accountId, instrumentId), MASS_CANCEL_KEY);
    }

    private void raiseHighestId(int accountId, long requestId) {
        accounts.set(accountId, HIGHEST_ID, Math.max(accounts.get(accountId, HIGHEST_ID), requestId));
    }

    private long findValue(int accountId, long requestId, int instrumentId) {
        if (requestId > accounts.get(accountId, HIGHEST_ID) || requestId <= MASS_CANCEL_KEY) {
            return RecentTable.ABSENT;
        }
        return entries.find(RequestRows.packIds(accountId, instrumentId), requestId);
    }

    private void appendEntry(int accountId, long requestId, int instrumentId, long value) {
        prepareAppend(accountId, requestId);
        entries.append(RequestRows.packIds(accountId, instrumentId), requestId, value, getEntryTime());
    }

    private void prepareAppend(int accountId, long requestId) {
        evictExpired(
                controls.getRulesVersion() < IDLE_EVICTION_RULES_VERSION
                        ? RecentTable.BATCH_SIZE
                        : EVICTIONS_PER_APPEND);
        for (int count = 0; entries.getCount() == settings.maxRetainedRequests(); count++) {
            evictOldest(count < MAX_RENEWALS_PER_APPEND);
        }
        raiseHighestId(accountId, requestId);
        meter.addRequests(accountId, 1);
    }

    private void countRestoredEntries() {
        for (int index = 0; index < entries.getCount(); index++) {
            meter.addRequests(RequestRows.unpackAccountId(entries.getFirstKeyAt(index)), 1);
        }
    }

    /**
     * A mass cancel is appended again until every site has acknowledged it, because until then its targets can be
     * imported.
     */
    private void evictOldest(boolean mayRenew) {
        long packedIds = entries.getOldestFirstKey();
        long requestId = entries.getOldestSecondKey();
        long value = entries.getOldestValue();
        boolean renew = requestId <= MASS_CANCEL_KEY
                && mayRenew
                && entries.find(packedIds, requestId) == value
                && hasUnacknowledgedMassCancel(packedIds);
        if (requestId > MASS_CANCEL_KEY) {
            markEvicted(RequestRows.unpackAccountId(packedIds), requestId);
        } else if (requestId == MASS_CANCEL_KEY) {
            raiseFloor(RequestRows.unpackAccountId(packedIds), value - 1);
        }
        entries.evictOldest();
        if (renew) {
            entries.append(packedIds, requestId, value, getEntryTime());
        } else {
            meter.addRequests(RequestRows.unpackAccountId(packedIds), -1);
        }
    }

    private boolean hasUnacknowledgedMassCancel(long packedIds) {
        long event = entries.find(packedIds, MASS_CANCEL_EVENT_KEY);
        if (event == RecentTable.ABSENT) {
            return false;
        }
        int acknowledgingSites =
                logs.getAcknowledgingSites((int) (event % Protocol.MAX_SITE_COUNT), event / Protocol.MAX_SITE_COUNT);
        return (membership.getLoggingSites() & ~acknowledgingSites) != Sites.EMPTY_SET;
    }

    private int getEntryTime() {
        return (int) (clock.getShardTimeNanos() >> TIME_SHIFT);
    }

    private boolean isEvictionDue() {
        int count = entries.getCount();
        long expiryTime = (clock.getShardTimeNanos() - settings.requestRetentionNanos()) >> TIME_SHIFT;
        return count == settings.maxRetainedRequests()
                || (count > settings.minRetainedRequests() && entries.getOldestTime() < expiryTime);
    }
}
