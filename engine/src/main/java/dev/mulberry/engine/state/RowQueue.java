package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** A first-in, first-out queue of rows of longs. Its user bounds it. */
public final class RowQueue {
    private static final int NEXT = 0;
    private static final int FIRST_VALUE = 1;

    private final RowPool pool;
    private final Table table;
    private final Scalar head;
    private final Scalar tail;

    public RowQueue(StateStore store, String name, int width) {
        pool = new RowPool(store, name, FIRST_VALUE + width);
        table = pool.getTable();
        head = store.createScalar(name + ".head");
        tail = store.createScalar(name + ".tail");
    }

    public RowPool getPool() {
        return pool;
    }

    public boolean isEmpty() {
        return getHead() == NO_ROW;
    }

    public int getCount() {
        return pool.getCount();
    }

    public int getHead() {
        return head.getInt();
    }

    public int getNext(int row) {
        return (int) table.get(row, NEXT);
    }

    /** Appends a row with {@code firstValue} in column 0 and zeros in the others. */
    public int append(long firstValue) {
        int row = pool.allocateRow();
        if (isEmpty()) {
            head.set(row);
        } else {
            table.set(tail.getInt(), NEXT, row);
        }
        tail.set(row);
        set(row, 0, firstValue);
        return row;
    }

    /** Removes the oldest row and returns its column 0. */
    public long removeHead() {
        int row = getHead();
        long firstValue = get(row, 0);
        head.set(getNext(row));
        pool.freeRow(row);
        return firstValue;
    }

    public long get(int row, int column) {
        return table.get(row, FIRST_VALUE + column);
    }

    public int getInt(int row, int column) {
        return (int) get(row, column);
    }

    public void set(int row, int column, long value) {
        table.set(row, FIRST_VALUE + column, value);
    }
}
