package dev.mulberry.node.replica;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The latest status of each replica on a node, at most 250 ms old while its loop runs. Thread-safe. */
public final class ReplicaStatusTable {
    private final Map<Integer, ReplicaStatus> statusesByGroup = new ConcurrentSkipListMap<>();
    private final Map<Integer, List<StorageFault>> faultsByLoopAddress = new ConcurrentSkipListMap<>();

    /** Returns null until the replica's loop has run. */
    public @Nullable ReplicaStatus getStatus(int group) {
        return statusesByGroup.get(group);
    }

    /** Returns the statuses in group order, including those of groups that this node is no member of. */
    public List<ReplicaStatus> getStatuses() {
        return List.copyOf(statusesByGroup.values());
    }

    /** Returns one fault of each kind that a replica's storage has, the gravest first. */
    public List<StorageFault> getStorageFaults() {
        Map<StorageFault.Kind, StorageFault> faultsByKind = new EnumMap<>(StorageFault.Kind.class);
        faultsByLoopAddress
                .values()
                .forEach(faults -> faults.forEach(fault -> faultsByKind.putIfAbsent(fault.kind(), fault)));
        return List.copyOf(faultsByKind.values());
    }

    public List<String> listProblems() {
        return getStorageFaults().stream().map(StorageFault::description).toList();
    }

    void publishFaults(int loopAddress, List<StorageFault> faults) {
        faultsByLoopAddress.put(loopAddress, faults);
    }

    void publishStatus(ReplicaStatus status) {
        statusesByGroup.put(status.group(), status);
    }
}
