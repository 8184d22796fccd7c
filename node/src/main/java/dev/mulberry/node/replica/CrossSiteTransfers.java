package dev.mulberry.node.replica;

import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the leader of a shard at a replacement site fetches from the other sites' leaders: one snapshot, and the history before it. */
public final class CrossSiteTransfers {
    /** Another site's state, with the versions of its node's reference data at some time after the snapshot. */
    public record DonorState<T>(T state, long referenceVersion, RestrictionVersion restrictions) {}

    static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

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

    /** Sets the nodes of other sites that may be asked for history. None may belong to a retired site, whose log can differ. */
    public void setSourceIds(List<Integer> nodeIds) {
        sourceIds = nodeIds;
    }

    /**
     * Starts to download the snapshot of {@code nodeId}, or returns false if the loop has too many transfers. {@code callback} gets
     * nothing if the file is damaged.
     *
     * @param stateReader runs on a background thread
     */
    public <T> boolean tryStartDownload(
            int nodeId, SnapshotStore.ContentReader<T> stateReader, Consumer<Optional<DonorState<T>>> callback) {
        if (replica.isFetchingSnapshot() || !host.hasTransferCapacity()) {
            return false;
        }
        int downloadNumber = ++downloadCount;
        download = new SnapshotDownload(
                replica,
                snapshotFile,
                nodeId,
                RETRY_NANOS,
                last -> snapshotFile.readIncomingState(stateReader, result -> {
                    if (downloadNumber == downloadCount) {
                        callback.accept(result.map(
                                state -> new DonorState<>(state, last.referenceVersion(), last.restrictions())));
                    }
                }));
        replica.requestPoll();
        return true;
    }

    /** Cancels the download or, once its result is no longer needed, lets the loop start another. */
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
