package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;

import java.util.Arrays;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;

/**
 * Selects the events of one origin log that meet all of these conditions.
 *
 * @param fromIndex the first index, inclusive
 * @param toIndex the last index, inclusive; it may lie beyond the log's end
 * @param maxBytes the page ends with the event that takes it to this size, counting 40 bytes besides each event's own
 * @param accounts contains either account key, or is empty for any. It must not change while the query is in use
 * @param instrument matches the instrument key, or is {@link HistoryEvent#NO_KEY} for any
 * @param requestId if positive, {@code condition} holds only for events that refer to a request of {@code accounts}
 *     with that id
 * @param condition tests the events that meet all the others, on the loop or in the background
 */
public record HistoryQuery(
        long fromIndex,
        long toIndex,
        int maxBytes,
        long minTimestamp,
        IntHashSet accounts,
        int instrument,
        long requestId,
        Predicate<HistoryEvent> condition) {
    public HistoryQuery {
        if (fromIndex < 1 || maxBytes < 1) {
            throw new IllegalArgumentException(
                    "fromIndex and maxBytes must be positive: fromIndex=" + fromIndex + " maxBytes=" + maxBytes);
        }
    }

    public static HistoryQuery ofRange(long fromIndex, long toIndex, int maxBytes) {
        return new HistoryQuery(fromIndex, toIndex, maxBytes, Long.MIN_VALUE, new IntHashSet(), NO_KEY, 0, _ -> true);
    }

    public HistoryQuery withMinTimestamp(long newMinTimestamp) {
        return new HistoryQuery(
                fromIndex, toIndex, maxBytes, newMinTimestamp, accounts, instrument, requestId, condition);
    }

    /** Selects the events of any of the given accounts, so that one scan can serve many sessions. */
    public HistoryQuery withAccount(int... anyOfAccounts) {
        IntHashSet newAccounts = new IntHashSet(2 * anyOfAccounts.length);
        Arrays.stream(anyOfAccounts).filter(account -> account != NO_KEY).forEach(newAccounts::add);
        return new HistoryQuery(
                fromIndex, toIndex, maxBytes, minTimestamp, newAccounts, instrument, requestId, condition);
    }

    public HistoryQuery withInstrument(int newInstrument) {
        return new HistoryQuery(
                fromIndex, toIndex, maxBytes, minTimestamp, accounts, newInstrument, requestId, condition);
    }

    public HistoryQuery withCondition(Predicate<HistoryEvent> newCondition) {
        return new HistoryQuery(
                fromIndex, toIndex, maxBytes, minTimestamp, accounts, instrument, requestId, newCondition);
    }

    /**
     * Lets the read pass over the events that do not refer to {@code newRequestId} of the query's only account, or of
     * any if it has none.
     */
    public HistoryQuery withRequestId(long newRequestId) {
        return new HistoryQuery(
                fromIndex, toIndex, maxBytes, minTimestamp, accounts, instrument, newRequestId, condition);
    }

    public HistoryQuery withRange(long newFromIndex, long newToIndex) {
        return new HistoryQuery(
                newFromIndex, newToIndex, maxBytes, minTimestamp, accounts, instrument, requestId, condition);
    }

    boolean matches(HistoryEvent event) {
        return event.getTimestamp() >= minTimestamp
                && (accounts.isEmpty()
                        || containsAccount(event.getFirstAccount())
                        || containsAccount(event.getSecondAccount()))
                && (instrument == NO_KEY || instrument == event.getInstrument())
                && condition.test(event);
    }

    private boolean containsAccount(int account) {
        return account != NO_KEY && accounts.contains(account);
    }
}
