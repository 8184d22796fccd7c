package dev.mulberry.engine.ledger;

import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.Table;

/**
 * The mass cancels that this site has applied, of any origin: the latest exactly, and the others as ranges of ids. They have a table
 * of their own because the client library repeats one hours later, and orders would evict it from the {@link RequestTable} in seconds.
 */
public final class MassCancelIds {
    private static final int RETAINED_REQUESTS_PER_ENTRY = 32;
    private static final int MIN_CAPACITY = 256;
    private static final int ENTRIES_PER_BUCKET = 16;

    private final int capacity;
    private final RecentTable entries;
    private final EvictedIds evictedIds;

    public MassCancelIds(ShardState state) {
        capacity = Math.max(MIN_CAPACITY, state.settings().maxRetainedRequests() / RETAINED_REQUESTS_PER_ENTRY);
        entries = new RecentTable(state.store(), "massCancelIds.recent", capacity, ENTRIES_PER_BUCKET);
        Table accounts = state.store().createTable("massCancelIds.evicted.singleRanges", 2);
        evictedIds =
                new EvictedIds(state.store(), "massCancelIds.evicted", accounts, 0, state.clock(), state.controls());
    }

    public boolean containsId(int accountId, long requestId, int instrumentId) {
        return entries.find(RequestRows.packIds(accountId, instrumentId), requestId) != RecentTable.ABSENT;
    }

    /** Returns false if no mass cancel of the account with {@code requestId} has been evicted. */
    public boolean mayBeEvicted(int accountId, long requestId) {
        return evictedIds.containsId(accountId, requestId);
    }

    public void addId(int accountId, long requestId, int instrumentId) {
        if (entries.getCount() == capacity) {
            evictedIds.addId(RequestRows.unpackAccountId(entries.getOldestFirstKey()), entries.getOldestSecondKey());
        }
        entries.append(RequestRows.packIds(accountId, instrumentId), requestId, /* value= */ 0, /* time= */ 0);
    }
}
