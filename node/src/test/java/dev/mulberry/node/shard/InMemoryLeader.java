package dev.mulberry.node.shard;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.replica.CrossSiteDownloads;
import dev.mulberry.node.replica.CrossSiteSources;
import dev.mulberry.storage.ManualExecutor;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryArchive;
import dev.mulberry.storage.history.HistorySettings;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.ShardHistory;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** The base of fakes that host a shard service: a leader with a real three-site engine and a history in memory. */
public abstract class InMemoryLeader implements Shard, EngineListener {
    protected final ManualExecutor executor = new ManualExecutor();
    protected final ShardEngine engine;
    protected final ShardHistory history;
    private long confirmedIndex;

    protected InMemoryLeader(int site, int shardId, int bufferScale) {
        engine = new ShardEngine(EngineSettings.createDefault(site, 3), this);
        try {
            MemoryFileSystem disk = new MemoryFileSystem();
            history = ShardHistory.open(
                    disk,
                    executor,
                    new HistoryArchive(disk, executor),
                    HistorySettings.DEFAULT.scaleDown(bufferScale),
                    shardId,
                    Collections.nCopies(3, IndexAndHash.START),
                    () -> {});
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void setSilenceSource(int site, LongUnaryOperator source) {}

    @Override
    public void setAwaitingControlState(boolean awaiting) {}

    @Override
    public void setTradingEnd(long monotonicNanos) {}

    @Override
    public final ShardEngine getEngine() {
        return engine;
    }

    @Override
    public final ShardHistory getHistory() {
        return history;
    }

    @Override
    public final long getConfirmedIndex() {
        return Math.max(
                confirmedIndex, engine.getConfirmedIndex(engine.getSettings().site()));
    }

    @Override
    public final void raiseConfirmedIndex(long index) {
        confirmedIndex = Math.max(confirmedIndex, index);
    }

    @Override
    public final boolean isLeader() {
        return true;
    }

    @Override
    public CrossSiteDownloads getCrossSiteTransfers() {
        return new UnadoptableDownloads();
    }

    /** No donor's state can be adopted, so a replacement site imports the history from its first event. */
    private final class UnadoptableDownloads implements CrossSiteDownloads {
        @Override
        public void setSources(CrossSiteSources sources) {}

        @Override
        public <T> boolean tryStartDownload(
                int nodeId,
                SnapshotStore.ContentReader<Optional<T>> stateReader,
                Consumer<Optional<DonorState<Optional<T>>>> callback) {
            RestrictionVersion restrictions =
                    getNodeContext().getReferenceData().getRestrictionVersion();
            callback.accept(Optional.of(new DonorState<>(Optional.empty(), 0, restrictions)));
            return true;
        }

        @Override
        public void endDownload() {}
    }
}
