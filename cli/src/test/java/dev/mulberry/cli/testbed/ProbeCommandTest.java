package dev.mulberry.cli.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.cli.MulberryCommand;
import dev.mulberry.server.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ProbeCommandTest {
    @Test
    void deletesItsLogsOnSigterm(@TempDir Path directory) throws IOException, InterruptedException {
        List<String> arguments = List.of(
                "probe",
                "--directory",
                directory.toString(),
                "--log-mib",
                "1",
                "--busy-percent",
                "0",
                "--duration",
                "2m");
        Process process =
                new ProcessBuilder(JavaCommand.buildCommand(List.of(), MulberryCommand.class, arguments)).start();
        try {
            while (!hasLastLog(directory)) {
                assertThat(process.isAlive()).isTrue();
                Thread.sleep(20);
            }
        } finally {
            process.destroy();
        }

        assertThat(process.waitFor()).isEqualTo(143);
        assertThat(directory).isEmptyDirectory();
    }

    private static boolean hasLastLog(Path directory) throws IOException {
        try (Stream<Path> probeDirectories = Files.list(directory)) {
            return probeDirectories.anyMatch(path -> Files.exists(path.resolve("log-8")));
        }
    }
}
