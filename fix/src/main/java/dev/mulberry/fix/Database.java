package dev.mulberry.fix;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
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
import org.jspecify.annotations.Nullable;

/** The gateway's SQLite file. A transaction is always open, and {@link #commit} makes it durable. Not thread-safe. */
final class Database implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final List<String> SCHEMA = List.of(
            "CREATE TABLE properties (session TEXT, name TEXT, value TEXT, PRIMARY KEY (session, name)) WITHOUT ROWID",
            "CREATE TABLE messages (session TEXT, sequence INTEGER, text TEXT, PRIMARY KEY (session, sequence))",
            "CREATE TABLE requests (session TEXT, id INTEGER, cl_ord_id TEXT, open INTEGER, json TEXT, PRIMARY KEY (session, id), UNIQUE (session, cl_ord_id))",
            "CREATE TABLE orders (session TEXT, id INTEGER, open INTEGER, json TEXT, PRIMARY KEY (session, id))",
            "CREATE TABLE unconfirmed_fills (session TEXT, shard INTEGER, origin INTEGER, position INTEGER, json TEXT)",
            "CREATE INDEX open_requests ON requests (session, id) WHERE open",
            "CREATE INDEX open_orders ON orders (session, id) WHERE open",
            "CREATE INDEX fills_by_position ON unconfirmed_fills (session, shard, origin, position)");

    private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();
    private final ObjectMapper mapper = new ObjectMapper();
    private final Connection connection;

    /** QuickFIX/J logs and swallows some exceptions, so a failure is remembered until it can prevent the commit. */
    private @Nullable IllegalStateException failure;

    Database(Path file) throws IOException {
        try {
            // The exclusive lock keeps a second gateway away from the same sequence numbers.
            connection = DriverManager.getConnection(
                    "jdbc:sqlite:" + file.toUri()
                            + "?locking_mode=EXCLUSIVE&journal_mode=WAL&synchronous=FULL&transaction_mode=EXCLUSIVE&cache_size=-65536");
            connection.setAutoCommit(false);
        } catch (SQLException e) {
            throw new IOException("cannot open " + file + ", which another gateway may be using: " + e.getMessage(), e);
        }
        int version = Integer.parseInt(queryTexts("PRAGMA user_version").getFirst());
        if (version == 0) {
            SCHEMA.forEach(this::update);
            update("PRAGMA user_version = " + FORMAT_VERSION);
            commit();
        } else if (version != FORMAT_VERSION) {
            close();
            throw new IOException(file + " has format version " + version + ", expected " + FORMAT_VERSION);
        }
    }

    /** Runs a statement. A parameter that is a record is stored as JSON. */
    void update(String sql, @Nullable Object... parameters) {
        try {
            prepareStatement(sql, parameters).executeUpdate();
        } catch (SQLException | IOException e) {
            throw recordFailure(e);
        }
    }

    /** Returns the first column of each row. */
    List<String> queryTexts(String sql, @Nullable Object... parameters) {
        try (ResultSet rows = prepareStatement(sql, parameters).executeQuery()) {
            List<String> texts = new ArrayList<>();
            while (rows.next()) {
                texts.add(rows.getString(1));
            }
            return texts;
        } catch (SQLException | IOException e) {
            throw recordFailure(e);
        }
    }

    <T> List<T> queryRecords(Class<T> type, String sql, @Nullable Object... parameters) {
        try {
            List<T> records = new ArrayList<>();
            for (String json : queryTexts(sql, parameters)) {
                records.add(mapper.readValue(json, type));
            }
            return records;
        } catch (IOException e) {
            throw recordFailure(e);
        }
    }

    void commit() {
        if (failure != null) {
            throw failure;
        }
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

    private PreparedStatement prepareStatement(String sql, @Nullable Object[] parameters)
            throws SQLException, IOException {
        PreparedStatement statement = statementsBySql.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statementsBySql.put(sql, statement);
        }
        for (int index = 0; index < parameters.length; index++) {
            Object parameter = parameters[index];
            statement.setObject(
                    index + 1, parameter instanceof Record ? mapper.writeValueAsString(parameter) : parameter);
        }
        return statement;
    }

    private IllegalStateException recordFailure(Exception cause) {
        failure = new IllegalStateException("the gateway's database failed: " + cause.getMessage(), cause);
        return failure;
    }
}
