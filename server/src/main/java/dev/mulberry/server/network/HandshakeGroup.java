package dev.mulberry.server.network;

import dev.mulberry.transport.HandshakeHandler;
import dev.mulberry.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The threads that accept, connect and run TLS handshakes. A handshake costs as much as hundreds of orders, and
 * thousands of clients reconnect together when a node fails, so none of it may run on a loop. They keep the
 * priority of the process, because a cancel may be waiting for the logon.
 */
public final class HandshakeGroup implements AutoCloseable {
    /** A new attempt replaces one whose SYN retransmissions have backed off, so a healed link is found quickly. */
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;

    private final EventLoopGroup threads;

    public HandshakeGroup(int threadCount) {
        ThreadFactory namedThreads = new DefaultThreadFactory("handshake", true);
        threads = new MultiThreadIoEventLoopGroup(threadCount, namedThreads, Sockets.createIoHandlerFactory());
    }

    /** Returns the bound address. */
    InetSocketAddress listen(InetSocketAddress address, SslContext tls, Function<Channel, Handshake> handshakeFactory)
            throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(tls, handshakeFactory))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("cannot listen on " + address + ": " + bound.cause(), bound.cause());
        }
        return (InetSocketAddress) bound.channel().localAddress();
    }

    /** Starts a thread from a handshake thread, because one that a pinned loop started would inherit the loop's CPU. */
    synchronized void startBlockingTask(Runnable task) {
        if (!threads.isShuttingDown()) {
            threads.execute(() -> Thread.startVirtualThread(task));
        }
    }

    synchronized void connect(InetSocketAddress address, SslContext tls, Handshake handshake) {
        if (threads.isShuttingDown()) {
            return;
        }
        ChannelFuture connected = new Bootstrap()
                .group(threads)
                .channel(Sockets.getChannelType())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(tls, _ -> handshake))
                .connect(address);
        var _ = connected.addListener(_ -> {
            if (!connected.isSuccess()) {
                handshake.failHandshake(connected.channel(), connected.cause());
            }
        });
    }

    @Override
    public synchronized void close() {
        var _ = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /**
     * Socket buffer sizes are left unset: Linux grows them up to {@code tcp_wmem} and {@code tcp_rmem}, while a size
     * set here would be capped at {@code wmem_max}, by default a twentieth of that.
     */
    private static ChannelInitializer<Channel> createInitializer(
            SslContext tls, Function<Channel, Handshake> handshakeFactory) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                SslHandler tlsHandler = new HandshakeHandler(tls.newEngine(channel.alloc()));
                // Handshake has its own timeout, and a peer that does not read must not delay a close.
                tlsHandler.setHandshakeTimeoutMillis(0);
                tlsHandler.setCloseNotifyFlushTimeoutMillis(100);
                channel.pipeline().addLast(tlsHandler, handshakeFactory.apply(channel));
            }
        };
    }
}
