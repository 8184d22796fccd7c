package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.state.StateSnapshot;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the replicas and clients of a healed, idle cluster with the committed logs. */
public final class ConvergenceChecker {
    private static final int PAGE_BYTES = 1 << 20;

    private record ExpectedLog(Shard replica, int origin, List<CommittedEvent> events) {}

    private final Checkers checkers;
    private final CommittedLogs logs;
    private final ClusterSettings settings;
    private final List<SimulatedNode> nodes;
    private int pendingReadCount;

    /** Checks {@code nodes}, which are all the nodes of the sites that are not lost. */
    public ConvergenceChecker(Checkers checkers, ClusterSettings settings, List<SimulatedNode> nodes) {
        this.checkers = checkers;
        this.settings = settings;
        this.nodes = nodes;
        logs = checkers.getLogs();
    }

    /** Describes something that has not converged yet, if there is one. */
    public Optional<String> findDifference() {
        return findUnreadyNode(nodes)
                .or(this::findMissingReplica)
                .or(this::findLaggingReplica)
                .or(this::findIncompleteHistory)
                .or(this::findMissingDelivery)
                .or(checkers.getMassCancelChecker()::findUnendedRequest)
                .or(this::findUnfinishedDisconnect)
                .or(this::findUnfinishedTrigger);
    }

    /**
     * Checks that replicas at one index have one state, and that each site's ledger agrees with the committed fills.
     */
    public void checkStates(List<Instrument> instruments) {
        Map<List<Long>, Long> hashesByPosition = new HashMap<>();
        for (Shard replica : getReplicas()) {
            List<Long> position = List.of(
                    (long) replica.getNodeContext().getSite(),
                    (long) replica.getShardId(),
                    replica.getRaftGroup().getAppliedIndex());
            try (StateSnapshot snapshot = replica.getEngine().captureSnapshot()) {
                long hash = snapshot.computeHash();
                require(
                        hashesByPosition.computeIfAbsent(position, _ -> hash) == hash,
                        "state hash differs on %s",
                        describeReplica(replica));
            }
            instruments.stream()
                    .filter(instrument -> instrument.shard() == replica.getShardId())
                    .forEach(instrument -> checkLedger(replica, instrument));
        }
    }

    /** Starts to read back every replica's history, comparing each event. See {@link #isHistoryChecked}. */
    public void startHistoryCheck() {
        for (ExpectedLog expected : listExpectedLogs()) {
            pendingReadCount++;
            checkHistoryFrom(1, expected);
        }
    }

    public boolean isHistoryChecked() {
        return pendingReadCount == 0;
    }

    /** Describes a replica that still holds a posting, an order, a pending request or a snapshot, if there is one. */
    public Optional<String> findLiveState() {
        for (Shard replica : getReplicas()) {
            ShardEngine engine = replica.getEngine();
            if (engine.hasOpenSnapshot()) {
                return Optional.of(describeReplica(replica) + " has an open snapshot");
            }
            if (engine.getQueries().getPostingCount()
                            + engine.getQueries().getWaitingOrderCount()
                            + engine.getQueries().getPendingRequestCount()
                    > 0) {
                return Optional.of(describeReplica(replica) + " holds "
                        + engine.getQueries().getPostingCount() + " postings, "
                        + engine.getQueries().getWaitingOrderCount() + " orders and "
                        + engine.getQueries().getPendingRequestCount()
                        + " pending requests");
            }
        }
        return Optional.empty();
    }

    /** Returns whether any site has {@code policy}. */
    public boolean hasPolicy(PolicyKind policy) {
        return getReplicas().stream()
                .anyMatch(replica ->
                        replica.getEngine().getControls().getPolicySettings().policy() == policy);
    }

    public boolean hasOnlyDefaultPolicy() {
        return getReplicas().stream()
                .allMatch(replica ->
                        replica.getEngine().getControls().getPolicySettings().equals(PolicySettings.DEFAULT));
    }

    /** Describes a resting order that a live posting could fill, if there is one. */
    public Optional<String> findCrossedOrder() {
        return getReplicas().stream()
                .filter(replica -> replica.getEngine().getQueries().getWaitingOrderCount() > 0)
                .flatMap(replica -> checkers.getMatchingChecker().findCrossedOrder(replica.getEngine()).stream())
                .findFirst();
    }

    /** Describes a posting on {@code side} that is still live, if there is one. */
    public Optional<String> findUnsoldPosting(List<Instrument> instruments, Side side) {
        return getReplicas().stream()
                .flatMap(replica -> instruments.stream()
                        .flatMap(
                                instrument -> replica
                                        .getEngine()
                                        .getQueries()
                                        .getPostingQuotas(instrument.id(), 0, Integer.MAX_VALUE)
                                        .stream())
                        .filter(quota -> quota.side() == side)
                        .map(quota -> describeReplica(replica) + " has unsold " + quota + " under "
                                + replica.getEngine().getControls().getPolicySettings()))
                .findFirst();
    }

