package dev.mulberry.node.shipping;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the unacknowledged bytes that one stream has in front of the heartbeats and early cancels on the live connection. The bound is a
 * minimum plus the bytes that were both sent and acknowledged within {@link #INTERVAL_NANOS}, so it follows the link's bandwidth.
 */
final class LiveWindow {
    /** Over twice the time until an acknowledgement, which takes a round trip and a heartbeat interval. */
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record SentBatch(long lastIndex, int sizeBytes, long sentNanos) {}

    private final ArrayDeque<SentBatch> unacknowledgedBatches = new ArrayDeque<>();
    private final ArrayDeque<SentBatch> acknowledgedBatches = new ArrayDeque<>();
    private final int minBytes;
    private long unacknowledgedBytes;
    private long acknowledgedBytes;

    LiveWindow(int minBytes) {
        this.minBytes = minBytes;
    }

    boolean hasCapacity(int sizeBytes, long nowNanos) {
        removeExpiredBatches(nowNanos);
        return unacknowledgedBytes + sizeBytes <= minBytes + acknowledgedBytes;
    }

    /** Records a batch of either connection. A resend from {@code firstIndex} supersedes the earlier batches from there on. */
    void addBatch(long firstIndex, long lastIndex, int sizeBytes, long nowNanos) {
        removeExpiredBatches(nowNanos);
        while (!unacknowledgedBatches.isEmpty()
                && unacknowledgedBatches.getLast().lastIndex() >= firstIndex) {
            unacknowledgedBytes -= unacknowledgedBatches.removeLast().sizeBytes();
        }
        unacknowledgedBatches.add(new SentBatch(lastIndex, sizeBytes, nowNanos));
        unacknowledgedBytes += sizeBytes;
    }

    void acknowledgeBatches(long receivedIndex) {
        while (!unacknowledgedBatches.isEmpty()
                && unacknowledgedBatches.getFirst().lastIndex() <= receivedIndex) {
            SentBatch batch = unacknowledgedBatches.removeFirst();
            unacknowledgedBytes -= batch.sizeBytes();
            acknowledgedBatches.add(batch);
            acknowledgedBytes += batch.sizeBytes();
        }
    }

    private void removeExpiredBatches(long nowNanos) {
        while (!acknowledgedBatches.isEmpty()
                && nowNanos - acknowledgedBatches.getFirst().sentNanos() > INTERVAL_NANOS) {
            acknowledgedBytes -= acknowledgedBatches.removeFirst().sizeBytes();
        }
    }
}
