package dev.mulberry.testbed.venue;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator session at each site, on threads that carry no measured traffic. Thread-safe. */
public final class Operator implements AutoCloseable {
    private static final String ACCOUNT = "operator";
    private static final int THREAD_COUNT = 4;

    private final ClusterConfiguration configuration;
    private final MulberryClient client;
    private final List<Session> sessions = new ArrayList<>();

    public Operator(ClusterConfiguration configuration) throws IOException {
        this.configuration = configuration;
        client = MulberryClient.create(configuration.getAuthorityCertificateFile(), THREAD_COUNT);
        try {
            for (int site = 0; site < getSiteCount(); site++) {
                sessions.add(openSession(site));
            }
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    public ClusterConfiguration getConfiguration() {
        return configuration;
    }

    public int getSiteCount() {
        return configuration.topology().getSiteCount();
    }

    public int getShardCount() {
        return configuration.topology().getShardCount();
    }

    public Session getSession(int site) {
        return sessions.get(site);
    }

    /** Opens a session of {@code account} at the first site, which the caller closes. */
    CompletableFuture<Session> connectAccount(AccountDefinition account) {
        return client.connect(configuration.getClientAddresses(0), SessionOptions.of(account.name(), account.secret()));
    }

    /** Opens an additional session, which the caller closes. */
    Session openSession(int site) {
        return client.connect(
                        configuration.getClientAddresses(site),
                        SessionOptions.of(ACCOUNT, configuration.readOperatorSecret()))
                .join();
    }

    @Override
    public void close() {
        client.close();
    }
}
