package dev.mulberry.fix.store;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** One FIX session's named values, all in memory. There are a few, and one for each origin log and each busted fill. */
public final class SessionProperties {
    private final Store store;
    private final String session;

    /** Each is a {@code String} or a {@code Long}. */
    private final Map<String, Object> valuesByName = new HashMap<>();

    /**
     * At most one instance may write for {@code session} while the gateway runs, because it holds the latest changes.
     */
    public SessionProperties(Store store, String session) {
        this.store = store;
        this.session = session;
        store.getReader()
                .queryRows(
                        row -> Map.entry(row.getString(1), row.getString(2)),
                        "SELECT name, value FROM properties WHERE session = ?",
                        session)
                .forEach(entry -> valuesByName.put(entry.getKey(), entry.getValue()));
    }

    public Optional<String> readText(String name) {
        return Optional.ofNullable(valuesByName.get(name)).map(Object::toString);
    }

    public long readNumber(String name, long defaultValue) {
        Object value = valuesByName.get(name);
        return value == null ? defaultValue : value instanceof Long number ? number : Long.parseLong(value.toString());
    }

    public void writeText(String name, String value) {
        writeValue(name, value);
    }

    public void writeNumber(String name, long value) {
        writeValue(name, value);
    }

    private void writeValue(String name, Object value) {
        valuesByName.put(name, value);
        store.addWrite(new RowKey(Statement.PUT_PROPERTY, session, name), Statement.PUT_PROPERTY, session, name, value);
    }
}
