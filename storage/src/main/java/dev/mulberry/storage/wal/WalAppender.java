package dev.mulberry.storage.wal;

import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * One loop's entry to the {@link WriteAheadLog}. No method blocks, and all are called on that loop.
 *
 * <p>A <em>position</em> is the number of bytes appended here since the node started, so positions of different
 * appenders or runs are unrelated. Replayed records have position 0. During a run, a group uses one appender only.
 */
public final class WalAppender {
    private static final int CHUNKS_PER_CAPACITY = 16;

    private final WriteAheadLog log;
    private final RecordQueue queue;
    private final int capacityBytes;
    private final Runnable durabilityListener;
    private long appendedPosition;
    private long flushedPosition;
    private volatile long durablePosition;

    WalAppender(WriteAheadLog log, int capacityBytes, Runnable durabilityListener) {
        this.log = log;
        this.capacityBytes = capacityBytes;
        this.durabilityListener = durabilityListener;
        queue = new RecordQueue(capacityBytes / CHUNKS_PER_CAPACITY);
    }

    /**
     * Copies a record of less than 16 MiB into the log, whatever {@link #getFreeBytes} says.
     *
     * @return its position; it is durable once {@link #getDurablePosition} is at least this
     */
    public long append(int group, DirectBuffer buffer, int offset, int length) {
        Objects.checkIndex(group, WriteAheadLog.MAX_GROUP_COUNT);
        Objects.checkIndex(length, RecordHeader.MAX_LENGTH + 1);
        queue.add(group, buffer, offset, length);
        appendedPosition += RecordHeader.SIZE_BYTES + length;
        return appendedPosition;
    }

    /** Wakes the writer if anything was appended since the last call. Call it at the end of each poll. */
    public void flush() {
        if (flushedPosition != appendedPosition) {
            flushedPosition = appendedPosition;
            log.wakeWriter();
        }
    }

    public long getAppendedPosition() {
        return appendedPosition;
    }

    public long getDurablePosition() {
        return durablePosition;
    }

    /**
     * Returns the room left for log entries. It is 0 while the disk is too far behind or the log has grown to twice its
     * size; the caller then appends only what cannot wait, such as votes and checkpoints.
     */
    public long getFreeBytes() {
        return log.isFull() ? 0 : Math.max(0, capacityBytes - (appendedPosition - durablePosition));
    }

    RecordQueue getQueue() {
        return queue;
    }

    /** Publishes that every drained record is durable. Called by the writer. */
    void publishDurablePosition() {
        if (durablePosition != queue.getDrainedPosition()) {
            durablePosition = queue.getDrainedPosition();
            durabilityListener.run();
        }
    }
}
