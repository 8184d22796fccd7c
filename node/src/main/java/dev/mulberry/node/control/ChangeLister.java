package dev.mulberry.node.control;

import dev.mulberry.node.control.ChangePage.Filter;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves {@code changes.list}. A row names the value that it replaces, so rows come from a replay of the log. The
 * replay of a page stays as a cursor, from which the next page continues. A request without one starts from the first
 * change.
 */
final class ChangeLister {
    static final int MAX_ROW_COUNT = 2000;

    /** A page ends with the row that exceeds this, which leaves room for the longest row. */
    private static final int MAX_PAGE_BYTES = Protocol.MAX_OPERATOR_BODY_BYTES / 2;

    private static final int MAX_CURSOR_COUNT = 4;

    private record Position(Filter filter, long rowIndex) {}

    private static final class Cursor {
        final ChangeDescriber describer;
        final Deque<ChangeRow> unreadRows = new ArrayDeque<>();
        int changeCount;
        long rowIndex;

        Cursor(ReferenceData names) {
            describer = new ChangeDescriber(names);
        }
    }

    /** Oldest first. Only {@link #readRows} uses it. */
    private final SequencedMap<Position, Cursor> cursors = new LinkedHashMap<>();

    /** Lists the changes that {@code data} includes, off the loop. */
    CompletableFuture<ChangePage> readPage(LoopContext loop, ChangeLog log, ReferenceData data, Arguments arguments) {
        long firstIndex = arguments.getNumber(0, "first index", Integer.MAX_VALUE, 0);
        Filter filter = new Filter(arguments.getText(1), arguments.getNumber(2, "time", Long.MAX_VALUE, 0));
        List<Change> changes = List.copyOf(log.getChanges().subList(0, (int) data.getVersion()));
        CompletableFuture<ChangePage> page = new CompletableFuture<>();
        loop.getSnapshotExecutor().submit(() -> readRows(changes, data, filter, firstIndex), rows -> {
            page.complete(new ChangePage(rows));
            loop.wake();
        });
        return page;
    }

    /**
     * Returns a page of the matching rows, from the one with {@code firstIndex}. {@code changes} may only grow between
     * calls.
     */
    List<ChangeRow> readRows(List<Change> changes, ReferenceData names, Filter filter, long firstIndex) {
        Cursor cursor = cursors.remove(new Position(filter, firstIndex));
        cursor = cursor == null ? new Cursor(names) : cursor;
        cursor.describer.setNames(names);
        List<ChangeRow> rows = new ArrayList<>();
        long pageBytes = 0;
        while (rows.size() < MAX_ROW_COUNT
                && pageBytes < MAX_PAGE_BYTES
                && (!cursor.unreadRows.isEmpty() || cursor.changeCount < changes.size())) {
            ChangeRow row = cursor.unreadRows.poll();
            if (row == null) {
                cursor.unreadRows.addAll(cursor.describer.describeChange(changes.get(cursor.changeCount++)));
            } else if (filter.matches(row) && cursor.rowIndex++ >= firstIndex) {
                rows.add(row);
                pageBytes += ControlJson.encodeValue(row).length;
            }
        }
        if (!rows.isEmpty()) {
            cursors.put(new Position(filter, cursor.rowIndex), cursor);
        }
        if (cursors.size() > MAX_CURSOR_COUNT) {
            cursors.pollFirstEntry();
        }
        return rows;
    }
}
