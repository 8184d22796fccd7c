package dev.mulberry.node.replica;

import dev.mulberry.node.replica.CongestionControl.Link;
import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Pulls a newly written snapshot from one node into the replica's incoming file. It requests a window of chunks, and
 * stores them in order.
 */
final class SnapshotDownload {
    private static final long OFFER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long DISK_SPACE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Replica replica;
    private final SnapshotFile file;
    private final int sourceId;
    private final Link link;
    private final Consumer<SnapshotData> completionListener;
    private final CongestionControl congestion = new CongestionControl();

    private long minIndex;

    /** These three come from the first chunk, and are valid while {@link #receivedBytes} is positive. */
    private long snapshotId;

    private long totalBytes;
    private int chunkBytes;

    private long receivedBytes;

    /** The number of chunks after {@link #receivedBytes} that have been requested. */
    private int requestedChunkCount;

    /** These chunks count against the window, so that a slow disk bounds the memory. */
    private int unwrittenChunkCount;

    private long requestDeadlineNanos = Loop.NO_DEADLINE;
    private boolean isComplete;

    /**
     * {@code completionListener} gets the last chunk once its write is submitted, and so may submit a read of the file.
     */
    SnapshotDownload(
            Replica replica, SnapshotFile file, int sourceId, Link link, Consumer<SnapshotData> completionListener) {
        this.replica = replica;
        this.file = file;
        this.sourceId = sourceId;
        this.link = link;
        this.completionListener = completionListener;
    }

    int getSourceId() {
        return sourceId;
    }

    void onMessage(int senderId, TransferMessage message, long nowNanos) {
        if (isComplete || senderId != sourceId) {
            return;
        }
        if (message instanceof SnapshotOffer(long offeredIndex)) {
            minIndex = offeredIndex;
            congestion.stopTimer();
            requestDeadlineNanos = nowNanos + OFFER_POLL_NANOS;
        } else if (message instanceof SnapshotData data) {
            // The next chunk may be queued behind a duplicate, so that restarts the timer too.
            congestion.onPage(nowNanos);
            requestDeadlineNanos = Loop.NO_DEADLINE;
            if (data.chunk().offset() == receivedBytes) {
                storeChunk(data, nowNanos);
            }
        }
    }

    long poll(long nowNanos) {
        if (isComplete) {
            return Loop.NO_DEADLINE;
        }
        if (nowNanos >= requestDeadlineNanos) {
            congestion.resetWindow();
            requestedChunkCount = 0;
            requestDeadlineNanos = Loop.NO_DEADLINE;
        }
        if (Math.max(1, totalBytes - receivedBytes) > replica.getDisk().getCatchUpBudgetBytes()) {
            return nowNanos + DISK_SPACE_POLL_NANOS;
        }
        long remainingChunkCount = receivedBytes == 0 ? 1 : Math.ceilDiv(totalBytes - receivedBytes, chunkBytes);
        int windowChunkCount = congestion.getWindowPageCount(link, replica.countDownloadsOfLoop());
        while (requestedChunkCount < Math.min(remainingChunkCount, windowChunkCount - unwrittenChunkCount)) {
            long fileOffset = receivedBytes + (long) requestedChunkCount * chunkBytes;
            replica.sendTransferMessage(sourceId, new SnapshotRequest(minIndex, fileOffset));
            requestedChunkCount++;
        }
        if (requestedChunkCount > 0 && requestDeadlineNanos == Loop.NO_DEADLINE) {
            requestDeadlineNanos = congestion.startTimer(link, nowNanos);
        }
        return requestDeadlineNanos;
    }

    private void storeChunk(SnapshotData data, long nowNanos) {
        SnapshotChunk chunk = data.chunk();
        if (receivedBytes == 0) {
            snapshotId = chunk.snapshotId();
            totalBytes = chunk.totalBytes();
            chunkBytes = chunk.bytes().length;
        } else if (chunk.snapshotId() != snapshotId) {
            receivedBytes = 0;
            requestedChunkCount = 0;
            return;
        }
        congestion.onStoredPage(nowNanos);
        receivedBytes += chunk.bytes().length;
        replica.getDisk().recordTransfer(chunk.bytes().length);
        requestedChunkCount = Math.max(0, requestedChunkCount - 1);
        unwrittenChunkCount++;
        file.writeIncomingChunk(chunk, () -> {
            unwrittenChunkCount--;
            replica.requestPoll();
        });
        if (receivedBytes >= totalBytes) {
            isComplete = true;
            completionListener.accept(data);
        }
    }
}
