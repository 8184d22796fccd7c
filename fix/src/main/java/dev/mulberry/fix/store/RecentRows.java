package dev.mulberry.fix.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The rows of one table that the database may not hold yet. They override what a query returns. */
public final class RecentRows<K extends Comparable<K>, V> {
    private record Version<V>(V row, long transactionNumber) {}

    private final NavigableMap<K, Version<V>> versionsByKey = new TreeMap<>();
    private final Store store;
    private final Function<V, K> keyFunction;

    public RecentRows(Store store, Function<V, K> keyFunction) {
        this.store = store;
        this.keyFunction = keyFunction;
    }

    public K getKey(V row) {
        return keyFunction.apply(row);
    }

    /** Keeps {@code row} until the database holds the open transaction, which must write it. */
    public void putRow(V row) {
        K key = keyFunction.apply(row);
        long number = store.getTransactionNumber();
        versionsByKey.put(key, new Version<>(row, number));
        store.scheduleEviction(() -> versionsByKey.computeIfPresent(
                key, (_, latest) -> latest.transactionNumber() == number ? null : latest));
    }

    /** Runs {@code query} only if the row is not recent. */
    public Optional<V> findRow(K key, Supplier<List<V>> query) {
        Version<V> version = versionsByKey.get(key);
        return version != null
                ? Optional.of(version.row())
                : query.get().stream().findAny();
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
        List<V> recentRows = new ArrayList<>();
        Iterator<Version<V>> versions =
                versionsByKey.subMap(firstKey, true, lastKey, true).values().iterator();
        while (versions.hasNext() && recentRows.size() < rowCount) {
            recentRows.add(versions.next().row());
        }
        if (storedRows.isEmpty()) {
            return recentRows;
        }
        NavigableMap<K, V> rowsByKey = new TreeMap<>();
        storedRows.forEach(row -> rowsByKey.put(keyFunction.apply(row), row));
        recentRows.forEach(row -> rowsByKey.put(keyFunction.apply(row), row));
        return rowsByKey.headMap(lastKey, true).values().stream()
                .limit(rowCount)
                .toList();
    }
}
