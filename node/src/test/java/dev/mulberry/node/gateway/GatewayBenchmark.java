package dev.mulberry.node.gateway;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.replica.codec.LeaderAnnouncementEncoder;
import dev.mulberry.node.replica.codec.MessageHeaderEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.FixedLoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogonEncoder;
import dev.mulberry.protocol.OrderEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.SubscribeReportsEncoder;
import dev.mulberry.protocol.TimeInForce;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Prints the time that one gateway loop's logic takes per request, with its share of the peak's sessions and traffic.
 * There are no sockets, so each read and write evicts cache lines as the kernel and TLS would. See
 * journal/measurements/gateway-cost.md.
 */
public final class GatewayBenchmark implements TimeSource, Transport {
    private static final int SHARD_COUNT = 64;
    private static final int INSTRUMENT_COUNT = 60_000;
    private static final int DEALER_COUNT = 44;
    private static final int SESSION_COUNT = 1044;

    /** The gateway's traders have every ninth account id, as on one of nine nodes. */
    private static final int NODE_COUNT = 9;

    private static final long TICK_NANOS = 100_000;
    private static final int TICKS_PER_FEED_BATCH = 5;
    private static final int TICKS_PER_IMPORT = 80;
    private static final double ORDERS_PER_TICK = 1.67;
    private static final double AMENDS_PER_TICK = 0.67;
    private static final double DEALER_FILLS_PER_SITE_AND_TICK = 0.6;
    private static final int EVICTED_LINES_PER_SOCKET_CALL = Integer.getInteger("evictedLines", 150);

    private static final long[] EVICTION_MEMORY = new long[1 << 20];

    private final SplittableRandom random = new SplittableRandom(1);
    private final FrameWriter request = new FrameWriter();
    private final UnsafeBuffer input = new UnsafeBuffer(ByteBuffer.allocateDirect(1 << 20));
    private final UnsafeBuffer sentBatches = new UnsafeBuffer(new byte[4 << 20]);
    private final List<ScriptedLeader> leaders = new ArrayList<>();
    private final ClientConnectionListener[] sessions = new ClientConnectionListener[SESSION_COUNT];
    private final int nodeId = NodeId.of(0, 1);
    private final GatewayLoop gateway;

    private int sentLength;
    private long tickCount = 10_000;
    private long requestCount;
    private long writeCount;
    private long gatewayNanos;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of evictCacheLines.
    private long evictionSum;

