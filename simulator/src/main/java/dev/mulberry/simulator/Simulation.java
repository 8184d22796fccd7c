package dev.mulberry.simulator;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.check.Checkers;
import dev.mulberry.simulator.check.CommittedLogs;
import dev.mulberry.simulator.check.ControlVersionChecker;
import dev.mulberry.simulator.check.ConvergenceChecker;
import dev.mulberry.simulator.check.CounterpartyChecker;
import dev.mulberry.simulator.check.HaltChecker;
import dev.mulberry.simulator.check.HistoryCopyChecker;
import dev.mulberry.simulator.check.OperatorCommands;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.check.TradingDayChecker;
import dev.mulberry.simulator.check.VerifiedMajorityChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Network;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.runtime.Violation;
import dev.mulberry.simulator.workload.Operator;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A running cluster with its clients and checkers. Time passes only inside the {@code run} and {@code await} methods,
 * and any of them throws a {@link Violation} at the step that breaks a promise.
 *
 * <pre>{@code
 * Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);
 * simulation.awaitOutcome(simulation.connectDealer("a").offer(90));
 * simulation.runFor(Duration.ofMillis(200));
 * simulation.getNetwork().dropMessages(Links.around("c"));
 * simulation.awaitLeader("c", 0).cutPower();
 * assertThat(simulation.awaitOutcome(simulation.connectTrader("c").buy(30)).getFilledQuantity()).isEqualTo(30);
 * simulation.healAndVerify();
 * }</pre>
 */
public final class Simulation {
    /** How long a healthy cluster may take to do anything that a script waits for. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration CONVERGENCE_CHECK_INTERVAL = Duration.ofMillis(300);
    private static final int INSTRUMENTS_PER_SHARD = 2;
    private static final int ACCOUNTS_PER_ROLE = 16;

    private final List<SimulatedClient> clients = new ArrayList<>();
    private final Set<Integer> lostSites = new TreeSet<>();
    private final Map<Integer, Operator> operatorsBySite = new TreeMap<>();
    private final Scheduler scheduler;
    private final Checkers checkers;
    private final Cluster cluster;
    private ReferenceData referenceData;

    /** Creates a cluster whose nodes are still stopped, so that a script can set their clocks first. */
    public Simulation(ClusterSettings settings, long seed, @Nullable Consumer<String> traceOutput) {
        scheduler = new Scheduler(seed);
        Recorder recorder = new Recorder(scheduler, traceOutput);
        checkers = new Checkers(settings, scheduler, recorder);
        HaltChecker haltChecker =
                new HaltChecker(scheduler, site -> getCluster().getNodes(site));
        cluster = new Cluster(
                settings,
                scheduler,
                recorder,
                shard -> List.of(
                        checkers.createReplicaObserver(shard),
                        haltChecker.createReplicaObserver(shard),
                        new ControlVersionChecker(shard),
                        getOperatorCommands().createReplicaObserver(shard)));
        checkers.setNodes(cluster::getNodes);
        cluster.setHostListeners(
                new VerifiedMajorityChecker(cluster),
                new HistoryCopyChecker(cluster, getOperatorCommands()::hasAcceptedHistoryLoss));
        referenceData = ReferenceData.createInitial(settings.getSiteCount(), SecretHash.hashSecret(Cluster.SECRET));
    }

    /** Returns a started simulation with a fixed seed and no trace. */
    public static Simulation start(ClusterSettings settings) {
        return new Simulation(settings, 1, null).startCluster();
    }

    /** Starts all nodes, loads instruments and accounts as an operator would, and waits until the cluster is ready. */
    public Simulation startCluster() {
        cluster.getNodes().forEach(SimulatedNode::start);
        awaitReadiness();
        Operator operator = getOperator("a");
        int instrumentCount = INSTRUMENTS_PER_SHARD * cluster.getSettings().shardCount();
        awaitResult(operator.addInstruments(instrumentCount));
        awaitResult(operator.addAccounts(ACCOUNTS_PER_ROLE));
        String lastAccount = Operator.formatAccountName(AccountRole.TRADER, ACCOUNTS_PER_ROLE);
        runUntil(
                "every node has the reference data",
                () -> cluster.getNodes().stream()
                        .allMatch(node ->
                                node.getNode().getContext().getReferenceData().findAccount(lastAccount) != null));
        referenceData = getNode("a1").getNode().getContext().getReferenceData();
        return this;
    }

    public Cluster getCluster() {
        return cluster;
    }

    public Network getNetwork() {
        return cluster.getNetwork();
    }

