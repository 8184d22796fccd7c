package dev.mulberry.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.config.NodeAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitoringServerTest {
    private volatile Readiness readiness = Readiness.notReady("waiting for a valid certificate");
    private MonitoringServer server;
    private int port;

    @BeforeEach
    void startServer() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        String host = "127.0.0.1";
        server = new MonitoringServer(
                new NodeAddresses(host, host, 0, 0, host, port, Map.of()).getMetricsAddress(), () -> readiness);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void exportsReadinessBeforeTheNodeHasStarted() throws Exception {
        assertThat(sendRequest("GET", "/metrics").body()).contains("\nmulberry_ready 0");

        readiness = Readiness.READY;

        assertThat(sendRequest("GET", "/metrics").body()).contains("\nmulberry_ready 1");
    }

    @ParameterizedTest
    @CsvSource({"/health/live, 200", "/health/ready, 503", "/metrics, 200"})
    void answersAHeadRequestWithoutLogging(String path, int expectedStatus) throws Exception {
        Logger logger = Logger.getLogger("com.sun.net.httpserver");
        List<String> messages = new CopyOnWriteArrayList<>();
        logger.setFilter(record -> messages.add(record.getMessage()));
        try {
            assertThat(sendRequest("HEAD", path).statusCode()).isEqualTo(expectedStatus);
            assertThat(messages).isEmpty();
        } finally {
            logger.setFilter(null);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /trace, 200, 60 s",
        "GET, /trace?seconds=500, 200, 500 s",
        "GET, /trace?seconds=-1, 400, the only parameter is seconds",
        "POST, /trace, 405, /trace accepts only GET"
    })
    void servesTheRequestedPeriodOfTheTrace(String method, String path, int expectedStatus, String expectedStart)
            throws Exception {
        server.registerTrace(
                (sinceNanos, output) -> output.write((System.nanoTime() - sinceNanos) / 10_000_000_000L * 10 + " s"));

        HttpResponse<String> response = sendRequest(method, path);

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.body()).startsWith(expectedStart);
    }

    private HttpResponse<String> sendRequest(String method, String path) throws Exception {
        try (HttpClient client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                            .method(method, HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
