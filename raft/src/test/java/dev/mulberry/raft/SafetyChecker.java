package dev.mulberry.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks Raft's safety properties over all incarnations of all replicas, from what their hosts can observe. */
final class SafetyChecker {
    final List<Long> committedCommands = new ArrayList<>();
    private final List<Long> committedIndexes = new ArrayList<>();
    private final Map<Long, RaftGroup> leadersByTerm = new HashMap<>();
    private final NavigableMap<Long, Long> commitIndexesByTerm = new TreeMap<>();

    /** Every replica applies the same commands at the same indexes. */
    void onApplied(int nodeId, long index, List<Long> commands) {
        int number = commands.size() - 1;
        if (number == committedCommands.size()) {
            committedCommands.add(commands.getLast());
            committedIndexes.add(index);
        } else if (!committedCommands.get(number).equals(commands.getLast()) || committedIndexes.get(number) != index) {
            throw new AssertionError("committed entry lost: node %d applied command %d at index %d, expected %d at %d"
                    .formatted(
                            nodeId,
                            commands.getLast(),
                            index,
                            committedCommands.get(number),
                            committedIndexes.get(number)));
        }
    }

    /** At most one incarnation of one replica leads a term. */
    void onPolled(int nodeId, RaftGroup group) {
        if (group.getLeaderId() != nodeId) {
            return;
        }
        if (!leadersByTerm.computeIfAbsent(group.getTerm(), _ -> group).equals(group)) {
            throw new AssertionError("node " + nodeId + " is the second leader of term " + group.getTerm());
        }
        commitIndexesByTerm.put(group.getTerm(), group.getCommitIndex());
    }

    /** A leader serves only once it has applied all that earlier terms committed. */
    void onServing(int nodeId, long term, int appliedCount) {
        long commitIndex = commitIndexesByTerm.headMap(term).values().stream().reduce(0L, Math::max);
        if (appliedCount < committedIndexes.size() && committedIndexes.get(appliedCount) <= commitIndex) {
            throw new AssertionError("committed entry lost: node %d serves in term %d without index %d"
                    .formatted(nodeId, term, committedIndexes.get(appliedCount)));
        }
    }
}
