package dev.mulberry.node.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The load that replicas, or leaderships, will put on each node once the moves planned so far have finished. */
final class LoadTable {
    /** A candidate for moving one group's replica or leadership. */
    record Move(GroupView group, int sourceId, int targetId) {}

    private record ShardLoop(int nodeId, int index) {}

    /** In average groups. A fraction of a node's load could exceed the whole load of one of its loops. */
    private static final double MAX_LOOP_MARGIN_GROUP_COUNT = 2.5;

    /**
     * The excess, in mean node loads, at which a node gives up leaderships of all its loops. From half of that it gains
     * none.
     */
    private static final double OVERLOAD_TOLERANCE = 2;

    private final SiteView site;
    private final Map<Integer, Double> loadsByNodeId = new HashMap<>();
    private final Map<ShardLoop, Double> loadsByLoop = new HashMap<>();
    private double totalLoad;

    LoadTable(SiteView site) {
        this.site = site;
    }

    double getLoad(int nodeId) {
        return loadsByNodeId.getOrDefault(nodeId, 0.0);
    }

    void addGroup(GroupView group, int nodeId) {
        addLoad(group, nodeId, group.load());
    }

    void removeGroup(GroupView group, int nodeId) {
        addLoad(group, nodeId, -group.load());
    }

    void recordMove(Move move) {
        removeGroup(move.group(), move.sourceId());
        addGroup(move.group(), move.targetId());
    }

    /**
     * Picks the move across the widest difference in load, among those that are worthwhile: the difference must exceed
     * the group's own load by {@code tolerance} times the mean load of a node. Every such move lowers the sum of the
     * squared loads, so balancing ends, and noise below the tolerance cannot reverse one.
     *
     * <p>A hot shard rarely qualifies, and is picked last. It gets room because the other shards leave, starting with
     * those that share its loop.
     */
    Optional<Move> pickMove(Stream<Move> candidates, double tolerance) {
        return pickWidestMove(
                candidates,
                computeMargin(tolerance),
                this::getDifference,
                move -> getLoopLoad(move.group(), move.sourceId()));
    }

    /**
     * Like {@link #pickMove}, but compares the shard loops that would run the group. A leader's work is confined to its
     * loop, so a hot shard gets that loop to itself, while its node's other loops keep their share. They give it up
     * only if the node as a whole is overloaded, because they share its log writer and network interface.
     */
    Optional<Move> pickMoveBetweenLoops(List<Move> candidates, double tolerance) {
        double margin = Math.min(
                computeMargin(tolerance),
                MAX_LOOP_MARGIN_GROUP_COUNT * totalLoad / site.groups().size());
        double minNodeDifference = -computeMargin(OVERLOAD_TOLERANCE / 2);
        Stream<Move> allowedMoves = candidates.stream()
                .filter(move -> getDifference(move) - move.group().load() > minNodeDifference);
        return pickWidestMove(allowedMoves, margin, this::getLoopDifference, this::getDifference)
                .or(() -> pickMove(candidates.stream(), OVERLOAD_TOLERANCE));
    }

    private static Optional<Move> pickWidestMove(
            Stream<Move> candidates,
            double margin,
            ToDoubleFunction<Move> difference,
            ToDoubleFunction<Move> tieBreaker) {
        return candidates
                .filter(move -> move.group().isShard()
                        && difference.applyAsDouble(move) > move.group().load() + margin)
                .max(Comparator.comparingDouble(difference)
                        .thenComparingDouble(tieBreaker)
                        .thenComparingDouble(move -> -move.group().load()));
    }

    private double computeMargin(double tolerance) {
        long activeNodeCount =
                site.nodes().stream().filter(node -> !node.needsEvacuation()).count();
        return tolerance * totalLoad / Math.max(1, activeNodeCount);
    }

    private double getLoopDifference(Move move) {
        return getLoopLoad(move.group(), move.sourceId()) - getLoopLoad(move.group(), move.targetId());
    }

    private double getLoopLoad(GroupView group, int nodeId) {
        return loadsByLoop.getOrDefault(getLoop(group, nodeId), 0.0);
    }

    private double getDifference(Move move) {
        return getLoad(move.sourceId()) - getLoad(move.targetId());
    }

    private void addLoad(GroupView group, int nodeId, double load) {
        loadsByNodeId.merge(nodeId, load, Double::sum);
        loadsByLoop.merge(getLoop(group, nodeId), load, Double::sum);
        totalLoad += load;
    }

    private ShardLoop getLoop(GroupView group, int nodeId) {
        return new ShardLoop(nodeId, group.group() % site.getNode(nodeId).shardLoopCount());
    }
}
