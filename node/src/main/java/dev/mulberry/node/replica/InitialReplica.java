package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.raft.Configuration;
import dev.mulberry.raft.SnapshotMetadata;
import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.history.HistoryArchive;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.ShardHistory;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the history and the snapshot with which a replica of a restored venue starts. Every method blocks. */
public final class InitialReplica {
    /** Follows the bootstrap entry, so that a replica which has only that entry is sent the snapshot. */
    private static final long SNAPSHOT_INDEX = 2;

    private static final long BOOTSTRAP_TERM = 1;

    private final FileSystem fileSystem;
    private final int group;
    private final int originCount;
    private final ReplayExecutor executor = new ReplayExecutor(new BackgroundExecutor() {
        @Override
        public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
            throw new IllegalStateException("no loop runs during a bootstrap");
        }
    });
    private final ShardHistory history;

    /** @param originCount 0 for the control group */
    public InitialReplica(FileSystem fileSystem, int group, int originCount, NodeSettings settings) throws IOException {
        this.fileSystem = fileSystem;
        this.group = group;
        this.originCount = originCount;
        history = ShardHistory.open(
                fileSystem,
                executor,
                new HistoryArchive(fileSystem, executor),
                settings.createHistorySettings(),
                group,
                Collections.nCopies(originCount, IndexAndHash.START),
                () -> {});
    }

    public void appendEvent(int origin, HistoryEvent event) {
        history.getLog(origin).append(event);
        try {
            executor.runPendingTasks();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Syncs and closes the history, and then writes the state that follows its last event. */
    public void writeSnapshot(int[] voters, ReplicatedStateMachine.Snapshot state) throws IOException {
        List<IndexAndHash> positions = IntStream.range(0, originCount)
                .mapToObj(history::getLog)
                .map(log -> new IndexAndHash(log.getLastIndex(), log.getRunningHash()))
                .toList();
        history.close();
        executor.runPendingTasks();
        SnapshotMetadata metadata =
                new SnapshotMetadata(SNAPSHOT_INDEX, BOOTSTRAP_TERM, Configuration.ofVoters(voters));
        new SnapshotStore(fileSystem).write(group, SnapshotImage.createWriter(metadata, positions, state));
    }
}
