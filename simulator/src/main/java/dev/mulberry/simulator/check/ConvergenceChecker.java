package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.state.StateSnapshot;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the replicas and clients of a healed, idle cluster with the committed logs. */
public final class ConvergenceChecker {
    private static final int PAGE_BYTES = 1 << 20;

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
                .or(this::findMissingDelivery);
    }

    /** Checks that replicas at one index have one state, and that each site's ledger agrees with the committed fills. */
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
        for (Shard replica : getReplicas()) {
            for (int origin = 0; origin < settings.getSiteCount(); origin++) {
                OriginLog log = replica.getHistory().getLog(origin);
                pendingReadCount++;
                checkHistoryFrom(
                        log.getStartPosition().index() + 1,
                        replica,
                        log,
                        getSurvivingLog(replica.getShardId(), origin));
            }
        }
    }

    public boolean isHistoryChecked() {
        return pendingReadCount == 0;
    }

    /** Describes a replica that still holds a posting, an order or a pending request, if there is one. */
    public Optional<String> findLiveState() {
        for (Shard replica : getReplicas()) {
            ShardEngine engine = replica.getEngine();
            if (engine.getPostingCount() + engine.getWaitingOrderCount() + engine.getPendingRequestCount() > 0) {
                return Optional.of(describeReplica(replica) + " holds " + engine.getPostingCount() + " postings, "
                        + engine.getWaitingOrderCount() + " orders and " + engine.getPendingRequestCount()
                        + " pending requests");
            }
        }
        return Optional.empty();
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
        Map<List<Integer>, CommittedEvent> lastEventsByLog = new LinkedHashMap<>();
        logs.getEvents().stream()
                .filter(logs::mustSurvive)
                .forEach(event -> lastEventsByLog.put(
                        List.of(event.id().shard(), event.id().origin()), event));
        for (Shard replica : getReplicas()) {
            for (CommittedEvent last : lastEventsByLog.values()) {
                int origin = last.id().origin();
                if (last.id().shard() == replica.getShardId()
                        && replica.getEngine().getRunningHash(origin) != last.runningHash()) {
                    return Optional.of(describeReplica(replica) + " is at index "
                            + replica.getEngine().getLastIndex(origin) + ", expected " + last);
                }
            }
        }
        return Optional.empty();
    }

    private Optional<String> findMissingDelivery() {
        return checkers.getSessionCheckers().stream()
                .flatMap(session -> session.findMissingDelivery(settings.getSiteCount() > 1).stream())
                .findFirst();
    }

    private void checkLedger(Shard replica, Instrument instrument) {
        for (PostingQuota quota : replica.getEngine().getPostingQuotas(instrument.id(), 0, Integer.MAX_VALUE)) {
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

    private void checkHistoryFrom(long fromIndex, Shard replica, OriginLog log, List<CommittedEvent> expected) {
        if (fromIndex > expected.size()) {
            pendingReadCount--;
            return;
        }
        log.read(HistoryQuery.ofRange(fromIndex, expected.size(), PAGE_BYTES), page -> {
            String description = describeReplica(replica);
            require(page.getEventCount() > 0, "history of %s lacks %s", description, expected.get((int) fromIndex - 1));
            for (int row = 0; row < page.getEventCount(); row++) {
                CommittedEvent event = expected.get((int) fromIndex - 1 + row);
                require(
                        page.getEvent(row).getRunningHash() == event.runningHash(),
                        "history of %s differs at %s",
                        description,
                        event);
            }
            checkHistoryFrom(page.getNextIndex(), replica, log, expected);
        });
    }

    private List<CommittedEvent> getSurvivingLog(int shard, int origin) {
        return logs.getEvents().stream()
                .filter(event ->
                        event.id().shard() == shard && event.id().origin() == origin && logs.mustSurvive(event))
                .toList();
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
}
