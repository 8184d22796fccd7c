package dev.mulberry.fix.store;

/**
 * Identifies a row, so that only its last write in a batch reaches the disk.
 *
 * @param table the statement that inserts into the row's table
 */
public record RowKey(Statement table, String session, Object key) {}
