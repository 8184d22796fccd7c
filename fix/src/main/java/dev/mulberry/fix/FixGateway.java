package dev.mulberry.fix;

import dev.mulberry.client.MulberryClient;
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
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A FIX 4.4 acceptor for one site. One event loop owns every session, and a second thread their sockets and TLS. For more
 * throughput, run several gateways and divide the accounts among them.
 *
 * <pre>
 * socket - FixConnection - SessionLayer - RequestTranslator - VenueRequests - venue
 *                                       \ ReportTranslator - VenueBridge ---/
 * </pre>
 *
 * {@link GroupCommit} explains why a crash at any moment neither repeats an order nor loses a fill.
 */
public final class FixGateway implements AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoop eventLoop = new DefaultEventLoop(new DefaultThreadFactory("fix-loop"));
    private final EventLoopGroup socketLoop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("fix-sockets"), NioIoHandler.newFactory());
    private final GatewayContext context;
    private final ChannelFuture listening;

    private FixGateway(FixSettings settings, SslContext sslContext, Store store) throws IOException {
        GatewayContext shared = new GatewayContext(
                settings,
                MulberryClient.create(settings.authorityCertificateFile()),
                eventLoop,
                store,
                new GroupCommit(store, eventLoop),
                new HashMap<>(),
                new HashMap<>());
        context = shared;
        listening = new ServerBootstrap()
                .group(socketLoop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        sslContext.newHandler(channel.alloc()),
                                        new FixFrameDecoder(),
                                        new FixConnection(shared, channel));
                    }
                })
                .bind(settings.listenAddress())
                .awaitUninterruptibly();
    }

    /** Opens or creates the database, and starts to accept connections. */
    public static FixGateway start(FixSettings settings) throws IOException {
        SslContext sslContext = SslContextBuilder.forServer(
                        settings.certificateFile().toFile(), settings.keyFile().toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                .build();

        FixGateway gateway = new FixGateway(settings, sslContext, new Store(settings.dataDirectory()));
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
