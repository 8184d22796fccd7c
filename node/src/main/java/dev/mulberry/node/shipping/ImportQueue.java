package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.HeapBudget;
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
 *
 * <p>The queue has a guaranteed part of the node's {@link HeapBudget}, and borrows the rest of its capacity.
 */
final class ImportQueue {
    private static final int MAX_POOLED_BATCH_COUNT = 8;
    private static final int MAX_POOLED_BATCH_BYTES = 64 << 10;
    private static final int INITIAL_EVENT_BYTES = 64;
    private static final int MAX_SAMPLED_EVENT_COUNT = 128;

    private final HeapBudget budget;
    private final int guaranteedBytes;
    private final int maxCapacityBytes;
    private final int maxPooledBatchBytes;
    private final ArrayDeque<ReceivedBatch> batches = new ArrayDeque<>();
    private final PriorityQueue<ReceivedBatch> batchesAfterGap =
            new PriorityQueue<>(Comparator.comparingLong(ReceivedBatch::getNextIndex));
    private final ArrayDeque<ReceivedBatch> pool = new ArrayDeque<>();
    private int sizeBytes;
    private double sampledBytes = INITIAL_EVENT_BYTES;
    private double sampledEventCount = 1;
    private long receivedIndex;
    private long receivedHash;
    private boolean isDiverged;
    private boolean hasDroppedBatch;

    ImportQueue(HeapBudget budget, int maxCapacityBytes) {
        this.budget = budget;
        this.maxCapacityBytes = maxCapacityBytes;
        guaranteedBytes = Math.min(maxCapacityBytes, budget.getGuaranteedImportBytes());
        maxPooledBatchBytes = Math.min(MAX_POOLED_BATCH_BYTES, guaranteedBytes / (2 * MAX_POOLED_BATCH_COUNT));
    }

    int getGuaranteedBytes() {
        return guaranteedBytes;
    }

    /** Returns the size that the queue could reach now. */
    int getCapacityBytes() {
        return (int) Math.min(maxCapacityBytes, Math.max(guaranteedBytes, sizeBytes) + budget.getFreeImportBytes());
    }

    /** Returns whether a batch was dropped, and the queue has not fallen below half of its capacity since. */
    boolean isOverflowing() {
        hasDroppedBatch = hasDroppedBatch && !batches.isEmpty() && !isBelowHalfCapacity();
        return hasDroppedBatch;
    }

    /** Returns the mean size of the last few hundred events that were received. */
    int getMeanEventBytes() {
        return (int) Math.ceil(sampledBytes / sampledEventCount);
    }

    /** Discards everything and continues after the event with {@code index} and {@code runningHash}. */
    void resetTo(long index, long runningHash) {
        batches.clear();
        batchesAfterGap.clear();
        addSizeBytes(-sizeBytes);
        receivedIndex = index;
        receivedHash = runningHash;
        isDiverged = false;
    }

    void addBatch(int sourceSite, EventBatchDecoder header, DirectBuffer events) {
        int newSizeBytes = sizeBytes + events.capacity();
        if (sizeBytes > 0 && newSizeBytes > guaranteedBytes && newSizeBytes > getCapacityBytes()) {
            hasDroppedBatch = true;
            return;
        }
        ReceivedBatch batch = pool.isEmpty() ? new ReceivedBatch() : pool.removeLast();
        addSizeBytes(batch.copyFrom(sourceSite, header, events).getSizeBytes());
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
        return sizeBytes < getCapacityBytes() / 2;
    }

    void discardBatchesAfterGap() {
        while (hasGap()) {
            releaseBatch(batchesAfterGap.remove());
        }
    }

    private void appendBatch(ReceivedBatch batch) {
        int eventCount = batch.countEvents();
        long lastIndex = batch.getNextIndex() + eventCount - 1;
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
        if (sampledEventCount > MAX_SAMPLED_EVENT_COUNT) {
            sampledBytes /= 2;
            sampledEventCount /= 2;
        }
        sampledBytes += batch.getSizeBytes();
        sampledEventCount += eventCount;
    }

    private void addSizeBytes(int deltaBytes) {
        int borrowedBytes = Math.max(0, sizeBytes - guaranteedBytes);
        sizeBytes += deltaBytes;
        int newBorrowedBytes = Math.max(0, sizeBytes - guaranteedBytes);
        if (newBorrowedBytes != borrowedBytes) {
            budget.addBorrowedImportBytes(newBorrowedBytes - borrowedBytes);
        }
    }

    private void releaseBatch(ReceivedBatch batch) {
        addSizeBytes(-batch.getSizeBytes());
        if (pool.size() < MAX_POOLED_BATCH_COUNT && batch.getEvents().capacity() <= maxPooledBatchBytes) {
            pool.addLast(batch);
        }
    }
}
