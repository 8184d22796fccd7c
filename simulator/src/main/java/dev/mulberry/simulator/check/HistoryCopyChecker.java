package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.node.Node;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.HostListener;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Checks that every confirmed event stays readable. Faults destroy copies too, so it checks each step at which the
 * product gives one up:
 *
 * <ul>
 *   <li>A start deletes no segment from before its site's adoption, which no command log reproduces.
 *   <li>A replica without gaps is deleted only if another node of its site has had the same events.
 *   <li>A node without a retention period skips no event.
 *   <li>A site is retired only if another has had every event that the survivors adopted, or the loss was accepted.
 * </ul>
 */
public final class HistoryCopyChecker implements HostListener {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final int INDEX_DIGIT_COUNT = 16;

    private record LogKey(int site, int incarnation, int shard, int origin) {}

    private record CopyKey(SimulatedNode node, LogKey log) {}

    private record ReplicaKey(SimulatedNode node, int shard) {}

    /** @param startIndexes by origin; the maximum if the log may still find out where it starts */
    private record Sample(Node process, ShardHistory files, List<Long> startIndexes) {}

    private final Map<LogKey, Long> inheritedIndexes = new HashMap<>();

    /** The end of the longest prefix without a gap that a replica has had since it was last deleted. */
    private final Map<CopyKey, Long> copiedIndexes = new HashMap<>();

    /** The same for any replica that a site has ever had. */
    private final Map<LogKey, Long> siteCopiedIndexes = new HashMap<>();

    private final Map<ReplicaKey, Sample> samples = new HashMap<>();
    private final Set<List<Integer>> retiredIncarnations = new HashSet<>();
    private final int[] incarnations = new int[NodeId.MAX_SITE_COUNT];
    private final Cluster cluster;
    private final BooleanSupplier isLossAccepted;
    private List<String> pathsBeforeStart = List.of();

    public HistoryCopyChecker(Cluster cluster, BooleanSupplier isLossAccepted) {
        this.cluster = cluster;
        this.isLossAccepted = isLossAccepted;
        cluster.getScheduler().schedule(SAMPLE_INTERVAL, this::sampleNodes);
    }

    @Override
    public void onProcessStarting(SimulatedNode node) {
        pathsBeforeStart = List.copyOf(node.getDisk().listPaths("history/"));
    }

    @Override
    public void onProcessStarted(SimulatedNode node) {
        for (int shardId = 0; shardId < cluster.getSettings().shardCount(); shardId++) {
            listLogs(node, shardId).forEach(log -> checkStart(node, log));
            sampleReplica(node, shardId);
        }
    }

    private void checkStart(SimulatedNode node, LogKey log) {
        String directory = ShardHistory.formatDirectory(log.shard(), log.origin()) + "/";
        for (String path : pathsBeforeStart) {
            if (path.matches(directory + "[^/]*\\.events") && !node.getDisk().exists(path)) {
                String name = path.substring(directory.length(), path.lastIndexOf('.'));
                long previousIndex = HexFormat.fromHexDigitsToLong(name, 0, INDEX_DIGIT_COUNT);
                require(
                        previousIndex >= inheritedIndexes.getOrDefault(log, 0L)
                                || !node.getRaftGroup(log.shard()).isMember()
                                || node.getDisk().listPaths("").stream().anyMatch(other -> other.contains(name)),
                        "the start of %s deleted %s, which no command log reproduces",
                        node,
                        path);
            }
        }
    }

    private void sampleNodes() {
        List<SimulatedNode> nodes =
                cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
        for (int shardId = 0; shardId < cluster.getSettings().shardCount(); shardId++) {
            for (SimulatedNode node : nodes) {
                recordCopies(node, shardId);
            }
            for (SimulatedNode node : nodes) {
                sampleReplica(node, shardId);
            }
        }
        nodes.forEach(this::checkRetirements);
        cluster.getScheduler().schedule(SAMPLE_INTERVAL, this::sampleNodes);
    }

