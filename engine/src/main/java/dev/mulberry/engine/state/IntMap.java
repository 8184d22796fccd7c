package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

import java.util.stream.IntStream;

/** A map from non-negative ints to ints, in which 0 means absent. */
public final class IntMap extends KeyedRows {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int VALUE = LAYOUT.addInt();

    public IntMap(StateStore store, String name) {
        super(store, name, LAYOUT);
    }

    public boolean isEmpty() {
        return getCount() == 0;
    }

    public int get(int key) {
        int row = isEmpty() ? NO_ROW : findRow(key, 0);
        return row == NO_ROW ? 0 : table.getInt(row, VALUE);
    }

    public void put(int key, int value) {
        int row = findRow(key, 0);
        if (row != NO_ROW) {
            deleteRow(row);
        }
        if (value != 0) {
            table.setInt(insertRow(key, 0), VALUE, value);
        }
    }

    public int[] getSortedKeys() {
        return IntStream.rangeClosed(1, getLastRow())
                .filter(this::isLive)
                .map(row -> (int) getFirstKey(row))
                .sorted()
                .toArray();
    }
}
