package dev.mulberry.engine.cancel;

import dev.mulberry.engine.idempotency.EvictedIds;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.Table;

/**
 * The mass cancels that this site has applied, of any origin: the latest exactly, and the others as ranges of ids. They
 * have a table of their own because the client library repeats one hours later, and orders would evict it from the
 * request table in seconds. A Bloom filter tells most unused ids inside a range from the evicted ones.
 */
public final class MassCancelIds {
    private static final int RETAINED_REQUESTS_PER_ENTRY = 32;
    private static final int MIN_CAPACITY = 256;
    private static final int ENTRIES_PER_BUCKET = 16;

    private static final int FILTER_RULES_VERSION = 5;
    private static final int FILTER_BITS_PER_ID = 4;

    private final int capacity;
    private final RecentTable entries;
    private final Controls controls;

    /** The ids that were evicted before {@link #FILTER_RULES_VERSION}. */
    private final EvictedIds evictedIds;

    /** The ids that were evicted since, all of which are in {@link #filter}. */
    private final EvictedIds filteredIds;

    /** Has {@link #capacity} rows of 64 bits. */
    private final Table filter;

    /**
     * The negative ids of closes and disables. None is evicted, because one that ran again would clear an open venue.
     */
    private final KeyedRows withdrawalIds;

    public MassCancelIds(ShardState state) {
        capacity = computeCapacity(state.settings());
        entries = new RecentTable(state.store(), "massCancelIds.recent", capacity, ENTRIES_PER_BUCKET);
        Table accounts = state.store().createTable("massCancelIds.evicted.singleRanges", 2);
        evictedIds =
                new EvictedIds(state.store(), "massCancelIds.evicted", accounts, 0, state.clock(), state.controls());
        controls = state.controls();
        Table filteredRanges = state.store().createTable("massCancelIds.filtered.singleRanges", 2);
        filteredIds =
                new EvictedIds(state.store(), "massCancelIds.filtered", filteredRanges, 0, state.clock(), controls);
        filter = state.store().createTable("massCancelIds.filter", 1);
        withdrawalIds = new KeyedRows(state.store(), "massCancelIds.withdrawalIds", KeyedRows.createLayout());
    }

    static int computeCapacity(EngineSettings settings) {
        return Math.max(MIN_CAPACITY, settings.maxRetainedRequests() / RETAINED_REQUESTS_PER_ENTRY);
    }

    public boolean containsId(int accountId, long requestId, int instrumentId) {
        return requestId < 0
                ? withdrawalIds.findRow(accountId, requestId) != Table.NO_ROW
                : entries.find(RequestRows.packIds(accountId, instrumentId), requestId) != RecentTable.ABSENT;
    }

    /** Returns false if no mass cancel of the account with {@code requestId} has been evicted. */
    public boolean mayBeEvicted(int accountId, long requestId) {
        boolean isInFilter = filteredIds.containsId(accountId, requestId);
        for (int index = 0; isInFilter && index < FILTER_BITS_PER_ID; index++) {
            int bit = computeFilterBit(accountId, requestId, index);
            isInFilter = (filter.get(bit / Long.SIZE, 0) & (1L << bit)) != 0;
        }
        return isInFilter || evictedIds.containsId(accountId, requestId);
    }

    public void addId(int accountId, long requestId, int instrumentId) {
        if (requestId < 0) {
            withdrawalIds.insertRow(accountId, requestId);
            return;
        }
        if (entries.getCount() == capacity) {
            evictId(RequestRows.unpackAccountId(entries.getOldestFirstKey()), entries.getOldestSecondKey());
        }
        entries.append(RequestRows.packIds(accountId, instrumentId), requestId, /* value= */ 0, /* time= */ 0);
    }

    private void evictId(int accountId, long requestId) {
        if (controls.getRulesVersion() < FILTER_RULES_VERSION) {
            evictedIds.addId(accountId, requestId);
            return;
        }
        filteredIds.addId(accountId, requestId);
        for (int index = 0; index < FILTER_BITS_PER_ID; index++) {
            int bit = computeFilterBit(accountId, requestId, index);
            filter.set(bit / Long.SIZE, 0, filter.get(bit / Long.SIZE, 0) | (1L << bit));
        }
    }

    private int computeFilterBit(int accountId, long requestId, int index) {
        long hash = KeyHash.combine(KeyHash.combine(accountId, requestId), index);
        return (int) Math.unsignedMultiplyHigh(hash, (long) capacity * Long.SIZE);
    }
}
