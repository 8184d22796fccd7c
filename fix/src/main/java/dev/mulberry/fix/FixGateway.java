package dev.mulberry.fix;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.marketdata.SerialQueries;
import dev.mulberry.fix.message.FixFrameDecoder;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.order.InstrumentChecks;
import dev.mulberry.fix.store.Store;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A FIX 4.4 acceptor for one site. One event loop owns every session, and two more threads their sockets, TLS and
 * parsing. For more throughput, run several gateways and divide the accounts among them.
 *
 * <pre>
 * socket - FixConnection - SessionLayer - ApplicationRouter - OrderEntry - VenueBridge - venue
 *                                                           \ SecurityLists, BookFeeds -/
 * </pre>
 *
 * {@link GroupCommit} explains why a crash at any moment neither repeats an order nor loses a fill.
 */
public final class FixGateway implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FixGateway.class);
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;
    private static final int SOCKET_THREAD_COUNT = 2;
    private static final int HEAP_TO_BUDGET_RATIO = 4;

    /** Without heartbeats, only TCP notices a dead client, whose connection keeps its session from logging on again. */
    private static final int KEEP_ALIVE_SECONDS = 10;

    private final EventLoop eventLoop = new DefaultEventLoop(new DefaultThreadFactory("fix-loop"));
    private final EventLoopGroup socketLoop = new MultiThreadIoEventLoopGroup(
            SOCKET_THREAD_COUNT, new DefaultThreadFactory("fix-sockets"), NioIoHandler.newFactory());
    private final GatewayContext context;
    private final ChannelFuture listening;
    private final Instant certificateExpiry;

    private FixGateway(FixSettings settings, GatewayTls tls, Store store) throws IOException {
        GatewayContext shared = new GatewayContext(
                settings,
                MulberryClient.create(settings.authorityCertificateFile()),
                eventLoop,
                store,
                new GroupCommit(store, eventLoop),
                new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_TO_BUDGET_RATIO),
                new InstrumentChecks(),
                new SerialQueries(eventLoop),
                new GatewayStatistics(),
                new HashMap<>(),
                new HashMap<>());
        context = shared;
        certificateExpiry = tls.getCertificateExpiry();
        var _ = eventLoop.scheduleWithFixedDelay(() -> recordProgress(shared), 1, 1, TimeUnit.SECONDS);
        eventLoop.execute(InboundMessage::loadDictionary);
        socketLoop.forEach(thread -> thread.execute(InboundMessage::loadDictionary));
        // Not on the event loop, which a hung disk can block.
        var _ = socketLoop.scheduleWithFixedDelay(store::checkDiskTimeout, 1, 1, TimeUnit.SECONDS);
        listening = new ServerBootstrap()
                .group(socketLoop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                // A failed write must not discard the cancels that the socket still holds.
                .childOption(ChannelOption.AUTO_CLOSE, false)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEP_ALIVE_SECONDS)
                .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEP_ALIVE_SECONDS)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (!shared.memory().canAdmitConnection()) {
                            LOGGER.warn(
                                    "Refused {}: the heap allows at most {} connections",
                                    channel.remoteAddress(),
                                    shared.memory().getMaxConnectionCount());
                            var _ = channel.close();
                            return;
                        }
                        channel.pipeline()
                                .addLast(
                                        tls.createHandler(channel),
                                        new FixFrameDecoder(),
                                        new FixConnection(shared, channel));
                    }
                })
                .bind(settings.listenAddress())
                .awaitUninterruptibly();
    }

    /** Opens or creates the database, and starts to accept connections. */
    public static FixGateway start(FixSettings settings) throws IOException {
        GatewayTls tls = new GatewayTls(settings.certificateFile(), settings.keyFile());
        FixGateway gateway = new FixGateway(settings, tls, new Store(settings.dataDirectory()));
        if (!gateway.listening.isSuccess()) {
            gateway.close();
            Throwable cause = gateway.listening.cause();
            throw new IOException("cannot listen on " + settings.listenAddress() + ": " + cause.getMessage(), cause);
        }
        return gateway;
    }

    public InetSocketAddress getListenAddress() {
        return (InetSocketAddress) listening.channel().localAddress();
    }

    public GatewayStatistics getStatistics() {
        return context.statistics();
    }

    public Instant getCertificateExpiry() {
        return certificateExpiry;
    }

    private static void recordProgress(GatewayContext context) {
        context.commit()
                .runStep(() -> context.commit()
                        .deferOutput(() -> context.statistics()
                                .recordProgress(context.connections().size())));
    }

    GatewayContext getContext() {
        return context;
    }

    /** Blocks until the gateway fails, as on a disk error, and throws that failure. */
    public void awaitFailure() {
        context.commit().getTermination().join();
    }

    /** Stops as a crash would: it commits nothing more and sends no Logout. Recovery is the only start-up path. */
    @Override
    public void close() {
        context.commit().getTermination().cancel(false);
        context.client().close();
        for (EventLoopGroup loop : List.of(socketLoop, eventLoop)) {
            loop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .syncUninterruptibly();
        }
        context.store().close();
    }
}
