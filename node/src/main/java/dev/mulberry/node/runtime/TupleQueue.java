package dev.mulberry.node.runtime;

import java.util.Objects;

/**
 * A queue of tuples with a fixed number of {@code long} columns, in one growing array. It restarts at the front of the
 * array whenever it is empty, so a queue that is usually short keeps to the same cache lines.
 */
public final class TupleQueue {
    private static final int INITIAL_TUPLE_COUNT = 4;

    private final int columnCount;
    private long[] cells;
    private int startOffset;
    private int endOffset;

    public TupleQueue(int columnCount) {
        this.columnCount = columnCount;
        cells = new long[INITIAL_TUPLE_COUNT * columnCount];
    }

    public boolean isEmpty() {
        return startOffset == endOffset;
    }

    /** Adds a last tuple, whose columns are undefined until {@link #setLast} sets them. */
    public TupleQueue addTuple() {
        if (endOffset == cells.length) {
            int length = endOffset - startOffset;
            long[] target = 2 * length > cells.length ? new long[2 * cells.length] : cells;
            System.arraycopy(cells, startOffset, target, 0, length);
            cells = target;
            startOffset = 0;
            endOffset = length;
        }
        endOffset += columnCount;
        return this;
    }

    public TupleQueue setLast(int column, long value) {
        cells[endOffset - columnCount + column] = value;
        return this;
    }

    public long getFirst(int column) {
        return cells[Objects.checkIndex(startOffset + column, endOffset)];
    }

    public int getTupleCount() {
        return (endOffset - startOffset) / columnCount;
    }

    /** {@code tupleIndex} counts from the first tuple. */
    public long get(int tupleIndex, int column) {
        return cells[Objects.checkIndex(startOffset + tupleIndex * columnCount + column, endOffset)];
    }

    public long getLast(int column) {
        return cells[endOffset - columnCount + column];
    }

    /** Does nothing if the queue is empty. */
    public void removeFirst() {
        startOffset += columnCount;
        restartIfEmpty();
    }

    /** Does nothing if the queue is empty. */
    public void removeLast() {
        endOffset -= columnCount;
        restartIfEmpty();
    }

    public void clear() {
        startOffset = 0;
        endOffset = 0;
    }

    private void restartIfEmpty() {
        if (startOffset >= endOffset) {
            clear();
        }
    }
}
