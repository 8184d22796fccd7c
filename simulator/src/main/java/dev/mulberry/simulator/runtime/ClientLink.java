package dev.mulberry.simulator.runtime;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.session.Connector;
import dev.mulberry.node.gateway.ClientAcceptor;
import dev.mulberry.node.gateway.ClientConnection;
import dev.mulberry.node.gateway.ClientConnectionListener;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** A client's TCP connection to a gateway loop: two ordered byte streams that split writes at random offsets. */
final class ClientLink implements Connector.Connection {
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final Connector.Listener client;
    private final BooleanSupplier isClientReading;
    private @Nullable GatewayEnd gatewayEnd;
    /** Both directions share one order, which is one of the orders that TCP allows. */
    private long lastArrivalNanos;

    private boolean isClosedAtClient;

    ClientLink(Scheduler scheduler, SimulatedNode node, Connector.Listener client, BooleanSupplier isClientReading) {
        this.scheduler = scheduler;
        this.node = node;
        this.client = client;
        this.isClientReading = isClientReading;
        transmit(this::connect);
    }

    @Override
    public void write(DirectBuffer buffer, int offset, int length) {
        GatewayEnd end = Objects.requireNonNull(gatewayEnd, "write before onConnected");
        transmitBytes(buffer, offset, length, end::receiveBytes);
    }

    @Override
    public void close() {
        isClosedAtClient = true;
        transmit(this::closeAtGateway);
    }

    void reset() {
        closeAtGateway();
        transmit(this::closeAtClient);
    }

    private void connect() {
        NodeProcess process = node.getProcess();
        if (process == null) {
            transmit(this::closeAtClient);
            return;
        }
        int loopIndex = scheduler
                .getRandom()
                .nextInt(process.getNode().getContext().getSettings().gatewayLoopCount());
        SimulatedLoop loop = process.getLoopContext(Address.ofGateway(node.getId(), loopIndex));
        loop.addInput(() -> {
            if (!isClosedAtClient) {
                process.getClientLinks().add(this);
                transmit(client::onConnected);
                gatewayEnd = new GatewayEnd(process, loop, process.getNode().getGatewayLoop(loopIndex));
            }
        });
    }

    private void closeAtGateway() {
        GatewayEnd end = gatewayEnd;
        if (end != null && end.process.getClientLinks().remove(this)) {
            end.loop.addInput(end.gateway::onClosed);
        }
    }

    private void closeAtClient() {
        if (!isClosedAtClient) {
            isClosedAtClient = true;
            client.onClosed(new MulberryException(Reason.UNAVAILABLE, "connection to " + node + " was closed"));
        }
    }

    private void transmitBytes(DirectBuffer buffer, int offset, int length, Consumer<DirectBuffer> receiver) {
        RandomGenerator random = scheduler.getRandom();
        for (int sentBytes = 0; sentBytes < length; ) {
            int remainingBytes = length - sentBytes;
            int pieceBytes = random.nextInt(8) == 0 ? 1 + random.nextInt(remainingBytes) : remainingBytes;
            DirectBuffer piece = Message.copyBytes(buffer, offset + sentBytes, pieceBytes);
            transmit(() -> receiver.accept(piece));
            sentBytes += pieceBytes;
        }
    }

    private void transmit(Runnable arrival) {
        long latencyNanos = scheduler.drawLatency(Network.SITE_LATENCY_NANOS);
        lastArrivalNanos = Math.max(lastArrivalNanos, scheduler.getNowNanos() + latencyNanos);
        scheduler.scheduleAt(lastArrivalNanos, arrival);
    }

    private final class GatewayEnd implements ClientConnection {
        private static final Duration READ_RETRY_INTERVAL = Duration.ofMillis(20);

        private final ExpandableArrayBuffer unsent = new ExpandableArrayBuffer();
        private final NodeProcess process;
        private final SimulatedLoop loop;
        private final ClientConnectionListener gateway;
        private int unsentBytes;

        GatewayEnd(NodeProcess process, SimulatedLoop loop, ClientAcceptor acceptor) {
            this.process = process;
            this.loop = loop;
            gateway = acceptor.acceptConnection(this);
        }

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            boolean isFlushScheduled = unsentBytes > 0;
            unsent.putBytes(unsentBytes, buffer, offset, length);
            unsentBytes += length;
            if (!isFlushScheduled) {
                flushUnsentBytes();
            }
        }

        @Override
        public long getUnsentBytes() {
            return unsentBytes;
        }

        @Override
        public void close() {
            reset();
        }

        void receiveBytes(DirectBuffer bytes) {
            if (isOpen()) {
                loop.addInput(() -> gateway.onBytesReceived(bytes, 0, bytes.capacity()));
            } else if (node.isRunning()) {
                transmit(ClientLink.this::closeAtClient);
            }
        }

        private boolean isOpen() {
            return !process.isTerminated() && process.getClientLinks().contains(ClientLink.this);
        }

        private void flushUnsentBytes() {
            if (!isOpen()) {
                unsentBytes = 0;
            } else if (isClientReading.getAsBoolean()) {
                transmitBytes(unsent, 0, unsentBytes, bytes -> client.onBytes(bytes, 0, bytes.capacity()));
                unsentBytes = 0;
            } else {
                scheduler.schedule(READ_RETRY_INTERVAL, this::flushUnsentBytes);
            }
        }
    }
}
