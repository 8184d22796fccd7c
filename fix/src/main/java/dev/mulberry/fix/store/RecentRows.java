package dev.mulberry.fix.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that the database may not hold yet. They override what a query returns. Rows are kept in one
 * generation per database commit, and a generation is dropped as a whole.
 */
public final class RecentRows<K extends Comparable<K>, V> {
    private static final class Generation<K, V> {
        private final NavigableMap<K, V> rowsByKey = new TreeMap<>();
        private long lastTransactionNumber;
    }

    /** The oldest comes first. */
    private final List<Generation<K, V>> generations = new ArrayList<>();

    private final Store store;
    private final Function<V, K> keyFunction;

    /** The database's last transaction when the newest generation began. */
    private long generationAppliedNumber;

    public RecentRows(Store store, Function<V, K> keyFunction) {
        this.store = store;
        this.keyFunction = keyFunction;
    }

    public K getKey(V row) {
        return keyFunction.apply(row);
    }

    /** Keeps {@code row} until the database holds the open transaction, which must write it. */
    public void putRow(V row) {
        long appliedNumber = store.getAppliedNumber();
        if (generations.isEmpty()) {
            store.scheduleEviction(this);
        }
        if (generations.isEmpty() || appliedNumber != generationAppliedNumber) {
            generationAppliedNumber = appliedNumber;
            evictAppliedRows();
            generations.add(new Generation<>());
        }
        Generation<K, V> newest = generations.getLast();
        newest.lastTransactionNumber = store.getTransactionNumber();
        newest.rowsByKey.put(getKey(row), row);
    }

    /** Runs {@code query} only if the row is not recent. */
    public Optional<V> findRow(K key, Supplier<List<V>> query) {
        for (int index = generations.size() - 1; index >= 0; index--) {
            V row = generations.get(index).rowsByKey.get(key);
            if (row != null) {
                return Optional.of(row);
            }
        }
        return query.get().stream().findAny();
    }

    /** Returns the lowest key from {@code firstKey} on, given the database's, or null if there is none. */
    public @Nullable K mergeCeilingKey(@Nullable K storedKey, K firstKey) {
        K lowestKey = storedKey;
        for (Generation<K, V> generation : generations) {
            K key = generation.rowsByKey.ceilingKey(firstKey);
            if (key != null && (lowestKey == null || key.compareTo(lowestKey) < 0)) {
                lowestKey = key;
            }
        }
        return lowestKey;
    }

    /**
     * Returns the first {@code rowCount} rows from {@code firstKey} through {@code lastKey}, in key order.
     *
     * @param storedRows the database's first {@code rowCount} rows from {@code firstKey} on
     */
    public List<V> mergePage(List<V> storedRows, K firstKey, K lastKey, int rowCount) {
        if (firstKey.compareTo(lastKey) > 0) {
            return List.of();
        }
        NavigableMap<K, V> rowsByKey = new TreeMap<>();
        storedRows.forEach(row -> rowsByKey.put(getKey(row), row));
        for (Generation<K, V> generation : generations) {
            visitFirstRows(generation.rowsByKey.subMap(firstKey, true, lastKey, true), rowCount, rowsByKey::put);
        }
        List<V> page = new ArrayList<>();
        visitFirstRows(rowsByKey.headMap(lastKey, true), rowCount, (_, row) -> page.add(row));
        return page;
    }

    void evictAppliedRows() {
        while (!generations.isEmpty() && generations.getFirst().lastTransactionNumber <= store.getAppliedNumber()) {
            generations.removeFirst();
        }
    }

    boolean isEmpty() {
        return generations.isEmpty();
    }

    private void visitFirstRows(Map<K, V> rowsByKey, int rowCount, BiConsumer<K, V> visitor) {
        Iterator<Map.Entry<K, V>> entries = rowsByKey.entrySet().iterator();
        for (int count = 0; count < rowCount && entries.hasNext(); count++) {
            Map.Entry<K, V> entry = entries.next();
            visitor.accept(entry.getKey(), entry.getValue());
        }
    }
}
