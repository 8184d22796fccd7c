package dev.mulberry.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;

/**
 * A connection between its handshake, which Netty's {@link SslHandler} runs, and its life as a {@link TlsStream},
 * possibly on another event loop. It reads nothing meanwhile.
 */
@FunctionalInterface
public interface TlsHandover {
    /** Starts the stream. Call once, on {@code eventLoop}. The receiver is not called before this method returns. */
    TlsStream openStream(IoEventLoop eventLoop, TlsStream.Receiver receiver);

    /**
     * Takes {@code channel} from its event loop, on which it then calls one of the two callbacks. The channel's {@link
     * SslHandler} must have completed its handshake and have nothing left to write.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles both outcomes.
    static void detachChannel(Channel channel, Consumer<TlsHandover> onDetached, Runnable onClosed) {
        channel.deregister().addListener(deregistered -> {
            SSLEngine anyEngine = channel.isActive()
                    ? channel.pipeline().get(SslHandler.class).engine()
                    : null;
            if (anyEngine == null || anyEngine.isInboundDone() || anyEngine.isOutboundDone()) {
                channel.close();
                onClosed.run();
            } else if (channel instanceof EpollSocketChannel epollChannel
                    && anyEngine instanceof ReferenceCountedOpenSslEngine engine
                    && "BoringSSL".equals(OpenSsl.versionString())) {
                engine.retain();
                byte[] partialRecord = removeTlsHandler(channel);
                onDetached.accept((eventLoop, receiver) ->
                        new NativeTlsStream(epollChannel, engine, eventLoop, receiver).startReading(partialRecord));
            } else {
                onDetached.accept(
                        (eventLoop, receiver) -> new PipelineTlsStream(channel, receiver).startReading(eventLoop));
            }
        });
    }

    /** Returns the start of the next record, if the handler had read it. */
    private static byte[] removeTlsHandler(Channel channel) {
        var collector = new SimpleChannelInboundHandler<ByteBuf>() {
            byte[] bytes = new byte[0];

            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                bytes = ByteBufUtil.getBytes(input);
            }
        };
        channel.pipeline().replace(SslHandler.class, "collector", collector);
        return collector.bytes;
    }
}
