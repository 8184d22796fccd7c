package dev.mulberry.engine.state;

/** Assigns the column numbers of a {@link Table} in declaration order, packing two int columns into one long. */
public final class RowLayout {
    private static final int NO_COLUMN = -1;

    private int width;
    private int freeIntColumn = NO_COLUMN;

    public RowLayout() {}

    /** Creates a layout whose first long column is {@code firstColumn}. */
    public RowLayout(int firstColumn) {
        width = firstColumn;
    }

    public int addLong() {
        return addLongs(1);
    }

    /** Adds {@code count} consecutive long columns and returns the first. */
    public int addLongs(int count) {
        width += count;
        return width - count;
    }

    public int addInt() {
        int column = freeIntColumn == NO_COLUMN ? 2 * addLong() : freeIntColumn;
        freeIntColumn = freeIntColumn == NO_COLUMN ? column + 1 : NO_COLUMN;
        return column;
    }

    /** Adds {@code count} consecutive int columns and returns the first. */
    public int addInts(int count) {
        int firstColumn = 2 * addLongs(Math.ceilDiv(count, 2));
        freeIntColumn = count % 2 == 0 ? freeIntColumn : firstColumn + count;
        return firstColumn;
    }

    public int getWidth() {
        return width;
    }
}
