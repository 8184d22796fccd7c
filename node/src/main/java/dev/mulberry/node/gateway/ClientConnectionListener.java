package dev.mulberry.node.gateway;

import org.agrona.DirectBuffer;

/** The gateway's end of one client connection. Each call is input to the loop, so a poll must follow. */
public interface ClientConnectionListener {
    /** Handles the next decrypted bytes, which may end anywhere in a frame and are valid only during the call. */
    void onBytesReceived(DirectBuffer buffer, int offset, int length);

    /** Reports that either side has closed the connection. Idempotent. */
    void onClosed();
}
