package dev.mulberry.server.deployment;

import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out at the start whether a node can write everywhere in its data directory, instead of at the first write. */
public final class DirectoryAccess {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryAccess.class);

    /** Each may be a link to another volume, or have been created by a command that another user ran. */
    private static final List<String> WRITTEN_NAMES =
            List.of("lock", "wal", "snapshots", "history", "quarantine", "quarantine-local");

    private DirectoryAccess() {}

    /**
     * Creates {@code directory} if it is missing, and makes it private if this user owns it. It does not access the
     * archive, without which a node keeps trading.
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
            requireWritableIfPresent(directory.resolve(name));
        }
    }

    /** Logs a warning if the archive is unusable. Uses a daemon thread, because that volume may hang. */
    public static Thread startArchiveCheck(Path directory) {
        return Thread.ofPlatform()
                .name("archive-check")
                .daemon()
                .start(() -> findArchiveFault(directory)
                        .ifPresent(fault -> LOGGER.warn(
                                "This node has a storage fault, so expired segments will accumulate in history/: {}",
                                fault)));
    }

    /** Returns why the node cannot write to the archive of {@code directory}, if it cannot. */
    static Optional<String> findArchiveFault(Path directory) {
        try {
            requireWritableIfPresent(directory.resolve("archive"));
            return Optional.empty();
        } catch (ConfigurationException | IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static void requireWritableIfPresent(Path path) throws IOException {
        if (Files.exists(path)) {
            requireWritable(path);
        } else if (Files.isSymbolicLink(path)) {
            throw new IOException(path + " links to " + Files.readSymbolicLink(path) + ", which does not exist");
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
