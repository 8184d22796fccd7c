package dev.mulberry.raft;

import org.agrona.collections.LongArrayQueue;

/** The write-ahead log position and the last index of each record of entries that is not yet durable, oldest first. */
final class PendingWrites {
    private static final long NONE = Long.MAX_VALUE;

    /** The pairs after the oldest. Most groups have one write at a time, and never touch this queue. */
    private final LongArrayQueue laterWrites = new LongArrayQueue();

    private int laterWriteCount;
    private long oldestPosition = NONE;
    private long oldestIndex;

    void addWrite(long position, long lastIndex) {
        if (oldestPosition == NONE) {
            oldestPosition = position;
            oldestIndex = lastIndex;
        } else {
            laterWrites.addLong(position);
            laterWrites.addLong(lastIndex);
            laterWriteCount++;
        }
    }

    /** Removes the writes up to {@code position}, and returns the greatest of their indexes, or 0 if there are none. */
    long removeWritesThrough(long position) {
        long index = 0;
        while (oldestPosition != NONE && oldestPosition <= position) {
            index = Math.max(index, oldestIndex);
            oldestPosition = NONE;
            if (laterWriteCount > 0) {
                laterWriteCount--;
                oldestPosition = laterWrites.pollLong();
                oldestIndex = laterWrites.pollLong();
            }
        }
        return index;
    }

    /** Makes no write cover an index above {@code maxIndex}. */
    void limitIndexes(long maxIndex) {
        oldestIndex = Math.min(oldestIndex, maxIndex);
        for (int count = 0; count < laterWriteCount; count++) {
            laterWrites.addLong(laterWrites.pollLong());
            laterWrites.addLong(Math.min(laterWrites.pollLong(), maxIndex));
        }
    }
}
