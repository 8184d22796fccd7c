package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;

/**
 * Selects the events of one origin log that meet all of these conditions.
 *
 * @param fromIndex the first index, inclusive
 * @param toIndex the last index, inclusive; it may lie beyond the log's end
 * @param maxBytes the page ends with the event that takes it to this size, counting 40 bytes besides each event's own
 * @param account matches either account key, or is {@link HistoryEvent#NO_KEY} for any
 * @param instrument matches the instrument key, or is {@link HistoryEvent#NO_KEY} for any
 */
public record HistoryQuery(long fromIndex, long toIndex, int maxBytes, long minTimestamp, int account, int instrument) {
    public HistoryQuery {
        if (fromIndex < 1 || maxBytes < 1) {
            throw new IllegalArgumentException(
                    "fromIndex and maxBytes must be positive: fromIndex=" + fromIndex + " maxBytes=" + maxBytes);
        }
    }

    public static HistoryQuery ofRange(long fromIndex, long toIndex, int maxBytes) {
        return new HistoryQuery(fromIndex, toIndex, maxBytes, Long.MIN_VALUE, NO_KEY, NO_KEY);
    }

    public HistoryQuery withMinTimestamp(long newMinTimestamp) {
        return new HistoryQuery(fromIndex, toIndex, maxBytes, newMinTimestamp, account, instrument);
    }

    public HistoryQuery withAccount(int newAccount) {
        return new HistoryQuery(fromIndex, toIndex, maxBytes, minTimestamp, newAccount, instrument);
    }

    public HistoryQuery withInstrument(int newInstrument) {
        return new HistoryQuery(fromIndex, toIndex, maxBytes, minTimestamp, account, newInstrument);
    }

    /** Returns the query for the next page, given {@link HistoryPage#getNextIndex}. */
    public HistoryQuery withFromIndex(long newFromIndex) {
        return new HistoryQuery(newFromIndex, toIndex, maxBytes, minTimestamp, account, instrument);
    }

    boolean matches(HistoryEvent event) {
        return event.getTimestamp() >= minTimestamp
                && (account == NO_KEY || account == event.getFirstAccount() || account == event.getSecondAccount())
                && (instrument == NO_KEY || instrument == event.getInstrument());
    }
}
