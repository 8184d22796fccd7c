package dev.mulberry.transport;

import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The byte stream of a TLS connection after its handshake. Confined to one event loop; see {@link TlsHandover}. */
public interface TlsStream {
    /** Below the 2^24.5 records of 16 KiB that RFC 8446, section 5.5, allows one AES-GCM key. */
    long MAX_BYTES_PER_KEY = 1L << 38;

    /** Receives a stream's input. */
    interface Receiver {
        /**
         * Called before the event loop reads a batch of streams, for the first of them. The loop's wait has ended by
         * then.
         */
        default void onInputExpected() {}

        /** Handles the next decrypted bytes, which are valid only during the call. An exception closes the stream. */
        void onBytesReceived(DirectBuffer buffer, int offset, int length);

        /** Called once, and never from inside a method of the stream. */
        void onClosed(@Nullable Throwable cause);
    }

    boolean isOpen();

    /** Lets the next {@link #writeBytes} leave its system call to {@code queue}, which belongs to this event loop. */
    default void useSendQueue(SendQueue queue) {}

    /** Returns the bytes that wait for room in the socket's buffer. */
    long getQueuedBytes();

    /** Lets one iteration of the event loop read up to {@code readCount} times, instead of once. */
    default void setMaxReadsPerIteration(int readCount) {}

    /** Returns whether the last read is known to have left input in the socket. */
    default boolean hasUnreadInput() {
        return false;
    }

    /**
     * Stops or resumes reading the socket, which TCP passes on to the sender. Input that was under way may still
     * arrive.
     */
    void setInputPaused(boolean paused);

    /**
     * Encrypts and transmits. Never blocks; ignored once the stream is closed. Closes it at {@link #MAX_BYTES_PER_KEY}.
     */
    void writeBytes(DirectBuffer buffer, int offset, int length);

    /** Ignores further input and closes the connection. Queued bytes are lost. Idempotent. */
    void close();
}
