package dev.mulberry.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Owns every table of one engine. Tables and scalars are identified by creation order, so components create them in
 * their constructors only, and keep no replicated value in a Java field.
 */
public final class StateStore {
    private final AtomicInteger openSnapshotCount = new AtomicInteger();
    private final List<Table> tables = new ArrayList<>();
    private final List<Scalar> scalars = new ArrayList<>();
    private final Table scalarValues = createTable(1);

    public Table createTable(int width) {
        Table table = new Table(width, openSnapshotCount);
        tables.add(table);
        return table;
    }

    public Scalar createScalar() {
        scalars.add(new Scalar());
        return scalars.getLast();
    }

    public StateSnapshot captureSnapshot() {
        for (int row = 0; row < scalars.size(); row++) {
            scalarValues.set(row, 0, scalars.get(row).get());
        }
        long[][][] pages = new long[tables.size()][][];
        for (int index = 0; index < pages.length; index++) {
            pages[index] = tables.get(index).capturePages();
        }
        return new StateSnapshot(computeLayoutHash(), pages, openSnapshotCount);
    }

    /** Replaces the content of every table with that of a snapshot. */
    public void restore(InputStream input) throws IOException {
        StateSnapshot.readTables(input, computeLayoutHash(), tables);
        for (int row = 0; row < scalars.size(); row++) {
            scalars.get(row).set(scalarValues.get(row, 0));
        }
    }

    /** Catches a change of layout that was released without a new format version. */
    private int computeLayoutHash() {
        int hash = scalars.size();
        for (Table table : tables) {
            hash = 31 * hash + table.getPageLongs();
        }
        return hash;
    }
}
