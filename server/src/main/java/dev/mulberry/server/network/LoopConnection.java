package dev.mulberry.server.network;

import dev.mulberry.client.transport.TlsStream;
import dev.mulberry.server.loop.LoopThread;
import io.netty.channel.Channel;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection that belongs to one loop thread. It separates the two kinds of error: one in the network
 * closes the connection, and one in the loop stops the node.
 */
abstract class LoopConnection extends TlsStream {
    final LoopThread thread;

    LoopConnection(Channel channel, LoopThread thread) {
        super(channel);
        this.thread = thread;
    }

    /** Called once, on the loop thread, before any input. */
    abstract void attachToLoop();

    abstract void deliverInput(DirectBuffer buffer, int offset, int length);

    abstract void detachFromLoop();

    @Override
    protected final void onBytesReceived(DirectBuffer buffer, int offset, int length) {
        try {
            if (thread.beginInput()) {
                deliverInput(buffer, offset, length);
            }
        } catch (Throwable failure) {
            thread.stopOnFailure(failure);
        }
    }

    @Override
    protected final void onClosed(@Nullable Throwable cause) {
        thread.execute(this::detachFromLoop);
    }
}
