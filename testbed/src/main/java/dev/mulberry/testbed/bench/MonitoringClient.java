package dev.mulberry.testbed.bench;

import dev.mulberry.server.config.NodeAddresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads a node's monitoring endpoints. */
final class MonitoringClient {
    private static final int TIMEOUT_MILLIS = 2000;

    private MonitoringClient() {}

    /** Returns the empty string if the node does not answer, as after a fault that killed or paused it. */
    static String fetchText(NodeAddresses addresses, String path, @Nullable String query) {
        try {
            URLConnection connection = new URI(
                            "http", null, addresses.metricsHost(), addresses.metricsPort(), path, query, null)
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (InputStream body = connection.getInputStream()) {
                return new String(body.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException | URISyntaxException _) {
            return "";
        }
    }
}
