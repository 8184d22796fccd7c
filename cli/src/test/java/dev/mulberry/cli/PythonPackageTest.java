package dev.mulberry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.JavaCommand;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Installs the Python package with pip and no package index, and runs its tests against three real sites. */
@Timeout(300)
class PythonPackageTest {
    private static final String SECRET = "a-secret-for-the-test-accounts";
    private static final Path PROJECT_DIRECTORY =
            Path.of("../python").toAbsolutePath().normalize();

    @Test
    void theInstalledPackagePassesItsTests(@TempDir Path directory) throws Exception {
        Path packageDirectory = directory.resolve("site-packages");
        runPython(
                Map.of(),
                "-m",
                "pip",
                "install",
                "--no-index",
                "--target",
                packageDirectory.toString(),
                PROJECT_DIRECTORY.toString());
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(2)
                .maxClockOffset(Duration.ZERO)
                .roundTrip(Duration.ofMillis(10))
                .nodeSetting("cores", "1")
                .nodeSetting("max_warm_up_seconds", "0")
                .build())) {
            cluster.waitUntilReady(Duration.ofMinutes(2));
            ClusterCommands commands = new ClusterCommands(cluster);
            String symbols = IntStream.range(0, 32)
                    .mapToObj(number -> "BOND" + number)
                    .collect(Collectors.joining("\n", "symbol\n", ""));
            commands.repeatUntilSuccessful(
                    "instruments load " + Files.writeString(directory.resolve("instruments.csv"), symbols));
            commands.repeatUntilSuccessful("accounts load "
                    + Files.writeString(
                            directory.resolve("accounts.csv"),
                            "account,role,secret,firm\nbank,dealer,%1$s,Bank\ncautious,dealer,%1$s,\nprotected,dealer,%1$s,\nfund,trader,%1$s,Fund\n"
                                    .formatted(SECRET)));

            commands.runSuccessfully("instruments load "
                    + Files.writeString(
                            directory.resolve("rules.csv"),
                            "symbol,price_type,reference_price,price_band_percent\nBANDED,percent,99.5,2.5\n"));
            commands.runSuccessfully("accounts load "
                    + Files.writeString(
                            directory.resolve("firms.csv"),
                            "account,role,secret,firm\nlimited,trader," + SECRET + ",Limited\n"));
            commands.runSuccessfully("firms limit Limited --max-daily-value 100");

            String output = runPython(
                    Map.of(
                            "PYTHONPATH",
                            packageDirectory.toString(),
                            "MULBERRY_LAUNCHER",
                            writeLauncher(directory).toString(),
                            "MULBERRY_CONFIG",
                            cluster.getConfigurationFile().toString(),
                            "MULBERRY_SECRET",
                            SECRET),
                    "-W",
                    "error",
                    "-m",
                    "unittest",
                    "discover",
                    "--start-directory",
                    PROJECT_DIRECTORY.resolve("tests").toString());

            assertThat(output).containsPattern("Ran [1-9]\\d+ tests");
        }
    }

    @Test
    void thePackageHasTheVersionOfTheRelease() throws IOException {
        Matcher version = Pattern.compile("<version>(.*)</version>").matcher(Files.readString(Path.of("../pom.xml")));

        assertThat(version.find()).isTrue();
        assertThat(PROJECT_DIRECTORY.resolve("pyproject.toml"))
                .content()
                .contains("version = \"" + version.group(1) + "\"");
    }

    private static Path writeLauncher(Path directory) throws IOException {
        String command =
                JavaCommand.buildCommand(List.of("-XX:TieredStopAtLevel=1"), MulberryCommand.class, List.of()).stream()
                        .map(argument -> "'" + argument.replace("'", "'\\''") + "'")
                        .collect(Collectors.joining(" "));
        Path launcher = Files.writeString(directory.resolve("mulberry"), "#!/bin/sh\nexec " + command + " \"$@\"\n");
        return Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    }

    private static String runPython(Map<String, String> environment, String... arguments)
            throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile("python", ".log");
        ProcessBuilder builder =
                new ProcessBuilder("python3", "-B").redirectErrorStream(true).redirectOutput(outputFile.toFile());
        builder.command().addAll(List.of(arguments));
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            int exitCode = process.waitFor();
            String output = Files.readString(outputFile, UTF_8);
            assertThat(exitCode).as(output).isZero();
            return output;
        } finally {
            process.destroyForcibly();
            Files.delete(outputFile);
        }
    }
}
