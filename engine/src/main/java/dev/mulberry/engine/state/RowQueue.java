package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** A first-in, first-out queue of rows of longs. Its user bounds it. */
public final class RowQueue extends RowPool {
    private static final int NEXT = 0;
    private static final int FIRST_VALUE = 1;

    private final WorkSignal workSignal;
    private int head;
    private int tail;

    public RowQueue(StateStore store, String name, int width) {
        super(store, name, FIRST_VALUE + width);
        workSignal = store.getWorkSignal();
        store.addScalar(name + ".head", () -> head, value -> head = (int) value);
        store.addScalar(name + ".tail", () -> tail, value -> tail = (int) value);
    }

    public boolean isEmpty() {
        return getHead() == NO_ROW;
    }

    public int getHead() {
        return head;
    }

    public int getNext(int row) {
        return (int) table.get(row, NEXT);
    }

    /** Appends a row with {@code firstValue} in column 0 and zeros in the others. */
    public int append(long firstValue) {
        int row = allocateRow();
        Cells.set(table.getWritableAddress(row), FIRST_VALUE, firstValue);
        if (isEmpty()) {
            head = row;
            workSignal.raise();
        } else {
            Cells.set(table.getWritableAddress(tail), NEXT, row);
        }
        tail = row;
        return row;
    }

    /** Removes the oldest row and returns its column 0. */
    public long removeHead() {
        int row = getHead();
        long firstValue = get(row, 0);
        head = getNext(row);
        freeRow(row);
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
