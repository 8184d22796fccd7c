package dev.mulberry.node.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** An immutable table of rows with dense ids from 0 and unique, permanent names. */
final class NameTable<T> {
    private final ToIntFunction<T> idFunction;
    private final Function<T, String> nameFunction;
    private final List<T> rows;
    private final Map<String, T> rowsByName;

    NameTable(ToIntFunction<T> idFunction, Function<T, String> nameFunction) {
        this(idFunction, nameFunction, new ArrayList<>(), new HashMap<>());
    }

    private NameTable(
            ToIntFunction<T> idFunction, Function<T, String> nameFunction, List<T> rows, Map<String, T> rowsByName) {
        this.idFunction = idFunction;
        this.nameFunction = nameFunction;
        this.rows = rows;
        this.rowsByName = rowsByName;
    }

    @Nullable
    T findById(int id) {
        return id >= 0 && id < rows.size() ? rows.get(id) : null;
    }

    @Nullable
    T findByName(String name) {
        return rowsByName.get(name);
    }

    List<T> getRows() {
        return Collections.unmodifiableList(rows);
    }

    /** Returns a table in which each of {@code changedRows} replaces the row of its id and name, or is appended. */
    NameTable<T> withRows(List<T> changedRows) {
        List<T> newRows = new ArrayList<>(rows);
        Map<String, T> newRowsByName = new HashMap<>(rowsByName);
        for (T row : changedRows) {
            int id = idFunction.applyAsInt(row);
            T previous = newRowsByName.put(nameFunction.apply(row), row);
            int expectedId = previous == null ? newRows.size() : idFunction.applyAsInt(previous);
            if (id != expectedId) {
                throw new IllegalStateException(
                        "'" + nameFunction.apply(row) + "' has id " + id + ", expected " + expectedId);
            }
            if (previous == null) {
                newRows.add(row);
            } else {
                newRows.set(id, row);
            }
        }
        return new NameTable<>(idFunction, nameFunction, newRows, newRowsByName);
    }
}
