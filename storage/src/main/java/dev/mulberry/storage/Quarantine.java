package dev.mulberry.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory for files that are no longer used, but may hold the only copy of some data. */
public final class Quarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);

    private Quarantine() {}

    /**
     * Durably moves {@code source} to {@code name} in the quarantine, without replacing a file. A quarantine on another
     * volume needs a copy. If that fails, as at an unreadable sector, the file is renamed within its own volume.
     */
    public static void moveFile(FileSystem fileSystem, String source, String name) throws IOException {
        try {
            fileSystem.move(source, findUnusedPath(fileSystem, "quarantine/" + name));
        } catch (IOException | UncheckedIOException e) {
            if (!fileSystem.exists(source)) {
                throw e;
            }
            String localPath = findUnusedPath(fileSystem, "quarantine-local/" + name);
            LOGGER.warn("cannot move {} to quarantine/, so it goes to {}: {}", source, localPath, e.toString());
            fileSystem.move(source, localPath);
        }
    }

    /** Returns {@code path}, with a numbered suffix if an earlier file has that path. */
    private static String findUnusedPath(FileSystem fileSystem, String path) {
        String unusedPath = path;
        for (int copyNumber = 1; fileSystem.exists(unusedPath); copyNumber++) {
            unusedPath = path + ".~" + copyNumber + "~";
        }
        return unusedPath;
    }
}
