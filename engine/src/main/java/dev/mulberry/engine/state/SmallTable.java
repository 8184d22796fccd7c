package dev.mulberry.engine.state;

/**
 * A few rows in one array, which the store copies when it takes a snapshot. Nearly every entry reads these, and the
 * directory and page of a {@link Table} would cost it three more cache misses each.
 */
public final class SmallTable {
    private final long[] cells;
    private final int width;

    SmallTable(int rowCount, int width) {
        cells = new long[rowCount * width];
        this.width = width;
    }

    public long get(int row, int column) {
        return cells[row * width + column];
    }

    public int getInt(int row, int column) {
        return (int) get(row, column);
    }

    public void set(int row, int column, long value) {
        cells[row * width + column] = value;
    }

    /** Adds {@code delta} to a cell and returns the new value. */
    public long add(int row, int column, long delta) {
        cells[row * width + column] += delta;
        return get(row, column);
    }

    int getWidth() {
        return width;
    }

    int getRowCount() {
        return cells.length / width;
    }

    SmallTable copy() {
        SmallTable copy = new SmallTable(getRowCount(), width);
        System.arraycopy(cells, 0, copy.cells, 0, cells.length);
        return copy;
    }

    long[] getCells() {
        return cells;
    }
}
