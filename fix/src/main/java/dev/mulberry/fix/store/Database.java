package dev.mulberry.fix.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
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

/** One connection to the gateway's SQLite file. Not thread-safe. */
public final class Database implements AutoCloseable {
    /**
     * Version 1 has no redo log, and the orders of version 2 no in-doubt quantity. Version 3 has no quotes, and one message in
     * each row. Version 4 stores no answer with a request, and no end time with an order.
     */
    private static final int FORMAT_VERSION = 5;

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

    private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();

    private final Connection connection;

    /** QuickFIX/J logs and swallows some exceptions, so a failure is remembered until it can prevent the commit. */
    private @Nullable IllegalStateException failure;

    private Database(Path file, boolean autoCommit) throws IOException {
        try {
            connection = DriverManager.getConnection(
                    "jdbc:sqlite:" + file.toUri()
                            + "?journal_mode=WAL&synchronous=FULL&fullfsync=true&cache_size=-65536&jdbc.get_generated_keys=false");
            connection.setAutoCommit(autoCommit);
        } catch (SQLException e) {
            throw new IOException("cannot open " + file + ": " + e.getMessage(), e);
        }
    }

    /** Creates or upgrades {@code file}. A transaction is always open, and {@link #commit} makes it durable, the upgrade included. */
    static Database openForWriting(Path file) throws IOException {
        Database database = new Database(file, /* autoCommit= */ false);
        int version =
                database.queryRows(row -> row.getInt(1), "PRAGMA user_version").getFirst();
        if (version > FORMAT_VERSION) {
            database.close();
            throw new IOException(file + " has format version " + version + ", expected at most " + FORMAT_VERSION);
        }
        if (version == 0) {
            SCHEMA.forEach(database::update);
        }
        database.update(QUOTES_SCHEMA);

        database.update("PRAGMA user_version = " + FORMAT_VERSION);
        return database;
    }

    /** Each query sees the latest commit. */
    static Database openForReading(Path file) throws IOException {
        return new Database(file, /* autoCommit= */ true);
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
            return prepareStatement(sql, parameters).executeUpdate();
        } catch (SQLException e) {
            throw recordFailure(e);
        }
    }

    public <T> List<T> queryRows(RowReader<T> reader, String sql, Object... parameters) {
        try (ResultSet rows = prepareStatement(sql, parameters).executeQuery()) {
            List<T> values = new ArrayList<>();
            while (rows.next()) {
                values.add(reader.readRow(rows));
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

    private PreparedStatement prepareStatement(String sql, Object[] parameters) throws SQLException {
        PreparedStatement statement = statementsBySql.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statementsBySql.put(sql, statement);
        }
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    private IllegalStateException recordFailure(Exception cause) {
        failure = new IllegalStateException("the gateway's database failed: " + cause.getMessage(), cause);
        return failure;
    }
}
