package dev.mulberry.node.runtime;

import org.agrona.DirectBuffer;

/** Carries one loop's messages to any loop of the cluster. Messages may be lost, duplicated or reordered. */
public interface Transport {
    int MAX_MESSAGE_BYTES = 1 << 20;

    /**
     * Copies a message for delivery after the current poll. Never blocks, and never delivers during the call.
     *
     * @return false if the message was dropped because the destination is unreachable or its queue is full
     */
    boolean send(int source, int destination, DirectBuffer buffer, int offset, int length);

    /** Sends the queued messages before the poll ends, so that they do not wait for work of lower priority. */
    default void flush() {}
}
