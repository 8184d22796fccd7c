package dev.mulberry.testbed.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.ResponseLog;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.venue.ProgressWait;
import dev.mulberry.testbed.venue.RunClock;
import dev.mulberry.testbed.venue.TestAccounts;
import dev.mulberry.testbed.venue.VenueMapping;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Opens one session per account and site, spreads the sessions over event loops, and drives the phases of a run. */
public final class LoadGenerator implements AutoCloseable {
    private static final int CONCURRENT_LOGONS_PER_LOOP = 32;
    private static final int MAX_FEW_ACCOUNT_COUNT = 12;
    private static final int SPARE_DESCRIPTOR_COUNT = 128;
    private static final int SET_UP_BATCH_SIZE = 2_048;
    private static final ProgressWait SET_UP_WAIT = new ProgressWait(Duration.ofMillis(1), Duration.ofSeconds(60));
    private static final ProgressWait SILENCE_WAIT = new ProgressWait(Duration.ofMillis(20), Duration.ofMillis(500));

    /** Includes a margin for orders that sweep postings. */
    private static final double FILLS_PER_ORDER = 1.2;

    private static final double RESPONSES_PER_OTHER_REQUEST = 1.2;

    private final ClusterConfiguration cluster;
    private final Schedule schedule;
    private final RequestTable requests;
    private final VenueMapping mapping;
    private final LoadProgress progress;
    private final List<LoadLoop> loops = new ArrayList<>();
    private final List<MulberryClient> clients = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();

    public LoadGenerator(ClusterConfiguration cluster, Schedule schedule, VenueMapping mapping) {
        this.cluster = cluster;
        this.schedule = schedule;
        this.mapping = mapping;
        requests = schedule.requests();
        progress = new LoadProgress(schedule);
    }

    public LoadProgress getProgress() {
        return progress;
    }

    public int getConnectionCount() {
        return connections.size();
    }

    /** Logs on every connection of {@code partition}, and allocates the memory for their responses. */
    public void openConnections(GeneratorPartition partition, int maxThreadCount, boolean directToLeaders)
            throws IOException {
        int siteCount = cluster.topology().getSiteCount();
        BitSet keys = new BitSet();
        Int2IntCounterMap requestCountsByKey = new Int2IntCounterMap(0);
        for (int index = 0; index < requests.getCount(); index++) {
            if (partition.ownsConnection(requests.getAccount(index), requests.getSite(index), siteCount)) {
                requestCountsByKey.incrementAndGet(Connection.getKey(requests, index));
                keys.set(Connection.getKey(requests, index));
            }
        }
        while (loops.size() < Math.clamp(keys.cardinality(), 1, maxThreadCount)) {
            clients.add(MulberryClient.create(cluster.getAuthorityCertificateFile()));
            loops.add(new LoadLoop(requests, mapping, progress));
        }
        List<AccountDefinition> accounts = TestAccounts.defineAccounts(cluster, schedule.accounts());
        List<List<@Nullable LeaderRoute>> routesBySite = IntStream.range(0, siteCount)
                .mapToObj(site -> findRoutes(site, accounts.getFirst(), directToLeaders))
                .toList();
        // Nodes assign connections to their loops in turn, so a few are spread evenly only in order and without
        // standbys.
        boolean hasFewAccounts = keys.cardinality() <= MAX_FEW_ACCOUNT_COUNT;
        boolean useStandby = !hasFewAccounts
                && hasFreeDescriptors(2L
                        * keys.stream()
                                .map(key -> routesBySite
                                        .get(Connection.getSite(key))
                                        .size())
                                .sum());
        int logonWindow = hasFewAccounts ? 1 : CONCURRENT_LOGONS_PER_LOOP * loops.size();
        List<CompletableFuture<Connection>> logons = new ArrayList<>();
        long[] requestCountsByLoop = new long[loops.size()];
        for (int key : keys.stream().toArray()) {
            int loopIndex = IntStream.range(0, loops.size())
                    .boxed()
                    .min(Comparator.comparingLong(index -> requestCountsByLoop[index]))
                    .orElseThrow();
            requestCountsByLoop[loopIndex] += requestCountsByKey.get(key);
            for (LeaderRoute route : routesBySite.get(Connection.getSite(key))) {
                if (logons.size() >= logonWindow) {
                    logons.get(logons.size() - logonWindow).join();
                }
                logons.add(openConnection(key, accounts.get(Connection.getAccount(key)), route, loopIndex, useStandby));
            }
        }
        logons.forEach(logon -> connections.add(logon.join()));
        assignRequests();
    }

