package dev.mulberry.testbed.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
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
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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

    /** Requests wait for their loop's next tick, and answers for its next read. Both waits count as latency. */
    private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);

    private final ClusterConfiguration cluster;
    private final Schedule schedule;
    private final RequestTable requests;
    private final VenueMapping mapping;
    private final RequestIndex requestIndex;
    private final GeneratedIdTable generatedIds;
    private final boolean generatesIds;
    private final LoadProgress progress;
    private final List<LoadLoop> loops = new ArrayList<>();
    private final List<MulberryClient> clients = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();

    /**
     * @param mayGenerateIds whether to send ids of the client library if the schedule allows it. It needs a new cluster
     *     and one generator
     */
    public LoadGenerator(
            ClusterConfiguration cluster, Schedule schedule, VenueMapping mapping, boolean mayGenerateIds) {
        this.cluster = cluster;
        this.schedule = schedule;
        this.mapping = mapping;
        requests = schedule.requests();
        requestIndex = new RequestIndex(schedule);
        generatedIds = new GeneratedIdTable(requests);
        generatesIds =
                mayGenerateIds && GeneratedIdTable.canGenerateIds(requests, requestIndex, schedule.durationNanos());
        progress = new LoadProgress(requests, requestIndex, generatedIds);
    }

    /** Returns whether the requests have ids of the client library on the wire. */
    public boolean generatesIds() {
        return generatesIds;
    }

    /** Replaces such ids in {@code response} by those of the schedule. Thread-safe. */
    public void translateIds(Response response) {
        generatedIds.translateIds(response);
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
        LoopAssignment assignment = new LoopAssignment(schedule, partition, siteCount, maxThreadCount);
        BitSet keys = new BitSet();
        IntStream.range(0, schedule.accounts().size() * Protocol.MAX_SITE_COUNT)
                .filter(assignment::hasConnection)
                .forEach(keys::set);
        while (loops.size() < assignment.getLoopCount()) {
            clients.add(MulberryClient.create(cluster.getAuthorityCertificateFile()));
            loops.add(new LoadLoop(requests, mapping, progress, generatesIds));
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
        for (int key : keys.stream().toArray()) {
            int loopIndex = assignment.getLoopIndex(Connection.getAccount(key));
            for (LeaderRoute route : routesBySite.get(Connection.getSite(key))) {
                if (logons.size() >= logonWindow) {
                    logons.get(logons.size() - logonWindow).join();
                }
                logons.add(openConnection(key, accounts.get(Connection.getAccount(key)), route, loopIndex, useStandby));
            }
        }
        logons.forEach(logon -> connections.add(logon.join()));
        assignRequests();
        // A loop that outgrew its memory would stop for the page faults: 10 ms per huge page on a virtual machine.
        IntStream.range(0, loops.size())
                .parallel()
                .forEach(index ->
                        loops.get(index).getResponseLog().ensureCapacity(assignment.getExpectedResponseCount(index)));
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
    public void dedicateCpus(List<Integer> cpus, List<Integer> fallbackCpus) {
        for (int index = 0; index < Math.min(cpus.size(), loops.size()); index++) {
            loops.get(index).dedicateCpu(cpus.get(index), fallbackCpus);
        }
    }

    /** Starts sending the timed requests, and returns at once. */
    public ProgressDisplay startLoad(RunClock clock) {
        ProgressDisplay display = progress.startDisplay();
        loops.forEach(loop -> loop.startLoad(clock, POLL_INTERVAL));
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
            if (generatesIds) {
                generatedIds.addAccount(
                        Connection.getAccount(connection.key()),
                        connection.loop().getLog());
            }
        }
        int[] sequencesByIndex = new int[requests.getCount()];
        for (int index = 0; index < requests.getCount(); index++) {
            LoadLoop loop = loopsByKey.get(Connection.getKey(requests, index));
            if (loop != null) {
                int targetSequence = generatesIds && requests.getAction(index).hasTarget()
                        ? sequencesByIndex[
                                requestIndex.findRequest(requests.getAccount(index), requests.getTargetId(index))]
                        : LoopLog.NO_TARGET;
                sequencesByIndex[index] = loop.getLog().addRequest(index, targetSequence);
            }
        }
    }
}
