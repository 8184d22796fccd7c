package dev.mulberry.cli.base;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that logs on, does its work through one session, and logs out. */
public abstract class SessionCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Print JSON, one object per line.")
    private boolean json;

    private @Nullable MulberryClient client;

    /** Returns the exit code. */
    protected abstract int runSession(Session session) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        ClusterConfiguration cluster = connection.readCluster();
        try (MulberryClient newClient = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            client = newClient;
            return runSession(openSession(newClient, cluster));
        }
    }

    /** Connects to the site of {@code --site}. A command that must run at a particular site overrides this. */
    protected Session openSession(MulberryClient client, ClusterConfiguration cluster) throws IOException {
        return connection.openSession(client, cluster);
    }

    /** Returns the client of the open session. Only {@link #runSession} may call it. */
    protected final MulberryClient getClient() {
        return Objects.requireNonNull(client);
    }

    protected final CommandSpec getSpec() {
        return spec;
    }

    protected final ConnectionOptions getConnection() {
        return connection;
    }

    protected final boolean isJson() {
        return json;
    }

    protected final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    /** Prints a remark to standard error, so that standard output holds only the result. */
    protected final void printNote(String note) {
        spec.commandLine().getErr().println(note);
    }

    protected final void printTable(Table table) {
        (json ? table.formatJsonLines() : table.formatTextLines())
                .forEach(line -> getOutput().print(line + "\n"));
        getOutput().flush();
    }

    protected final void warnOfUnreachableSites(List<Integer> sites) {
        if (!sites.isEmpty()) {
            printNote("Warning: this lacks the latest events of the sites that are unreachable: "
                    + sites.stream().map(Protocol::formatSite).collect(Collectors.joining(", ")));
        }
    }
}
