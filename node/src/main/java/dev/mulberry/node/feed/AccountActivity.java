package dev.mulberry.node.feed;

import dev.mulberry.protocol.Protocol;
import java.util.Arrays;

/**
 * The index of each account's last event in each origin log. When a gateway fails, a thousand sessions resume on every
 * shard, and almost none has missed anything there. This table shows that without a scan of history.
 *
 * <p>The cursor of an account that has missed something is its previous event, which on a hot shard can be far behind
 * the events in memory. So a log is divided into <em>spans</em>, and the table also has the account's last event before
 * the span of its newest. A replay from there on starts at that span.
 *
 * <p>Followers keep it too, because the failed node also led shards. It knows only the events that this process
 * applied.
 */
final class AccountActivity {
    static final int SPAN_EVENT_COUNT = 4096;

    private static final int BATCH_EVENT_COUNT = 2048;
    private static final int LONGS_PER_CACHE_LINE = 8;

    /** For each origin, two indexes per account: its last event, and its last event in an earlier span. */
    private final long[][] indexesByOrigin = new long[Protocol.MAX_SITE_COUNT][0];
    /** Each origin's events are recorded without a gap after this index and through {@link #endIndexes}. */
    private final long[] startIndexes = new long[Protocol.MAX_SITE_COUNT];

    private final long[] endIndexes = new long[Protocol.MAX_SITE_COUNT];

    /**
     * For each origin, the two accounts of each event that its table lacks. The last is that of {@link #endIndexes}.
     */
    private final int[][] pendingAccountIds = new int[Protocol.MAX_SITE_COUNT][2 * BATCH_EVENT_COUNT];

    private final int[] pendingLengths = new int[Protocol.MAX_SITE_COUNT];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads of prefetchTable.
    private long prefetchSink;

    void recordEvent(int origin, long index, int firstAccountId, int secondAccountId) {
        if (index != endIndexes[origin] + 1) {
            applyPendingUpdates(origin);
            startIndexes[origin] = index - 1;
        }
        endIndexes[origin] = index;
        int[] accountIds = pendingAccountIds[origin];
        int length = pendingLengths[origin] + 2;
        accountIds[length - 2] = firstAccountId;
        accountIds[length - 1] = secondAccountId;
        pendingLengths[origin] = length;
        if (length == 2 * BATCH_EVENT_COUNT) {
            applyPendingUpdates(origin);
        }
    }

    /**
     * Returns the index after which a replay for the account must start: it has no event after {@code afterIndex} and
     * through that index. A result of at least {@code lastIndex}, the end of the log, means that it has missed nothing.
     */
    long findReplayStart(int accountId, int origin, long afterIndex, long lastIndex) {
        applyPendingUpdates(origin);
        long[] indexes = indexesByOrigin[origin];
        int slot = 2 * accountId;
        if (accountId < 0 || afterIndex < startIndexes[origin] || lastIndex != endIndexes[origin]) {
            return afterIndex;
        }
        if (slot >= indexes.length || indexes[slot] <= afterIndex) {
            return lastIndex;
        }
        return indexes[slot + 1] <= afterIndex ? Math.max(afterIndex, getSpanStart(indexes[slot]) - 1) : afterIndex;
    }

    private void applyPendingUpdates(int origin) {
        int[] accountIds = pendingAccountIds[origin];
        int length = pendingLengths[origin];
        long firstIndex = endIndexes[origin] - length / 2 + 1;
        long[] indexes = indexesByOrigin[origin];
        if (length > indexes.length / LONGS_PER_CACHE_LINE) {
            prefetchTable(indexes);
        }
        for (int offset = 0; offset < length; offset++) {
            int accountId = accountIds[offset];
            if (accountId < 0) {
                continue;
            }
            int slot = 2 * accountId;
            if (slot >= indexes.length) {
                indexes = Arrays.copyOf(indexes, 2 * (accountId + accountId / 4 + 1));
                indexesByOrigin[origin] = indexes;
            }
            long index = firstIndex + offset / 2;
            // A mask instead of a branch, which would be unpredictable.
            long earlierSpanMask = (indexes[slot] - getSpanStart(index)) >> (Long.SIZE - 1);
            indexes[slot + 1] = (indexes[slot] & earlierSpanMask) | (indexes[slot + 1] & ~earlierSpanMask);
            indexes[slot] = index;
        }
        pendingLengths[origin] = 0;
    }

    /** Reading the whole table in order costs less than the cache misses of a full batch in random order. */
    private void prefetchTable(long[] indexes) {
        long sum = 0;
        for (int slot = 0; slot < indexes.length; slot += LONGS_PER_CACHE_LINE) {
            sum += indexes[slot];
        }
        prefetchSink = sum;
    }

    private static long getSpanStart(long index) {
        return index & -SPAN_EVENT_COUNT;
    }
}
