package dev.mulberry.transport;

import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Selects Netty's native epoll transport where it exists, and NIO elsewhere. */
public final class Sockets {
    private Sockets() {}

    /** Returns the factory that the event loop of a {@link TlsStream} must use. */
    public static IoHandlerFactory createIoHandlerFactory() {
        return createIoHandlerFactory(/* maxEventCount= */ 0);
    }

    /**
     * Returns a factory whose loops serve the {@code maxEventCount} oldest ready sockets at a time on Linux; 0 for all.
     */
    public static IoHandlerFactory createIoHandlerFactory(int maxEventCount) {
        if (!Epoll.isAvailable()) {
            return NioIoHandler.newFactory();
        }
        IoHandlerFactory epoll = EpollIoHandler.newFactory(maxEventCount, DefaultSelectStrategyFactory.INSTANCE);
        return executor -> new BatchingIoHandler(epoll.newHandler(executor));
    }

    public static Class<? extends ServerChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends Channel> getChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }
}
