package dev.mulberry.node.feed;

import dev.mulberry.protocol.Protocol;
import java.util.Arrays;

/**
 * The index of each account's last event in each origin log. When a gateway fails, a thousand sessions resume on every
 * shard, and almost none has missed anything there. This table shows that without a scan of history.
 *
 * <p>Followers keep it too, because the failed node also led shards. It knows only the events that this process
 * applied.
 */
final class AccountActivity {
    private final long[][] lastIndexByAccount = new long[Protocol.MAX_SITE_COUNT][0];
    /** Each origin's events are recorded without a gap after this index and through {@link #endIndexes}. */
    private final long[] startIndexes = new long[Protocol.MAX_SITE_COUNT];

    private final long[] endIndexes = new long[Protocol.MAX_SITE_COUNT];

    void recordEvent(int origin, long index, int firstAccountId, int secondAccountId) {
        if (index != endIndexes[origin] + 1) {
            startIndexes[origin] = index - 1;
        }
        endIndexes[origin] = index;
        recordAccount(origin, index, firstAccountId);
        recordAccount(origin, index, secondAccountId);
    }

    /** Returns false only if the account has no event after {@code afterIndex} and through {@code lastIndex}. */
    boolean mayHaveEvents(int accountId, int origin, long afterIndex, long lastIndex) {
        if (accountId < 0 || afterIndex < startIndexes[origin] || lastIndex != endIndexes[origin]) {
            return afterIndex < lastIndex;
        }
        return accountId < lastIndexByAccount[origin].length && lastIndexByAccount[origin][accountId] > afterIndex;
    }

    private void recordAccount(int origin, long index, int accountId) {
        if (accountId >= lastIndexByAccount[origin].length) {
            lastIndexByAccount[origin] = Arrays.copyOf(lastIndexByAccount[origin], accountId + accountId / 2 + 1);
        }
        if (accountId >= 0) {
            lastIndexByAccount[origin][accountId] = index;
        }
    }
}
