package dev.mulberry.cli;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that logs on, does its work through one session, and logs out. */
abstract class SessionCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Print JSON, one object per line.")
    private boolean json;

    /** Returns the exit code. */
    abstract int runSession(Session session) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        ClusterConfiguration cluster = connection.readCluster();
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            return runSession(openSession(client, cluster));
        }
    }

    /** Connects to the site of {@code --site}. A command that must run at a particular site overrides this. */
    Session openSession(MulberryClient client, ClusterConfiguration cluster) throws IOException {
        return connection.openSession(client, cluster);
    }

    final CommandSpec getSpec() {
        return spec;
    }

    final ConnectionOptions getConnection() {
        return connection;
    }

    final boolean isJson() {
        return json;
    }

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    /** Prints a remark to standard error, so that standard output holds only the result. */
    final void printNote(String note) {
        spec.commandLine().getErr().println(note);
    }

    final void printTable(Table table) {
        (json ? table.formatJsonLines() : table.formatTextLines())
                .forEach(line -> getOutput().print(line + "\n"));
        getOutput().flush();
    }
}
