package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.ClusterFileOption;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.backup.VenueRestore;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.storage.file.LocalFileSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prepares a backup for the bootstrap of a venue that has lost every site, or supplies one node's archive from it. */
@Command(
        name = "restore",
        description = {
            "Prepare a backup for `node bootstrap --from`, after the loss of every site.",
            "Everything after the backup is lost. To recover one site, retire and replace it instead."
        })
public final class RestoreCommand implements Callable<Integer> {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;

    static final class ArchiveOptions {
        @Option(
                names = "--archive",
                required = true,
                description = "Only copy the history into a node's archive, for `archive_missing`. The node may run.")
        boolean enabled;

        @Option(names = "--name", required = true, paramLabel = "NODE", description = "The node on this host.")
        String nodeName = "";
    }

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ClusterFileOption clusterFile = new ClusterFileOption();

    @Parameters(paramLabel = "DIR", description = "The backup.")
    private Path directory = Path.of("");

    @ArgGroup(exclusive = false)
    private @Nullable ArchiveOptions archive;

    @Override
    public Integer call() throws IOException {
        ClusterConfiguration cluster = clusterFile.readCluster();
        BackupDirectory backup = BackupFiles.openBackup(directory);
        var _ = backup.getLastManifest();
        backup.requireShape(
                cluster.topology().getSiteCount(), cluster.topology().getShardCount());
        if (archive != null) {
            copyToArchive(backup, cluster.getNode(archive.nodeName));
        } else {
            restoreVenue(cluster);
        }
        return ExitCode.OK;
    }

    private void copyToArchive(BackupDirectory backup, NodeConfiguration node) throws IOException {
        if (!Files.isDirectory(node.dataDirectory())) {
            throw new IllegalArgumentException("this host lacks " + node.dataDirectory() + ", the data directory of "
                    + node.getName() + "; run the command on that node's host");
        }
        int fileCount = backup.copyToArchive(new LocalFileSystem(node.dataDirectory()), new SecureRandom());
        getOutput()
                .println("Copied " + fileCount + " files to "
                        + node.dataDirectory().resolve("archive"));
    }

    private void restoreVenue(ClusterConfiguration cluster) throws IOException {
        List<NodeConfiguration> nodes = cluster.nodes();
        List<String> runningNames = BackupFiles.createExecutor(nodes.size())
                .runTasks(
                        nodes.size(),
                        index ->
                                isListening(nodes.get(index)) ? nodes.get(index).getName() : "")
                .stream()
                .filter(name -> !name.isEmpty())
                .toList();
        if (!runningNames.isEmpty()) {
            throw new IllegalStateException("nothing was restored, because " + String.join(", ", runningNames)
                    + " still answer. A running site has later events than the backup: stop every node only if the"
                    + " venue cannot be recovered by `site retire` and `site join`");
        }
        try (var _ = BackupFiles.lockBackup(directory)) {
            BackupDirectory backup = BackupFiles.openBackup(directory);
            Manifest manifest = VenueRestore.appendRestore(
                    backup,
                    TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()),
                    new SecureRandom(),
                    BackupFiles.createReplayExecutor());
            getOutput()
                    .printf(
                            Locale.ROOT,
                            """
                            The backup is intact, and now ends with a restore as incarnation %d. Its last event is of %s.
                            Every later event and change is lost, and every open posting ends with its remainder in doubt. Next:
                              1. On every node, with an empty data directory and this directory as it is now:
                                 mulberry node bootstrap --from %s --name NODE
                              2. Start the nodes. The venue is halted.
                              3. Repeat the disables, rotations and limits that followed the backup, and run: mulberry resume --all
                            """,
                            manifest.restore().incarnation(),
                            BackupFiles.formatLastEventTime(manifest),
                            directory);
        }
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    private static boolean isListening(NodeConfiguration node) {
        try (Socket socket = new Socket()) {
            socket.connect(node.addresses().getClientAddress(), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
