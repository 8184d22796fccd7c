package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

import java.util.stream.IntStream;

/** A map from non-negative ints to ints, in which 0 means absent. */
public final class IntMap {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int VALUE = LAYOUT.addInt();

    private final KeyedRows rows;

    public IntMap(StateStore store, String name) {
        rows = new KeyedRows(store, name, LAYOUT);
    }

    public boolean isEmpty() {
        return rows.getCount() == 0;
    }

    public int get(int key) {
        int row = rows.getCount() == 0 ? NO_ROW : rows.findRow(key, 0);
        return row == NO_ROW ? 0 : rows.getTable().getInt(row, VALUE);
    }

    public void put(int key, int value) {
        int row = rows.findRow(key, 0);
        if (row != NO_ROW) {
            rows.deleteRow(row);
        }
        if (value != 0) {
            rows.getTable().setInt(rows.insertRow(key, 0), VALUE, value);
        }
    }

    public int[] getSortedKeys() {
        return IntStream.rangeClosed(1, rows.getLastRow())
                .filter(rows::isLive)
                .map(row -> (int) rows.getFirstKey(row))
                .sorted()
                .toArray();
    }
}
