package dev.mulberry.simulator;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.replica.StorageFault;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.ConvergenceChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What a healed cluster must do: converge, sell out, cancel everything with no state left over, and trade at every
 * site.
 */
final class FinalVerification {

    private static final long PROBE_PRICE = 1;
    private static final long PROBE_POSTING_QUANTITY = 300;
    private static final long PROBE_ORDER_QUANTITY = 10;
    private static final int MAX_PROBE_ATTEMPTS = 3;

    private final Simulation simulation;
    private final ConvergenceChecker checker;

    FinalVerification(Simulation simulation, ConvergenceChecker checker) {
        this.simulation = simulation;
        this.checker = checker;
    }

    void verifyCluster() {
        simulation.runUntilNone(() -> {
            restoreMissingArchives();
            return checker.findDifference();
        });
        checker.checkStates(simulation.getInstruments());
        List<SimulatedClient> traders = simulation.getLiveSiteNames().stream()
                .map(simulation::connectTrader)
                .toList();
        verifyNoQuotaIsStranded(traders);
        simulation.getClients().forEach(client -> client.send(MassCancel::ofAllInstruments));
        simulation.runUntilNone(() -> checker.findDifference().or(checker::findLiveState));
        verifyProgress(traders);
        simulation.runUntilNone(checker::findDifference);
        checker.startHistoryCheck();
        simulation.runUntil("every replica's history is read", checker::isHistoryChecked);
        IntStream.range(0, simulation.getCluster().getSettings().shardCount()).forEach(this::verifyDigests);
    }

    /** Sends an order for all of one side of each book, and leaves the other side to the mass cancels. */
    private void verifyNoQuotaIsStranded(List<SimulatedClient> traders) {
        RandomGenerator random = simulation.getCluster().getScheduler().getRandom();
        Side postingSide = random.nextBoolean() ? Side.SELL : Side.BUY;
        SimulatedClient trader = traders.get(random.nextInt(traders.size()));
        simulation.runUntilNone(() -> {
            replaceStaticPolicy(trader.getSiteName());
            return checker.findCrossedOrder();
        });
        simulation.getInstruments().forEach(instrument -> trader.send(id -> createSweep(id, instrument, postingSide)));
        simulation.runUntilNone(() -> {
            replaceStaticPolicy(trader.getSiteName());
            return checker.findDifference()
                    .or(() -> checker.findUnsoldPosting(simulation.getInstruments(), postingSide));
        });
    }

    /** That baseline never gathers, and a delayed command of the fault phase can select it at any time. */
    private void replaceStaticPolicy(String siteName) {
        if (checker.hasPolicy(PolicyKind.STATIC)) {
            simulation.awaitResult(simulation.getOperator(siteName).runCommand("policy.set", "policy", "forecast"));
        }
    }

    private static Order createSweep(long requestId, Instrument instrument, Side postingSide) {
        Order order = postingSide == Side.SELL
                ? Order.buy(requestId, instrument, 2 * SimulatedClient.DEFAULT_PRICE, EngineSettings.MAX_QUANTITY)
                : Order.sell(requestId, instrument, PROBE_PRICE, EngineSettings.MAX_QUANTITY);
        return order.withTimeInForce(TimeInForce.DAY);
    }

