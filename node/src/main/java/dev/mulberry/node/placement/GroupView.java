package dev.mulberry.node.placement;

import dev.mulberry.node.placement.codec.Action;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.raft.Configuration;
import java.util.List;

/**
 * One group that has a leader, as the planners see it.
 *
 * @param upToDateNodeIds the members that keep up with the leader, and with the history that their site has fetched
 * @param completeNodeIds those of them that hold every event that any member holds
 * @param followingNodeIds the members that keep up with the leader, with or without the history
 * @param successorIds the voters to which the leader would hand over
 * @param load a positive weight; see {@link LoadEstimator}
 * @param longTermLoad the same over a longer time, by which replicas are balanced
 */
record GroupView(
        int group,
        int leaderId,
        Configuration members,
        List<Integer> upToDateNodeIds,
        List<Integer> completeNodeIds,
        List<Integer> followingNodeIds,
        List<Integer> successorIds,
        long historyBytes,
        double load,
        double longTermLoad) {
    GroupView withLongTermLoad() {
        return new GroupView(
                group,
                leaderId,
                members,
                upToDateNodeIds,
                completeNodeIds,
                followingNodeIds,
                successorIds,
                historyBytes,
                longTermLoad,
                longTermLoad);
    }

    /** The control group has almost no load, and moving it would interrupt the planning itself. */
    boolean isShard() {
        return group != Topology.CONTROL_GROUP;
    }

    List<Integer> getUpToDateVoters() {
        return members.voters().stream().filter(upToDateNodeIds::contains).toList();
    }

    List<Integer> getCompleteVoters() {
        return members.voters().stream().filter(completeNodeIds::contains).toList();
    }

    Step createStep(Action action, int subjectId) {
        return new Step(group, leaderId, action, subjectId);
    }
}
