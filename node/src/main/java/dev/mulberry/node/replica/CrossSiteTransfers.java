package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a replica fetches from the other sites' leaders: the history that its site lacks and, at a replacement site, one
 * snapshot.
 */
public final class CrossSiteTransfers implements CrossSiteDownloads {
    private final Replica replica;
    private final ReplicaHost host;
    private final SnapshotFile snapshotFile;
    private CrossSiteSources ownSources = CrossSiteSources.NONE;
    private CrossSiteSources relayedSources = CrossSiteSources.NONE;
    private @Nullable SnapshotDownload download;

    /** Tells the result of a cancelled download from that of the current one. */
    private int downloadCount;

    CrossSiteTransfers(Replica replica, ReplicaHost host, SnapshotFile snapshotFile) {
        this.replica = replica;
        this.host = host;
        this.snapshotFile = snapshotFile;
    }

    @Override
    public void setSources(CrossSiteSources sources) {
        ownSources = sources;
    }

    @Override
    public <T> boolean tryStartDownload(
            int nodeId,
            SnapshotStore.ContentReader<Optional<T>> stateReader,
            Consumer<Optional<DonorState<Optional<T>>>> callback) {
        if (replica.isFetchingSnapshot() || !host.hasTransferCapacity(/* majorityWaits= */ false)) {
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

    /** Lets a follower use the sources of its leader. */
    void setRelayedSources(CrossSiteSources sources) {
        relayedSources = sources;
    }

    CrossSiteSources getOwnSources() {
        return ownSources;
    }

    CrossSiteSources getSources() {
        return replica.isLeader() ? ownSources : relayedSources;
    }

    List<Integer> getSourceIds() {
        return getSources().nodeIds();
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
