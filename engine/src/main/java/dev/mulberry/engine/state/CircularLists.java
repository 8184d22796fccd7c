package dev.mulberry.engine.state;

import java.util.function.IntConsumer;

/**
 * Numbered circular lists threaded through the rows of another table. A scan that spans entries rotates a list instead
 * of keeping a cursor, so rows can be added and removed meanwhile.
 */
public final class CircularLists {
    private static final int HEAD = 0;
    private static final int SIZE = 1;

    private final Table lists;
    private final Table rows;
    private final int previousColumn;
    private final int nextColumn;

    public CircularLists(StateStore store, String name, Table rows, int previousColumn, int nextColumn) {
        lists = store.createTable(name + ".lists", 1);
        this.rows = rows;
        this.previousColumn = previousColumn;
        this.nextColumn = nextColumn;
    }

    public int getSize(int list) {
        return lists.getInt(list, SIZE);
    }

    /** Returns the first row of a non-empty list. */
    public int getHead(int list) {
        return lists.getInt(list, HEAD);
    }

    /** Returns the row after {@code row}, which is the head after the last one. */
    public int getNext(int row) {
        return rows.getInt(row, nextColumn);
    }

    public void visitRows(int list, IntConsumer consumer) {
        int row = getHead(list);
        for (int remainingCount = getSize(list); remainingCount > 0; remainingCount--) {
            consumer.accept(row);
            row = rows.getInt(row, nextColumn);
        }
    }

    public void append(int list, int row) {
        if (getSize(list) == 0) {
            lists.setInt(list, HEAD, row);
            linkRows(row, row);
        } else {
            int head = lists.getInt(list, HEAD);
            linkRows(rows.getInt(head, previousColumn), row);
            linkRows(row, head);
        }
        lists.addInt(list, SIZE, 1);
    }

    public void remove(int list, int row) {
        if (lists.getInt(list, HEAD) == row) {
            rotate(list);
        }
        linkRows(rows.getInt(row, previousColumn), rows.getInt(row, nextColumn));
        lists.addInt(list, SIZE, -1);
    }

    /** Moves the head of a non-empty list to its end and returns that row. */
    public int rotate(int list) {
        int head = lists.getInt(list, HEAD);
        lists.setInt(list, HEAD, rows.getInt(head, nextColumn));
        return head;
    }

    public void prefetchList(int list, CacheLineLoader loader) {
        loader.addLine(lists.getAddress(list));
    }

    /** Adds the links of the row's neighbours to {@code loader}. It reads the row. */
    public void prefetchNeighbours(int row, CacheLineLoader loader) {
        loader.addLine(rows.getAddress(rows.getInt(row, previousColumn)) + (long) (nextColumn >> 1) * Long.BYTES);
        loader.addLine(rows.getAddress(rows.getInt(row, nextColumn)) + (long) (previousColumn >> 1) * Long.BYTES);
    }

    private void linkRows(int previous, int next) {
        rows.setInt(previous, nextColumn, next);
        rows.setInt(next, previousColumn, previous);
    }
}
