package dev.mulberry.engine.state;

/** One replicated {@code long}, initially 0. */
public final class Scalar {
    private final Table table;
    private final int row;

    Scalar(Table table, int row) {
        this.table = table;
        this.row = row;
    }

    public long get() {
        return table.get(row, 0);
    }

    public int getInt() {
        return (int) get();
    }

    public void set(long value) {
        table.set(row, 0, value);
    }

    /** Adds {@code delta} and returns the new value. */
    public long add(long delta) {
        return table.add(row, 0, delta);
    }
}
