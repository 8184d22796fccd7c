package dev.mulberry.fix.store;

import java.util.ArrayList;
import java.util.List;

/**
 * One change to the database. A later write with an equal {@code rowKey} supersedes it.
 *
 * @param parameters each a {@code Long}, a {@code String}, or a record that is stored as JSON
 */
record Write(Object rowKey, Statement statement, List<Object> parameters) {

    /** Returns the same write with each record replaced by its JSON. */
    Write serializeRecords() {
        List<Object> values = new ArrayList<>(parameters);
        values.replaceAll(value -> value instanceof Record ? Database.formatJson(value) : value);
        return new Write(rowKey, statement, values);
    }

    /** Returns the number of changed rows. */
    int applyTo(Database database) {
        return database.update(statement.getSql(), parameters.toArray());
    }
}
