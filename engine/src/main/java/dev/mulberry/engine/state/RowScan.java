package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/** A scan of a pool that advances one row per step, so that it can be spread over many entries. */
public final class RowScan {
    private final RowPool pool;
    private final WorkSignal workSignal;
    private int nextRow;

    public RowScan(StateStore store, String name, RowPool pool) {
        this.pool = pool;
        workSignal = store.getWorkSignal();
        store.addScalar(name + ".nextRow", () -> nextRow, value -> nextRow = (int) value);
    }

    /** Starts again. Every row that is live from now until the scan ends is visited. */
    public void restart() {
        nextRow = pool.getLastRow();
        workSignal.raise();
    }

    public boolean isActive() {
        return nextRow != NO_ROW;
    }

    /** Returns the next row of an active scan, or {@link Table#NO_ROW} if that row is free. */
    public int takeNextRow() {
        int row = nextRow;
        nextRow--;
        return pool.isLive(row) ? row : NO_ROW;
    }
}
