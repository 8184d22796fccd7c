package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.RequestRows;
import java.util.concurrent.TimeUnit;

/**
 * What a request inherits from the cancelled one that it replaces. An order inherits the mass cancels that cover its
 * predecessor, and a posting with unchanged terms the time priority.
 */
final class Replacements {
    static final int FIRST_RULES_VERSION = 5;

    /** Allows for a failover between the cancel and the posting. */
    private static final long PRIORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int ENTRY_CAPACITY = 1 << 12;
    private static final int ENTRIES_PER_BUCKET = 4;

    private final ShardState state;
    private final Postings postings;
    private final EventLog log;

    /**
     * Each cancelled posting has two entries: its priority timestamp under its key, and a deadline under the key's
     * complement.
     */
    private final RecentTable cancelledPostings;

    Replacements(ShardState state, EventLog log) {
        this.state = state;
        this.log = log;
        postings = state.postings();
        cancelledPostings =
                new RecentTable(state.store(), "replacements.cancelledPostings", ENTRY_CAPACITY, ENTRIES_PER_BUCKET);
    }

    /**
     * Returns whether a mass cancel would have ended the order that {@code request} replaces, had that still been
     * waiting.
     */
    boolean isWithdrawn(Request request) {
        return request.replacedTimestamp > 0
                && state.withdrawals()
                        .hasCoveredOrder(
                                request.accountId,
                                request.instrumentId,
                                request.replacedTimestamp,
                                state.clock().getWallNanos());
    }

    /** Call before {@code cancel} runs. */
    void recordPriority(Request cancel) {
        if (state.controls().getRulesVersion() < FIRST_RULES_VERSION) {
            return;
        }
        int posting = postings.findFirst(cancel.accountId, cancel.targetRequestId, cancel.instrumentId);
        if (posting == NO_ROW
                || postings.hasAnyFlag(posting, Postings.FLAGS_NOT_TRADABLE)
                || state.withdrawals().coversPosting(posting)) {
            return;
        }
        long owner = RequestRows.packIds(cancel.accountId, cancel.instrumentId);
        long key = computeKey(cancel.targetRequestId, posting);
        // The deadline is evicted first.
        cancelledPostings.append(
                owner, ~key, state.clock().getShardTimeNanos() + PRIORITY_TIMEOUT_NANOS, /* time= */ 0);
        cancelledPostings.append(owner, key, postings.getTrees().getMinorKey(posting), /* time= */ 0);
    }

    /** Call once {@code post} has been logged. */
    void inheritPriority(Request post) {
        if (post.replacedRequestId <= 0) {
            return;
        }
        long owner = RequestRows.packIds(post.accountId, post.instrumentId);
        long key = computeKey(
                post.replacedRequestId,
                postings.findAtSite(post.accountId, post.requestId, post.instrumentId, state.getLocalSite()));
        if (state.clock().getShardTimeNanos() < cancelledPostings.find(owner, ~key)) {
            log.append(log.beginAnswer(EventType.PRIORITY_INHERITED, post.accountId, post.requestId, post.instrumentId)
                    .set(EventField.PRIORITY_TIMESTAMP, cancelledPostings.find(owner, key)));
            cancelledPostings.append(owner, ~key, RecentTable.ABSENT, /* time= */ 0);
        }
    }

    /** The key covers the open terms of {@code posting}, so a replacement with other terms finds no entry. */
    private long computeKey(long cancelledRequestId, int posting) {
        return KeyHash.combine(
                KeyHash.combine(cancelledRequestId, postings.getRank(posting)),
                KeyHash.combine(state.escrow().getRemaining(posting), postings.getMinQuantity(posting)));
    }
}
