package dev.mulberry.fix.store;

import java.util.List;

/**
 * One change to the database. A later write with an equal {@code rowKey} supersedes it.
 *
 * @param parameters each a {@code Long}, a {@code String}, or a record that is stored as JSON
 */
record Write(Object rowKey, Statement statement, List<Object> parameters) {

    /** Replaces each record by its JSON. */
    void serializeRecords() {
        parameters.replaceAll(
                value -> value instanceof JsonObject.Source source ? JsonObject.formatObject(source) : value);
    }

    /** Returns the number of changed rows. */
    int applyTo(Database database) {
        return database.update(statement.getSql(), parameters.toArray());
    }
}
