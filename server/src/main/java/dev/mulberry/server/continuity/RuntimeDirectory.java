package dev.mulberry.server.continuity;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.os.Posix;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * The directory that holds a host's continuity records, which only the node's user may write. A record's name consists
 * of the node, the cluster and the boot, so a directory that wrongly survives a reboot proves nothing.
 */
public final class RuntimeDirectory {
    /** The directory that the systemd unit creates. */
    public static final Path SERVICE_PATH = Path.of("/run/mulberry");

    /** The file of a data directory that names the runtime directory of its last start. */
    private static final String LAST_PATH_FILE_NAME = "runtime-directory";

    private static final String PATH_VARIABLE = "MULBERRY_RUNTIME_DIRECTORY";
    private static final Path SHARED_MEMORY_PATH = Path.of("/dev/shm");
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Set<PosixFilePermission> FOREIGN_WRITE_PERMISSIONS =
            Set.of(PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE);

    private final Path path;
    private final String bootId;

    public RuntimeDirectory(Path path) throws IOException {
        this(path, readBootId());
    }

    RuntimeDirectory(Path path, String bootId) {
        this.path = path;
        this.bootId = bootId;
    }

    /**
     * Returns the first of {@code runtime_directory}, the environment's directory, {@link #SERVICE_PATH} if it belongs
     * to this user, and a directory of this user in shared memory.
     */
    public static RuntimeDirectory selectDirectory(NodeConfiguration node) throws IOException {
        Optional<Path> configuredPath = node.runtimeDirectory()
                .or(() -> Optional.ofNullable(System.getenv(PATH_VARIABLE))
                        .filter(text -> !text.isEmpty())
                        .map(Path::of));
        if (configuredPath.isPresent()) {
            return new RuntimeDirectory(configuredPath.get());
        }
        Path userPath = (Files.isDirectory(SHARED_MEMORY_PATH)
                        ? SHARED_MEMORY_PATH
                        : Path.of(System.getProperty("java.io.tmpdir")))
                .resolve("mulberry-" + Integer.toUnsignedString(Posix.getEffectiveUserId()));
        return new RuntimeDirectory(isPrivateDirectory(SERVICE_PATH) ? SERVICE_PATH : userPath);
    }

    public Path getPath() {
        return path;
    }

    /**
     * Creates the directory if it is missing.
     *
     * @throws ConfigurationException if this user cannot write it, or another user can
     */
    public void prepareDirectory() throws IOException {
        try {
            Files.createDirectories(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (FileSystemException e) {
            throw new ConfigurationException("cannot create runtime_directory " + path + ": " + e, e);
        }
        if (!isPrivateDirectory(path)) {
            throw new ConfigurationException("runtime_directory " + path + " must be a writable directory that user "
                    + System.getProperty("user.name") + " owns, and no link. No other user may write it, because it"
                    + " proves that the data directory is current. Correct its owner and run chmod 700, or set another"
                    + " runtime_directory");
        }
    }

    /** Returns whether {@code node} has been bootstrapped or started on this host since the last boot. */
    public boolean hasRecord(ClusterConfiguration cluster, NodeConfiguration node) {
        return Files.exists(path.resolve(formatPrefix(cluster, node) + bootId));
    }

    /** Deletes the record of {@code node}, as a reboot does. */
    public void deleteRecord(ClusterConfiguration cluster, NodeConfiguration node) throws IOException {
        Files.deleteIfExists(path.resolve(formatPrefix(cluster, node) + bootId));
    }

    /**
     * Opens or creates the record of {@code node}, and deletes those of earlier boots. The caller has locked its data
     * directory. If that last ran with another runtime directory, as in {@code node bootstrap} before the unit has
     * created its own, the record moves here.
     */
    public RecordFile openRecord(ClusterConfiguration cluster, NodeConfiguration node) throws IOException {
        prepareDirectory();
        if (path.toRealPath().startsWith(node.dataDirectory().toRealPath())) {
            throw new ConfigurationException("runtime_directory " + path + " must be outside data_directory "
                    + node.dataDirectory() + ", so that no backup has it");
        }
        String prefix = formatPrefix(cluster, node);
        String name = prefix + bootId;
        Path file = path.resolve(name);
        try (DirectoryStream<Path> records = Files.newDirectoryStream(path, prefix + "*")) {
            for (Path record : records) {
                // The directory may have been open to other users earlier.
                if (!record.equals(file) || !isPrivateFile(record)) {
                    Files.deleteIfExists(record);
                }
            }
        }
        Path lastPathFile = node.dataDirectory().resolve(LAST_PATH_FILE_NAME);
        Optional<Path> lastPath = readLastPath(lastPathFile);
        if (!lastPath.equals(Optional.of(path.toAbsolutePath()))) {
            if (lastPath.isPresent()) {
                moveRecord(lastPath.get(), name);
            }
            DurableFiles.replaceFile(lastPathFile, path.toAbsolutePath().toString());
        }
        return RecordFile.openFile(file);
    }

    /**
     * A record that stayed in {@code sourcePath} would verify an old copy, if the node ever returned to that directory.
     */
    private void moveRecord(Path sourcePath, String name) throws IOException {
        Path source = sourcePath.resolve(name);
        if (!isPrivateDirectory(sourcePath) || !isPrivateFile(source) || Files.isSameFile(sourcePath, path)) {
            return;
        }
        // Opening it empties a record that a running process holds.
        try (var _ = RecordFile.openFile(source)) {
            if (Files.exists(path.resolve(name))) {
                Files.delete(source);
            } else {
                Files.move(source, path.resolve(name));
            }
        }
    }

    /** A missing or damaged file costs at most an attestation. */
    private static Optional<Path> readLastPath(Path file) {
        try {
            return Optional.of(Path.of(Files.readString(file)));
        } catch (IOException | InvalidPathException _) {
            return Optional.empty();
        }
    }

    /** Omits ports and paths: after an edit and its reversal, an outdated record would match an old copy. */
    private static String formatPrefix(ClusterConfiguration cluster, NodeConfiguration node) {
        byte[] authorityName = CertificateAuthority.readCertificate(cluster.getAuthorityCertificateFile())
                .getSubjectX500Principal()
                .getEncoded();
        return node.getName() + "." + UUID.nameUUIDFromBytes(authorityName) + ".";
    }

    /** Outside Linux, the start time of the first process identifies the boot. */
    private static String readBootId() throws IOException {
        if (Files.exists(BOOT_ID_FILE)) {
            return Files.readAllLines(BOOT_ID_FILE).getFirst();
        }
        return ProcessHandle.of(1)
                .flatMap(process -> process.info().startInstant())
                .map(instant -> Long.toString(instant.toEpochMilli()))
                .orElseThrow(() -> new ConfigurationException("cannot identify the boot: no " + BOOT_ID_FILE));
    }

    private static boolean isPrivateDirectory(Path directory) throws IOException {
        return Files.isDirectory(directory, NOFOLLOW_LINKS) && isWritableOnlyByThisUser(directory);
    }

    private static boolean isPrivateFile(Path file) throws IOException {
        return Files.isRegularFile(file, NOFOLLOW_LINKS) && isWritableOnlyByThisUser(file);
    }

    private static boolean isWritableOnlyByThisUser(Path entry) throws IOException {
        return Files.getAttribute(entry, "unix:uid", NOFOLLOW_LINKS).equals(Posix.getEffectiveUserId())
                && Collections.disjoint(Files.getPosixFilePermissions(entry, NOFOLLOW_LINKS), FOREIGN_WRITE_PERMISSIONS)
                && Files.isWritable(entry);
    }
}
