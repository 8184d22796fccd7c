package dev.mulberry.node.replica;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Answers other replicas' requests for this replica's snapshot and history. */
final class TransferServer {
    private static final int CHUNK_BYTES = 128 * 1024;
    private static final int MIN_CHUNK_BYTES = 1024;

    private record ChunkRequest(int peerId, long fileOffset) {}

    /** A peer that repeats its request adds no read. */
    private final Set<ChunkRequest> queuedChunks = new HashSet<>();

    private final Replica replica;
    private final ReplicaHost host;
    private final SnapshotFile snapshotFile;
    private final ReplicaHistory history;
    private final int chunkBytes;
    private final Map<Integer, HistorySender> historySendersByPeerId = new HashMap<>();

    TransferServer(Replica replica, ReplicaHost host, SnapshotFile snapshotFile, ReplicaHistory history) {
        this.replica = replica;
        this.host = host;
        this.snapshotFile = snapshotFile;
        this.history = history;
        this.chunkBytes = host.getNodeContext().getSettings().scaleSize(CHUNK_BYTES, MIN_CHUNK_BYTES);
    }

    void onSnapshotRequest(int senderId, SnapshotRequest request) {
        long appliedIndex = replica.getRaftGroup().getAppliedIndex();
        long minIndex = Math.min(request.minIndex(), appliedIndex);
        if (minIndex <= 0) {
            // Each transfer gets a newly written file. Damage to the old one then costs the peer a single attempt.
            snapshotFile.invalidate();
            minIndex = appliedIndex;
        }
        if (snapshotFile.getDurableIndex() >= minIndex) {
            queueChunk(new ChunkRequest(senderId, request.fileOffset()));
        } else {
            host.getCheckpointer().requestCheckpoint(replica);
            replica.sendTransferMessage(senderId, new SnapshotOffer(minIndex));
        }
    }

    private void queueChunk(ChunkRequest request) {
        if (queuedChunks.add(request)) {
            host.addTransferRead(replica, request.peerId(), () -> {
                queuedChunks.remove(request);
                sendChunk(request.peerId(), request.fileOffset());
            });
        }
    }

    private void sendChunk(int peerId, long fileOffset) {
        // The replica may have been removed while the read waited.
        if (snapshotFile.getDurableIndex() > 0) {
            snapshotFile.readChunk(peerId, fileOffset, chunkBytes, chunk -> {
                ReferenceData data = host.getNodeContext().getReferenceData();
                replica.sendTransferMessage(
                        peerId, new SnapshotData(chunk, data.getVersion(), data.getRestrictionVersion()));
            });
        }
    }

    void onHistoryRequest(int senderId, HistoryRequest request) {
        if (history.hasOrigin(request.range().origin())) {
            getHistorySender(senderId).onRequest(request);
        }
    }

    void onArchiveRequest(int senderId, ArchiveRequest request) {
        if (history.hasOrigin(request.range().origin())) {
            getHistorySender(senderId).onArchiveRequest(request);
        }
    }

    private HistorySender getHistorySender(int peerId) {
        return historySendersByPeerId.computeIfAbsent(
                peerId, _ -> new HistorySender(replica, history, host, peerId, chunkBytes));
    }
}
