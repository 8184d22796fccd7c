package dev.mulberry.client;

import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One event loop and the sessions that it owns.
 *
 * <p>Every request moves its session's deadline. One periodic scan of all deadlines costs far less than scheduling and
 * cancelling a timer per request, and no timeout needs more precision.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The scan runs until the event loop ends.
final class SessionLoop {
    private static final long TICK_MILLIS = 10;

    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final SslContext sslContext;
    private final List<SessionDriver> drivers = new ArrayList<>();

    SessionLoop(EventLoop eventLoop, Bootstrap template, SslContext sslContext) {
        this.eventLoop = eventLoop;
        this.bootstrap = template.clone(eventLoop);
        this.sslContext = sslContext;
        eventLoop.scheduleWithFixedDelay(this::pollDueSessions, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    SessionDriver openSession(List<InetSocketAddress> addresses, SessionOptions options, SessionListener listener) {
        SessionDriver driver = new SessionDriver(this, addresses, options, listener);
        eventLoop.execute(() -> {
            drivers.add(driver);
            driver.pollCore();
        });
        return driver;
    }

    /** Returns a connector that runs {@code afterEvents} after each batch of events on any of its connections. */
    Connector createConnector(List<InetSocketAddress> addresses, Runnable afterEvents) {
        List<InetSocketAddress> nodeAddresses = List.copyOf(addresses);
        if (nodeAddresses.isEmpty()) {
            throw new IllegalArgumentException("siteAddresses is empty");
        }
        return new Connector() {
            @Override
            public int getNodeCount() {
                return nodeAddresses.size();
            }

            @Override
            public Connection openConnection(int nodeIndex, Listener listener) {
                TlsConnection connection =
                        new TlsConnection(nodeAddresses.get(nodeIndex), eventLoop, listener, afterEvents);
                connection.connect(bootstrap, sslContext);
                return connection;
            }
        };
    }

    void closeSessions() {
        eventLoop.submit(() -> drivers.forEach(SessionDriver::closeCore)).syncUninterruptibly();
    }

    private void pollDueSessions() {
        long nowNanos = System.nanoTime();
        drivers.removeIf(driver -> !driver.pollIfDue(nowNanos));
    }
}
