package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring a replica that is behind the leader's retained log up to a snapshot.
 *
 * <p>An empty replica installs the snapshot at once, and fetches the history afterwards. Any other may hold one of the two copies of a
 * committed entry, which the snapshot would discard, so it first stores the events that it has missed.
 */
final class SnapshotFetcher {
    private static final long OFFER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** An attempt ends when no leader has asked for it for this long. */
    private static final long ABANDON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum Step {
        DOWNLOADING,
        WAITING_FOR_DISK,
        FETCHING_HISTORY,
        FINISHED
    }

    private final Replica replica;
    private final SnapshotFile file;
    private final ReplicaHistory history;
    private Step step = Step.DOWNLOADING;
    private int leaderId = NodeId.NONE;
    private long abandonNanos;
    private long minIndex;
    private long snapshotId;
    private long fileOffset;
    private long requestDeadlineNanos;
    private @Nullable SnapshotImage image;

    SnapshotFetcher(Replica replica, SnapshotFile file, ReplicaHistory history) {
        this.replica = replica;
        this.file = file;
        this.history = history;
    }

    boolean isFinished() {
        return step == Step.FINISHED;
    }

    void cancel() {
        step = Step.FINISHED;
    }

    void onSnapshotRequired(int currentLeaderId, long nowNanos) {
        abandonNanos = nowNanos + ABANDON_TIMEOUT_NANOS;
        if (step == Step.DOWNLOADING && currentLeaderId != leaderId) {
            leaderId = currentLeaderId;
            minIndex = 0;
            fileOffset = 0;
            requestDeadlineNanos = 0;
        }
    }

    void onMessage(int senderId, TransferMessage message, long nowNanos) {
        if (step != Step.DOWNLOADING || senderId != leaderId) {
            return;
        }
        if (message instanceof SnapshotOffer(long offeredIndex)) {
            minIndex = offeredIndex;
            requestDeadlineNanos = nowNanos + OFFER_POLL_NANOS;
        } else if (message instanceof SnapshotData(SnapshotChunk chunk) && chunk.offset() == fileOffset) {
            storeChunk(chunk);
        }
    }

    long poll(long nowNanos) {
        if (step == Step.WAITING_FOR_DISK || step == Step.FINISHED) {
            return Loop.NO_DEADLINE;
        }
        if (nowNanos >= abandonNanos) {
            cancel();
        } else if (step == Step.DOWNLOADING) {
            if (nowNanos >= requestDeadlineNanos) {
                replica.sendTransferMessage(leaderId, new SnapshotRequest(minIndex, fileOffset));
                requestDeadlineNanos = nowNanos + StateTransfers.RETRY_NANOS;
            }
            return requestDeadlineNanos;
        } else if (history.isComplete()) {
            commitImage(Objects.requireNonNull(image));
        }
        return abandonNanos;
    }

    private void storeChunk(SnapshotChunk chunk) {
        requestDeadlineNanos = 0;
        if (fileOffset > 0 && chunk.snapshotId() != snapshotId) {
            fileOffset = 0;
            return;
        }
        snapshotId = chunk.snapshotId();
        fileOffset += chunk.bytes().length;
        step = Step.WAITING_FOR_DISK;
        if (fileOffset < chunk.totalBytes()) {
            file.writeIncomingChunk(chunk, () -> advanceTo(Step.DOWNLOADING));
        } else {
            file.writeIncomingChunk(chunk, () -> {});
            file.readIncoming(this::onImageRead);
        }
    }

    private void onImageRead(Optional<SnapshotImage> received) {
        if (received.isEmpty()) {
            replica.incrementCounter("snapshots_damaged");
            advanceTo(Step.FINISHED);
        } else if (advanceTo(Step.FETCHING_HISTORY)) {
            image = received.get();
            if (replica.getRaftGroup().getLastIndex() == 0) {
                history.deferEventsThrough(image.historyPositions(), HistoryGap.Cause.DEFERRED);
            }
            history.requirePositions(image.historyPositions());
        }
    }

    private void commitImage(SnapshotImage received) {
        step = Step.WAITING_FOR_DISK;
        history.sync(() -> {
            if (!isFinished()) {
                file.commitIncoming(received.metadata().index(), () -> {
                    if (advanceTo(Step.FINISHED)) {
                        replica.installSnapshot(received);
                    }
                });
            }
        });
    }

    /** Continues after a background task, and returns false if the attempt was cancelled meanwhile. */
    private boolean advanceTo(Step nextStep) {
        if (isFinished()) {
            return false;
        }
        step = nextStep;
        replica.requestPoll();
        return true;
    }
}
