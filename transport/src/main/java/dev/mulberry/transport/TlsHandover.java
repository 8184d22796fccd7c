package dev.mulberry.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import java.util.function.Consumer;

/**
 * A connection between its handshake, which a {@link HandshakeHandler} runs, and its life as a {@link TlsStream},
 * possibly on another event loop. It reads nothing meanwhile.
 */
@FunctionalInterface
public interface TlsHandover {
    /** Starts the stream. Call once, on {@code eventLoop}. The receiver is not called before this method returns. */
    TlsStream openStream(IoEventLoop eventLoop, TlsStream.Receiver receiver);

    /**
     * Takes {@code channel} from its event loop, on which it then calls one of the two callbacks. The channel's
     * {@link HandshakeHandler} must have completed its handshake and have nothing left to write.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles both outcomes.
    static void detachChannel(Channel channel, Consumer<TlsHandover> onDetached, Runnable onClosed) {
        channel.deregister().addListener(deregistered -> {
            HandshakeHandler handler = channel.isActive() ? channel.pipeline().get(HandshakeHandler.class) : null;
            if (handler == null
                    || handler.engine().isInboundDone()
                    || handler.engine().isOutboundDone()) {
                channel.close();
                onClosed.run();
            } else if (channel instanceof EpollSocketChannel epollChannel
                    && handler.engine() instanceof ReferenceCountedOpenSslEngine engine
                    && HandshakeHandler.hasBoringSsl()) {
                engine.retain();
                TrafficSecret inboundSecret = handler.findSecret(/* ofClient= */ !engine.getUseClientMode());
                TrafficSecret outboundSecret = handler.findSecret(/* ofClient= */ engine.getUseClientMode());
                byte[] partialRecord = removeTlsHandler(channel);
                onDetached.accept((eventLoop, receiver) -> new NativeTlsStream(
                                epollChannel,
                                new BoringSslRecordLayer(engine, inboundSecret, outboundSecret),
                                eventLoop,
                                receiver)
                        .startReading(partialRecord));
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
        channel.pipeline().replace(HandshakeHandler.class, "collector", collector);
        return collector.bytes;
    }
}
