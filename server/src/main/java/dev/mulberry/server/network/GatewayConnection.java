package dev.mulberry.server.network;

import dev.mulberry.node.gateway.ClientAcceptor;
import dev.mulberry.node.gateway.ClientConnection;
import dev.mulberry.node.gateway.ClientConnectionListener;
import dev.mulberry.server.loop.LoopThread;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A client's byte stream. Framing, authentication and limits are the gateway loop's. */
final class GatewayConnection extends LoopConnection implements ClientConnection {
    private @Nullable ClientConnectionListener listener;

    private final String remoteAddress;

    GatewayConnection(LoopThread thread, String remoteAddress) {
        super(thread);
        this.remoteAddress = remoteAddress;
    }

    @Override
    public String getRemoteAddress() {
        return remoteAddress;
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
        // Other loops come first: a write to one of them advances many requests, and this write only one.
        thread.flush();
        thread.getSender().prepareWrite(getStream());
        getStream().writeBytes(buffer, offset, length);
    }

    @Override
    public long getUnsentBytes() {
        return getStream().getQueuedBytes();
    }

    @Override
    public boolean hasUnreadInput() {
        return getStream().hasUnreadInput();
    }

    @Override
    public void setInputPaused(boolean paused) {
        getStream().setInputPaused(paused);
    }

    @Override
    void attachToLoop() {
        listener = ((ClientAcceptor) thread.getLoop()).acceptConnection(this);
    }

    @Override
    void deliverInput(DirectBuffer buffer, int offset, int length) {
        thread.getSender().recordRead();
        Objects.requireNonNull(listener).onBytesReceived(buffer, offset, length);
    }

    @Override
    void detachFromLoop() {
        Objects.requireNonNull(listener).onClosed();
    }
}
