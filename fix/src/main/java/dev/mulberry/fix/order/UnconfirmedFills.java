package dev.mulberry.fix.order;

import dev.mulberry.client.model.EventId;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.store.Database;
import dev.mulberry.fix.store.RecentRows;
import dev.mulberry.fix.store.RowKey;
import dev.mulberry.fix.store.Statement;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/** One FIX session's fills that await confirmation. */
final class UnconfirmedFills {
    private record Row(Fill fill, boolean removed) {}

    /** A drop copy has both sides of a fill. */
    private record Key(int logIndex, long position, boolean sell) implements Comparable<Key> {
        static Key of(Fill fill) {
            return new Key(getLogIndex(fill.eventId()), fill.eventId().position(), fill.side() == Side.SELL);
        }

        @Override
        public int compareTo(Key other) {
            if (logIndex != other.logIndex) {
                return Integer.compare(logIndex, other.logIndex);
            }
            return position != other.position
                    ? Long.compare(position, other.position)
                    : Boolean.compare(sell, other.sell);
        }
    }

    private final Store store;
    private final String session;
    private final RecentRows<Key, Row> recentRows;

    /** No fill is below these positions, so a search skips the removed ones that the database still holds. */
    private final Long2LongHashMap firstPositionsByLog = new Long2LongHashMap(-1);

    UnconfirmedFills(Store store, String session) {
        this.store = store;
        this.session = session;
        this.recentRows = new RecentRows<>(store, row -> Key.of(row.fill()));
    }

    void addFill(Fill fill) {
        int logIndex = getLogIndex(fill.eventId());
        if (fill.eventId().position() < firstPositionsByLog.get(logIndex)) {
            firstPositionsByLog.put(logIndex, fill.eventId().position());
        }
        writeRow(new Row(fill, /* removed= */ false));
    }

    /** Removes {@code fill} if it is there, so that it is neither confirmed nor reported as lost. */
    void removeFill(Fill fill) {
        writeRow(new Row(fill, /* removed= */ true));
    }

    /**
     * Returns a task that removes the fills of one origin log up to {@code last}. No fill may be added while it runs.
     */
    PagedTask removeFillsThrough(EventId last, Consumer<Fill> visitor) {
        return () -> removePage(last, visitor);
    }

    /** Returns whether more fills may follow. */
    private boolean removePage(EventId last, Consumer<Fill> visitor) {
        int logIndex = getLogIndex(last);
        long firstPosition = firstPositionsByLog.get(logIndex);
        List<Row> storedRows = store.getReader()
                .queryRows(
                        row -> new Row(Database.parseJson(row.getString(1), Fill.class), /* removed= */ false),
                        "SELECT json FROM unconfirmed_fills WHERE session = ? AND shard = ? AND origin = ? AND position BETWEEN ? AND ? ORDER BY position LIMIT ?",
                        session,
                        last.shard(),
                        last.origin(),
                        firstPosition,
                        last.position(),
                        PagedTask.PAGE_ROW_COUNT);
        List<Row> page = recentRows.mergePage(
                storedRows,
                new Key(logIndex, firstPosition, false),
                new Key(logIndex, last.position(), true),
                PagedTask.PAGE_ROW_COUNT);
        for (Row row : page) {
            if (!row.removed()) {
                writeRow(new Row(row.fill(), /* removed= */ true));
                visitor.accept(row.fill());
            }
        }
        boolean full = page.size() == PagedTask.PAGE_ROW_COUNT;
        // A full page may end between the two sides of a fill, so the next one starts at the same position.
        firstPositionsByLog.put(
                logIndex,
                full ? page.getLast().fill().eventId().position() : Math.max(firstPosition, last.position() + 1));
        return full;
    }

    private void writeRow(Row row) {
        Fill fill = row.fill();
        EventId eventId = fill.eventId();
        recentRows.putRow(row);
        store.addWrite(
                new RowKey(Statement.PUT_FILL, session, Key.of(fill)),
                row.removed() ? Statement.DELETE_FILL : Statement.PUT_FILL,
                session,
                (long) eventId.shard(),
                (long) eventId.origin(),
                eventId.position(),
                row.removed() ? fill.side().name() : fill);
    }

    private static int getLogIndex(EventId eventId) {
        return eventId.shard() * Protocol.MAX_SITE_COUNT + eventId.origin();
    }
}
