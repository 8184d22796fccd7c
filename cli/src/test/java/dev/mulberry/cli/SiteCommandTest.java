package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.continuity.RuntimeDirectory;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Rehearses the loss and replacement of a site on real node processes, as {@code docs/internals/sites.md} describes it.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SiteCommandTest {
    private static final int NODES_PER_SITE = Integer.getInteger("site.nodeCount", 1);
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final long PRICE = 100;

    private final String secret = Secrets.generateSecret();
    private Path secretFile;
    private LocalCluster cluster;
    private MulberryClient client;
    private Instrument instrument;

    @BeforeEach
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.builder(directory)
                .nodesPerSite(NODES_PER_SITE)
                .replicaCount(NODES_PER_SITE)
                .shardCount(2)
                .nodeSetting("cores", "1")
                .build());
        secretFile = Files.writeString(directory.resolve("dealer.secret"), secret);
        cluster.waitUntilReady(READY_TIMEOUT);
        client = MulberryClient.create(cluster.getConfiguration().getAuthorityCertificateFile());
        Session operator = openSession(0, "operator", cluster.getConfiguration().readOperatorSecret());
        Administration administration = new Administration(operator);
        administration.loadInstruments(List.of("ACME")).join();
        administration
                .loadAccounts(List.of(
                        new AccountDefinition("dealer", AccountRole.DEALER, secret),
                        new AccountDefinition("trader", AccountRole.TRADER, secret)))
                .join();
        instrument = operator.findInstrument("ACME").join();
    }

    @AfterEach
    void stopCluster() {
        CloseHelper.closeAll(client, cluster);
    }

    @Test
    void lostSiteIsRetiredRejectedAndReplaced() throws Exception {
        Session dealer = openSession(0, "dealer", secret);
        dealer.submit(Post.offer(dealer.nextRequestId(), instrument, PRICE, 9_000))
                .getConfirmation()
                .join();
        Session trader = openSession(2, "trader", secret);
        EventId confirmedFill = waitForFill(trader)
                .getConfirmation()
                .join()
                .getFills()
                .getFirst()
                .eventId();
        assertThat(runCommand(1, "site", "retire", "c")).contains("is healthy");

        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        EventId lostFill =
                waitForFill(trader).getOutcome().join().getFills().getFirst().eventId();
        String output = runCommand(0, "site", "retire", "c", "--force", "--json");
        String cutoffs = runCommand(0, "site", "cutoffs", "c", "--json", "--site", "b");
        long cutoffIndex = new ObjectMapper()
                .readTree(cutoffs.lines().toList().get(instrument.shard()))
                .get("cutoff_index")
                .asLong();
        assertThat(output).contains(cutoffs);
        assertThat(cutoffIndex)
                .isBetween(
                        LogPosition.getIndex(confirmedFill.position()), LogPosition.getIndex(lostFill.position()) - 1);
        assertThat(dealer.getQuota(instrument).join().getFirst().inDoubt()).isPositive();

        cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        waitForOutcome(trader, outcome -> outcome.reason() == Reason.SITE_RETIRED);
        trader.close();

        replaceNodesOfSiteC();
        EventId newFill = waitForFill(openSession(2, "trader", secret))
                .getConfirmation()
                .join()
                .getFills()
                .getFirst()
                .eventId();
        assertThat(LogPosition.getIncarnation(newFill.position())).isEqualTo(1);
        assertThat(runCommand(0, "site", "cutoffs", "c", "--json")).isEqualTo(cutoffs);
        assertThat(cluster.getFailures()).isEmpty();
    }

    @Test
    void cancelAndResolveCountsTheFillsOfEverySite() throws InterruptedException {
        Session dealer = openSession(0, "dealer", secret);
        Session partitionedDealer = openSession(2, "dealer", secret);
        Session trader = openSession(0, "trader", secret);
        Session partitionedTrader = openSession(2, "trader", secret);
        Post generated = Post.offer(dealer.nextRequestId(), instrument, PRICE, 9_000);
        dealer.submit(generated).getConfirmation().join();
        waitForFill(trader);
        assertThat(resolveRequest(dealer, generated).getFilledQuantity()).isOne();

        Post sentTwice = Post.offer(7, instrument, PRICE, 9_000);
        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        dealer.submit(sentTwice).getOutcome().join();
        waitForFill(trader);
        // The first run must precede the resolver's shortest search period.
        Thread.sleep(1500);
        partitionedDealer.submit(sentTwice).getOutcome().join();
        waitForFill(partitionedTrader);
        cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        assertThat(resolveRequest(dealer, sentTwice).getFilledQuantity()).isEqualTo(2);

        Order unsent = Order.buy(trader.nextRequestId(), instrument, PRICE, 1);
        assertThat(resolveRequest(trader, unsent).hasRun()).isFalse();
    }

    @Test
    void closeAndDisablePrintTheCommandForAPartitionedSiteAndRunOnce() {
        Session dealer = openSession(2, "dealer", secret);
        Session trader = openSession(0, "trader", secret);
        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));

        String[] close = findCommandForSiteC("close", "--cancel-postings");
        String[] disable = findCommandForSiteC("accounts", "disable", "dealer", "--site", "b", "--id", "case-17");
        assertThat(String.join(" ", close)).matches("close --cancel-postings --site c --id [0-9a-f]{16}");
        assertThat(String.join(" ", disable)).isEqualTo("accounts disable dealer --site c --id case-17");
        runCommand(1, close);
        runCommand(1, disable);
        runCommand(1, findCommandForSiteC("resume", "--all"));
        runCommand(1, findCommandForSiteC("accounts", "enable", "dealer"));
        RequestHandle posting = dealer.submit(Post.offer(dealer.nextRequestId(), instrument, PRICE, 9_000));
        posting.getOutcome().join();
        cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        posting.getConfirmation().join();

        assertThat(waitForFill(trader).getOutcome().join().getFilledQuantity()).isOne();
        assertThat(runCommand(1, close)).contains("has already ended");
        assertThat(runCommand(0, "changes")).contains("id case-17", "cancel postings, id " + close[close.length - 1]);
        assertThat(runCommand(1, "close", "--id", "")).contains("id must not be empty");
    }

    @Test
    void haltPrintsACommandThatKeepsItsSymbolAParameter() {
        Session operator = openSession(0, "operator", cluster.getConfiguration().readOperatorSecret());
        new Administration(operator).loadInstruments(List.of("-X", "T 4'$A")).join();
        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));

        assertThat(runCommand(1, "halt", "T 4'$A")).contains("\n  mulberry halt 'T 4'\\''$A' --config ");
        String[] halt = findCommandForSiteC("halt", "--", "-X");
        assertThat(String.join(" ", halt)).isEqualTo("halt --site c -- -X");
        assertThat(runCommand(1, halt)).contains("halted -X", "site a and site b");
    }

    @Test
    void dealerLearnsOfAPartitionAndItsRepriceIsFinalOnlyWithoutThatSite() throws InterruptedException {
        Map<Integer, Boolean> reachabilityBySite = new ConcurrentHashMap<>();
        Session dealer = client.connect(
                        cluster.getConfiguration().getClientAddresses(0),
                        SessionOptions.of("dealer", secret),
                        new SessionListener() {
                            @Override
                            public void onSiteReachabilityChanged(int site, boolean reachable) {
                                reachabilityBySite.put(site, reachable);
                            }
                        })
                .join();
        Post posting = Post.offer(dealer.nextRequestId(), instrument, PRICE, 9_000);
        dealer.submit(posting).getConfirmation().join();
        assertThat(runAmend(0, posting, "99", "60")).contains("AMENDED");

        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        assertThat(runAmend(1, posting, "98", "0")).contains("AMENDED", "is in force, but not final at site");
        while (reachabilityBySite.getOrDefault(2, true)) {
            Thread.sleep(20);
        }

        runCommand(0, "site", "retire", "c", "--force");
        assertThat(runAmend(0, posting, "97", "60")).contains("AMENDED");
    }

    @Test
    void rebootedSiteNamesItsAttestationAndResumesAfterIt() throws Exception {
        ClusterConfiguration configuration = cluster.getConfiguration();
        RuntimeDirectory records = new RuntimeDirectory(configuration.file().resolveSibling("runtime"));
        List<NodeConfiguration> nodes = configuration.nodes().stream()
                .filter(node -> node.getSite() == 2)
                .toList();
        for (NodeConfiguration node : nodes) {
            cluster.applyFault(new Fault(Fault.Kind.REBOOT, node.getName()));
            // The local cluster would attest a node that has no record at all.
            records.openRecord(configuration, node).close();
        }
        nodes.forEach(node -> cluster.applyFault(new Fault(Fault.Kind.RESTART, node.getName())));
        String advice = "run `mulberry site attest c`. Do not run it if";
        for (NodeConfiguration node : nodes) {
            Path logFile = configuration.file().resolveSibling("logs/" + node.getName() + ".log");
            while (!Readiness.queryNode(node.addresses()).description().contains(advice)
                    || !Files.readString(logFile).contains(advice)) {
                Thread.sleep(100);
            }
        }
        assertThat(runCommand(1, "status", "--site", "c")).contains(advice);
        assertThat(runCommand(0, "site", "attest", "a"))
                .contains("has a leader")
                .doesNotContain("attested");
        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));

        assertThat(runCommand(0, "site", "attest", "C")).contains("attested 3 replicas on c", "has a leader");

        cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        cluster.waitUntilReady(READY_TIMEOUT);
    }

    /** Runs a command that cannot reach site c. Returns the one that it prints, less what {@link #runCommand} adds. */
    private String[] findCommandForSiteC(String... arguments) {
        String command = runCommand(1, arguments).lines().toList().getLast();
        String configOption = " --config " + cluster.getConfigurationFile();
        assertThat(command).startsWith("  mulberry ").contains(configOption);
        return command.replace("  mulberry ", "").replace(configOption, "").split(" ", -1);
    }

    private String runAmend(int expectedExitCode, Post posting, String price, String waitSeconds) {
        return runCommand(
                expectedExitCode,
                "amend",
                "ACME",
                Long.toString(posting.requestId()),
                "--account=dealer",
                "--secret-file=" + secretFile,
                "--price=" + price,
                "--wait=" + waitSeconds);
    }

    private void replaceNodesOfSiteC() throws InterruptedException {
        List<String> nodeNames = IntStream.rangeClosed(1, NODES_PER_SITE)
                .mapToObj(number -> "c" + number)
                .toList();
        nodeNames.forEach(name -> cluster.applyFault(new Fault(Fault.Kind.WIPE, name)));
        assertThat(runCommand(0, "site", "join", "c")).contains("incarnation 1");
        for (String name : nodeNames) {
            runCommand(0, "node", "bootstrap", "--incarnation=1", "--name", name);
            cluster.applyFault(new Fault(Fault.Kind.RESTART, name));
        }
        cluster.waitUntilReady(READY_TIMEOUT);
    }

    private Session openSession(int site, String account, String accountSecret) {
        return client.connect(
                        cluster.getConfiguration().getClientAddresses(site), SessionOptions.of(account, accountSecret))
                .join();
    }

    private Resolution resolveRequest(Session session, Request target) {
        return session.cancelAndResolve(new Cancel(session.nextRequestId(), instrument, target.requestId()))
                .join();
    }

    private RequestHandle waitForFill(Session trader) {
        return waitForOutcome(trader, outcome -> outcome.getFilledQuantity() > 0);
    }

    /** Buys one unit at a time until an order has the expected outcome. */
    private RequestHandle waitForOutcome(Session trader, Predicate<Outcome> isExpected) {
        RequestHandle order;
        do {
            order = trader.submit(Order.buy(trader.nextRequestId(), instrument, PRICE, 1));
        } while (!isExpected.test(order.getOutcome().join()));
        return order;
    }

    /** Returns the command's standard output and standard error. */
    private String runCommand(int expectedExitCode, String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addAll(
                allArguments.contains("--") ? allArguments.indexOf("--") : allArguments.size(),
                List.of("--config", cluster.getConfigurationFile().toString()));
        int exitCode = MulberryCommand.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(allArguments.toArray(String[]::new));
        assertThat(exitCode).as("exit code, with output: %s", output).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