    public CommittedLogs getCommittedLogs() {
        return checkers.getLogs();
    }

    public OperatorCommands getOperatorCommands() {
        return checkers.getOperatorCommands();
    }

    public SimulatedNode getNode(String name) {
        return cluster.getNode(NodeId.parseName(name));
    }

    public List<SimulatedNode> getNodes(String siteName) {
        return cluster.getNodes(NodeId.parseSiteName(siteName));
    }

    /** Returns the names of the sites that are not lost. */
    public List<String> getLiveSiteNames() {
        return IntStream.range(0, cluster.getSettings().getSiteCount())
                .filter(site -> !lostSites.contains(site))
                .mapToObj(NodeId::formatSiteName)
                .toList();
    }

    /** Returns the nodes of the sites that are not lost. */
    public List<SimulatedNode> getLiveNodes() {
        return cluster.getNodes().stream()
                .filter(node -> !lostSites.contains(node.getSite()))
                .toList();
    }

    /** Returns two instruments for each shard. The first is on shard 0. */
    public List<Instrument> getInstruments() {
        return referenceData.getInstruments();
    }

    public Account getAccount(String name) {
        return Objects.requireNonNull(referenceData.findAccount(name), name);
    }

    public List<SimulatedClient> getClients() {
        return List.copyOf(clients);
    }

    /** Opens a session of an unused dealer account. It logs on while time passes. */
    public SimulatedClient connectDealer(String siteName) {
        return connectClient(AccountRole.DEALER, siteName);
    }

    /** Opens a session of an unused trader account. It logs on while time passes. */
    public SimulatedClient connectTrader(String siteName) {
        return connectClient(AccountRole.TRADER, siteName);
    }

    public CounterpartyChecker getCounterpartyChecker() {
        return checkers.getCounterpartyChecker();
    }

    /** Protects {@code dealer}, which has had no fill, at every site. Returns false if the venue runs earlier rules. */
    public boolean protectDealer(SimulatedClient dealer, long maxValue, Duration interval) {
        List<List<String>> rows = List.of(List.of(Long.toString(maxValue), Long.toString(interval.toMillis())));
        boolean isSet = awaitResult(dealer.sendQuery(Queries.runOperatorCommand("dealer.set-quote-protection", rows))
                .handle((_, failure) -> failure == null));
        if (isSet) {
            checkers.recordQuoteProtection(dealer.getAccount().id(), maxValue, interval);
        }
        return isSet;
    }

    public Operator getOperator(String siteName) {
        return operatorsBySite.computeIfAbsent(
                NodeId.parseSiteName(siteName), site -> new Operator(cluster, site, checkers.getOperatorCommands()));
    }

    /**
     * Tells the checkers that a site's unconfirmed events may be lost, and leaves it out of the final verification.
     * Call it before the operator retires the site. Its nodes keep running unless the script stops them.
     */
    public void declareSiteLost(String siteName) {
        int site = NodeId.parseSiteName(siteName);
        lostSites.add(site);
        operatorsBySite.remove(site);
        checkers.getLogs().declareSiteLost(site);
    }

    /** Replaces a lost site's machines with newly created ones and starts them. The operator must still admit it. */
    public void replaceSite(String siteName) {
        startReplacement(siteName);
        declareSiteReplaced(siteName);
    }

    /** Starts the machines of a lost site's replacement. Clients and the final verification still avoid the site. */
    public void startReplacement(String siteName) {
        int site = NodeId.parseSiteName(siteName);
        cluster.bootstrapSite(site);
        checkers.recordSiteReplacement(site);
        cluster.getNodes(site).forEach(SimulatedNode::healAll);
    }

    /** Makes a site live again after {@link #startReplacement}. */
    public void declareSiteReplaced(String siteName) {
        lostSites.remove(NodeId.parseSiteName(siteName));
    }

    public void runFor(Duration duration) {
        scheduler.runFor(duration);
    }

    /** Runs until {@code condition} holds, testing it after every step. {@code goal} describes it in a failure. */
    public void runUntil(String goal, BooleanSupplier condition) {
        require(scheduler.runUntil(condition, PROGRESS_TIMEOUT), "timeout while waiting until %s", goal);
    }

    /** Runs until {@code obstacleFinder} finds nothing. It is called at intervals, so it may be expensive. */
    public void runUntilNone(Supplier<Optional<String>> obstacleFinder) {
        long deadlineNanos = scheduler.getNowNanos() + PROGRESS_TIMEOUT.toNanos();
        Optional<String> obstacle;
        do {
            runFor(CONVERGENCE_CHECK_INTERVAL);
            obstacle = obstacleFinder.get();
        } while (obstacle.isPresent() && scheduler.getNowNanos() < deadlineNanos);
        require(obstacle.isEmpty(), "no progress: %s", obstacle.orElse(""));
    }

