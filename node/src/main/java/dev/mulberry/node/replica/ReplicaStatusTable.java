package dev.mulberry.node.replica;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The latest status of each replica on a node, at most 250 ms old while its loop runs. Thread-safe. */
public final class ReplicaStatusTable {
    private final Map<Integer, ReplicaStatus> statusesByGroup = new ConcurrentSkipListMap<>();

    /** Returns null until the replica's loop has run. */
    public @Nullable ReplicaStatus getStatus(int group) {
        return statusesByGroup.get(group);
    }

    /** Returns the statuses in group order, including those of groups that this node is no member of. */
    public List<ReplicaStatus> getStatuses() {
        return List.copyOf(statusesByGroup.values());
    }

    void publishStatus(ReplicaStatus status) {
        statusesByGroup.put(status.group(), status);
    }
}
