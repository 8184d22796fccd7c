package dev.mulberry.fix.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.storage.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/** One connection to the gateway's SQLite file. Not thread-safe. */
public final class Database implements AutoCloseable {
    /**
     * Version 1 has no redo log, and the orders of version 2 no in-doubt quantity. Version 3 has no quotes, and one
     * message in each row. Version 4 stores no answer with a request, and no end time with an order, and has no
     * {@link MirrorTables}. Version 5 does not record which messages the client has acknowledged.
     */
    private static final int FORMAT_VERSION = 6;

    private static final ObjectMapper JSON =
            new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
    private static final List<String> SCHEMA = List.of(
            "CREATE TABLE properties (session TEXT, name TEXT, value TEXT, PRIMARY KEY (session, name)) WITHOUT ROWID",
            "CREATE TABLE messages (session TEXT, sequence INTEGER, text TEXT, PRIMARY KEY (session, sequence))",
            "CREATE TABLE requests (session TEXT, id INTEGER, cl_ord_id TEXT, open INTEGER, json TEXT, PRIMARY KEY (session, id), UNIQUE (session, cl_ord_id))",
            "CREATE TABLE orders (session TEXT, id INTEGER, open INTEGER, json TEXT, PRIMARY KEY (session, id))",
            "CREATE TABLE unconfirmed_fills (session TEXT, shard INTEGER, origin INTEGER, position INTEGER, json TEXT)",
            "CREATE INDEX open_requests ON requests (session, id) WHERE open",
            "CREATE INDEX open_orders ON orders (session, id) WHERE open",
            "CREATE INDEX fills_by_position ON unconfirmed_fills (session, shard, origin, position)");

    private static final String QUOTES_SCHEMA =
            "CREATE TABLE IF NOT EXISTS quotes (session TEXT, side_and_symbol TEXT, order_id INTEGER, PRIMARY KEY (session, side_and_symbol)) WITHOUT ROWID";