    /** Runs until the request has its first answer, such as a pending cancel. */
    public <R extends Request> TrackedRequest<R> awaitAnswer(TrackedRequest<R> request) {
        runUntil("there is an answer to " + request, request::isAnswered);
        return request;
    }

    /** Runs until the request has its final outcome, or rests. */
    public <R extends Request> TrackedRequest<R> awaitOutcome(TrackedRequest<R> request) {
        runUntil("there is an outcome of " + request, request::isSettled);
        return request;
    }

    /** Runs until a query or an operator command completes, and returns its result or throws its failure. */
    public <T> T awaitResult(CompletableFuture<T> result) {
        runUntil("a query is answered", result::isDone);
        return result.join();
    }

    public SimulatedNode awaitLeader(String siteName, int shardId) {
        int site = NodeId.parseSiteName(siteName);
        runUntil(
                "shard " + shardId + " has a leader at site " + siteName,
                () -> cluster.findLeader(site, shardId).isPresent());
        return cluster.findLeader(site, shardId).orElseThrow();
    }

    /** Runs until every running node of the live sites reports ready. */
    public void awaitReadiness() {
        runUntilNone(() -> ConvergenceChecker.findUnreadyNode(getLiveNodes()));
    }

    /**
     * Ends all network, process and disk faults of the live sites, then demands convergence, a final answer to every
     * request and new fills at every site. It cancels all postings. Clock faults must have been ended by the script.
     */
    public void healAndVerify() {
        cluster.getRecorder().recordOccurrence("simulator.heals");
        getNetwork().healAll();
        getLiveNodes().forEach(SimulatedNode::healAll);
        clients.stream()
                .filter(client -> !getLiveSiteNames().contains(client.getSiteName()))
                .forEach(client -> client.moveToSite(getLiveSiteNames().getFirst(), MovePolicy.ACCEPT_OLDER_STATE));
        FinalVerification verification =
                new FinalVerification(this, new ConvergenceChecker(checkers, cluster.getSettings(), getLiveNodes()));
        if (cluster.getSettings().hasRetention()) {
            // A retirement waits for a replacement that needs an archive.
            runUntilNone(() -> {
                verification.restoreMissingArchives();
                return operatorsBySite.values().stream().allMatch(Operator::isIdle)
                        ? Optional.empty()
                        : Optional.of("an operator's command does not succeed");
            });
        }
        operatorsBySite.values().forEach(operator -> runUntil("the operator's commands succeed", operator::isIdle));
        if (getOperatorCommands().hasScheduleLoad()) {
            runUntilNone(() -> TradingDayChecker.findUnopenedNode(getLiveNodes(), scheduler.getWallNanos()));
        }
        verification.verifyCluster();
    }

    private SimulatedClient connectClient(AccountRole role, String siteName) {
        long number = 1
                + clients.stream()
                        .filter(client -> client.getRole() == role)
                        .map(SimulatedClient::getAccount)
                        .distinct()
                        .count();
        Account account = Objects.requireNonNull(
                referenceData.findAccount(Operator.formatAccountName(role, number)), "all accounts are in use");
        return connectAccount(account, siteName);
    }

    /** Opens a session of {@code account}, which may have others. */
    public SimulatedClient connectAccount(Account account, String siteName) {
        return connectAccount(account, siteName, UnaryOperator.identity());
    }

    /**
     * Like {@link #connectAccount}. A site withdraws the account once it has had no such session for {@code timeout}.
     */
    public SimulatedClient connectWithCancelOnDisconnect(Account account, String siteName, Duration timeout) {
        SimulatedClient client = connectAccount(account, siteName, options -> options.withCancelOnDisconnect(timeout));
        checkers.recordCancelOnDisconnect(account.id(), () -> NodeId.parseSiteName(client.getSiteName()));
        return client;
    }

    private SimulatedClient connectAccount(
            Account account, String siteName, UnaryOperator<SessionOptions> optionsChange) {
        SimulatedClient client = new SimulatedClient(
                cluster,
                account,
                optionsChange.apply(SessionOptions.of(account.name(), Cluster.SECRET)),
                siteName,
                checkers.createSessionChecker(account.id()),
                getInstruments().getFirst());
        clients.add(client);
        return client;
    }
}