    /** Cancels the postings that an earlier run left to this generator's dealers. */
    public void cancelEarlierPostings() throws InterruptedException {
        connections.stream()
                .map(Connection::session)
                .filter(session -> session.getLogon().role() == AccountRole.DEALER)
                .forEach(session -> session.submit(MassCancel.ofAllInstruments(mapping.toWireId(0)))
                        .getFirstAnswer()
                        .join());
        waitForSilence();
    }

    /** Sends the requests with negative times as fast as the cluster answers them, with two batches in flight. */
    public void sendSetUp() throws InterruptedException {
        int setUpCount = requests.findFirstIndex(0);
        for (int startIndex = 0; startIndex < setUpCount; startIndex += SET_UP_BATCH_SIZE) {
            int endIndex = Math.min(setUpCount, startIndex + SET_UP_BATCH_SIZE);
            loops.stream().map(loop -> loop.sendSetUp(endIndex)).toList().forEach(CompletableFuture::join);
            int allowedCount = endIndex == setUpCount ? 0 : SET_UP_BATCH_SIZE;
            if (!SET_UP_WAIT.waitUntilZero(() -> progress.countWithoutOutcome(_ -> true) - allowedCount)) {
                throw new IllegalStateException(
                        progress.countWithoutOutcome(_ -> true) + " set-up requests had no outcome after "
                                + SET_UP_WAIT.idleTimeout().toSeconds() + " s");
            }
        }
    }

    /** Gives each event loop one of {@code cpus}, as far as they go. */
    public void dedicateCpus(List<Integer> cpus) {
        for (int index = 0; index < Math.min(cpus.size(), loops.size()); index++) {
            loops.get(index).dedicateCpu(cpus.get(index));
        }
    }

    /** Starts sending the timed requests, and returns at once. */
    public ProgressDisplay startLoad(RunClock clock) {
        ProgressDisplay display = progress.startDisplay();
        loops.forEach(loop -> loop.startLoad(clock));
        return display;
    }

    /** Returns the number of timed requests that are yet to be sent, or that await a first answer at {@code sites}. */
    public long countWithoutAnswer(IntPredicate sites) {
        return loops.stream().mapToLong(LoadLoop::getUnsentCount).sum() + progress.countWithoutAnswer(sites);
    }

    /** Returns once no connection has received anything for half a second. */
    public void waitForSilence() throws InterruptedException {
        SILENCE_WAIT.waitUntilZero(() -> 1 + progress.getResponseCount());
    }

    /** Describes the sessions that the client library ended for good. */
    public List<String> getSessionFailures() {
        return loops.stream()
                .flatMap(loop -> loop.getSessionFailures().stream())
                .distinct()
                .toList();
    }

    /** Adds the node that each session is logged on to. The keys are those of {@link Trace#gatewaysByConnection}. */
    public void addGateways(Map<String, SortedSet<String>> gatewaysByConnection) {
        for (Connection connection : connections) {
            int key = connection.key();
            gatewaysByConnection
                    .computeIfAbsent(
                            Trace.formatConnection(Connection.getAccount(key), Connection.getSite(key)),
                            _ -> new TreeSet<>())
                    .add(NodeId.formatName(connection.session().getLogon().nodeId()));
        }
    }

    /** Writes the stalls of the event loops that ended at or after {@code sinceNanos}. */
    public void writeTrace(long sinceNanos, Writer output) throws IOException {
        for (int index = 0; index < loops.size(); index++) {
            loops.get(index).getTracer().writeEvents(Trace.formatGeneratorLoop(index), sinceNanos, output);
        }
    }

