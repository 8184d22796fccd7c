package dev.mulberry.node.replica;

import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.util.Optional;
import java.util.function.Consumer;

/** The controls of {@link CrossSiteTransfers} that a shard's services use. */
public interface CrossSiteDownloads {
    /** Another site's state, with the versions of its node's reference data at some time after the snapshot. */
    record DonorState<T>(T state, long referenceVersion, RestrictionVersion restrictions) {}

    /** Sets the sources of this leadership. */
    void setSources(CrossSiteSources sources);

    /**
     * Starts to download the snapshot of {@code nodeId}, or returns false if the loop has too many transfers.
     * {@code callback} gets nothing if the file is damaged.
     *
     * @param stateReader runs on a background thread, and returns nothing if this site cannot adopt the state
     */
    <T> boolean tryStartDownload(
            int nodeId,
            SnapshotStore.ContentReader<Optional<T>> stateReader,
            Consumer<Optional<DonorState<Optional<T>>>> callback);

    /** Cancels the download or, once its result is no longer needed, lets the loop start another. */
    void endDownload();
}
