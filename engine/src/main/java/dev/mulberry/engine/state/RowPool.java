package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** Allocates the rows of a table. A free row keeps its free-list link, negated, in column 0; a live row may not. */
public class RowPool {
    protected final Table table;
    private final FreeList freeList;
    private int lastRow;
    private int count;

    @SuppressWarnings("this-escape") // The store only keeps the references.
    RowPool(StateStore store, String name, int width) {
        table = store.createTable(name, width);
        freeList = new FreeRows(store, name);
        store.addPool(this);
        store.addScalar(name + ".lastRow", () -> lastRow, value -> lastRow = (int) value);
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
        return table.get(row, 0) >= 0 && !freeList.isReleased(row);
    }

    /** Returns the number of free rows that take memory. */
    public final int getFreeCount() {
        return freeList.getFreeCount();
    }

    final long getFreeRowAddress() {
        return table.getAddress(freeList.getFirstFreeRow());
    }

    final int allocateRow() {
        count++;
        int row = freeList.allocateRow();
        table.clearRow(row);
        return row;
    }

    final void freeRow(int row) {
        count--;
        freeList.freeRow(row);
    }

    private final class FreeRows extends FreeList {
        FreeRows(StateStore store, String name) {
            super(store, name, "firstFreeRow", table, /* rowStride= */ 1);
        }

        @Override
        int getNextFreeRow(int row) {
            return (int) ~table.get(row, 0);
        }

        @Override
        void setNextFreeRow(int row, int nextRow) {
            table.set(row, 0, ~nextRow);
        }

        @Override
        int appendRow() {
            return ++lastRow;
        }

        @Override
        int getEndRow() {
            return lastRow + 1;
        }

        @Override
        boolean isAllocatable(int row) {
            return row != NO_ROW;
        }
    }
}
