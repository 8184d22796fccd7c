package dev.mulberry.server.network;

import dev.mulberry.transport.TlsHandover;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a connection, on a handshake thread. It ends, exactly once, in {@link #onFailure} or by moving the
 * channel to a loop. Bytes that arrive during the move wait in this decoder.
 */
abstract class Handshake extends ByteToMessageDecoder {
    private static final int TIMEOUT_SECONDS = 10;

    private @Nullable Future<?> timeout;
    private boolean finished;

    abstract void onTlsEstablished(Channel channel) throws IOException;

    /** Consumes the decrypted bytes that belong to the handshake. */
    void onInput(Channel channel, ByteBuf input) throws IOException {}

    abstract void onFailure(Channel channel, Throwable cause);

    /** Moves {@code channel} to the thread of {@code connection}, which replaces this handler. */
    final void handOver(Channel channel, LoopConnection connection) {
        finishHandshake();
        TlsHandover.detachChannel(
                channel,
                handover -> {
                    UnsafeBuffer earlyInput = new UnsafeBuffer(ByteBufUtil.getBytes(internalBuffer()));
                    internalBuffer().skipBytes(earlyInput.capacity());
                    channel.pipeline().remove(this);
                    connection.thread.execute(() -> connection.openStream(handover, earlyInput));
                },
                () -> onFailure(channel, new ClosedChannelException()));
    }

    final void failHandshake(Channel channel, Throwable cause) {
        if (!finished) {
            finishHandshake();
            onFailure(channel, cause);
        }
        if (channel.isRegistered()) {
            var _ = channel.close();
        }
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        timeout = context.executor()
                .schedule(
                        () -> failHandshake(
                                context.channel(), new TimeoutException("no handshake in " + TIMEOUT_SECONDS + " s")),
                        TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        if (event instanceof SslHandshakeCompletionEvent completion && !finished) {
            if (completion.isSuccess()) {
                onTlsEstablished(context.channel());
            } else {
                failHandshake(context.channel(), completion.cause());
            }
        }
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws IOException {
        if (!finished) {
            onInput(context.channel(), input);
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        failHandshake(context.channel(), new ClosedChannelException());
        super.channelInactive(context);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failHandshake(context.channel(), cause);
    }

    private void finishHandshake() {
        finished = true;
        if (timeout != null) {
            timeout.cancel(false);
        }
    }
}
