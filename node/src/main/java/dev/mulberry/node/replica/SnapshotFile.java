package dev.mulberry.node.replica;

import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.raft.SnapshotMetadata;
import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.snapshot.OutgoingSnapshots;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's snapshot on disk. A local checkpoint, a transfer and a removal can overlap; this class orders their
 * writes, so that the file never goes back to an older state. Callbacks run on the loop.
 */
final class SnapshotFile {
    private final int group;
    private final SnapshotStore store;

    /** Used only by the tasks of {@link #executor}. */
    private final OutgoingSnapshots outgoing;

    private final ContinuityRecord continuity;
    private final BackgroundExecutor executor;
    private final ReplicatedStateMachine stateMachine;
    private long submittedIndex;
    private long durableIndex;
    private int deletionCount;
    private boolean isUnreadable;

    SnapshotFile(int group, ReplicaStorage storage, BackgroundExecutor executor, ReplicatedStateMachine stateMachine) {
        this.group = group;
        this.store = storage.getSnapshots();
        this.outgoing = new OutgoingSnapshots(store, group);
        this.continuity = storage.getContinuity();
        this.executor = executor;
        this.stateMachine = stateMachine;
    }

    /** Reads the snapshot at start, or returns null if there is none. Blocks. */
    @Nullable
    SnapshotImage load() throws IOException {
        SnapshotImage image = store.read(group, input -> SnapshotImage.readFrom(input, stateMachine));
        durableIndex = image == null ? 0 : image.metadata().index();
        submittedIndex = durableIndex;
        return image;
    }

    /**
     * Records that {@link #load} met a read error. The file stays until it is replaced, or until
     * {@link #deleteIfUnreadable}.
     */
    void markUnreadable() {
        isUnreadable = true;
    }

    boolean isUnreadable() {
        return isUnreadable;
    }

    /** Call it once the replica has recovered from its peers. */
    void deleteIfUnreadable() {
        if (isUnreadable) {
            isUnreadable = false;
            executor.execute(
                    () -> {
                        continuity.setSnapshotIndex(group, 0);
                        store.deleteCurrent(group);
                    },
                    () -> {});
        }
    }

    long getDurableIndex() {
        return durableIndex;
    }

    /** Captures the state now, and returns the step that saves it unless it has become obsolete by then. */
    Runnable capture(SnapshotMetadata metadata, Runnable onDurable) {
        ReplicatedStateMachine.Snapshot state = stateMachine.captureSnapshot();
        SnapshotStore.ContentWriter writer =
                SnapshotImage.createWriter(metadata, stateMachine.getHistoryPositions(), state);
        int deletionCountAtCapture = deletionCount;
        return () -> {
            long index = deletionCount == deletionCountAtCapture ? metadata.index() : 0;
            if (index <= submittedIndex) {
                state.discard();
            }
            replaceFile(index, () -> outgoing.writeSnapshot(writer), onDurable);
        };
    }

    /** Reads a chunk for a peer. {@code callback} is not called if the file is missing or damaged. */
    void readChunk(int peerId, long fileOffset, int maxLength, Consumer<SnapshotChunk> callback) {
        executor.submit(
                () -> catchDamage(() -> outgoing.readChunk(peerId, fileOffset, maxLength)),
                chunk -> chunk.ifPresentOrElse(callback, this::invalidate));
    }

    void writeIncomingChunk(SnapshotChunk chunk, Runnable callback) {
        executor.execute(() -> store.writeIncomingChunk(group, chunk.offset(), chunk.bytes()), callback);
    }

    /** Reads the snapshot that was received, which is empty if it is damaged. */
    void readIncoming(Consumer<Optional<SnapshotImage>> callback) {
        executor.submit(
                () -> catchDamage(
                        () -> store.readIncoming(group, input -> SnapshotImage.readFrom(input, stateMachine))),
                callback);
    }

    /** Like {@link #readIncoming}, for another site's snapshot. {@code stateReader} gets the state machine's part. */
    <T> void readIncomingState(SnapshotStore.ContentReader<T> stateReader, Consumer<Optional<T>> callback) {
        executor.submit(
                () -> catchDamage(() -> store.readIncoming(group, input -> {
                    SnapshotImage.readHeader(input);
                    return stateReader.readFrom(input);
                })),
                callback);
    }

    void commitIncoming(long index, Runnable onDurable) {
        replaceFile(index, () -> store.commitIncoming(group), onDurable);
    }

    /** Stops trusting the file, which may be damaged, so that the next checkpoint writes it even at the same index. */
    void invalidate() {
        if (submittedIndex == durableIndex && durableIndex > 0) {
            submittedIndex = --durableIndex;
        }
    }

    void delete() {
        deletionCount++;
        submittedIndex = 0;
        executor.execute(
                () -> {
                    continuity.setSnapshotIndex(group, 0);
                    outgoing.closeTransfers();
                    store.delete(group);
                },
                () -> durableIndex = 0);
    }

    private void replaceFile(long index, BackgroundExecutor.Action write, Runnable onDurable) {
        if (index <= submittedIndex) {
            // Tasks run in order, so the newer file is durable when this empty task completes.
            executor.execute(() -> {}, onDurable);
            return;
        }
        submittedIndex = index;
        isUnreadable = false;
        BackgroundExecutor.Action recordedWrite = () -> {
            write.run();
            continuity.setSnapshotIndex(group, index);
        };
        executor.execute(recordedWrite, () -> {
            durableIndex = index;
            onDurable.run();
        });
    }

    private static <T> Optional<T> catchDamage(BackgroundExecutor.Task<@Nullable T> read) throws IOException {
        try {
            return Optional.ofNullable(read.run());
        } catch (CorruptDataException _) {
            return Optional.empty();
        }
    }
}
