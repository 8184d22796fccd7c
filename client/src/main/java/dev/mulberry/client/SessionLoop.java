package dev.mulberry.client;

import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.SessionCodecs;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** One event loop and the sessions that it owns. */
@SuppressWarnings("FutureReturnValueIgnored") // The scan runs until the event loop ends.
final class SessionLoop {
    private static final long TICK_MILLIS = 10;

    private final SingleThreadIoEventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final SslContext sslContext;
    private final RevokedNodeKeys revokedKeys;
    private final CallQueue calls;
    private final SessionTimers timers = new SessionTimers();
    private final Map<InetSocketAddress, HandshakeLimiter> limitersByAddress = new HashMap<>();
    private final SessionCodecs codecs = new SessionCodecs();
    private final Map<List<InetSocketAddress>, Integer> lastHomeIndexes = new ConcurrentHashMap<>();
    private int closingConnectionCount;

    SessionLoop(EventLoop eventLoop, Bootstrap template, SslContext sslContext, RevokedNodeKeys revokedKeys) {
        this.eventLoop = (SingleThreadIoEventLoop) eventLoop;
        this.calls = new CallQueue(eventLoop);
        this.bootstrap = template.clone(eventLoop).resolver(BackgroundResolvers.SYSTEM);
        this.sslContext = sslContext;
        this.revokedKeys = revokedKeys;
        eventLoop.scheduleWithFixedDelay(timers::pollDueSessions, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    CallQueue getCalls() {
        return calls;
    }

    SessionTimers getTimers() {
        return timers;
    }

    SessionCodecs getCodecs() {
        return codecs;
    }

    SessionDriver openSession(
            List<InetSocketAddress> addresses,
            SessionOptions options,
            RequestTracker tracker,
            SessionListener applicationListener) {
        SessionDriver driver = new SessionDriver(this, addresses, options, tracker, applicationListener);
        eventLoop.execute(() -> timers.addSession(driver));
        return driver;
    }

    /** Returns a connector that polls {@code driver} after each batch of events on any of its connections. */
    Connector createConnector(List<InetSocketAddress> addresses, SessionDriver driver) {
        List<InetSocketAddress> nodeAddresses = List.copyOf(addresses);
        if (nodeAddresses.isEmpty()) {
            throw new IllegalArgumentException("siteAddresses is empty");
        }
        return new Connector() {
            @Override
            public int getNodeCount() {
                return nodeAddresses.size();
            }

            // Rotates from a random start. Independent draws give one gateway a tenth more of the busy sessions.
            @Override
            public int chooseHomeIndex(RandomGenerator random) {
                return lastHomeIndexes.merge(
                        nodeAddresses, random.nextInt(getNodeCount()), (last, unused) -> (last + 1) % getNodeCount());
            }

            @Override
            public Connection openConnection(int nodeIndex, Listener listener) {
                InetSocketAddress address = nodeAddresses.get(nodeIndex);
                TlsConnection connection = new TlsConnection(address, revokedKeys, eventLoop, listener, driver);
                connection.connect(
                        bootstrap,
                        sslContext,
                        limitersByAddress.computeIfAbsent(address, unused -> new HandshakeLimiter(eventLoop)));
                return connection;
            }

            @Override
            public Connector withAddresses(List<InetSocketAddress> otherAddresses) {
                return createConnector(otherAddresses, driver);
            }
        };
    }

    /** See {@link Session#startPolling(Duration, BooleanSupplier)}. */
    void startPolling(Duration interval, BooleanSupplier poller) {
        if (interval.isNegative() || interval.compareTo(Duration.ofMillis(TICK_MILLIS)) > 0) {
            throw new IllegalArgumentException("interval must be between 0 and " + TICK_MILLIS + " ms: " + interval);
        }
        eventLoop.execute(new PollingTask(eventLoop, interval.toNanos(), poller));
    }

    /** Counts the connections that wait for their node to read a logout. */
    void addClosingConnections(int delta) {
        closingConnectionCount += delta;
    }

    /**
     * Runs the calls already queued, and then closes the sessions. The future completes once their last requests have
     * been read, or have timed out.
     */
    CompletableFuture<Void> closeSessions() {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        eventLoop.execute(() -> closeSessions(completion));
        return completion;
    }

    private void closeSessions(CompletableFuture<Void> completion) {
        try {
            calls.drainCalls();
            List<SessionDriver> drivers = timers.listSessions();
            for (SessionDriver driver : drivers) {
                driver.getCore().logOut();
                driver.pollCore();
            }
            if (closingConnectionCount == 0
                    && drivers.stream().allMatch(driver -> driver.getCore().isFinished())) {
                completion.complete(null);
            } else {
                var unused = eventLoop.schedule(() -> closeSessions(completion), TICK_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (RuntimeException e) {
            completion.completeExceptionally(e);
        }
    }
}
