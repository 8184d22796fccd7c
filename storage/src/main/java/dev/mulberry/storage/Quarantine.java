package dev.mulberry.storage;

import java.io.IOException;

/** The directory for files that are no longer used, but may hold the only copy of some data. */
public final class Quarantine {
    private Quarantine() {}

    /** Returns the path of {@code name} in the quarantine, with a numbered suffix if an earlier file has that path. */
    public static String findUnusedPath(FileSystem fileSystem, String name) {
        String path = "quarantine/" + name;
        String unusedPath = path;
        for (int copyNumber = 1; fileSystem.exists(unusedPath); copyNumber++) {
            unusedPath = path + ".~" + copyNumber + "~";
        }
        return unusedPath;
    }

    /** Durably moves {@code source} to {@code name} in the quarantine, without replacing a file. */
    public static void moveFile(FileSystem fileSystem, String source, String name) throws IOException {
        fileSystem.move(source, findUnusedPath(fileSystem, name));
    }
}