    /** Converts the current row. */
    public interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException, IOException;
    }

    /** @param mirror null if the statement names no table of the gateway */
    private record StatementPair(
            PreparedStatement primary, @Nullable PreparedStatement mirror) {}

    private final Map<String, StatementPair> statementsBySql = new HashMap<>();

    private final Path file;
    private final boolean readOnly;
    private final Connection connection;

    /** QuickFIX/J logs and swallows some exceptions, so a failure is remembered until it can prevent the commit. */
    private @Nullable IllegalStateException failure;

    private Database(Path file, boolean readOnly) throws IOException {
        this.file = file;
        this.readOnly = readOnly;
        try {
            connection = DriverManager.getConnection("jdbc:sqlite:" + file.toUri()
                    + "?journal_mode=WAL&synchronous=FULL&cache_size=-65536&jdbc.get_generated_keys=false");
            try (var statement = connection.createStatement()) {
                // The driver has no URL parameter for it. Without it, a sync on macOS leaves the data in the drive's
                // cache.
                statement.execute("PRAGMA fullfsync = ON");
            }
            connection.setAutoCommit(false);
        } catch (SQLException e) {
            throw new IOException("cannot open " + file + ": " + e.getMessage(), e);
        }
    }

    /**
     * Creates or upgrades {@code file}. A transaction is always open, and {@link #commit} makes it durable, the upgrade
     * included.
     */
    static Database openForWriting(Path file) throws IOException {
        Database database = new Database(file, /* readOnly= */ false);
        try {
            database.upgradeSchema();
            if (Files.exists(database.getDamageFile())) {
                database.verifyAllRows();
                Files.delete(database.getDamageFile());
            }
        } catch (IOException | RuntimeException e) {
            database.close();
            throw e;
        }
        return database;
    }

    private void upgradeSchema() throws IOException {
        int version = queryRows(row -> row.getInt(1), "PRAGMA user_version").getFirst();
        if (version > FORMAT_VERSION) {
            throw new IOException(file + " has format version " + version + ", expected at most " + FORMAT_VERSION);
        }
        if (queryRows(_ -> true, MirrorTables.EXISTENCE_QUERY).isEmpty()) {
            SCHEMA.forEach(sql -> update(version == 0 ? sql : MirrorTables.rewriteStatement(sql)));
            update(QUOTES_SCHEMA);
            MirrorTables.listCopyStatements().forEach(this::update);
        }
        update("PRAGMA user_version = " + FORMAT_VERSION);
    }

    /** SQLite also reports a read that failed with EIO as damage, so an earlier report proves none. */
    private void verifyAllRows() throws CorruptDataException {
        String result =
                queryRows(row -> row.getString(1), "PRAGMA integrity_check(1)").getFirst();
        if (!result.equals("ok")) {
            throw recordDamage(new SQLException(result));
        }
        for (String sql : MirrorTables.listScanStatements()) {
            var _ = queryRows(_ -> true, sql);
        }
    }

    /** Each query sees the latest commit. */
    static Database openForReading(Path file) throws IOException {
        return new Database(file, /* readOnly= */ true);
    }

    static String formatJson(Object value) {
        try {
            return JSON.writeValueAsString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T parseJson(String json, Class<T> type) throws IOException {
        return JSON.readValue(json, type);
    }

    /** Returns the number of changed rows. */
    int update(String sql, Object... parameters) {
        try {
            StatementPair statements = prepareStatements(sql);
            int rowCount = bindParameters(statements.primary(), parameters).executeUpdate();
            if (statements.mirror() != null) {
                MirrorTables.requireEqual(
                        rowCount,
                        bindParameters(statements.mirror(), parameters).executeUpdate());
            }
            return rowCount;
        } catch (SQLException e) {
            throw recordFailure(e);
        }
    }

    public <T> List<T> queryRows(RowReader<T> reader, String sql, Object... parameters) {
        try {
            List<T> values = readRows(reader, prepareStatements(sql), parameters);
            if (readOnly) {
                // Ends the snapshot that both statements have read.
                connection.commit();
            }
            return values;
        } catch (SQLException | IOException e) {
            throw recordFailure(e);
        }
    }

    Optional<String> readProperty(String session, String name) {
        return queryRows(
                        row -> row.getString(1),
                        "SELECT value FROM properties WHERE session = ? AND name = ?",
                        session,
                        name)
                .stream()
                .findAny();
    }

    void requireNoFailure() {
        if (failure != null) {
            throw failure;
        }
    }

    void commit() {
        try {
            connection.commit();
        } catch (SQLException e) {
            throw recordFailure(e);
        }
    }

    /** Discards the open transaction. */
    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw recordFailure(e);
        }
    }

    private static <T> List<T> readRows(RowReader<T> reader, StatementPair statements, Object[] parameters)
            throws SQLException, IOException {
        PreparedStatement mirror = statements.mirror();
        try (ResultSet rows = bindParameters(statements.primary(), parameters).executeQuery();
                ResultSet mirrorRows = mirror == null
                        ? null
                        : bindParameters(mirror, parameters).executeQuery()) {
            List<T> values = new ArrayList<>();
            while (mirrorRows == null ? rows.next() : MirrorTables.advanceRows(rows, mirrorRows)) {
                values.add(reader.readRow(rows));
            }
            return values;
        }
    }

    private StatementPair prepareStatements(String sql) throws SQLException {
        StatementPair statements = statementsBySql.get(sql);
        if (statements == null) {
            statements = new StatementPair(
                    connection.prepareStatement(sql),
                    MirrorTables.needsMirror(sql)
                            ? connection.prepareStatement(MirrorTables.rewriteStatement(sql))
                            : null);
            statementsBySql.put(sql, statements);
        }
        return statements;
    }

    private static PreparedStatement bindParameters(PreparedStatement statement, Object[] parameters)
            throws SQLException {
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    private IllegalStateException recordFailure(Exception exception) {
        Exception cause =
                exception instanceof SQLException error && error.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code
                        ? recordDamage(error)
                        : exception;
        failure = new IllegalStateException("the gateway's database failed: " + cause.getMessage(), cause);
        return failure;
    }

    /** A later start would not read the damaged page before it accepts logons, so a file tells it to read all. */
    private CorruptDataException recordDamage(SQLException cause) {
        String text = file + " is damaged: " + cause.getMessage();
        CorruptDataException damage = new CorruptDataException(text, cause);
        try {
            Files.writeString(getDamageFile(), text);
        } catch (IOException e) {
            damage.addSuppressed(e);
        }
        return damage;
    }

    private Path getDamageFile() {
        return file.resolveSibling(file.getFileName() + "-damaged");
    }
}