    /**
     * Does what {@code status} tells the operator to do when a rebuilt node lacks the archive that a replacement, or a
     * node without a retention period, needs.
     */
    void restoreMissingArchives() {
        boolean isHistoryMissing = simulation.getLiveNodes().stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.getNode().getReplicaStatuses().getStorageFaults().stream())
                .anyMatch(fault -> fault.kind() == StorageFault.Kind.HISTORY_MISSING);
        for (SimulatedNode node : simulation.getLiveNodes()) {
            if (node.isRunning()
                    && node.getNode()
                                    .getContext()
                                    .getCounters()
                                    .getCounter("shipping_failed_history_reads")
                                    .sum()
                            > 0) {
                simulation.getCluster().getNodes().forEach(node::copyArchiveFrom);
            } else if (isHistoryMissing) {
                // What a live node holds, the node must fetch by itself.
                for (SimulatedNode source : simulation.getCluster().getNodes()) {
                    if (simulation.getLiveNodes().contains(source)) {
                        node.copyArchiveBackupFrom(source);
                    } else {
                        node.copyArchiveFrom(source);
                    }
                }
            }
        }
    }

    private void verifyProgress(List<SimulatedClient> traders) {
        List<String> siteNames = simulation.getLiveSiteNames();
        SimulatedClient dealer = simulation.connectDealer(siteNames.getLast());

        simulation
                .getInstruments()
                .forEach(instrument ->
                        dealer.send(id -> Post.offer(id, instrument, PROBE_PRICE, PROBE_POSTING_QUANTITY)));
        simulation.runUntilNone(checker::findDifference);
        List<TrackedRequest<Order>> orders = new ArrayList<>();
        for (Instrument instrument : simulation.getInstruments()) {
            traders.forEach(trader ->
                    orders.add(trader.send(id -> Order.buy(id, instrument, PROBE_PRICE, PROBE_ORDER_QUANTITY))));
        }
        requireFilled(orders);
        simulation.runUntilNone(checker::findDifference);
        // A delayed command of the fault phase can still select this policy.
        if (checker.hasPolicy(PolicyKind.STATIC)) {
            return;
        }

        // A refusal is legal while sites are busy or partitioned. Now none is, so one order must get every site's
        // quota.
        long remainder = PROBE_POSTING_QUANTITY - traders.size() * PROBE_ORDER_QUANTITY;
        // The batched baseline grants every 100 ms, so the default wait has no room for a second request.
        Duration quotaWait = Duration.ofMillis(
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS * (checker.hasPolicy(PolicyKind.BATCHED) ? 2L : 1L));
        requireFilled(simulation.getInstruments().stream()
                .map(instrument -> traders.getFirst()
                        .send(id -> Order.buy(id, instrument, PROBE_PRICE, remainder)
                                .withQuotaWait(quotaWait)))
                .toList());
        verifyRefusalsEnd(dealer, traders.getFirst());
    }

    /** Under the default policy, orders that never wait must get every site's quota too. */
    private void verifyRefusalsEnd(SimulatedClient dealer, SimulatedClient trader) {
        Instrument instrument = simulation.getInstruments().getFirst();
        dealer.send(id -> Post.offer(id, instrument, PROBE_PRICE, PROBE_POSTING_QUANTITY));
        simulation.runUntilNone(checker::findDifference);
        long filledQuantity = 0;
        for (int attempt = 0; attempt < MAX_PROBE_ATTEMPTS && filledQuantity < PROBE_POSTING_QUANTITY; attempt++) {
            simulation.runFor(Duration.ofMillis(attempt == 0 ? 0 : Protocol.DEFAULT_QUOTA_WAIT_MILLIS));
            filledQuantity += simulation
                    .awaitOutcome(trader.send(id -> Order.buy(id, instrument, PROBE_PRICE, PROBE_POSTING_QUANTITY)
                            .withQuotaWait(Duration.ZERO)))
                    .getFilledQuantity();
        }
        require(
                filledQuantity == PROBE_POSTING_QUANTITY || !checker.hasOnlyDefaultPolicy(),
                "refusals persist: orders without a quota wait fill %d of %d",
                filledQuantity,
                PROBE_POSTING_QUANTITY);
        dealer.send(MassCancel::ofAllInstruments);
    }

    private void requireFilled(List<TrackedRequest<Order>> orders) {
        for (TrackedRequest<Order> order : orders) {
            long filledQuantity = simulation.awaitOutcome(order).getFilledQuantity();
            require(
                    filledQuantity == order.getRequest().quantity(),
                    "healed cluster answers %s to %s",
                    order.getReason(),
                    order);
        }
    }

    private void verifyDigests(int shardId) {
        List<String> siteNames = simulation.getLiveSiteNames();
        long frontier = siteNames.stream()
                .mapToLong(site -> readFrontier(site, shardId))
                .min()
                .orElseThrow();
        List<HistoryDigest> digests = siteNames.stream()
                .flatMap(site -> readRetainedDigest(site, shardId, frontier).stream())
                .toList();
        require(digests.stream().map(HistoryDigest::digest).distinct().count() <= 1, "digests differ: %s", digests);
    }

    /** A site may refuse only once its frontier is a whole retention period beyond {@code throughTimestamp}. */
    private Optional<HistoryDigest> readRetainedDigest(String site, int shardId, long throughTimestamp) {
        try {
            return Optional.of(readDigest(site, shardId, throughTimestamp));
        } catch (CompletionException failure) {
            require(
                    failure.getCause() instanceof MulberryException refusal
                            && refusal.getReason() == Reason.HISTORY_EXPIRED
                            && simulation
                                    .getCluster()
                                    .getSettings()
                                    .mayArchive(throughTimestamp, readFrontier(site, shardId)),
                    "site %s has no digest of shard %d at %d: %s",
                    site,
                    shardId,
                    throughTimestamp,
                    failure);
            return Optional.empty();
        }
    }

    private long readFrontier(String site, int shardId) {
        return readDigest(site, shardId, 0).throughTimestamp();
    }

    private HistoryDigest readDigest(String site, int shardId, long throughTimestamp) {
        return simulation.awaitResult(
                simulation.getOperator(site).sendQuery(Queries.readDigest(shardId, throughTimestamp)));
    }
}
