package dev.mulberry.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The portable stream, for systems without epoll or BoringSSL: the last handler of an ordinary Netty pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel, and the receiver hears of that.
final class PipelineTlsStream extends KeyLimitedStream {
    private final Channel channel;
    private final Receiver receiver;
    private long queuedBytes;
    private boolean open = true;
    private @Nullable Throwable failure;

    PipelineTlsStream(Channel channel, Receiver receiver) {
        this.channel = channel;
        this.receiver = receiver;
    }

    TlsStream startReading(EventLoop eventLoop) {
        eventLoop.register(channel);
        channel.pipeline().addLast(new InputHandler());
        channel.closeFuture().addListener(closed -> {
            open = false;
            eventLoop.execute(() -> receiver.onClosed(failure));
        });
        return this;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes;
    }

    @Override
    public void setInputPaused(boolean paused) {
        channel.config().setAutoRead(!paused);
    }

    @Override
    void encryptAndTransmit(DirectBuffer buffer, int offset, int length) {
        if (open) {
            byte[] copy = new byte[length];
            buffer.getBytes(offset, copy);
            queuedBytes += length;
            channel.writeAndFlush(Unpooled.wrappedBuffer(copy)).addListener(written -> queuedBytes -= length);
        }
    }

    @Override
    public void close() {
        open = false;
        channel.close();
    }

    private final class InputHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            if (open) {
                receiver.onBytesReceived(new UnsafeBuffer(ByteBufUtil.getBytes(input)), 0, input.readableBytes());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // The SslHandler closes the channel before it reports why.
            if (failure == null) {
                failure = cause;
            }
            close();
        }
    }
}
