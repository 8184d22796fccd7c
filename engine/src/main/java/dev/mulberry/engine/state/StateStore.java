package dev.mulberry.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Owns every table and scalar of one engine. Components create them in their constructors only, and keep no replicated
 * value in a Java field.
 *
 * <p>Snapshots identify each part by its name, so a released name never changes. A new part, or a new last row or column,
 * needs no new format: restoring an older snapshot leaves it as it was created. Entries of older rules versions must not
 * write to it, because replicas restore their snapshots at different indexes.
 */
public final class StateStore {
    private final SortedMap<String, Table> tables = new TreeMap<>();
    private final SortedMap<String, SmallTable> smallTables = new TreeMap<>();
    private final SortedMap<String, Scalar> scalars = new TreeMap<>();
    private final Map<String, Table> obsoleteTables = new HashMap<>();
    private final RowMeter rowMeter = new RowMeter();

    public RowMeter getRowMeter() {
        return rowMeter;
    }

    public Table createTable(String name, int width) {
        return addPart(tables, name, new Table(width));
    }

    public SmallTable createSmallTable(String name, int rowCount, int width) {
        return addPart(smallTables, name, new SmallTable(rowCount, width));
    }

    public Scalar createScalar(String name) {
        return addPart(scalars, name, new Scalar());
    }

    /** Creates a table that only older formats hold. The next {@link #restore} fills it, for the caller to convert. */
    public Table createObsoleteTable(String name, int width) {
        return addPart(obsoleteTables, name, new Table(width));
    }

    public StateSnapshot captureSnapshot() {
        return new StateSnapshot(scalars, smallTables, tables);
    }

    public boolean hasOpenSnapshot() {
        return tables.values().stream().anyMatch(Table::hasOpenCapture);
    }

    /** Fills this store, which no entry has changed, from a snapshot, and returns the snapshot's format version. */
    public int restore(InputStream input) throws IOException {
        int formatVersion = new SnapshotReader(this, input).readSnapshot();
        obsoleteTables.clear();
        return formatVersion;
    }

    @Nullable
    Table findTable(String name) {
        return tables.getOrDefault(name, obsoleteTables.get(name));
    }

    @Nullable
    SmallTable findSmallTable(String name) {
        return smallTables.get(name);
    }

    @Nullable
    Scalar findScalar(String name) {
        return scalars.get(name);
    }

    private static <T> T addPart(Map<String, T> parts, String name, T part) {
        if (parts.putIfAbsent(name, part) != null) {
            throw new IllegalArgumentException("the state already has a part with name=" + name);
        }
        return part;
    }
}
