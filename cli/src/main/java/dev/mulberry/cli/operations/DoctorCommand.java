package dev.mulberry.cli.operations;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.deployment.Finding;
import dev.mulberry.server.deployment.HostChecks;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** Prints the checks of a node's host. */
@Command(
        name = "doctor",
        description = "Check this host's certificate, fsync latency, clock, file limit and peers. Exit 1 on an error.")
public final class DoctorCommand implements Callable<Integer> {
    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfiguration cluster = selection.readCluster();
        List<Finding> findings = HostChecks.checkHost(cluster, selection.getNode(cluster));
        for (Finding finding : findings) {
            System.out.printf("%-8s %-12s %s%n", finding.severity(), finding.subject(), finding.message());
        }
        boolean failed = findings.stream().anyMatch(finding -> finding.severity() == Finding.Severity.ERROR);
        return failed ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
