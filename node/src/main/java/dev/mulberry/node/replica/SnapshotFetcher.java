package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.history.HistoryGap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring a replica that is behind the leader's retained log up to a snapshot.
 *
 * <p>An empty replica installs the snapshot at once, and fetches the history afterwards. Any other may hold one of the
 * two copies of a committed entry, which the snapshot would discard, so it first stores the events that it has missed.
 */
final class SnapshotFetcher {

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
    private @Nullable SnapshotDownload download;
    private long abandonNanos;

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
        if (step == Step.DOWNLOADING && (download == null || download.getSourceId() != currentLeaderId)) {
            download = new SnapshotDownload(replica, file, currentLeaderId, CongestionControl.Link.LOCAL, _ -> {
                step = Step.WAITING_FOR_DISK;
                file.readIncoming(this::onImageRead);
            });
        }
    }

    void onMessage(int senderId, TransferMessage message, long nowNanos) {
        if (step == Step.DOWNLOADING && download != null) {
            download.onMessage(senderId, message, nowNanos);
        }
    }

    long poll(long nowNanos) {
        if (step == Step.WAITING_FOR_DISK || step == Step.FINISHED) {
            return Loop.NO_DEADLINE;
        }
        if (nowNanos >= abandonNanos) {
            cancel();
        } else if (step == Step.DOWNLOADING) {
            return Math.min(abandonNanos, Objects.requireNonNull(download).poll(nowNanos));
        } else if (history.isComplete()) {
            commitImage(Objects.requireNonNull(image));
        }
        return abandonNanos;
    }

    private void onImageRead(Optional<SnapshotImage> received) {
        if (received.isEmpty()) {
            replica.incrementCounter("snapshots_damaged");
            advanceTo(Step.FINISHED);
        } else if (advanceTo(Step.FETCHING_HISTORY)) {
            image = received.get();
            if (replica.getRaftGroup().getLastIndex() == 0) {
                history.deferEventsThrough(image.historyPositions(), HistoryGap.Cause.DEFERRED);
            } else if (!image.state().inheritedPositions().isEmpty()) {
                history.deferEventsThrough(image.state().inheritedPositions(), HistoryGap.Cause.INHERITED);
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
