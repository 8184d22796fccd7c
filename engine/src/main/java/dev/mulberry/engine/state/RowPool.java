package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** Allocates the rows of a table. A free row keeps its free-list link, negated, in column 0; a live row may not. */
public class RowPool extends FreeList {
    private int lastRow;
    private int count;

    /** A hint for {@link PoolPrefetcher}, so not part of the state. */
    private int allocationCount;

    @SuppressWarnings("this-escape") // The store only keeps the references.
    RowPool(StateStore store, String name, int width) {
        super(store, name, "firstFreeRow", store.createTable(name, width), /* rowStride= */ 1);
        store.getPoolPrefetcher().addPool(this);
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
        return table.get(row, 0) >= 0 && !isReleased(row);
    }

    final long getFreeRowAddress() {
        return table.getAddress(getFirstFreeRow() == NO_ROW ? lastRow + 1 : getFirstFreeRow());
    }

    final int allocateRow() {
        count++;
        allocationCount++;
        int row = takeRow();
        table.clearRow(row);
        return row;
    }

    final void freeRow(int row) {
        count--;
        returnRow(row);
    }

    /** Returns the number of allocations since the previous call. */
    final int takeAllocationCount() {
        int takenCount = allocationCount;
        allocationCount = 0;
        return takenCount;
    }

    @Override
    final int getNextFreeRow(int row) {
        return (int) ~table.get(row, 0);
    }

    @Override
    final void setNextFreeRow(int row, int nextRow) {
        table.set(row, 0, ~nextRow);
    }

    @Override
    final int appendRow() {
        return ++lastRow;
    }

    @Override
    final int getEndRow() {
        return lastRow + 1;
    }

    @Override
    final boolean isAllocatable(int row) {
        return row != NO_ROW;
    }
}
