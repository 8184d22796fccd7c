package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the leader of a shard at a replacement site fetches from the other sites' leaders: one snapshot, and the history
 * before it.
 */
public final class CrossSiteTransfers implements CrossSiteDownloads {
    private final Replica replica;
    private final ReplicaHost host;
    private final SnapshotFile snapshotFile;
    private List<Integer> sourceIds = List.of();
    private @Nullable SnapshotDownload download;

    /** Tells the result of a cancelled download from that of the current one. */
    private int downloadCount;

    CrossSiteTransfers(Replica replica, ReplicaHost host, SnapshotFile snapshotFile) {
        this.replica = replica;
        this.host = host;
        this.snapshotFile = snapshotFile;
    }

    @Override
    public void setSourceIds(List<Integer> nodeIds) {
        sourceIds = nodeIds;
    }

    @Override
    public <T> boolean tryStartDownload(
            int nodeId,
            SnapshotStore.ContentReader<Optional<T>> stateReader,
            Consumer<Optional<DonorState<Optional<T>>>> callback) {
        if (replica.isFetchingSnapshot() || !host.hasTransferCapacity()) {
            return false;
        }
        int downloadNumber = ++downloadCount;
        download = new SnapshotDownload(
                replica,
                snapshotFile,
                nodeId,
                CongestionControl.Link.CROSS_SITE,
                last -> snapshotFile.readIncomingState(stateReader, result -> {
                    if (downloadNumber == downloadCount) {
                        callback.accept(result.map(
                                state -> new DonorState<>(state, last.referenceVersion(), last.restrictions())));
                    }
                }));
        replica.requestPoll();
        return true;
    }

    @Override
    public void endDownload() {
        download = null;
        downloadCount++;
    }

    List<Integer> getSourceIds() {
        return sourceIds;
    }

    boolean hasDownload() {
        return download != null;
    }

    void onSnapshotMessage(int senderId, TransferMessage message, long nowNanos) {
        if (download != null) {
            download.onMessage(senderId, message, nowNanos);
        }
    }

    long poll(long nowNanos) {
        return download == null ? Loop.NO_DEADLINE : download.poll(nowNanos);
    }
}
