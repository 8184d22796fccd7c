package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.AbstractList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers other replicas' requests for this replica's snapshot and history. */
final class TransferServer {
    private static final int CHUNK_BYTES = 128 * 1024;
    private static final int MIN_CHUNK_BYTES = 1024;

    private final Replica replica;
    private final ReplicaHost host;
    private final SnapshotFile snapshotFile;
    private final ReplicaHistory history;
    private final int chunkBytes;

    /** The peers whose history page is being read. Their retries would only make a slow disk slower. */
    private final Set<Integer> readerNodeIds = new HashSet<>();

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
            snapshotFile.readChunk(
                    request.fileOffset(),
                    chunkBytes,
                    chunk -> replica.sendTransferMessage(senderId, new SnapshotData(chunk)));
        } else {
            host.getCheckpointer().requestCheckpoint(replica);
            replica.sendTransferMessage(senderId, new SnapshotOffer(minIndex));
        }
    }

    void onHistoryRequest(int senderId, HistoryRequest request) {
        int origin = request.origin();
        if (!history.hasOrigin(origin) || !readerNodeIds.add(senderId)) {
            return;
        }
        OriginLog log = history.getFiles().getLog(origin);
        log.read(HistoryQuery.ofRange(request.fromIndex(), log.getLastIndex(), chunkBytes), page -> {
            readerNodeIds.remove(senderId);
            if (page.getEventCount() > 0) {
                replica.sendTransferMessage(senderId, new HistoryData(origin, viewEvents(page)));
            } else if (page.getStatus() == HistoryPage.Status.EXPIRED) {
                replica.sendTransferMessage(senderId, new HistoryExpired(origin, log.getStartPosition()));
            }
        });
    }

    /** Returns a list without copying: each element is valid until the next is read. */
    private static List<HistoryEvent> viewEvents(HistoryPage page) {
        return new AbstractList<>() {
            @Override
            public HistoryEvent get(int index) {
                return page.getEvent(index);
            }

            @Override
            public int size() {
                return page.getEventCount();
            }
        };
    }
}
