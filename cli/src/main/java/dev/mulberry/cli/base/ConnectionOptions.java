package dev.mulberry.cli.base;

import dev.mulberry.cli.reference.ReferenceFiles;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options that say where to connect and as whom. A secret is never an argument, because other users can list those.
 */
public final class ConnectionOptions {
    private static final String SECRET_VARIABLE = "MULBERRY_SECRET";
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(8);

    @Mixin
    private SiteSelection selection = new SiteSelection();

    @Option(
            names = "--account",
            paramLabel = "NAME",
            description = "The account to log on as. Default: ${DEFAULT-VALUE}.")
    private String account = ReferenceData.INITIAL_OPERATOR_NAME;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "The account's secret. Default: " + SECRET_VARIABLE
                    + ", else operator.secret or accounts.csv beside the cluster file.")
    private @Nullable Path secretFile;

    public String getAccount() {
        return account;
    }

    public ClusterConfiguration readCluster() {
        return selection.readCluster();
    }

    public Session openSession(MulberryClient client, ClusterConfiguration cluster) throws IOException {
        return openSession(client, cluster, selection.getSite());
    }

    public Session openSession(MulberryClient client, ClusterConfiguration cluster, int site) throws IOException {
        return client.connect(SiteSelection.getAddresses(cluster, site), createOptions(cluster))
                .join();
    }

    public List<InetSocketAddress> getAddresses(ClusterConfiguration cluster) {
        return SiteSelection.getAddresses(cluster, selection.getSite());
    }

    public SessionOptions createOptions(ClusterConfiguration cluster) throws IOException {
        return SessionOptions.of(account, readSecret(cluster)).withConnectTimeout(CONNECT_TIMEOUT);
    }

    private String readSecret(ClusterConfiguration cluster) throws IOException {
        if (secretFile != null) {
            if (!Files.isReadable(secretFile)) {
                throw new IllegalArgumentException(
                        "--secret-file " + secretFile + " does not exist or is not readable");
            }
            return Files.readString(secretFile).strip();
        }
        String secret = System.getenv(SECRET_VARIABLE);
        if (secret != null) {
            return secret;
        }
        if (account.equals(ReferenceData.INITIAL_OPERATOR_NAME)) {
            return cluster.readOperatorSecret();
        }
        Path accountsFile = cluster.file().resolveSibling("accounts.csv");
        Optional<String> listedSecret =
                Files.exists(accountsFile) ? ReferenceFiles.findSecret(accountsFile, account) : Optional.empty();
        return listedSecret.orElseThrow(() -> new IllegalArgumentException("no secret for account '" + account
                + "': give --secret-file, set " + SECRET_VARIABLE + " or list it in " + accountsFile));
    }
}
