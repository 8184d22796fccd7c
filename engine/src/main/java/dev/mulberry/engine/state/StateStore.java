package dev.mulberry.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Owns every table of one engine. Tables and scalars are identified by creation order, so components create them in
 * their constructors only, and keep no replicated value in a Java field.
 */
public final class StateStore {
    private final List<Table> tables = new ArrayList<>();
    private final List<Scalar> scalars = new ArrayList<>();
    private final List<SmallTable> smallTables = new ArrayList<>();
    private final List<Scalar> trailingScalars = new ArrayList<>();
    private final List<Object> addedParts = new ArrayList<>();
    private final Map<Table, Table> format1Tables = new HashMap<>();

    /** Carries the scalars, the cells of the small tables and the trailing scalars into and out of snapshots. */
    private final Table scalarValues = createTable(1);

    public Table createTable(int width) {
        Table table = new Table(width);
        tables.add(table);
        return table;
    }

    public SmallTable createSmallTable(int rowCount, int width) {
        smallTables.add(new SmallTable(rowCount, width));
        return smallTables.getLast();
    }

    public Scalar createScalar() {
        scalars.add(new Scalar());
        return scalars.getLast();
    }

    /**
     * Creates a scalar that needs no new format, if it is created after those of earlier releases. A release without it ignores
     * it, and that release's snapshots give it the value 0.
     */
    public Scalar createTrailingScalar() {
        trailingScalars.add(new Scalar());
        return trailingScalars.getLast();
    }

    /** Creates a component that snapshots of format 1 lack. Restoring one of those leaves it as it was created. */
    public <T> T createAddedState(Supplier<T> factory) {
        int tableCount = tables.size();
        int scalarCount = scalars.size();
        T component = factory.get();
        addedParts.addAll(tables.subList(tableCount, tables.size()));
        addedParts.addAll(scalars.subList(scalarCount, scalars.size()));
        return component;
    }

    /** Keeps the positions of {@code count} scalars that only format 1 uses. */
    public void reserveScalars(int count) {
        IntStream.range(0, count).forEach(_ -> createScalar());
    }

    /** Returns a table of {@code width} that the next {@link #restore} fills instead of {@code table} in format 1. */
    public Table createFormat1Table(Table table, int width) {
        return format1Tables.computeIfAbsent(table, _ -> new Table(width));
    }

    public StateSnapshot captureSnapshot() {
        int row = 0;
        for (Scalar scalar : scalars) {
            scalarValues.set(row++, 0, scalar.get());
        }
        for (SmallTable table : smallTables) {
            for (long cell : table.getCells()) {
                scalarValues.set(row++, 0, cell);
            }
        }
        for (Scalar scalar : trailingScalars) {
            scalarValues.set(row++, 0, scalar.get());
        }
        return new StateSnapshot(
                computeLayoutHash(StateSnapshot.FORMAT_VERSION),
                tables.stream().map(Table::capture).toList());
    }

    public boolean hasOpenSnapshot() {
        return tables.stream().anyMatch(Table::hasOpenCapture);
    }

    /** Replaces the content of every table with that of a snapshot, and returns its format version. */
    public int restore(InputStream input) throws IOException {
        int version = StateSnapshot.readVersion(input);
        StateSnapshot.readTables(input, computeLayoutHash(version), selectTables(version));
        int row = 0;
        for (Scalar scalar : selectParts(scalars, version)) {
            scalar.set(scalarValues.get(row++, 0));
        }
        for (SmallTable table : smallTables) {
            for (int cell = 0; cell < table.getCells().length; cell++) {
                table.getCells()[cell] = scalarValues.get(row++, 0);
            }
        }
        for (Scalar scalar : trailingScalars) {
            scalar.set(scalarValues.get(row++, 0));
        }
        format1Tables.clear();
        return version;
    }

    /** Catches a change of layout that was released without a new format version. */
    private int computeLayoutHash(int version) {
        int hash = selectParts(scalars, version).size();
        for (SmallTable table : smallTables) {
            hash = 31 * hash + table.getCells().length;
        }
        for (Table table : selectTables(version)) {
            hash = 31 * hash + table.getBlockLongs();
        }
        return hash;
    }

    private List<Table> selectTables(int version) {
        return selectParts(tables, version).stream()
                .map(table -> version == 1 ? format1Tables.getOrDefault(table, table) : table)
                .toList();
    }

    private <T> List<T> selectParts(List<T> parts, int version) {
        return version > 1
                ? parts
                : parts.stream().filter(part -> !addedParts.contains(part)).toList();
    }
}
