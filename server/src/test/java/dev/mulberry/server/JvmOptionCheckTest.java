package dev.mulberry.server;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JvmOptionCheckTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "1, -XX:+UseG1GC, Multiple garbage collectors",
        "2, -XX:+UseG1GC, Multiple garbage collectors",
        "1, -Xmx1x, Invalid maximum heap size",
        "1, --unknown, Unrecognized option",
        "1, Xmx1g, Could not find or load main class"
    })
    void reportsARefusedOptionAsAConfigurationError(int coreCount, String option, String expectedMessage)
            throws IOException {
        NodeResources resources = readResources(coreCount, option);

        assertThatThrownBy(() -> JvmOptionCheck.verifyOptions(resources))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("jvm_options", option, expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void acceptsAValidOption(int coreCount) throws IOException {
        NodeResources resources = readResources(coreCount, "-XX:+AlwaysPreTouch");

        assertThatNoException().isThrownBy(() -> JvmOptionCheck.verifyOptions(resources));
    }

    private NodeResources readResources(int coreCount, String option) throws IOException {
        Path file = TestClusters.writeClusterFile(directory, "a1", "a2", "a3");
        Files.writeString(
                file,
                "heap_mib = 256\ncores = %s\njvm_options = ['%s']\n".formatted(coreCount, option),
                StandardOpenOption.APPEND);
        return ClusterConfiguration.read(file).getNode("a3").resources();
    }
}
