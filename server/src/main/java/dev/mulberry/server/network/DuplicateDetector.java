package dev.mulberry.server.network;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Chooses between two live processes of one node name: the node is the process that answers at its address in the
 * cluster file. If none answers, a process that connects is accepted, because safety rests on the {@code ProcessFence}
 * alone. Thread-safe.
 */
final class DuplicateDetector {
    private static final int PROBE_TIMEOUT_SECONDS = 3;

    private record Check(long processId, CompletableFuture<Boolean> isDuplicate) {}

    private final Map<Integer, Check> checksByNodeId = new HashMap<>();
    private final IntFunction<CompletableFuture<Long>> prober;

    /** @param prober returns a future for the id of the process that answers at a node's address */
    DuplicateDetector(IntFunction<CompletableFuture<Long>> prober) {
        this.prober = prober;
    }

    /** Records that {@code processId} has answered at the address of {@code nodeId}. */
    synchronized void recordListener(int nodeId, long processId) {
        checksByNodeId.put(nodeId, new Check(processId, CompletableFuture.completedFuture(false)));
    }

    /**
     * Returns a future for whether a process other than {@code processId} answers. All its connections share one probe.
     */
    synchronized CompletableFuture<Boolean> checkProcess(int nodeId, long processId) {
        Check check = checksByNodeId.get(nodeId);
        if (check == null || check.processId != processId) {
            check = new Check(
                    processId,
                    prober.apply(nodeId)
                            .orTimeout(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .handle((listenerId, failure) -> failure == null && listenerId != processId));
            checksByNodeId.put(nodeId, check);
        }
        return check.isDuplicate;
    }
}
