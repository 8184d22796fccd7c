package dev.mulberry.server.network;

import dev.mulberry.node.gateway.ClientAcceptor;
import dev.mulberry.node.gateway.ClientConnection;
import dev.mulberry.node.gateway.ClientConnectionListener;
import dev.mulberry.server.loop.LoopThread;
import io.netty.channel.Channel;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A client's byte stream. Framing, authentication and limits are the gateway loop's. */
final class GatewayConnection extends LoopConnection implements ClientConnection {
    private @Nullable ClientConnectionListener listener;

    GatewayConnection(Channel channel, LoopThread thread) {
        super(channel, thread, 0);
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
        if (isOpen()) {
            claimOutput(length).putBytes(0, buffer, offset, length);
        }
    }

    @Override
    void onOpened() {
        listener = ((ClientAcceptor) thread.getLoop()).acceptConnection(this);
    }

    @Override
    int onInput(DirectBuffer input) {
        Objects.requireNonNull(listener).onBytesReceived(input, 0, input.capacity());
        return input.capacity();
    }

    @Override
    void onClosed() {
        Objects.requireNonNull(listener).onClosed();
    }

    @Override
    void scheduleFlush() {
        thread.scheduleClientFlush(this);
    }
}
