package dev.mulberry.server.os;

/** Asynchronous writes to one file, with at most one in flight. Results follow the conventions of io_uring. */
public interface WriteQueue {
    /**
     * Starts a write. The memory at {@code sourceAddress} must stay unchanged until its completion.
     *
     * @return 1 if the write is in flight, otherwise 0 or a negated {@code errno}
     */
    int submitWrite(long position, long sourceAddress, int length);

    /** Returns whether the write has ended. Makes no system call. */
    boolean hasCompletion();

    /** Removes the completion, and returns the number of bytes written or a negated {@code errno}. */
    int takeCompletion();
}
