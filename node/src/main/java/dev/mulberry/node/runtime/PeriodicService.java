package dev.mulberry.node.runtime;

import org.agrona.DirectBuffer;

/** A part of the control loop that is only polled, and receives no messages. */
public interface PeriodicService extends LoopService {
    @Override
    default int getSchemaId() {
        return MessageHeaders.NO_SCHEMA;
    }

    @Override
    default void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {}
}
