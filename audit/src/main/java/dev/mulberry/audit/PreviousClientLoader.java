package dev.mulberry.audit;

import dev.mulberry.server.JavaCommand;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads this program with the client library, protocol and transport of another release. The class path stays as it is,
 * so the nodes and commands that the program starts are still of this release.
 */
final class PreviousClientLoader extends URLClassLoader {
    PreviousClientLoader(Path releaseDirectory) throws IOException {
        super(listJars(releaseDirectory.resolve("lib")), getPlatformClassLoader());
    }

    /** Returns whether this copy of the program runs with another release's library. */
    static boolean isActive() {
        return !PreviousClientLoader.class.getClassLoader().equals(getSystemClassLoader());
    }

    private static URL[] listJars(Path libraryDirectory) throws IOException {
        List<URL> jars = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(libraryDirectory, "mulberry-{client,protocol,transport}-*.jar")) {
            for (Path file : files) {
                jars.add(file.toUri().toURL());
            }
        }
        if (jars.size() != 3) {
            throw new IOException(
                    libraryDirectory + " must have one client, one protocol and one transport jar, but has " + jars);
        }
        for (String entry : JavaCommand.getCurrentClassPath().split(File.pathSeparator, -1)) {
            jars.add(Path.of(entry).toUri().toURL());
        }
        return jars.toArray(URL[]::new);
    }
}
