package dev.mulberry.cli.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.cli.MulberryCommand;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The calls and streams of a JSON session, in a cluster of one node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
@SuppressWarnings("NullAway.Init")
class SingleSiteSessionTest {
    private static final String SECRET = "a-secret-for-the-test-accounts";

    private Path directory;
    private LocalCluster cluster;
    private MulberryClient client;

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .siteCount(1)
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(1)
                .nodeSetting("cores", "1")
                .nodeSetting("max_warm_up_seconds", "0")
                .build());
        cluster.waitUntilReady(Duration.ofMinutes(2));
        client = MulberryClient.create(cluster.getConfiguration().getAuthorityCertificateFile());
        loadFile("instruments", "symbol\nBOND");
        loadFile("accounts", "account,role,secret\nbank,dealer,%1$s\nfund,trader,%1$s".formatted(SECRET));
    }

    @AfterAll
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void aFilledOrderThatAwaitsAConfirmationHasItsOutcome() throws IOException {
        sendRequest("bank", "post", "sell");

        JsonNode result = sendRequest("fund", "order", "buy").path("result");

        assertThat(result.path("type").asText()).isEqualTo("FILL");
        assertThat(result.path("stage").asText()).isEqualTo("OUTCOME");
    }

    @Test
    void aFillThatPrecedesItsInstrumentIsDeliveredOnceTheNodeKnowsThat() throws IOException {
        FillStream stream = new FillStream(/* includesAllReports= */ false);
        Session session = openSession("fund", stream);
        stream.setSession(session);
        stream.readItem(60_000).join();
        int newInstrumentId = 1;
        Report fill = new Report(
                new EventId(0, 0, 1),
                1,
                ReportType.FILL,
                Reason.NONE,
                true,
                false,
                false,
                0,
                newInstrumentId,
                1,
                0,
                Side.BUY,
                1,
                1,
                1,
                0,
                0,
                0,
                "");

        session.getExecutor().execute(() -> stream.onReport(fill));
        assertThat(stream.readItem(200).join().isNull()).isTrue();
        loadFile("instruments", "symbol\nNEW");

        assertThat(stream.readItem(60_000).join().at("/reports/0/instrument").asText())
                .isEqualTo("NEW");
        stream.close();
    }

    private JsonNode sendRequest(String account, String method, String side) throws IOException {
        try (Session session = openSession(account, SessionListener.NONE)) {
            RequestQueue queue = new RequestQueue(new SymbolLookups(
                    /* ownSite= */ 0,
                    /* siteCount= */ 1,
                    _ -> CompletableFuture.completedFuture(session::findInstrument)));
            String members = """
                    {"instrument":"BOND","side":"%s","price":"100","quantity":5,"wait":"confirmation"}""".formatted(side);
            return new RequestCalls(session, queue)
                    .sendRequest(method, new Call(new ObjectMapper().readTree(members)))
                    .join();
        }
    }

    private Session openSession(String account, SessionListener listener) {
        return client.connect(
                        cluster.getConfiguration().getClientAddresses(0), SessionOptions.of(account, SECRET), listener)
                .join();
    }

    private void loadFile(String command, String contents) throws IOException {
        Path file = Files.writeString(directory.resolve(command + ".csv"), contents);
        assertThat(MulberryCommand.createCommandLine()
                        .execute(command, "load", file.toString(), "--config=" + cluster.getConfigurationFile()))
                .isZero();
    }
}
