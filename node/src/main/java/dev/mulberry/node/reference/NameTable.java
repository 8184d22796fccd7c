package dev.mulberry.node.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable table of rows with dense ids from 0 and unique, permanent names. A new version costs time in proportion
 * to its changed rows.
 */
final class NameTable<T> {
    private final ToIntFunction<T> idFunction;
    private final Function<T, String> nameFunction;
    private final PagedList<T> rows;

    /** Shared with later versions, which only add names. An id beyond {@link #rows} belongs to one of those. */
    private final Map<String, Integer> idsByName;

    NameTable(ToIntFunction<T> idFunction, Function<T, String> nameFunction) {
        this(idFunction, nameFunction, new PagedList<>(), new ConcurrentHashMap<>());
    }

    private NameTable(
            ToIntFunction<T> idFunction,
            Function<T, String> nameFunction,
            PagedList<T> rows,
            Map<String, Integer> idsByName) {
        this.idFunction = idFunction;
        this.nameFunction = nameFunction;
        this.rows = rows;
        this.idsByName = idsByName;
    }

    @Nullable
    T findById(int id) {
        return rows.findElement(id);
    }

    @Nullable
    T findByName(String name) {
        Integer id = idsByName.get(name);
        return id == null ? null : findById(id);
    }

    List<T> getRows() {
        return rows;
    }

    /** Returns a table in which each of {@code changedRows} replaces the row of its id and name, or is appended. */
    NameTable<T> withRows(List<T> changedRows) {
        Map<Integer, T> rowsById = new HashMap<>();
        Map<String, Integer> newIdsByName = new HashMap<>();
        for (T row : changedRows) {
            String name = nameFunction.apply(row);
            T previous = findByName(name);
            int nextId = rows.size() + newIdsByName.size();
            int expectedId = previous == null
                    ? newIdsByName.computeIfAbsent(name, _ -> nextId)
                    : idFunction.applyAsInt(previous);
            if (idFunction.applyAsInt(row) != expectedId) {
                throw new IllegalStateException(
                        "'" + name + "' has id " + idFunction.applyAsInt(row) + ", expected " + expectedId);
            }
            rowsById.put(expectedId, row);
        }
        return new NameTable<>(idFunction, nameFunction, rows.withElements(rowsById), addNames(newIdsByName));
    }

    /** Extends the shared map, or a copy of it if another version has done so since this one. */
    private Map<String, Integer> addNames(Map<String, Integer> newIdsByName) {
        if (newIdsByName.isEmpty()) {
            return idsByName;
        }
        synchronized (idsByName) {
            Map<String, Integer> extended = idsByName;
            if (idsByName.size() > rows.size()) {
                extended = new ConcurrentHashMap<>();
                for (T row : rows) {
                    extended.put(nameFunction.apply(row), idFunction.applyAsInt(row));
                }
            }
            extended.putAll(newIdsByName);
            return extended;
        }
    }
}
