package dev.mulberry.server.network;

import dev.mulberry.transport.HandshakeHandler;
import dev.mulberry.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The threads that accept, connect and run TLS handshakes. A handshake costs as much as hundreds of orders, and
 * thousands of clients reconnect together when a node fails, so none of it may run on a loop. They keep the priority of
 * the process, because a cancel may be waiting for the logon.
 */
public final class HandshakeGroup implements AutoCloseable {
    /** A new attempt replaces one whose SYN retransmissions have backed off, so a healed link is found quickly. */
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;

    /** Connections must wait in a {@link HandshakeQueue}, which knows their age, and not in the kernel's backlog. */
    private static final int MAX_ACCEPTS_PER_ITERATION = 256;

    private final EventLoopGroup threads;

    public HandshakeGroup(int threadCount) {
        ThreadFactory namedThreads = new DefaultThreadFactory("handshake", true);
        threads = new MultiThreadIoEventLoopGroup(threadCount, namedThreads, Sockets.createIoHandlerFactory());
    }

    /** Starts each handshake at once. Returns the bound address. */
    InetSocketAddress listen(InetSocketAddress address, SslContext tls, Function<Channel, Handshake> handshakeFactory)
            throws IOException {
        return bind(address, channel -> addHandlers(channel, tls, handshakeFactory.apply(channel)));
    }

    /**
     * Like {@link #listen}, but each handshake waits in a {@link HandshakeQueue}, which calls {@code timeoutListener}
     * if it drops one.
     */
    InetSocketAddress listenWithQueue(
            InetSocketAddress address,
            SslContext tls,
            Function<Channel, Handshake> handshakeFactory,
            BooleanSupplier overloadCheck,
            Runnable timeoutListener)
            throws IOException {
        Map<EventLoop, HandshakeQueue> queuesByLoop = new ConcurrentHashMap<>();
        return bind(address, channel -> {
            Handshake handshake = handshakeFactory.apply(channel);
            queuesByLoop
                    .computeIfAbsent(
                            channel.eventLoop(),
                            loop -> new HandshakeQueue(loop, System::nanoTime, overloadCheck, timeoutListener))
                    .addChannel(channel, () -> addHandlers(channel, tls, handshake));
        });
    }

    private InetSocketAddress bind(InetSocketAddress address, Consumer<Channel> channelListener) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
                .childHandler(createInitializer(channelListener))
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
                .handler(createInitializer(channel -> addHandlers(channel, tls, handshake)))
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
    private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> channelListener) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channelListener.accept(channel);
            }
        };
    }

    private static void addHandlers(Channel channel, SslContext tls, Handshake handshake) {
        SslHandler tlsHandler = new HandshakeHandler(tls.newEngine(channel.alloc()));
        // Handshake has its own timeout, and a peer that does not read must not delay a close.
        tlsHandler.setHandshakeTimeoutMillis(0);
        tlsHandler.setCloseNotifyFlushTimeoutMillis(100);
        channel.pipeline().addLast(tlsHandler, handshake);
    }
}
