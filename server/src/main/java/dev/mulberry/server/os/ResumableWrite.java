package dev.mulberry.server.os;

import java.io.IOException;

/**
 * Tracks the unwritten remainder of one write across transient errors and short writes. Reusable, and confined to one
 * thread.
 */
public final class ResumableWrite {
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final int EBUSY = 16;

    private final WriteQueue queue;
    private long position;
    private long sourceAddress;
    private int length;
    private int writtenBytes;

    public ResumableWrite(WriteQueue queue) {
        this.queue = queue;
    }

    /** Defines the next write, without submitting it. */
    public void resetRange(long position, long sourceAddress, int length) {
        this.position = position;
        this.sourceAddress = sourceAddress;
        this.length = length;
        writtenBytes = 0;
    }

    /** Submits the unwritten bytes. Returns false after a transient error, in which case the caller retries later. */
    public boolean submitRemainder() throws IOException {
        int result = queue.submitWrite(position + writtenBytes, sourceAddress + writtenBytes, length - writtenBytes);
        if (result < 0 && !isTransient(-result) && result != -EBUSY) {
            throw createFailure("could not be submitted: errno " + -result);
        }
        return result == 1;
    }

    /**
     * Takes the queue's completion. Returns true once every byte is written, and false if a remainder must be
     * submitted.
     */
    public boolean takeCompletion() throws IOException {
        int result = queue.takeCompletion();
        if (result > 0) {
            writtenBytes += result;
        } else if (result == 0) {
            throw createFailure("ended after " + writtenBytes + " bytes");
        } else if (!isTransient(-result)) {
            throw createFailure("failed with errno " + -result);
        }
        return writtenBytes == length;
    }

    /** An I/O error is never transient: after a failed sync, a retry can succeed although the data is lost. */
    private static boolean isTransient(int errno) {
        return errno == EAGAIN || errno == EINTR;
    }

    private IOException createFailure(String outcome) {
        return new IOException("a write of " + length + " bytes at position " + position + " " + outcome);
    }
}
