package dev.mulberry.node.feed;

import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.storage.history.HistoryQuery;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** A set of account ids, which may include {@link ReportWriter#ALL_ACCOUNTS}. */
final class AccountFilter {
    private final BitSet accountIds = new BitSet();
    private boolean matchesAll;

    void setAccount(int accountId, boolean included) {
        if (accountId == ReportWriter.ALL_ACCOUNTS) {
            matchesAll = included;
        } else {
            accountIds.set(MessageBounds.checkField("accountId", accountId, 0, EngineSettings.MAX_ID), included);
        }
    }

    boolean matchesAll() {
        return matchesAll;
    }

    /** Tests an event's account keys, each negative if absent. An event without a first key has no second. */
    boolean matches(int firstAccountId, int secondAccountId) {
        return firstAccountId >= 0
                && (matchesAll
                        || accountIds.get(firstAccountId)
                        || (secondAccountId >= 0 && accountIds.get(secondAccountId)));
    }

    /** Visits each member except {@link ReportWriter#ALL_ACCOUNTS}. */
    void forEachAccountId(IntConsumer consumer) {
        accountIds.stream().forEach(consumer);
    }

    HistoryQuery narrowQuery(HistoryQuery query) {
        return matchesAll ? query : query.withAccount(accountIds.stream().toArray());
    }

    int countAccounts() {
        return accountIds.cardinality() + (matchesAll ? 1 : 0);
    }

    /** Returns the lowest member of this set, or {@link ReportWriter#ALL_ACCOUNTS} if it is empty. */
    int getFirstAccountId() {
        return matchesAll || accountIds.isEmpty() ? ReportWriter.ALL_ACCOUNTS : accountIds.nextSetBit(0);
    }
}
