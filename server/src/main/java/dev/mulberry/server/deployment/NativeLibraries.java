package dev.mulberry.server.deployment;

import com.github.luben.zstd.util.Native;
import dev.mulberry.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Chooses the directory to which the libraries in jar files are unpacked. Hardened hosts mount /tmp with noexec. */
public final class NativeLibraries {
    private static final List<String> DIRECTORY_PROPERTIES =
            List.of("ZstdTempFolder", "io.netty.native.workdir", "org.sqlite.tmpdir");

    private NativeLibraries() {}

    /**
     * Selects the temporary directory or else {@code dataDirectory}, and loads Zstandard, which has no replacement in
     * Java. Call it before any use of Netty or SQLite.
     *
     * @throws ConfigurationException if neither directory allows files to be written and executed
     */
    public static void loadLibraries(Path dataDirectory) {
        Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        if (!allowsExecution(temporaryDirectory)) {
            DIRECTORY_PROPERTIES.forEach(name -> System.getProperties()
                    .putIfAbsent(name, dataDirectory.toAbsolutePath().toString()));
        }
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new ConfigurationException(
                    "cannot load the Zstandard library from " + temporaryDirectory + " or " + dataDirectory
                            + ". If both are mounted with noexec, name another directory with JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=DIR. The cause is: "
                            + e.getMessage(),
                    e);
        }
    }

    /** Returns whether this process can create a file in {@code directory} and execute it. */
    private static boolean allowsExecution(Path directory) {
        try {
            Path probe = Files.createTempFile(
                    directory,
                    "mulberry-",
                    ".probe",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean isExecutable = Files.isExecutable(probe);
            Files.delete(probe);
            return isExecutable;
        } catch (IOException _) {
            return false;
        }
    }
}
