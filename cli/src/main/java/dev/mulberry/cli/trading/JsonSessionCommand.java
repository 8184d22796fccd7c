package dev.mulberry.cli.trading;

import dev.mulberry.cli.base.ConnectionOptions;
import dev.mulberry.cli.base.SiteSelection;
import dev.mulberry.cli.json.JsonSession;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.os.ExclusiveOutput;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Serves the client library to another process, such as the Python package. */
@Command(
        name = "session",
        description =
                "Keep a session open, and answer calls in JSON Lines on standard input. See docs/integrating/json-session.md.")
public final class JsonSessionCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", required = true, description = "Read and write one JSON object per line.")
    boolean json;

    @Option(
            names = "--cancel-on-disconnect-ms",
            paramLabel = "MS",
            description = "Cancel all that the account has, this long after the session ends. Default: never.")
    private int cancelOnDisconnectMillis;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfiguration cluster = connection.readCluster();
        List<InetSocketAddress> addresses = connection.getAddresses(cluster);
        SessionOptions options = connection.createOptions(cluster);
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            Session session = client.connect(
                            addresses,
                            cancelOnDisconnectMillis == 0
                                    ? options
                                    : options.withCancelOnDisconnect(Duration.ofMillis(cancelOnDisconnectMillis)))
                    .join();
            new JsonSession(
                            session,
                            (site, optionsChange, listener) -> client.connect(
                                    SiteSelection.getAddresses(cluster, site), optionsChange.apply(options), listener))
                    .serveCalls(
                            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)),
                            new PrintWriter(ExclusiveOutput.open(), /* autoFlush= */ false, StandardCharsets.UTF_8));
        }
        return ExitCode.OK;
    }
}
