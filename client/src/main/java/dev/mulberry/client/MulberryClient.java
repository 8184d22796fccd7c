package dev.mulberry.client;

import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.transport.HandshakeHandler;
import dev.mulberry.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads, TLS trust and instrument directory that all sessions with one venue share. One per process is enough for
 * thousands of sessions. Thread-safe.
 *
 * <pre>{@code
 * try (MulberryClient client = MulberryClient.create(Path.of("ca.pem"))) {
 *     Session session = client.connect(siteAddresses, SessionOptions.of("trader-1", secret)).join();
 *     Instrument bond = session.findInstrument("US91282CJK80").join();
 *     Order order = Order.buy(session.nextRequestId(), bond, Prices.parse("99.5"), 100);
 *     long filledQuantity = session.submit(order).getOutcome().join().getFilledQuantity();
 * }
 * }</pre>
 */
public final class MulberryClient implements AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;
    private static final Duration ROUTE_PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final EventLoopGroup eventLoopGroup;
    private final List<SessionLoop> loops = new ArrayList<>();
    private final AtomicInteger sessionCount = new AtomicInteger();
    private final InstrumentDirectory directory = new InstrumentDirectory();

    private MulberryClient(SslContext sslContext, RevokedNodeKeys revokedKeys, int threadCount) {

        eventLoopGroup = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("mulberry-client", /* daemon= */ true),
                Sockets.createIoHandlerFactory());
        Bootstrap bootstrap = new Bootstrap().channel(Sockets.getChannelType()).option(ChannelOption.TCP_NODELAY, true);
        for (int index = 0; index < threadCount; index++) {
            loops.add(new SessionLoop(eventLoopGroup.next(), bootstrap, sslContext, revokedKeys));
        }
    }

    /** Creates a client with one event loop thread. */
    public static MulberryClient create(Path authorityCertificateFile) throws IOException {
        return create(authorityCertificateFile, 1);
    }

    /**
     * Creates a client that accepts only nodes whose certificate was issued by the authority in the PEM file and names
     * the host that was dialled. If the file {@code revoked-keys} is in the same directory, each connection reads it
     * and refuses the keys that it lists. The client also refuses each key that any of its nodes has reported as
     * revoked.
     */
    public static MulberryClient create(Path authorityCertificateFile, int threadCount) throws IOException {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threadCount must be positive: " + threadCount);
        }
        try (InputStream certificates = Files.newInputStream(authorityCertificateFile)) {
            SslContext sslContext = HandshakeHandler.buildContext(
                    SslContextBuilder.forClient().trustManager(certificates).endpointIdentificationAlgorithm("HTTPS"));
            return new MulberryClient(sslContext, new RevokedNodeKeys(authorityCertificateFile), threadCount);
        }
    }

    /** Opens a session whose answers are read only through futures. */
    public CompletableFuture<Session> connect(List<InetSocketAddress> siteAddresses, SessionOptions options) {
        return connect(siteAddresses, options, SessionListener.NONE);
    }

    /**
     * Opens a session through any of {@code siteAddresses}, which must all be nodes of one site. Sessions are assigned
     * to threads in rotation.
     *
     * @return a future that completes once the session has logged on and its report streams have started, or fails with
     *     a {@code MulberryException}. It waits for the streams for 2 s at most; see {@link Session#getStreamStart}.
     *     Cancelling it, or {@code orTimeout}, closes the session. A {@code get} that times out does not
     */
    public CompletableFuture<Session> connect(
            List<InetSocketAddress> siteAddresses, SessionOptions options, SessionListener listener) {
        SessionLoop loop = loops.get(Math.floorMod(sessionCount.getAndIncrement(), loops.size()));
        RequestTracker tracker = new RequestTracker(listener);
        SessionDriver driver = loop.openSession(siteAddresses, options, tracker, listener);
        CompletableFuture<Session> session = driver.getCore()
                .getStreamStart()
                .getCompletionOrTimeout()
                .thenApply(unused -> new Session(driver, tracker, directory).recordStartClockId());
        var unused = session.exceptionally(failure -> {
            // The application may have ended the future, and then has no way to close the session.
            driver.closeSession();
            return null;
        });
        return session;
    }

    /**
     * Asks every node for the shards that it leads, for {@link SessionOptions#withLeaderRoute}. The routes cover each
     * shard once. A node that does not answer counts as leading none, and a session moves on if its route's node is
     * down.
     */
    public CompletableFuture<List<LeaderRoute>> findLeaderRoutes(
            List<InetSocketAddress> siteAddresses, SessionOptions options) {
        List<CompletableFuture<Long>> masks = siteAddresses.stream()
                .map(address -> connect(
                                List.of(address),
                                options.withDefaults()
                                        .withConnectTimeout(ROUTE_PROBE_TIMEOUT)
                                        .withRequestTimeout(ROUTE_PROBE_TIMEOUT))
                        .thenCompose(session -> readLedShards(session).whenComplete((mask, failure) -> session.close()))
                        .exceptionally(failure -> 0L))
                .toList();
        return CompletableFuture.allOf(masks.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> LeaderRoute.partitionShards(
                        masks.stream().map(CompletableFuture::join).toList()));
    }

    private static CompletableFuture<Long> readLedShards(Session session) {
        return session.getShardLeaders()
                .thenApply(leaders -> leaders.entrySet().stream()
                        .filter(leader ->
                                leader.getValue() == session.getLogon().nodeId())
                        .mapToLong(leader -> 1L << leader.getKey())
                        .sum());
    }

    public InstrumentDirectory getInstrumentDirectory() {
        return directory;
    }

    /**
     * Closes every session, gives the nodes up to 5 s to read their last requests, and waits for the threads to end.
     * Must not be called from a listener.
     */
    @Override
    public void close() {
        if (!eventLoopGroup.isShuttingDown()) {
            loops.stream().map(SessionLoop::closeSessions).toList().forEach(CompletableFuture::join);
            eventLoopGroup
                    .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .syncUninterruptibly();
        }
    }
}
