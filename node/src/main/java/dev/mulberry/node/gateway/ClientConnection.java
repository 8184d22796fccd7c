package dev.mulberry.node.gateway;

import org.agrona.DirectBuffer;

/**
 * The runtime's end of one client connection: an ordered, reliable byte stream. Called only on the owning gateway loop,
 * and no method calls back into the gateway.
 */
public interface ClientConnection {
    /** Copies bytes for transmission after the current poll. Never blocks; ignored once the connection is closed. */
    void send(DirectBuffer buffer, int offset, int length);

    /** Returns the bytes that {@link #send} took and the network has not. The gateway keeps this bounded. */
    long getUnsentBytes();

    /** Closes the connection after one attempt to transmit the unsent bytes. Idempotent. */
    void close();

    /** Returns whether more input waits behind the bytes that were received last. */
    default boolean hasUnreadInput() {
        return false;
    }

    /** Stops or resumes reading. A runtime whose clients send a bounded amount may ignore it. */
    default void setInputPaused(boolean paused) {}

    /** Returns the client's IP address and port, or an empty string if the runtime has none. */
    default String getRemoteAddress() {
        return "";
    }
}
