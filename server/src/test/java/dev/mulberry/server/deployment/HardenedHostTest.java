package dev.mulberry.server.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.mulberry.server.JavaCommand;
import dev.mulberry.storage.Compressor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each process has a mount namespace of its own, in which it mounts volumes below the temporary directory. */
class HardenedHostTest {
    private static final String IN_NAMESPACE = "unshare --user --map-root-user --mount ";

    @TempDir
    private Path directory;

    /** Takes the first steps of a node, and compresses as its first snapshot would. */
    static final class StartingNode {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            Path dataDirectory = Path.of("data").toAbsolutePath();
            DirectoryAccess.prepareDirectory(dataDirectory);
            DirectoryAccess.startArchiveCheck(dataDirectory).join();
            NativeLibraries.loadLibraries(dataDirectory);
            Compressor.compressFrame(new byte[1], 1);
            System.out.print("started");
        }

        private StartingNode() {}
    }

    @Test
    void loadsLibrariesFromTheDataDirectoryIfTheTemporaryOneIsNoexec() throws Exception {
        assertThat(startNodeAfter("mount -t tmpfs -o noexec none tmp")).endsWith("started");
    }

    @Test
    void namesNoexecIfBothDirectoriesHaveIt() throws Exception {
        assertThat(startNodeAfter("mount -t tmpfs -o noexec none tmp && mount -t tmpfs -o noexec none data"))
                .contains("ConfigurationException: cannot load", "noexec");
    }

    @Test
    void refusesAQuarantineOnAReadOnlyVolume() throws Exception {
        assertThat(startNodeAfter(
                        "mkdir volume && mount -t tmpfs -o ro none volume && ln -s ../volume data/quarantine"))
                .contains("ConfigurationException", "data/quarantine, a link to", "volume, is not writable");
    }

    @Test
    void startsAlthoughItsArchiveHasBecomeReadOnly() throws Exception {
        assertThat(startNodeAfter("mkdir data/archive && mount -t tmpfs -o ro none data/archive"))
                .contains("storage fault", "data/archive is not writable")
                .endsWith("started");
    }

    @Test
    void startsAndNamesTheReadOnlyVolumeThatItsArchiveLinksTo() throws Exception {
        assertThat(startNodeAfter("mkdir volume && mount -t tmpfs -o ro none volume && ln -s ../volume data/archive"))
                .contains("storage fault", "data/archive, a link to", "volume, is not writable")
                .endsWith("started");
    }

    @Test
    void startsAlthoughItsArchiveVolumeIsMissing() throws Exception {
        assertThat(startNodeAfter("ln -s ../volume data/archive"))
                .contains("storage fault", "volume, which does not exist")
                .endsWith("started");
    }

    @Test
    void treatsALinkToAMissingVolumeAsTemporary() throws IOException {
        Files.createSymbolicLink(directory.resolve("quarantine"), directory.resolve("volume"));

        assertThatThrownBy(() -> DirectoryAccess.prepareDirectory(directory))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("volume, which does not exist");
    }

    @Test
    void usesTheDirectoryOfAnotherOwnerUnlessEveryUserCanWriteToIt() throws Exception {
        assumeThat(runScript("install -d -o 65534 -m 770 data", List.of()))
                .as("only root can set an owner")
                .isEmpty();
        assertThat(startNodeAfter("true")).endsWith("started");

        assertThat(runScript("chmod 777 data", List.of())).isEmpty();
        assertThat(startNodeAfter("true")).contains("ConfigurationException", "every user can write to it");
    }

    private String startNodeAfter(String setUpScript) throws IOException {
        assumeThat(runScript(IN_NAMESPACE + "mount -t tmpfs none .", List.of()))
                .as("the system must allow namespaces")
                .isEmpty();
        return runScript(
                "mkdir -p data tmp && " + IN_NAMESPACE + "sh -c '" + setUpScript + " && exec \"$@\"' sh \"$@\"",
                JavaCommand.buildCommand(
                        List.of("-Djava.io.tmpdir=" + directory.resolve("tmp")), StartingNode.class, List.of()));
    }

    /** Returns the output, errors included. */
    private String runScript(String script, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
        command.addAll(arguments);
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}
