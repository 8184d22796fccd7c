package dev.mulberry.fix.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Loads SQLite's native library. Its driver deletes the unpacked copy only at a normal exit, and never one of a killed
 * process.
 */
public final class SqliteLibrary {
    private static final String DIRECTORY_PROPERTY = "org.sqlite.tmpdir";

    private SqliteLibrary() {}

    /** Unpacks the library to a new directory, and deletes that once it is loaded. Call it before any use of SQLite. */
    public static void loadLibrary() throws IOException {
        String parent = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
        Path directory = Files.createTempDirectory(Path.of(parent), "mulberry-sqlite-");
        System.setProperty(DIRECTORY_PROPERTY, directory.toString());
        try {
            SQLiteJDBCLoader.initialize();
        } catch (Exception e) {
            throw new IOException("cannot load the SQLite library from " + parent + ": " + e.getMessage(), e);
        } finally {
            System.setProperty(DIRECTORY_PROPERTY, parent);
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
        }
    }
}
