package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** Allocates the rows of a table. A free row keeps its free-list link, negated, in column 0; a live row may not. */
public class RowPool {
    protected final Table table;
    private int lastRow;
    private int firstFreeRow;
    private int count;

    @SuppressWarnings("this-escape") // The store only keeps the references.
    RowPool(StateStore store, String name, int width) {
        table = store.createTable(name, width);
        store.addPool(this);
        store.addScalar(name + ".lastRow", () -> lastRow, value -> lastRow = (int) value);
        store.addScalar(name + ".firstFreeRow", () -> firstFreeRow, value -> firstFreeRow = (int) value);
        store.addScalar(name + ".count", () -> count, value -> count = (int) value);
    }

    public final Table getTable() {
        return table;
    }

    public final int getCount() {
        return count;
    }

    /** Returns the highest row that was ever allocated, which bounds a scan. */
    public final int getLastRow() {
        return lastRow;
    }

    /** Returns whether {@code row}, which must have been allocated at some time, is allocated now. */
    public final boolean isLive(int row) {
        return table.get(row, 0) >= 0;
    }

    final long getFreeRowAddress() {
        return table.getAddress(firstFreeRow);
    }

    final int allocateRow() {
        count++;
        int row = firstFreeRow;
        if (row == NO_ROW) {
            return ++lastRow;
        }
        firstFreeRow = (int) ~table.get(row, 0);
        table.clearRow(row);
        return row;
    }

    final void freeRow(int row) {
        count--;
        table.set(row, 0, ~firstFreeRow);
        firstFreeRow = row;
    }
}
