package dev.mulberry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.ServerProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherOptionsTest {
    @ParameterizedTest
    @ValueSource(strings = {"MULBERRY_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
    void aRefusedOptionInTheEnvironmentIsAConfigurationError(String variableName) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("src/main/bin/mulberry", "node", "--help");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put(variableName, "-XX:+UnknownOption");
        Process process = builder.redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("UnknownOption");
        assertThat(process.waitFor()).isEqualTo(ServerProcess.CONFIGURATION_EXIT_STATUS);
    }
}
