package dev.mulberry.fix.store;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.sqlite.SQLiteErrorCode;

/**
 * SQLite has no checksums, and a checksum in each row would not show that a damaged key or index hides the row. So
 * every table and index has a mirror in other pages of the file. Each statement runs on both, and their results must be
 * equal.
 */
final class MirrorTables {
    private static final String PREFIX = "mirror_";

    static final String EXISTENCE_QUERY = "SELECT 1 FROM sqlite_master WHERE name LIKE '" + PREFIX + "%'";

    private static final List<String> TABLE_NAMES =
            List.of("properties", "messages", "requests", "orders", "unconfirmed_fills", "quotes");
    private static final Pattern NAME = Pattern.compile(
            "\\b(" + String.join("|", TABLE_NAMES) + "|open_requests|open_orders|fills_by_position)\\b");

    private MirrorTables() {}

    /** Returns whether {@code sql} names a table or index, and no mirror. */
    static boolean needsMirror(String sql) {
        return NAME.matcher(sql).find() && !sql.contains(PREFIX);
    }

    /** Returns {@code sql} with the name of each table and index replaced by that of its mirror. */
    static String rewriteStatement(String sql) {
        return NAME.matcher(sql).replaceAll(PREFIX + "$1");
    }

    static List<String> listCopyStatements() {
        return TABLE_NAMES.stream()
                .map(name -> "INSERT INTO " + rewriteStatement(name) + " SELECT * FROM " + name)
                .toList();
    }

    static List<String> listScanStatements() {
        return TABLE_NAMES.stream().map(name -> "SELECT * FROM " + name).toList();
    }

    /** Advances both results, and returns whether they have another row. */
    static boolean advanceRows(ResultSet rows, ResultSet mirrorRows) throws SQLException {
        boolean hasRow = rows.next();
        requireEqual(hasRow, mirrorRows.next());
        for (int column = hasRow ? rows.getMetaData().getColumnCount() : 0; column > 0; column--) {
            requireEqual(rows.getObject(column), mirrorRows.getObject(column));
        }
        return hasRow;
    }

    static void requireEqual(Object value, Object mirrorValue) throws SQLException {
        if (!Objects.deepEquals(value, mirrorValue)) {
            throw new SQLException(
                    "a table differs from its mirror", /* SQLState= */ null, SQLiteErrorCode.SQLITE_CORRUPT.code);
        }
    }
}
