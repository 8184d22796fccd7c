package dev.mulberry.server.network;

import dev.mulberry.server.loop.LoopThread;
import dev.mulberry.transport.TlsHandover;
import dev.mulberry.transport.TlsStream;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection that belongs to one loop thread. It separates the two kinds of error: one in the network
 * closes the connection, and one in the loop stops the node.
 */
abstract class LoopConnection implements TlsStream.Receiver {
    final LoopThread thread;
    private @Nullable TlsStream stream;

    LoopConnection(LoopThread thread) {
        this.thread = thread;
    }

    /** Starts the connection, on the loop thread. {@code earlyInput} was decrypted before the handover. */
    final void openStream(TlsHandover handover, DirectBuffer earlyInput) {
        stream = handover.openStream(thread.getEventLoop(), this);
        attachToLoop();
        onBytesReceived(earlyInput, 0, earlyInput.capacity());
    }

    final TlsStream getStream() {
        return Objects.requireNonNull(stream);
    }

    public final void close() {
        getStream().close();
    }

    /** Called once, on the loop thread, before any input. */
    abstract void attachToLoop();

    abstract void deliverInput(DirectBuffer buffer, int offset, int length);

    abstract void detachFromLoop();

    @Override
    public final void onInputExpected() {
        thread.beginInput();
    }

    @Override
    public final void onBytesReceived(DirectBuffer buffer, int offset, int length) {
        try {
            if (thread.beginInput()) {
                deliverInput(buffer, offset, length);
            }
        } catch (Throwable failure) {
            thread.stopOnFailure(failure);
        }
    }

    @Override
    public final void onClosed(@Nullable Throwable cause) {
        thread.execute(this::detachFromLoop);
    }
}
