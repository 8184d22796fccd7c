package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Pulls a newly written snapshot from one node into the replica's incoming file, one chunk at a time. */
final class SnapshotDownload {
    private static final long OFFER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Replica replica;
    private final SnapshotFile file;
    private final int sourceId;
    private final long retryNanos;
    private final Consumer<SnapshotData> completionListener;

    private final TransferTimeout timeout = new TransferTimeout();
    private long minIndex;
    private long snapshotId;
    private long fileOffset;
    private long requestDeadlineNanos;
    private boolean isWaitingForDisk;

    /** {@code completionListener} gets the last chunk once its write is submitted, and so may submit a read of the file. */
    SnapshotDownload(
            Replica replica,
            SnapshotFile file,
            int sourceId,
            long retryNanos,
            Consumer<SnapshotData> completionListener) {
        this.replica = replica;
        this.file = file;
        this.sourceId = sourceId;
        this.retryNanos = retryNanos;
        this.completionListener = completionListener;
    }

    int getSourceId() {
        return sourceId;
    }

    void onMessage(int senderId, TransferMessage message, long nowNanos) {
        if (isWaitingForDisk || senderId != sourceId) {
            return;
        }
        if (message instanceof SnapshotOffer(long offeredIndex)) {
            minIndex = offeredIndex;
            timeout.stopTimer();
            requestDeadlineNanos = nowNanos + OFFER_POLL_NANOS;
        } else if (message instanceof SnapshotData data) {
            timeout.recordPage(nowNanos);
            if (data.chunk().offset() == fileOffset) {
                storeChunk(data);
            } else if (nowNanos < requestDeadlineNanos) {
                // The requested chunk may be queued behind this duplicate.
                requestDeadlineNanos = timeout.startTimer(retryNanos, nowNanos);
            }
        }
    }

    long poll(long nowNanos) {
        if (isWaitingForDisk) {
            return Loop.NO_DEADLINE;
        }
        if (nowNanos >= requestDeadlineNanos) {
            replica.sendTransferMessage(sourceId, new SnapshotRequest(minIndex, fileOffset));
            requestDeadlineNanos = timeout.startTimer(retryNanos, nowNanos);
        }
        return requestDeadlineNanos;
    }

    private void storeChunk(SnapshotData data) {
        SnapshotChunk chunk = data.chunk();
        requestDeadlineNanos = 0;
        if (fileOffset > 0 && chunk.snapshotId() != snapshotId) {
            fileOffset = 0;
            return;
        }
        snapshotId = chunk.snapshotId();
        fileOffset += chunk.bytes().length;
        isWaitingForDisk = true;
        if (fileOffset < chunk.totalBytes()) {
            file.writeIncomingChunk(chunk, () -> {
                isWaitingForDisk = false;
                replica.requestPoll();
            });
        } else {
            file.writeIncomingChunk(chunk, () -> {});
            completionListener.accept(data);
        }
    }
}
