package dev.mulberry.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns every table and scalar of one engine. Components create them in their constructors only, and keep no replicated
 * value in a Java field that {@link #addScalar} has not registered.
 *
 * <p>Snapshots identify each part by its name, so a released name never changes. A new part, or a new last row or
 * column, needs no new format: restoring an older snapshot leaves it as it was created. Entries of older rules versions
 * must not write to it, because replicas restore their snapshots at different indexes.
 */
public final class StateStore {
    private final SortedMap<String, Table> tables = new TreeMap<>();
    private final SortedMap<String, SmallTable> smallTables = new TreeMap<>();
    private final SortedMap<String, ScalarAccessor> scalars = new TreeMap<>();
    private final Map<String, Table> obsoleteTables = new HashMap<>();
    private final Map<String, ColumnRange> mergedTables = new HashMap<>();
    private final List<Runnable> restoreListeners = new ArrayList<>();
    private final RowMeter rowMeter = new RowMeter();
    private final PageArena arena = new PageArena();
    private final CacheLineLoader loader = new CacheLineLoader();
    private final PoolPrefetcher poolPrefetcher = new PoolPrefetcher();
    private final List<FreeList> freeLists = new ArrayList<>();
    private WorkSignal workSignal = new WorkSignal();
    private boolean pageReleaseRequested;

    record ScalarAccessor(LongSupplier getter, LongConsumer setter) {}

    record ColumnRange(Table table, int firstColumn, int width) {}

    public RowMeter getRowMeter() {
        return rowMeter;
    }

    public CacheLineLoader getLoader() {
        return loader;
    }

    /** Returns the signal of all queues and scans that are created from now until the next call. */
    public WorkSignal createWorkSignal() {
        workSignal = new WorkSignal();
        addRestoreListener(workSignal::raise);
        return workSignal;
    }

    WorkSignal getWorkSignal() {
        return workSignal;
    }

    public Table createTable(String name, int width) {
        return addPart(tables, name, createUnnamedTable(width));
    }

    public SmallTable createSmallTable(String name, int rowCount, int width) {
        return addPart(smallTables, name, new SmallTable(rowCount, width));
    }

    public Scalar createScalar(String name) {
        Scalar scalar = new Scalar();
        addScalar(name, scalar::get, scalar::set);
        return scalar;
    }

    /**
     * Makes a component's own field part of the state. On the order path, that saves the cache miss of a
     * {@link Scalar}.
     */
    public void addScalar(String name, LongSupplier getter, LongConsumer setter) {
        addPart(scalars, name, new ScalarAccessor(getter, setter));
    }

    /** Creates a table that only older formats hold. The next {@link #restore} fills it, for the caller to convert. */
    public Table createObsoleteTable(String name, int width) {
        return addPart(obsoleteTables, name, createUnnamedTable(width));
    }

    /**
     * Makes {@link #restore} read the table {@code name} of an older snapshot into {@code width} columns of
     * {@code table}.
     */
    public void addMergedTable(String name, Table table, int firstColumn, int width) {
        Objects.checkFromIndexSize(firstColumn, width, table.getWidth());
        addPart(mergedTables, name, new ColumnRange(table, firstColumn, width));
    }

    /**
     * Has {@code listener} run after {@link #restore}, to recompute the fields that a component derives from its state.
     */
    public void addRestoreListener(Runnable listener) {
        restoreListeners.add(listener);
    }

    public StateSnapshot captureSnapshot() {
        return captureSnapshot(_ -> true);
    }

    /** Captures only the parts whose names pass {@code nameFilter}. */
    public StateSnapshot captureSnapshot(Predicate<String> nameFilter) {
        return new StateSnapshot(scalars, smallTables, tables, nameFilter);
    }

    public List<String> listPartNames() {
        return Stream.of(scalars, smallTables, tables)
                .flatMap(parts -> parts.keySet().stream())
                .toList();
    }

    /** Fills some parts of this store. A {@link #restore} of all others must follow. */
    public void restoreParts(InputStream input) throws IOException {
        new SnapshotReader(this, input).readSnapshot();
    }

    public boolean hasOpenSnapshot() {
        return tables.values().stream().anyMatch(Table::hasOpenCapture);
    }

    /** Fills this store, which no entry has changed, from a snapshot, and returns the snapshot's format version. */
    public int restore(InputStream input) throws IOException {
        int formatVersion = new SnapshotReader(this, input).readSnapshot();
        obsoleteTables.clear();
        restoreListeners.forEach(Runnable::run);
        return formatVersion;
    }

    /**
     * Frees the tables' memory. With an open snapshot, that happens only once the snapshot and this store are
     * unreachable.
     */
    public void close() {
        tables.values().forEach(Table::close);
        if (!hasOpenSnapshot()) {
            arena.close();
        }
    }

    public PoolPrefetcher getPoolPrefetcher() {
        return poolPrefetcher;
    }

    /** Derives the counts of rows after {@link #restore} and any conversion of an older format. */
    public void countRestoredRows() {
        freeLists.forEach(FreeList::countRestoredRows);
        rowMeter.countRestoredRows();
    }

    /**
     * Frees the pages that have no live row. Call it between entries, when nothing reads a row that it has just freed.
     */
    public void releaseEmptyPages() {
        if (pageReleaseRequested) {
            pageReleaseRequested = false;
            freeLists.forEach(FreeList::releaseEmptyPages);
        }
    }

    void requestPageRelease() {
        pageReleaseRequested = true;
    }

    void addFreeList(FreeList freeList) {
        freeLists.add(freeList);
    }

    /** Creates a table that is not part of the state. */
    Table createUnnamedTable(int width) {
        return new Table(arena, width);
    }

    @Nullable
    ColumnRange findColumns(String tableName) {
        Table table = tables.getOrDefault(tableName, obsoleteTables.get(tableName));
        return table == null ? mergedTables.get(tableName) : new ColumnRange(table, 0, table.getWidth());
    }

    @Nullable
    SmallTable findSmallTable(String name) {
        return smallTables.get(name);
    }

    @Nullable
    ScalarAccessor findScalar(String name) {
        return scalars.get(name);
    }

    private static <T> T addPart(Map<String, T> parts, String name, T part) {
        if (parts.putIfAbsent(name, part) != null) {
            throw new IllegalArgumentException("the state already has a part with name=" + name);
        }
        return part;
    }
}
