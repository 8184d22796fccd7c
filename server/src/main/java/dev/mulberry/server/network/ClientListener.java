package dev.mulberry.server.network;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.server.loop.LoopGroup;
import dev.mulberry.server.loop.LoopThread;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts clients and assigns them to the gateway loops in turn. Thread-safe. */
public final class ClientListener {
    /** File descriptors that clients cannot take, because a node stops if it cannot open a data file. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 2048;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientListener.class);
    private static final int MAX_CONNECTION_COUNT = 50_000;

    private final LoopGroup loops;
    private final BooleanSupplier overloadCheck;
    private final int connectionLimit = getConnectionLimit();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicInteger assignedCount = new AtomicInteger();
    private final LongAdder refusedConnections;
    private final LongAdder failedHandshakes;

    public ClientListener(LoopGroup loops, Counters counters, BooleanSupplier overloadCheck) {
        this.overloadCheck = overloadCheck;
        this.loops = loops;
        refusedConnections = counters.getCounter("client_connections_refused");
        failedHandshakes = counters.getCounter("client_handshakes_failed");
    }

    /** Returns how many clients a node accepts under this process's limit of open files. */
    public static int getConnectionLimit() {
        long descriptorLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        return Math.clamp(descriptorLimit - RESERVED_DESCRIPTOR_COUNT, 256, MAX_CONNECTION_COUNT);
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** Returns the bound address. */
    public InetSocketAddress listen(HandshakeGroup handshakes, InetSocketAddress address, SslContext tls)
            throws IOException {
        return handshakes.listenWithQueue(
                address, tls, this::admitConnection, overloadCheck, refusedConnections::increment);
    }

    private Handshake admitConnection(Channel channel) {
        var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        if (connectionCount.incrementAndGet() > connectionLimit) {
            refusedConnections.increment();
            var _ = channel.close();
        }
        return new ClientHandshake();
    }

    private final class ClientHandshake extends Handshake {
        @Override
        void onTlsEstablished(Channel channel) {
            int loopNumber = Math.floorMod(
                    assignedCount.getAndIncrement(), loops.getLoopCounts().gatewayLoopCount());
            LoopThread thread = loops.getThread(Address.ofGateway(loops.getNodeId(), loopNumber));
            String remoteAddress = channel.remoteAddress() instanceof InetSocketAddress address
                    ? NetUtil.toSocketAddressString(address)
                    : "";
            handOver(channel, new GatewayConnection(thread, remoteAddress));
        }

        @Override
        void onFailure(Channel channel, Throwable cause) {
            failedHandshakes.increment();
            LOGGER.debug("TLS handshake with client {} failed", channel.remoteAddress(), cause);
        }
    }
}
