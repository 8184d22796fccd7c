package dev.mulberry.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.transport.TlsHandover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreviousClientLoaderTest {
    @Test
    void everyModuleOfTheClientLibraryComesFromTheOtherRelease(@TempDir Path releaseDirectory) throws IOException {
        Map<String, Class<?>> classesByJar = Map.of(
                "mulberry-client-0.6.0.jar", MulberryClient.class,
                "mulberry-protocol-0.6.0.jar", Protocol.class,
                "mulberry-transport-0.6.0.jar", TlsHandover.class);
        Path libraryDirectory = Files.createDirectory(releaseDirectory.resolve("lib"));
        for (Map.Entry<String, Class<?>> entry : classesByJar.entrySet()) {
            try (JarOutputStream jar =
                    new JarOutputStream(Files.newOutputStream(libraryDirectory.resolve(entry.getKey())))) {
                jar.putNextEntry(new JarEntry(getResourceName(entry.getValue())));
            }
        }

        try (PreviousClientLoader loader = new PreviousClientLoader(releaseDirectory)) {
            classesByJar.forEach(
                    (jarName, type) -> assertThat(String.valueOf(loader.getResource(getResourceName(type))))
                            .contains(jarName));
        }
    }

    private static String getResourceName(Class<?> type) {
        return type.getName().replace('.', '/') + ".class";
    }
}
