package dev.mulberry.server.warmup;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;

/** Loads the node's classes ahead of their first use, for which a loop would otherwise stop to read a JAR file. */
final class ClassPreloader {
    private static final List<String> PACKAGE_NAMES = List.of("engine", "node", "protocol", "raft", "storage");
    private static final String SUFFIX = ".class";

    private ClassPreloader() {}

    static void loadClasses() throws IOException, ClassNotFoundException {
        ClassLoader loader = ClassLoader.getSystemClassLoader();
        for (String packageName : PACKAGE_NAMES) {
            for (URL url : Collections.list(loader.getResources("dev/mulberry/" + packageName))) {
                if (url.openConnection() instanceof JarURLConnection jar) {
                    for (JarEntry entry : Collections.list(jar.getJarFile().entries())) {
                        if (entry.getName().endsWith(SUFFIX)) {
                            Class.forName(entry.getName().replace(SUFFIX, "").replace('/', '.'));
                        }
                    }
                }
            }
        }
    }
}
