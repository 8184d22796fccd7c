package dev.mulberry.fix.store;

/** The redo log stores a statement's index, so new ones go at the end. The first parameter is always the session. */
public enum Statement {
    PUT_PROPERTY("INSERT OR REPLACE INTO properties VALUES (?, ?, ?)"),
    /** See {@link MessageBlocks}. */
    PUT_MESSAGE("INSERT OR REPLACE INTO messages VALUES (?, ?, ?)"),
    PUT_REQUEST(
            "INSERT INTO requests VALUES (?, ?, NULLIF(?, ''), ?, ?) ON CONFLICT (session, id) DO UPDATE SET open = excluded.open, json = excluded.json"),
    PUT_ORDER(
            "INSERT INTO orders VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET open = excluded.open, json = excluded.json"),
    PUT_FILL(
            "INSERT INTO unconfirmed_fills SELECT ?1, ?2, ?3, ?4, ?5 WHERE NOT EXISTS (SELECT 1 FROM unconfirmed_fills WHERE session = ?1 AND shard = ?2 AND origin = ?3 AND position = ?4 AND json = ?5)"),
    DELETE_FILL(
            "DELETE FROM unconfirmed_fills WHERE session = ? AND shard = ? AND origin = ? AND position = ? AND json ->> 'side' = ?"),
    /** Only in redo logs of format versions 2 and 3. */
    DELETE_RESET_MESSAGES(
            "DELETE FROM messages WHERE session = ?1 AND sequence >= (SELECT CAST(value AS INTEGER) FROM properties WHERE session = ?1 AND name = ?2)"),
    DELETE_EXPIRED_ORDERS(
            "DELETE FROM orders WHERE rowid IN (SELECT rowid FROM orders WHERE session = ?1 AND id < ?2 AND NOT open AND coalesce(json ->> 'endMicros', id) < ?2 LIMIT 4000)"),
    DELETE_EXPIRED_REQUESTS(
            "DELETE FROM requests WHERE rowid IN (SELECT rowid FROM requests AS request WHERE session = ?1 AND id < ?2 AND NOT open AND NOT EXISTS (SELECT 1 FROM orders WHERE session = ?1 AND id = request.json ->> 'orderId') LIMIT 4000)"),
    DELETE_EARLIER_MESSAGES(
            "DELETE FROM messages WHERE rowid IN (SELECT rowid FROM messages WHERE session = ? AND sequence < ? LIMIT 500)"),
    PUT_QUOTE("INSERT OR REPLACE INTO quotes VALUES (?, ?, ?)");

    private final String sql;

    Statement(String sql) {
        this.sql = sql;
    }

    String getSql() {
        return sql;
    }

    /** A cleanup only frees space. It deletes a bounded number of rows, and is repeated until it finds none. */
    boolean isCleanup() {
        return this == DELETE_EXPIRED_ORDERS || this == DELETE_EXPIRED_REQUESTS || this == DELETE_EARLIER_MESSAGES;
    }
}
