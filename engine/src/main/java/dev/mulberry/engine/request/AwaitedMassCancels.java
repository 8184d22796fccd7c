package dev.mulberry.engine.request;

import static dev.mulberry.engine.ledger.CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.RequestRows;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.Scalar;

/**
 * By scope, the latest mass cancel that was sent ahead, and of which this site has neither logged nor imported a copy. It also covers the
 * postings that are imported meanwhile. This site's log cannot show that a posting or order follows it, so none may start within its limit.
 */
final class AwaitedMassCancels extends RequestRows {
    private static final int EVICTION_CANDIDATES_PER_INSERT = 4;

    /** This site and the third can each round the age of a copy down to whole milliseconds, which raises its limit. */
    private static final long REFUSAL_NANOS = MAX_CLOCK_DIFFERENCE_NANOS + 2 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout LAYOUT = createLayout();
    private static final int MASS_CANCEL_ID = LAYOUT.addLong();
    private static final int ACCEPTANCE_TIMESTAMP = LAYOUT.addLong();

    /** The number of logs that were closed at its arrival. After a further closure, no copy may be left to import. */
    private static final int CLOSURE_COUNT = LAYOUT.addLong();

    /** The highest acceptance timestamp of the scope's other mass cancels that were awaited together with the latest. */
    private static final int EARLIER_TIMESTAMP = LAYOUT.addLong();

    private final ShardClock clock;
    private final Membership membership;
    private final MassCancels massCancels;
    private final RowScan evictionScan;
    private final Scalar highestTimestamp;
    private final Request storedMassCancel = new Request();

    AwaitedMassCancels(ShardState state, MassCancels massCancels) {
        super(state.store(), "awaitedMassCancels", LAYOUT);
        clock = state.clock();
        membership = state.membership();
        this.massCancels = massCancels;
        evictionScan = new RowScan(state.store(), "awaitedMassCancels.evictionScan", this);
        highestTimestamp = state.store().createScalar("awaitedMassCancels.highestTimestamp");
    }

    /** Has no effect if this site has a copy of {@code massCancel}. */
    void addMassCancel(Request massCancel, long acceptanceTimestamp) {
        if (!massCancels.needsEarlyCopy(massCancel.accountId, massCancel.requestId, massCancel.instrumentId)) {
            return;
        }
        int row = findFirst(massCancel.accountId, 0, massCancel.instrumentId);
        if (row == NO_ROW) {
            evictUnusedRows();
            row = insertRequest(massCancel.accountId, 0, massCancel.instrumentId);
        } else if (table.get(row, MASS_CANCEL_ID) != massCancel.requestId && isAwaited(row)) {
            long storedTimestamp = table.get(row, ACCEPTANCE_TIMESTAMP);
            long earlierTimestamp = Math.min(storedTimestamp, acceptanceTimestamp);
            table.set(row, EARLIER_TIMESTAMP, Math.max(earlierTimestamp, table.get(row, EARLIER_TIMESTAMP)));
            if (acceptanceTimestamp < storedTimestamp) {
                return;
            }
        }
        table.set(row, MASS_CANCEL_ID, massCancel.requestId);
        table.set(row, ACCEPTANCE_TIMESTAMP, acceptanceTimestamp);
        table.set(row, CLOSURE_COUNT, membership.countClosures());
        highestTimestamp.set(Math.max(acceptanceTimestamp, highestTimestamp.get()));
    }

    /** A posting whose site had a copy is imported after that copy, when the mass cancel is no longer awaited. */
    void onImportedEvent(Event event) {
        if (event.getType() == EventType.POSTED && isWithinLimit(event, highestTimestamp.get())) {
            coverPosting(event, event.getInstrumentId());
            coverPosting(event, ALL_INSTRUMENTS);
        }
    }

    /** Returns whether the posting or order {@code request} must be refused, because an awaited mass cancel would end it. */
    boolean blocksRequest(Request request) {
        return !hasRefusalEnded(highestTimestamp.get())
                && (blocksScope(request.accountId, request.instrumentId)
                        || blocksScope(request.accountId, ALL_INSTRUMENTS));
    }

    private void coverPosting(Event posted, int instrumentId) {
        int row = findFirst(posted.getAccountId(), 0, instrumentId);
        if (row != NO_ROW && isWithinLimit(posted, table.get(row, ACCEPTANCE_TIMESTAMP)) && isAwaited(row)) {
            massCancels.coverBeforeImport(
                    storedMassCancel.reset(posted.getAccountId(), table.get(row, MASS_CANCEL_ID), instrumentId, 0),
                    table.get(row, ACCEPTANCE_TIMESTAMP));
        }
    }

    private static boolean isWithinLimit(Event posted, long acceptanceTimestamp) {
        return posted.getTimestamp() <= acceptanceTimestamp + MAX_CLOCK_DIFFERENCE_NANOS;
    }

    /** An acceptance timestamp over 1 s in the future blocks nothing, which bounds the refusals to about 2 s. */
    private boolean blocksScope(int accountId, int instrumentId) {
        int row = findFirst(accountId, 0, instrumentId);
        if (row == NO_ROW) {
            return false;
        }
        long timestamp = table.get(row, EARLIER_TIMESTAMP);
        if (isAwaited(row)) {
            timestamp = Math.max(timestamp, table.get(row, ACCEPTANCE_TIMESTAMP));
        }
        return !hasRefusalEnded(timestamp) && timestamp <= clock.getWallNanos() + MAX_CLOCK_DIFFERENCE_NANOS;
    }

    private boolean isAwaited(int row) {
        return table.get(row, CLOSURE_COUNT) == membership.countClosures()
                && massCancels.needsEarlyCopy(getAccountId(row), table.get(row, MASS_CANCEL_ID), getInstrumentId(row));
    }

    private boolean hasRefusalEnded(long acceptanceTimestamp) {
        return HybridTimestamp.computeNext(clock.getLastTimestamp(), clock.getWallNanos())
                > acceptanceTimestamp + REFUSAL_NANOS;
    }

    private void evictUnusedRows() {
        for (int count = 0; count < EVICTION_CANDIDATES_PER_INSERT && getCount() > 0; count++) {
            if (!evictionScan.isActive()) {
                evictionScan.restart();
            }
            int row = evictionScan.takeNextRow();
            if (row != NO_ROW && !isAwaited(row) && hasRefusalEnded(table.get(row, EARLIER_TIMESTAMP))) {
                deleteRow(row);
            }
        }
    }
}
