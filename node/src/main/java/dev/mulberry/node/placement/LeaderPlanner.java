package dev.mulberry.node.placement;

import dev.mulberry.node.placement.LoadTable.Move;
import dev.mulberry.node.placement.codec.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Plans leadership transfers that even out the load of leading. */
final class LeaderPlanner {
    /** A transfer stalls its shard for a few milliseconds, so few run at once. */
    private static final int MAX_TRANSFER_COUNT = 2;

    private static final double TOLERANCE = 0.4;

    private LeaderPlanner() {}

    static List<Step> planSteps(SiteView site) {
        List<Step> steps = new ArrayList<>();
        if (site.leaderlessGroupCount() > 0) {
            return steps;
        }
        LoadTable loads = new LoadTable(site);
        site.groups().forEach(group -> loads.addGroup(group, group.leaderId()));
        List<Move> candidates = new ArrayList<>(site.groups().stream()
                .filter(group -> !site.isMoving(group))
                .flatMap(group -> listMoves(site, group))
                .toList());
        while (steps.size() < MAX_TRANSFER_COUNT) {
            Optional<Move> picked = loads.pickMoveBetweenLoops(candidates, TOLERANCE);
            if (picked.isEmpty()) {
                break;
            }
            Move move = picked.get();
            loads.recordMove(move);
            candidates.removeIf(candidate -> candidate.group().equals(move.group()));
            steps.add(move.group().createStep(Action.TRANSFER_LEADERSHIP, move.targetId()));
        }
        return steps;
    }

    /** A move that the leader refuses would be planned again in every round, instead of one that it accepts. */
    private static Stream<Move> listMoves(SiteView site, GroupView group) {
        return site.listSuccessorIds(group).stream().map(voterId -> new Move(group, group.leaderId(), voterId));
    }
}
