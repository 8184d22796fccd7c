package dev.mulberry.node.shipping;

import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The events of one origin log that a leader has received and not yet proposed, in order and without gaps. Batches may
 * arrive repeated, overlapping, out of order and from either site; one joins the queue only if it continues the running
 * hash. A batch that would exceed the capacity is dropped, and requested again like a lost one.
 */
final class ImportQueue {
    private static final int MAX_POOLED_BATCH_COUNT = 8;
    private static final int MAX_POOLED_BATCH_BYTES = 64 << 10;

    private final int capacityBytes;
    private final ArrayDeque<ReceivedBatch> batches = new ArrayDeque<>();
    private final PriorityQueue<ReceivedBatch> batchesAfterGap =
            new PriorityQueue<>(Comparator.comparingLong(ReceivedBatch::getNextIndex));
    private final ArrayDeque<ReceivedBatch> pool = new ArrayDeque<>();
    private int sizeBytes;
    private long receivedIndex;
    private long receivedHash;
    private boolean isDiverged;

    ImportQueue(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Discards everything and continues after the event with {@code index} and {@code runningHash}. */
    void resetTo(long index, long runningHash) {
        batches.clear();
        batchesAfterGap.clear();
        sizeBytes = 0;
        receivedIndex = index;
        receivedHash = runningHash;
        isDiverged = false;
    }

    void addBatch(int sourceSite, EventBatchDecoder header, DirectBuffer events) {
        if (events.capacity() > capacityBytes - sizeBytes && sizeBytes > 0) {
            return;
        }
        ReceivedBatch batch = pool.isEmpty() ? new ReceivedBatch() : pool.removeLast();
        sizeBytes += batch.copyFrom(sourceSite, header, events).getSizeBytes();
        if (batch.getNextIndex() <= receivedIndex + 1) {
            appendBatch(batch);
        } else {
            batchesAfterGap.add(batch);
        }
        while (hasGap() && batchesAfterGap.element().getNextIndex() <= receivedIndex + 1) {
            appendBatch(batchesAfterGap.remove());
        }
    }

    /** Returns the batch whose cursor is at the oldest unconsumed event, or null if there is no such event. */
    @Nullable
    ReceivedBatch peekBatch() {
        while (!batches.isEmpty() && !batches.getFirst().hasNextEvent()) {
            releaseBatch(batches.removeFirst());
        }
        return batches.peekFirst();
    }

    long getReceivedIndex() {
        return receivedIndex;
    }

    private boolean hasGap() {
        return !batchesAfterGap.isEmpty();
    }

    /** Returns whether the last batch with new events did not continue the running hash. */
    boolean isDiverged() {
        return isDiverged;
    }

    /** Returns whether the queue has ample room for the events that would close a gap. */
    boolean isBelowHalfCapacity() {
        return sizeBytes < capacityBytes / 2;
    }

    void discardBatchesAfterGap() {
        while (hasGap()) {
            releaseBatch(batchesAfterGap.remove());
        }
    }

    private void appendBatch(ReceivedBatch batch) {
        long lastIndex = batch.getNextIndex() + batch.countEvents() - 1;
        if (lastIndex <= receivedIndex) {
            releaseBatch(batch);
            return;
        }
        while (batch.getNextIndex() <= receivedIndex) {
            batch.skipEvent();
        }
        isDiverged = batch.extendHash(receivedHash, batch.getPosition(), batch.getSizeBytes()) != batch.getLastHash();
        if (isDiverged) {
            releaseBatch(batch);
            return;
        }
        batches.addLast(batch);
        receivedIndex = lastIndex;
        receivedHash = batch.getLastHash();
    }

    private void releaseBatch(ReceivedBatch batch) {
        sizeBytes -= batch.getSizeBytes();
        if (pool.size() < MAX_POOLED_BATCH_COUNT && batch.getEvents().capacity() <= MAX_POOLED_BATCH_BYTES) {
            pool.addLast(batch);
        }
    }
}
