package dev.mulberry.server.network;

import dev.mulberry.server.loop.LoopThread;
import dev.mulberry.server.loop.PendingOutput;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection that belongs to one loop thread. It gathers an iteration's output into one write, and
 * separates the two kinds of error: one in the network closes the connection, and one in the loop stops the node.
 */
abstract class LoopConnection extends ByteToMessageDecoder implements PendingOutput {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopConnection.class);

    final LoopThread thread;
    private final Channel channel;
    private final int initialOutputBytes;
    private final UnsafeBuffer inputView = new UnsafeBuffer();
    private final UnsafeBuffer outputView = new UnsafeBuffer();
    private @Nullable ByteBuf output;
    private boolean closing;

    LoopConnection(Channel channel, LoopThread thread, int initialOutputBytes) {
        this.channel = channel;
        this.thread = thread;
        this.initialOutputBytes = initialOutputBytes;
    }

    /** Called once, on the loop thread, before any input. */
    abstract void onOpened();

    /** Handles the decrypted bytes in {@code input}, and returns how many it consumed. The rest is offered again. */
    abstract int onInput(DirectBuffer input);

    abstract void onClosed();

    /** Has the thread call {@link #flushOutput} at the end of this iteration. */
    abstract void scheduleFlush();

    public final long getUnsentBytes() {
        ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
        return (output == null ? 0 : output.readableBytes()) + (queued == null ? 0 : queued.totalPendingWriteBytes());
    }

    /** Ignores further input, and closes the connection after this iteration's flush. */
    public final void close() {
        if (!closing) {
            closing = true;
            scheduleFlush();
        }
    }

    final boolean isOpen() {
        return !closing;
    }

    /** Appends {@code length} bytes to the output and returns a view of them, which the caller fills at once. */
    final MutableDirectBuffer claimOutput(int length) {
        ByteBuf buffer = output;
        if (buffer == null) {
            buffer = channel.alloc().directBuffer(Math.max(length, initialOutputBytes));
            output = buffer;
            scheduleFlush();
        }
        int index = buffer.writerIndex();
        wrapRange(outputView, buffer.ensureWritable(length).writerIndex(index + length), index, length);
        return outputView;
    }

    @Override
    public final void flushOutput() {
        ByteBuf buffer = output;
        output = null;
        if (buffer != null) {
            var _ = channel.writeAndFlush(buffer, channel.voidPromise());
        }
        if (closing) {
            var _ = channel.close();
        }
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        int consumedBytes = input.readableBytes();
        if (thread.beginInput() && !closing) {
            wrapRange(inputView, input, input.readerIndex(), input.readableBytes());
            try {
                consumedBytes = onInput(inputView);
            } catch (Throwable failure) {
                thread.stopOnFailure(failure);
            }
        }
        input.skipBytes(consumedBytes);
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        closing = true;
        thread.execute(this::onClosed);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("closing the connection with {}", channel.remoteAddress(), cause);
        close();
    }

    private static void wrapRange(UnsafeBuffer view, ByteBuf buffer, int index, int length) {
        ByteBuffer bytes = buffer.internalNioBuffer(index, length);
        view.wrap(bytes, bytes.position(), length);
    }
}