    public GatewayBenchmark() {
        List<Integer> nodeIds = IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> NodeId.of(index / 3, index % 3 + 1))
                .toList();
        NodeSettings settings =
                new NodeSettings(1, 1, 1 << 20, 1, Duration.ZERO, false, NodeSettings.DEFAULT_HEAP_BYTES, false);
        NodeContext node = new NodeContext(
                nodeId,
                new Topology(3, SHARD_COUNT, 3, nodeIds),
                settings,
                new ClockGuard(this),
                createReferenceData());
        FixedLoopContext loop = new FixedLoopContext(Address.ofGateway(nodeId, 0), this, this, null, random.split(), 1);
        gateway = new GatewayLoop(node, loop, FakeVenue.createAccessLog(node, loop));
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            leaders.add(new ScriptedLeader(DEALER_COUNT, 75_000_000));
            int length = new LeaderAnnouncementEncoder()
                    .wrapAndApplyHeader(input, 0, new MessageHeaderEncoder())
                    .group(shardId)
                    .term(1)
                    .limit();
            gateway.onMessage(getLeaderAddress(shardId), Address.ofGateway(nodeId, 0), input, 0, length);
        }
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions[index] = gateway.acceptConnection(new CountingConnection());
            request.endFrame(request.beginFrame(new LogonEncoder())
                    .protocolVersion(Protocol.VERSION)
                    .heartbeatIntervalMillis(600_000)
                    .account("account-" + getAccountId(index))
                    .secret(FakeVenue.SECRET));
            SubscribeReportsEncoder subscription = request.beginFrame(new SubscribeReportsEncoder());
            subscription.cursorsCount(0);
            subscription.unconfirmedCount(0);
            request.endFrame(subscription);
            deliverRequest(index);
            // A connection's objects lie apart from the next one's, as they do after a handshake.
            evictionSum += new byte[16 << 10].clone().length;
            finishTick();
        }
    }

    public static void main(String[] arguments) {
        GatewayBenchmark benchmark = new GatewayBenchmark();
        for (int round = 0; round < 20; round++) {
            System.out.printf(
                    "%.0f ns per request, %.2f writes%n",
                    benchmark.measureNanosPerRequest(10_000), (double) benchmark.writeCount / benchmark.requestCount);
        }
    }

    public double measureNanosPerRequest(int roundTickCount) {
        long startRequestCount = requestCount;
        gatewayNanos = 0;
        for (int count = 0; count < roundTickCount; count++) {
            sendRequests();
            addFeedItems();
            finishTick();
        }
        return (double) gatewayNanos / (requestCount - startRequestCount);
    }

    @Override
    public long getWallNanos() {
        return 1_800_000_000_000_000_000L + getMonotonicNanos();
    }

    /** Costs as much as a node's clock. */
    @Override
    public long getMonotonicNanos() {
        return tickCount * TICK_NANOS + (System.nanoTime() == 0 ? 1 : 0);
    }

    @Override
    public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
        sentBatches.putInt(sentLength, Address.getIndex(destination));
        sentBatches.putInt(sentLength + Integer.BYTES, length);
        sentBatches.putBytes(sentLength + Long.BYTES, buffer, offset, length);
        sentLength += Long.BYTES + length;
        return true;
    }

    private void sendRequests() {
        for (int count = drawCount(ORDERS_PER_TICK); count > 0; count--) {
            request.endFrame(request.beginFrame(new OrderEncoder())
                    .requestId(++requestCount)
                    .instrumentId(drawInstrument())
                    .side(Side.BUY)
                    .timeInForce(TimeInForce.IOC)
                    .price(FakeClient.PRICE)
                    .quantity(10)
                    .clientOrderId("")
                    .clientAccount("")
                    .parties(""));
            deliverRequest(random.nextInt(DEALER_COUNT, SESSION_COUNT));
        }
        for (int count = drawCount(AMENDS_PER_TICK); count > 0; count--) {
            request.endFrame(request.beginFrame(new AmendEncoder())
                    .requestId(++requestCount)
                    .instrumentId(drawInstrument())
                    .targetRequestId(1)
                    .price(FakeClient.PRICE));
            deliverRequest(random.nextInt(DEALER_COUNT));
        }
    }

    private void addFeedItems() {
        for (int origin = 0; origin < 3; origin++) {
            for (int count = drawCount(DEALER_FILLS_PER_SITE_AND_TICK); count > 0; count--) {
                int traderId = getAccountId(random.nextInt(DEALER_COUNT, SESSION_COUNT)) + 1;
                leaders.get(drawInstrument() % SHARD_COUNT)
                        .addDealerFill(origin, 1 + random.nextInt(DEALER_COUNT), traderId);
            }
        }
        if (tickCount % TICKS_PER_IMPORT < SHARD_COUNT) {
            leaders.get((int) (tickCount % TICKS_PER_IMPORT)).advanceConfirmedPosition(getMonotonicNanos());
        }
    }

    private void finishTick() {
        for (int shardId = (int) (tickCount % TICKS_PER_FEED_BATCH);
                shardId < SHARD_COUNT;
                shardId += TICKS_PER_FEED_BATCH) {
            int source = getLeaderAddress(shardId);
            leaders.get(shardId).sendBatch((buffer, length) -> {
                input.putBytes(0, buffer, 0, length);
                long startNanos = System.nanoTime();
                gateway.onMessage(source, Address.ofGateway(nodeId, 0), input, 0, length);
                gatewayNanos += System.nanoTime() - startNanos;
            });
        }
        long startWriteCount = writeCount;
        long startNanos = System.nanoTime();
        gateway.poll();
        gatewayNanos += System.nanoTime() - startNanos;
        evictCacheLines(1 + writeCount - startWriteCount);
        for (int offset = 0; offset < sentLength; offset += Long.BYTES + sentBatches.getInt(offset + Integer.BYTES)) {
            int length = sentBatches.getInt(offset + Integer.BYTES);
            leaders.get(sentBatches.getInt(offset))
                    .onRequestBatch(
                            new UnsafeBuffer(sentBatches, offset + Long.BYTES, length), length, getMonotonicNanos());
        }
        sentLength = 0;
        tickCount++;
    }

    private void deliverRequest(int sessionIndex) {
        evictCacheLines(1);
        input.putBytes(0, request.getBuffer(), 0, request.getLength());
        ClientConnectionListener session = sessions[sessionIndex];
        long startNanos = System.nanoTime();
        session.onBytesReceived(input, 0, request.getLength());
        gatewayNanos += System.nanoTime() - startNanos;
        request.clear();
    }

    private void evictCacheLines(long socketCallCount) {
        for (long count = socketCallCount * EVICTED_LINES_PER_SOCKET_CALL; count > 0; count--) {
            evictionSum += EVICTION_MEMORY[random.nextInt() & (EVICTION_MEMORY.length - 1)];
        }
    }

    private int drawCount(double mean) {
        return (int) (mean + random.nextDouble());
    }

    /** Instrument 0 takes 30%, and the others follow Zipf's law. */
    private int drawInstrument() {
        return random.nextDouble() < 0.3 ? 0 : (int) Math.pow(INSTRUMENT_COUNT, random.nextDouble());
    }

    private static int getAccountId(int sessionIndex) {
        return sessionIndex < DEALER_COUNT ? sessionIndex + 1 : sessionIndex * NODE_COUNT;
    }

    private static int getLeaderAddress(int shardId) {
        return Address.ofShard(NodeId.of(0, shardId % 3 + 1), shardId);
    }

    private static ReferenceData createReferenceData() {
        SecretHash hash = SecretHash.hashSecret(FakeVenue.SECRET);
        return ReferenceData.createInitial(3, hash)
                .withAccounts(IntStream.rangeClosed(1, SESSION_COUNT * NODE_COUNT)
                        .mapToObj(id -> new Account(
                                id,
                                "account-" + id,
                                id <= DEALER_COUNT ? AccountRole.DEALER : AccountRole.TRADER,
                                hash))
                        .toList())
                .withInstruments(IntStream.range(0, INSTRUMENT_COUNT)
                        .mapToObj(id -> new Instrument(id, "BOND" + id, id % SHARD_COUNT))
                        .toList())
                .withVersion(1);
    }

    private final class CountingConnection implements ClientConnection {
        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            input.putBytes(0, buffer, offset, length);
            writeCount++;
        }

        @Override
        public long getUnsentBytes() {
            return 0;
        }

        @Override
        public void close() {
            throw new IllegalStateException("the gateway closed a session");
        }
    }
}
