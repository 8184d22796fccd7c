package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.TupleQueue;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the unacknowledged bytes that one stream has in front of the heartbeats and early cancels on the live
 * connection. The bound is a minimum plus the bytes that were both sent and acknowledged within
 * {@link #INTERVAL_NANOS}, so it follows the link's bandwidth.
 */
final class LiveWindow {
    /** Over twice the time until an acknowledgement, which takes a round trip and a heartbeat interval. */
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    // The columns of a sent batch.
    private static final int SIZE_BYTES = 0;
    private static final int SENT_NANOS = 1;
    private static final int LAST_INDEX = 2;

    private final TupleQueue unacknowledgedBatches = new TupleQueue(3);
    private final TupleQueue acknowledgedBatches = new TupleQueue(2);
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

    /**
     * Records a batch of either connection. A resend from {@code firstIndex} supersedes the earlier batches from there
     * on.
     */
    void addBatch(long firstIndex, long lastIndex, int sizeBytes, long nowNanos) {
        removeExpiredBatches(nowNanos);
        while (!unacknowledgedBatches.isEmpty() && unacknowledgedBatches.getLast(LAST_INDEX) >= firstIndex) {
            unacknowledgedBytes -= unacknowledgedBatches.getLast(SIZE_BYTES);
            unacknowledgedBatches.removeLast();
        }
        unacknowledgedBatches
                .addTuple()
                .setLast(SIZE_BYTES, sizeBytes)
                .setLast(SENT_NANOS, nowNanos)
                .setLast(LAST_INDEX, lastIndex);
        unacknowledgedBytes += sizeBytes;
    }

    void acknowledgeBatches(long receivedIndex) {
        while (!unacknowledgedBatches.isEmpty() && unacknowledgedBatches.getFirst(LAST_INDEX) <= receivedIndex) {
            long sizeBytes = unacknowledgedBatches.getFirst(SIZE_BYTES);
            acknowledgedBatches
                    .addTuple()
                    .setLast(SIZE_BYTES, sizeBytes)
                    .setLast(SENT_NANOS, unacknowledgedBatches.getFirst(SENT_NANOS));
            unacknowledgedBatches.removeFirst();
            unacknowledgedBytes -= sizeBytes;
            acknowledgedBytes += sizeBytes;
        }
    }

    private void removeExpiredBatches(long nowNanos) {
        while (!acknowledgedBatches.isEmpty() && nowNanos - acknowledgedBatches.getFirst(SENT_NANOS) > INTERVAL_NANOS) {
            acknowledgedBytes -= acknowledgedBatches.getFirst(SIZE_BYTES);
            acknowledgedBatches.removeFirst();
        }
    }
}