    private void recordCopies(SimulatedNode node, int shardId) {
        Shard shard = node.getShard(shardId);
        for (LogKey log : listLogs(node, shardId)) {
            incarnations[log.site()] = Math.max(incarnations[log.site()], log.incarnation());
            long index = shard.getHistory().getLog(log.origin()).getPrefixEndIndex();
            copiedIndexes.merge(new CopyKey(node, log), index, Math::max);
            siteCopiedIndexes.merge(log, index, Math::max);
            // Reading a follower's engine would end its background batch.
            if (shard.isLeader() && log.incarnation() > 0) {
                IndexAndHash position =
                        shard.getEngine().getShipping().getInheritedPositions().get(log.origin());
                inheritedIndexes.merge(log, position.index(), Math::max);
            }
        }
    }

    private void sampleReplica(SimulatedNode node, int shardId) {
        ShardHistory files = node.getShard(shardId).getHistory();
        List<LogKey> logs = listLogs(node, shardId);
        Sample previous = samples.get(new ReplicaKey(node, shardId));
        if (previous != null && previous.files().equals(files)) {
            logs.forEach(log -> checkSkip(node, log, previous));
            return;
        }
        if (previous != null && previous.process().equals(node.getNode())) {
            logs.forEach(log -> checkDeletion(node, log, previous.files().getLog(log.origin())));
        }
        List<Long> startIndexes = logs.stream()
                .map(log -> files.getLog(log.origin()))
                .map(log -> log.isStartUnknown()
                        ? Long.MAX_VALUE
                        : log.getStartPosition().index())
                .toList();
        samples.put(new ReplicaKey(node, shardId), new Sample(node.getNode(), files, startIndexes));
    }

    private static void checkSkip(SimulatedNode node, LogKey log, Sample first) {
        long startIndex = first.files().getLog(log.origin()).getStartPosition().index();
        require(
                startIndex <= first.startIndexes().get(log.origin())
                        || !node.getNode()
                                .getContext()
                                .getSettings()
                                .historyRetention()
                                .isZero(),
                "%s has no retention period, and skipped events through %d of %s",
                node,
                startIndex,
                log);
    }

    /** Later events are in the command logs of the replicas that stay. */
    private void checkDeletion(SimulatedNode node, LogKey log, OriginLog deleted) {
        copiedIndexes.remove(new CopyKey(node, log));
        long requiredIndex = Math.min(deleted.getLastIndex(), Math.max(1, inheritedIndexes.getOrDefault(log, 0L)));
        require(
                !deleted.getGaps().isEmpty()
                        || cluster.getNodes(log.site()).stream()
                                .anyMatch(other ->
                                        copiedIndexes.getOrDefault(new CopyKey(other, log), 0L) >= requiredIndex),
                "%s deleted its site's only copy of the events through %d of %s",
                node,
                requiredIndex,
                log);
    }

    private void checkRetirements(SimulatedNode node) {
        NodeContext context = node.getNode().getContext();
        for (int site = 0; site < cluster.getSettings().getSiteCount(); site++) {
            SiteState state = context.getReferenceData().getSiteState(site);
            if (state.retired()
                    && retiredIncarnations.add(List.of(site, state.incarnation()))
                    && !isLossAccepted.getAsBoolean()) {
                checkRetirement(site);
            }
        }
    }

    private void checkRetirement(int retiredSite) {
        Predicate<LogKey> isOfSurvivor =
                log -> log.site() != retiredSite && log.incarnation() == incarnations[log.site()];
        inheritedIndexes.forEach((log, inheritedIndex) -> require(
                !isOfSurvivor.test(log)
                        || siteCopiedIndexes.entrySet().stream()
                                .anyMatch(copy -> isOfSurvivor.test(copy.getKey())
                                        && copy.getKey().shard() == log.shard()
                                        && copy.getKey().origin() == log.origin()
                                        && copy.getValue() >= inheritedIndex),
                "site %d was retired with the only copy of the events through %d of %s",
                retiredSite,
                inheritedIndex,
                log));
    }

    private List<LogKey> listLogs(SimulatedNode node, int shardId) {
        int incarnation = node.getNode().getContext().getSiteState().getSiteIncarnation();
        return IntStream.range(0, cluster.getSettings().getSiteCount())
                .mapToObj(origin -> new LogKey(node.getSite(), incarnation, shardId, origin))
                .toList();
    }
}