    /** Describes a running node that is not ready, if there is one. */
    public static Optional<String> findUnreadyNode(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            if (node.isRunning() && !node.getNode().isReady()) {
                return Optional.of(node + " is not ready: "
                        + node.getNode().getReplicaStatuses().getStatuses());
            }
        }
        return Optional.empty();
    }

    private Optional<String> findMissingReplica() {
        long expectedCount =
                nodes.stream().map(SimulatedNode::getSite).distinct().count()
                        * settings.shardCount()
                        * settings.replicaCount();
        int count = getReplicas().size();
        return count == expectedCount ? Optional.empty() : Optional.of(count + " replicas, expected " + expectedCount);
    }

    private Optional<String> findLaggingReplica() {
        return listExpectedLogs().stream()
                .filter(log -> !log.events.isEmpty()
                        && log.replica.getEngine().getRunningHash(log.origin)
                                != log.events.getLast().runningHash())
                .findFirst()
                .map(log -> describeReplica(log.replica) + " is at index "
                        + log.replica.getEngine().getLastIndex(log.origin) + ", expected " + log.events.getLast());
    }

    private Optional<String> findIncompleteHistory() {
        return getReplicas().stream()
                .filter(replica -> replica.getHistory().hasGaps())
                .findFirst()
                .map(replica -> describeReplica(replica) + " has gaps in its history: "
                        + IntStream.range(0, settings.getSiteCount())
                                .mapToObj(origin ->
                                        replica.getHistory().getLog(origin).getGaps())
                                .toList());
    }

    private Optional<String> findMissingDelivery() {
        return checkers.getSessionCheckers().stream()
                .flatMap(session -> session.findMissingDelivery(settings.getSiteCount() > 1).stream())
                .findFirst();
    }

    private void checkLedger(Shard replica, Instrument instrument) {
        for (PostingQuota quota :
                replica.getEngine().getQueries().getPostingQuotas(instrument.id(), 0, Integer.MAX_VALUE)) {
            long filled = checkers.getEscrowChecker()
                    .getSurvivingFilledQuantity(new RequestKey(quota.accountId(), quota.requestId()));
            long held = Stream.concat(quota.shares().stream(), quota.reserves().stream())
                    .mapToLong(Long::longValue)
                    .sum();
            require(
                    quota.issued() == filled + quota.retired() + held + quota.inFlight() + quota.inDoubt(),
                    "quota is not conserved on %s: filled %d, %s",
                    describeReplica(replica),
                    filled,
                    quota);
        }
    }

    private void checkHistoryFrom(long fromIndex, ExpectedLog expected) {
        List<CommittedEvent> events = expected.events.subList((int) fromIndex - 1, expected.events.size());
        if (events.isEmpty()) {
            pendingReadCount--;
            return;
        }
        OriginLog log = expected.replica.getHistory().getLog(expected.origin);
        log.read(HistoryQuery.ofRange(fromIndex, expected.events.size(), PAGE_BYTES), page -> {
            if (page.getStatus() == HistoryPage.Status.EXPIRED) {
                CommittedEvent lastArchived =
                        expected.events.get((int) log.getStartPosition().index() - 1);
                require(
                        settings.mayArchive(
                                lastArchived.event().getTimestamp(),
                                expected.replica.getEngine().getFrontier()),
                        "%s archived %s too early",
                        describeReplica(expected.replica),
                        lastArchived);
                checkHistoryFrom(lastArchived.getIndex() + 1, expected);
                return;
            }
            String description = describeReplica(expected.replica);
            require(page.getEventCount() > 0, "history of %s lacks %s", description, events.getFirst());
            for (int row = 0; row < page.getEventCount(); row++) {
                require(
                        page.getEvent(row).getRunningHash() == events.get(row).runningHash(),
                        "history of %s differs at %s",
                        description,
                        events.get(row));
            }
            checkHistoryFrom(page.getNextIndex(), expected);
        });
    }

    private List<ExpectedLog> listExpectedLogs() {
        List<ExpectedLog> expectedLogs = new ArrayList<>();
        getReplicas().stream()
                .collect(Collectors.groupingBy(Shard::getShardId, TreeMap::new, Collectors.toList()))
                .forEach((shardId, replicas) -> {
                    for (int origin = 0; origin < settings.getSiteCount(); origin++) {
                        List<CommittedEvent> events = logs.getSurvivingLog(shardId, origin);
                        for (Shard replica : replicas) {
                            expectedLogs.add(new ExpectedLog(replica, origin, events));
                        }
                    }
                });
        return expectedLogs;
    }

    private Optional<String> findUnfinishedDisconnect() {
        DisconnectChecker checker = checkers.getDisconnectChecker();
        return getReplicas().stream()
                .flatMap(replica -> checker
                        .findUnexpiredTimeout(
                                replica.getNodeContext().getSite(),
                                replica.getEngine().getControls().getDisconnectTimeoutAccountIds())
                        .stream())
                .findFirst()
                .or(checker::findMissingWithdrawal)
                .or(() -> checker.findUnendedRequest(
                        checkers.getMassCancelChecker().streamLiveStarts()));
    }

    private List<Shard> getReplicas() {
        return nodes.stream()
                .flatMap(node -> IntStream.range(0, settings.shardCount()).mapToObj(node::getShard))
                .filter(shard -> shard.getRaftGroup().isMember())
                .toList();
    }

    private static String describeReplica(Shard replica) {
        return NodeId.formatName(replica.getNodeContext().getNodeId()) + " shard " + replica.getShardId();
    }

    private Optional<String> findUnfinishedTrigger() {
        return getReplicas().stream()
                .collect(Collectors.groupingBy(
                        replica -> replica.getNodeContext().getSite(),
                        Collectors.mapping(Shard::getEngine, Collectors.toList())))
                .values()
                .stream()
                .flatMap(engines -> checkers.getQuoteProtectionChecker().findUnfinishedTrigger(engines).stream())
                .findFirst();
    }
}
