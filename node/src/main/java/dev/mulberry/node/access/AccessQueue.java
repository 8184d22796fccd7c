package dev.mulberry.node.access;

import dev.mulberry.node.access.AccessRecord.Kind;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.RateLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * The records of one kind that wait for the disk. Any loop may add one, and none waits: what exceeds a limit is only
 * counted.
 */
public final class AccessQueue {
    /**
     * Each limit admits this much of its rate at once, such as every logon of the open, or one refused list of orders.
     */
    public static final Duration BURST = Duration.ofSeconds(60);

    /** The rate of one account on one gateway loop. */
    private static final int MAX_ACCOUNT_RECORDS_PER_SECOND = 10;

    /** Exceeds a burst, so it is reached only while the disk hangs. */
    private static final int MAX_QUEUED_COUNT = 16_384;

    private final Queue<AccessRecord> records = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedCount = new AtomicInteger();
    private final RateLimiter limiter = new RateLimiter(BURST);
    private final LongAdder droppedCount = new LongAdder();
    private final LongAdder droppedCounter;
    private final Kind kind;

    /** The part of {@link #droppedCount} that the files note. */
    private volatile long notedDroppedCount;

    AccessQueue(Kind kind, Counters counters) {
        this.kind = kind;
        droppedCounter = counters.getCounter("access_records_dropped");
    }

    /** Returns whether the caller must add a record now. Otherwise one is counted as dropped. */
    public boolean admitRecord(long nowNanos) {
        boolean isAdmitted =
                queuedCount.get() < MAX_QUEUED_COUNT && limiter.tryAcquirePermit(kind.maxRecordsPerSecond, nowNanos);
        if (!isAdmitted) {
            addDropped(1);
        }
        return isAdmitted;
    }

    /** Like the other overload, but first applies the limit of the record's account. */
    public boolean admitRecord(RateLimiter accountLimiter, long nowNanos) {
        if (accountLimiter.tryAcquirePermit(MAX_ACCOUNT_RECORDS_PER_SECOND, nowNanos)) {
            return admitRecord(nowNanos);
        }
        addDropped(1);
        return false;
    }

    public void addRecord(AccessRecord record) {
        queuedCount.incrementAndGet();
        records.add(record);
    }

    boolean hasUnwrittenRecords() {
        return !records.isEmpty() || droppedCount.sum() > notedDroppedCount;
    }

    /**
     * Removes the queued records, and passes them to {@code writer} with a note of those dropped. One thread may call
     * it at a time.
     */
    void drainRecords(long timestamp, RecordWriter writer) {
        List<AccessRecord> batch = new ArrayList<>();
        for (AccessRecord record = records.poll(); record != null; record = records.poll()) {
            batch.add(record);
        }
        int recordCount = batch.size();
        queuedCount.addAndGet(-recordCount);
        long totalDroppedCount = droppedCount.sum();
        if (totalDroppedCount > notedDroppedCount) {
            batch.add(new AccessRecord(AccessRecord.DROPPED_TYPE, timestamp)
                    .put("count", totalDroppedCount - notedDroppedCount));
        }
        if (batch.isEmpty() || writer.tryWriteRecords(batch)) {
            notedDroppedCount = totalDroppedCount;
        } else {
            addDropped(recordCount);
        }
    }

    /** Returns the number of dropped records that no file notes yet. */
    long getUnnotedDroppedCount() {
        return droppedCount.sum() - notedDroppedCount;
    }

    private void addDropped(int count) {
        droppedCount.add(count);
        droppedCounter.add(count);
    }

    interface RecordWriter {
        boolean tryWriteRecords(List<AccessRecord> records);
    }
}
