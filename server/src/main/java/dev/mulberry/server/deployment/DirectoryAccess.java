package dev.mulberry.server.deployment;

import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds out at the start whether a node can write everywhere in its data directory, instead of at the first write. */
public final class DirectoryAccess {
    /** Each may be a link to another volume, or have been created by a command that another user ran. */
    private static final List<String> WRITTEN_NAMES =
            List.of("lock", "wal", "snapshots", "history", "archive", "quarantine", "quarantine-local");

    private DirectoryAccess() {}

    /**
     * Creates {@code directory} if it is missing, and makes it private if this user owns it.
     *
     * @throws ConfigurationException if permissions or a read-only mount prevent its use
     * @throws IOException if a link has no target, which a volume that is mounted later can correct
     */
    public static void prepareDirectory(Path directory) throws IOException {
        Path ancestor = directory;
        while (!Files.exists(ancestor) && ancestor.getParent() != null) {
            ancestor = ancestor.getParent();
        }
        requireWritable(ancestor);
        try {
            DurableFiles.createPrivateDirectory(directory);
        } catch (AccessDeniedException e) {
            throw new ConfigurationException("cannot use data_directory " + e.getMessage(), e);
        }
        for (String name : WRITTEN_NAMES) {
            Path path = directory.resolve(name);
            if (Files.exists(path)) {
                requireWritable(path);
            } else if (Files.isSymbolicLink(path)) {
                throw new IOException(path + " links to " + Files.readSymbolicLink(path) + ", which does not exist");
            }
        }
    }

    private static void requireWritable(Path path) throws IOException {
        if (!Files.isWritable(path)) {
            throw new ConfigurationException(
                    path + (Files.isSymbolicLink(path) ? ", a link to " + path.toRealPath() + "," : "")
                            + " is not writable for user " + System.getProperty("user.name")
                            + ". Check its owner, its mount options and the ReadWritePaths of the systemd unit");
        }
    }
}
