package dev.mulberry.cli.operations;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.deployment.DeploymentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Creates the files of a real deployment. */
@Command(
        name = "init",
        description = {
            "Turn a cluster file into each node's configuration, certificate and systemd unit.",
            "Run it again with the same output directory to add nodes or to renew certificates."
        })
public final class InitCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", description = "The cluster file. Default: ${DEFAULT-VALUE}.")
    private Path clusterFile = Path.of(ClusterConfiguration.FILE_NAME);

    @Option(names = "--output-directory", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
    private Path outputDirectory = Path.of("deployment");

    @Option(names = "--rotate-operator-secret", description = "Also replace the secret of the account 'operator'.")
    private boolean rotateOperatorSecret;

    @Option(
            names = "--replace-key",
            paramLabel = "NODE",
            description = "Also give this node a new key, and revoke its old one.")
    private List<String> replacedNodeNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ClusterConfiguration cluster = DeploymentFiles.writeFiles(clusterFile, outputDirectory);
        for (String nodeName : replacedNodeNames) {
            DeploymentFiles.replaceNodeKey(cluster, nodeName);
        }
        if (Files.exists(cluster.getRevokedKeysFile())) {
            System.out.println(cluster.getRevokedKeysFile()
                    + " lists the replaced keys. Restart their nodes with the new keys first,"
                    + " and then copy that file to /etc/mulberry on every host.");
        }
        if (rotateOperatorSecret) {
            DeploymentFiles.rotateOperatorSecret(cluster);
            System.out.println("Replaced " + cluster.getOperatorSecretFile() + ". Copy " + cluster.getOperatorHashFile()
                    + " to /etc/mulberry on every host; the nodes need no restart.");
            return ExitCode.OK;
        }
        System.out.println("Copy each directory to /etc/mulberry on its host:");
        for (NodeConfiguration node : cluster.nodes()) {
            System.out.println("  " + DeploymentFiles.getNodeDirectory(cluster, node) + "  "
                    + node.addresses().host());
        }
        System.out.printf(
                """

                Then, on each host:
                  mulberry doctor --name NODE
                  mulberry node bootstrap --name NODE   # only when the cluster or the site is new
                  mulberry node --name NODE             # or install mulberry.service

                Give clients %s.
                Keep %s and %s private, and back them up.
                """,
                cluster.getAuthorityCertificateFile(), cluster.getAuthorityKeyFile(), cluster.getOperatorSecretFile());
        return ExitCode.OK;
    }
}
