package dev.mulberry.client.model;

import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;

/** Selects one page of a shard's history. Operators see every event; other accounts see their own. */
public record HistoryQuery(int shard, int instrumentId, HistoryView view, Cursor after, int maxEventCount) {
    private static final int DEFAULT_EVENT_COUNT = 1000;

    public static HistoryQuery ofShard(int shard, HistoryView view) {
        return new HistoryQuery(shard, Protocol.ALL_INSTRUMENTS, view, Cursor.START, DEFAULT_EVENT_COUNT);
    }

    public static HistoryQuery ofInstrument(Instrument instrument, HistoryView view) {
        return new HistoryQuery(instrument.shard(), instrument.id(), view, Cursor.START, DEFAULT_EVENT_COUNT);
    }

    /** Returns the query for the page that starts after {@code cursor}. */
    public HistoryQuery withAfter(Cursor cursor) {
        return new HistoryQuery(shard, instrumentId, view, cursor, maxEventCount);
    }
}