    /** Returns the recorded responses, which the caller then owns. Call {@link #close} first. */
    public List<ResponseLog> getResponseLogs() {
        return loops.stream().map(LoadLoop::getResponseLog).toList();
    }

    @Override
    public void close() {
        loops.forEach(LoadLoop::stopRecording);
        clients.parallelStream().forEach(MulberryClient::close);
        loops.forEach(loop -> loop.getTracer().close());
        progress.countNewEntries();
    }

    private static boolean hasFreeDescriptors(long descriptorCount) {
        return !(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)
                || system.getOpenFileDescriptorCount() + descriptorCount + SPARE_DESCRIPTOR_COUNT
                        <= system.getMaxFileDescriptorCount();
    }

    /** Returns one element for each session that an account opens at {@code site}. */
    private List<@Nullable LeaderRoute> findRoutes(int site, AccountDefinition account, boolean directToLeaders) {
        List<@Nullable LeaderRoute> routes = new ArrayList<>();
        if (directToLeaders) {
            routes.addAll(clients.getFirst()
                    .findLeaderRoutes(
                            cluster.getClientAddresses(site), SessionOptions.of(account.name(), account.secret()))
                    .join());
        } else {
            routes.add(null);
        }
        return routes;
    }

    private CompletableFuture<Connection> openConnection(
            int key, AccountDefinition account, @Nullable LeaderRoute route, int loopIndex, boolean useStandby) {
        LoadLoop loop = loops.get(loopIndex);
        int site = Connection.getSite(key);
        // Without a limit in the client library, every refusal under overload is the venue's own.
        SessionOptions options = SessionOptions.of(account.name(), account.secret())
                .withMaxPendingRequests(Integer.MAX_VALUE)
                .withStandbyConnection(useStandby);
        return clients.get(loopIndex)
                .connect(
                        cluster.getClientAddresses(site),
                        route == null ? options : options.withLeaderRoute(route),
                        new ResponseRecorder(loop, mapping, Connection.getAccount(key), site))
                .thenApply(session -> new Connection(key, session, route, loop))
                .exceptionally(failure -> {
                    throw new IllegalStateException(
                            "cannot log on as " + account.name() + ": " + failure.getMessage(), failure);
                });
    }

    private void assignRequests() {
        Int2ObjectHashMap<LoadLoop> loopsByKey = new Int2ObjectHashMap<>();
        for (Connection connection : connections) {
            connection.loop().addSession(connection.key(), connection.session(), connection.route());
            loopsByKey.put(connection.key(), connection.loop());
        }
        double[] responseCountsByKey =
                new double[connections.stream().mapToInt(Connection::key).max().orElse(0) + 1];
        // A fill is followed by a confirmation if there is a second site.
        double responsesPerOrder =
                FILLS_PER_ORDER * Math.min(2, cluster.topology().getSiteCount());
        double makerResponsesPerPost =
                responsesPerOrder * countRequests(Action.ORDER) / Math.max(1, countRequests(Action.POST));
        for (int index = 0; index < requests.getCount(); index++) {
            int key = Connection.getKey(requests, index);
            LoadLoop loop = loopsByKey.get(key);
            if (loop != null) {
                loop.addRequest(index);
                responseCountsByKey[key] += switch (requests.getAction(index)) {
                    case ORDER -> responsesPerOrder;
                    case POST -> RESPONSES_PER_OTHER_REQUEST + makerResponsesPerPost;
                    case AMEND, CANCEL -> RESPONSES_PER_OTHER_REQUEST;
                };
            }
        }
        // A loop that outgrew its memory would stop for the page faults: 10 ms per huge page on a virtual machine.
        loopsByKey.keySet().stream()
                .collect(Collectors.groupingBy(
                        loopsByKey::get, Collectors.summingDouble(key -> responseCountsByKey[key])))
                .entrySet()
                .parallelStream()
                .forEach(entry -> entry.getKey()
                        .getResponseLog()
                        .ensureCapacity(entry.getValue().longValue()));
    }

    private long countRequests(Action action) {
        return IntStream.range(0, requests.getCount())
                .filter(index -> requests.getAction(index) == action)
                .count();
    }
}
