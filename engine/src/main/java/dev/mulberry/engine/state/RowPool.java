package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** Allocates the rows of a table. A free row keeps its free-list link, negated, in column 0; a live row may not. */
public class RowPool {
    protected final Table table;
    private final Scalar lastRow;
    private final Scalar firstFreeRow;
    private final Scalar count;

    RowPool(StateStore store, String name, int width) {
        table = store.createTable(name, width);
        lastRow = store.createScalar(name + ".lastRow");
        firstFreeRow = store.createScalar(name + ".firstFreeRow");
        count = store.createScalar(name + ".count");
    }

    public final Table getTable() {
        return table;
    }

    public final int getCount() {
        return count.getInt();
    }

    /** Returns the highest row that was ever allocated, which bounds a scan. */
    public final int getLastRow() {
        return lastRow.getInt();
    }

    /** Returns whether {@code row}, which must have been allocated at some time, is allocated now. */
    public final boolean isLive(int row) {
        return table.get(row, 0) >= 0;
    }

    final int allocateRow() {
        count.add(1);
        int row = firstFreeRow.getInt();
        if (row == NO_ROW) {
            return (int) lastRow.add(1);
        }
        firstFreeRow.set(~table.get(row, 0));
        table.clearRow(row);
        return row;
    }

    final void freeRow(int row) {
        count.add(-1);
        table.set(row, 0, ~firstFreeRow.get());
        firstFreeRow.set(row);
    }
}
