package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.FixLog;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.SessionID;

/** Records a dealer and a trader who trade through a FIX gateway, which is killed and restarted at random. */
public final class FixRecorder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FixRecorder.class);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);
    private static final Duration INVALID_LOGON_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_QUEUED_REQUEST_COUNT = 20;

    private record Party(FixInitiator initiator, FixRequestGenerator generator) {}

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Party> parties = new ArrayList<>();
    private final List<FixInitiator> dropCopies = new ArrayList<>();
    private final List<Future<?>> loadTasks = new ArrayList<>();
    private final FixGatewayProcess gateway;
    private final IsolatedMarket market;
    private final SplittableRandom random;
    private volatile int site;

    /**
     * Starts a gateway for {@code site}, with its files in {@code directory}. The dealer and {@code copiedAccount} get
     * drop copies.
     */
    public FixRecorder(
            ClusterConfiguration cluster,
            int site,
            Path directory,
            String gatewayClassPath,
            AccountDefinition copiedAccount,
            long seed)
            throws IOException {
        this.site = site;
        random = new SplittableRandom(seed);
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            market = IsolatedMarket.create(Recorder.connectOperator(client, cluster, site), "fix-");
            for (AccountDefinition account : List.of(market.dealer(), market.trader())) {
                parties.add(new Party(
                        new FixInitiator(account, queryAccountId(client, cluster, account), SessionID.NOT_SET),
                        new FixRequestGenerator(
                                account.role(), market.instrument().symbol(), random.split())));
            }
            for (AccountDefinition account : List.of(market.dealer(), copiedAccount)) {
                dropCopies.add(new FixInitiator(account, queryAccountId(client, cluster, account), "DROPCOPY"));
            }
        }
        gateway = new FixGatewayProcess(cluster, directory, gatewayClassPath);
        gateway.restartAtSite(site);
    }

    /** Starts the load and the gateway's restarts, which end by themselves after {@code duration}. */
    public void startLoad(Duration duration) throws InterruptedException {
        for (FixInitiator initiator : streamInitiators().toList()) {
            var _ = executor.submit(() -> {
                initiator.runConnections(gateway);
                return initiator;
            });
        }
        // A drop copy starts at its first logon.
        Recorder.waitUntil(
                "FIX sessions are logged on", () -> streamInitiators().allMatch(FixInitiator::isLoggedOn));
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        for (Party party : parties) {
            loadTasks.add(executor.submit(() -> {
                int queuedCount = 0;
                int answerCount = 0;
                while (System.nanoTime() - deadlineNanos < 0) {
                    // The gateway rejects what it had not read before a restart, so a long queue would test nothing.
                    int newAnswerCount = party.initiator().countAnswers();
                    queuedCount = newAnswerCount == answerCount ? queuedCount + 1 : 0;
                    answerCount = newAnswerCount;
                    if (queuedCount <= MAX_QUEUED_REQUEST_COUNT) {
                        party.initiator().sendRequest(party.generator().drawRequest());
                    }
                    Thread.sleep(REQUEST_INTERVAL);
                }
                return party;
            }));
            loadTasks.add(executor.submit(() -> {
                while (System.nanoTime() - deadlineNanos < 0) {
                    party.initiator().sendInvalidLogon(gateway);
                    Thread.sleep(INVALID_LOGON_INTERVAL);
                }
                return party;
            }));
        }
        loadTasks.add(executor.submit(() -> {
            restartGatewayUntil(deadlineNanos);
            return gateway;
        }));
    }

    /** Restarts the gateway for another site, as its operator does when a site is lost. */
    public void moveToSite(int newSite) throws IOException {
        site = newSite;
        restartGateway();
    }

    /** Cancels every open order, and waits for the outstanding answers. */
    public void finishLoad() throws InterruptedException, ExecutionException {
        for (Future<?> task : loadTasks) {
            task.get();
        }
        parties.forEach(party -> party.initiator().sendRequest(party.generator().createMassCancel()));
        AtomicInteger previousCount = new AtomicInteger();
        Recorder.waitUntil("FIX sessions are idle", () -> {
            int answerCount =
                    streamInitiators().mapToInt(FixInitiator::countAnswers).sum();
            return previousCount.getAndSet(answerCount) == answerCount
                    && streamInitiators().allMatch(FixInitiator::isLoggedOn);
        });
        for (Party party : parties) {
            FixLog log = party.initiator().getLog();
            LOG.info(
                    "FIX account {} resent {} of its {} requests after a Logon",
                    log.accountId(),
                    log.resentIds().size(),
                    log.requests().size());
        }
    }

    /** Returns the sessions that traded in {@code shard}. Thread-safe. */
    public List<FixLog> listLogs(int shard) {
        return shard == market.instrument().shard()
                ? parties.stream().map(party -> party.initiator().getLog()).toList()
                : List.of();
    }

    /** Returns the drop copies, which cover all shards. Thread-safe. */
    public List<FixLog> listDropCopyLogs() {
        return dropCopies.stream().map(FixInitiator::getLog).toList();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        gateway.close();
    }

    private int queryAccountId(MulberryClient client, ClusterConfiguration cluster, AccountDefinition account) {
        return client.connect(cluster.getClientAddresses(site), IsolatedMarket.createOptions(account))
                .join()
                .getLogon()
                .accountId();
    }

    private Stream<FixInitiator> streamInitiators() {
        return Stream.concat(parties.stream().map(Party::initiator), dropCopies.stream());
    }

    private void restartGatewayUntil(long deadlineNanos) throws InterruptedException, IOException {
        while (true) {
            // On a busy host the logons outlast most uptimes, which would leave no time to trade.
            boolean awaitsLogons = random.nextInt(4) != 0;
            while (awaitsLogons
                    && System.nanoTime() - deadlineNanos < 0
                    && !parties.stream().allMatch(party -> party.initiator().isLoggedOn())) {
                Thread.sleep(REQUEST_INTERVAL);
            }
            Duration uptime = Duration.ofMillis(random.nextLong(1000, 15_000));
            if (System.nanoTime() + uptime.toNanos() - deadlineNanos > 0) {
                return;
            }
            Thread.sleep(uptime);
            restartGateway();
        }
    }

    private synchronized void restartGateway() throws IOException {
        LOG.info("Fault: kill the FIX gateway, and restart it for site {}", Protocol.formatSite(site));
        gateway.restartAtSite(site);
    }
}
