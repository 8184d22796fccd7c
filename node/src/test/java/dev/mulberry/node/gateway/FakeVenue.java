package dev.mulberry.node.gateway;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.access.AccessLog;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.FixedLoopContext;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.storage.ManualExecutor;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Three sites of real gateway loops and {@link FakeLeader}s, on a virtual clock and a network that can be faulty. */
final class FakeVenue implements TimeSource, Transport {
    static final int BUFFER_SCALE = 64;
    static final int SHARD_COUNT = 2;
    static final int NO_SHARD = -1;
    static final int SITE_A = 0;
    static final int SITE_B = 1;
    static final int SITE_C = 2;
    static final String SECRET = "a-secret-that-is-long-enough";

    final AllocationMeter meter = new AllocationMeter();
    final SplittableRandom random;
    final int bufferScale;
    /** The probability with which a message is lost, with which it is duplicated, and with which it is delayed. */
    double faultProbability;

    /** Messages are delivered only at this interval, which delays each by up to as much. */
    int deliveryIntervalMillis = 1;

    boolean shipping = true;

    /** The shard whose leaders' messages are dropped. */
    int silentShardId = NO_SHARD;

    UnaryOperator<byte[]> gatewayInputFilter = UnaryOperator.identity();
    UnaryOperator<byte[]> leaderInputFilter = UnaryOperator.identity();

    private record Message(int source, int destination, DirectBuffer bytes) {}

    private final Map<String, MemoryFileSystem> accessDisksByNode = new HashMap<>();
    private final ManualExecutor gatewayExecutor = new ManualExecutor();
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private final Map<Integer, NodeContext> nodesById = new TreeMap<>();
    private final Map<Integer, GatewayLoop> gatewaysByNodeId = new TreeMap<>();
    private final List<FakeLeader> leaders = new ArrayList<>();
    private final Set<Integer> liveSites = new TreeSet<>(List.of(SITE_A, SITE_B, SITE_C));
    private long nowMillis = 1000;

    FakeVenue(long seed) {
        this(seed, NodeSettings.DEFAULT_HEAP_BYTES);
    }

    FakeVenue(long seed, long heapBytes) {
        this(seed, heapBytes, BUFFER_SCALE);
    }

    /** @param bufferScale divides the sizes of blocks, pages and queues */
    FakeVenue(long seed, long heapBytes, int bufferScale) {
        this.bufferScale = bufferScale;
        random = new SplittableRandom(seed);
        List<Integer> nodeIds =
                IntStream.range(0, 9).mapToObj(i -> NodeId.of(i / 3, i % 3 + 1)).toList();
        Topology topology = new Topology(3, SHARD_COUNT, 3, nodeIds);
        NodeSettings settings = new NodeSettings(1, 1, 1 << 20, bufferScale, Duration.ZERO, false, heapBytes, false);
        for (int nodeId : nodeIds) {
            NodeContext node = new NodeContext(nodeId, topology, settings, new ClockGuard(this), createReferenceData());
            LoopContext loop = new FixedLoopContext(Address.ofGateway(nodeId, 0), this, this, gatewayExecutor, random);
            nodesById.put(nodeId, node);
            gatewaysByNodeId.put(
                    nodeId,
                    new GatewayLoop(node, loop, new AccessLog(node, loop, getAccessDisk(NodeId.formatName(nodeId)))));
        }
        for (int i = 0; i < 3 * SHARD_COUNT; i++) {
            leaders.add(new FakeLeader(this, i / SHARD_COUNT, i % SHARD_COUNT));
        }
        runMillis(10);
    }

    static byte[] copyBytes(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }

    NodeContext getNode(int nodeId) {
        return nodesById.get(nodeId);
    }

    FakeLeader getLeader(int site, int shardId) {
        return leaders.get(site * SHARD_COUNT + shardId);
    }

    long getCounter(String nodeName, String counterName) {
        return getNode(NodeId.parseName(nodeName))
                .getCounters()
                .getCounter(counterName)
                .sum();
    }

    void changeAccount(String name, UnaryOperator<Account> change) {
        for (NodeContext node : nodesById.values()) {
            ReferenceData data = node.getReferenceData();
            node.setReferenceData(data.withAccounts(List.of(change.apply(data.findAccount(name))))
                    .withVersion(data.getVersion() + 1));
        }
    }

    /** Opens a connection that has not logged on. */
    FakeClient openConnection(String nodeName) {
        return new FakeClient(meter, gatewaysByNodeId.get(NodeId.parseName(nodeName)));
    }

    /** Opens a connection to a second gateway loop, which is never polled. */
    FakeClient openConnectionToNewLoop(String nodeName) {
        NodeContext node = getNode(NodeId.parseName(nodeName));
        LoopContext loop = createLoopContext(nodeName);
        return new FakeClient(meter, new GatewayLoop(node, loop, createAccessLog(node, loop)));
    }

    /** Returns the context of a node's second gateway loop. */
    LoopContext createLoopContext(String nodeName) {
        return new FixedLoopContext(
                Address.ofGateway(NodeId.parseName(nodeName), 1), this, this, gatewayExecutor, random);
    }

    /** Logs on and subscribes to reports from the present. */
    FakeClient connect(String nodeName, String account) {
        FakeClient client = openConnection(nodeName).logOn(account, SECRET).subscribe(0, false);
        runMillis(5);
        return client;
    }

    /** Stops a node's gateway without telling anyone. */
    void killGateway(String nodeName) {
        gatewaysByNodeId.remove(NodeId.parseName(nodeName));
    }

    void retireSite(int site) {
        liveSites.remove(site);
        CommandWriter commands = new CommandWriter();
        int length = commands.writeRetireSite(site, 0);
        liveSites.forEach(survivor -> getLeader(survivor, 0).propose(commands.getBuffer(), 0, length));
    }

    void runMillis(int durationMillis) {
        for (int step = 0; step < durationMillis; step++) {
            nowMillis++;
            gatewaysByNodeId.values().forEach(gateway -> meter.measureCall(gateway::poll));
            if (nowMillis % deliveryIntervalMillis == 0) {
                deliverMessages();
            }
            gatewayExecutor.runPendingTasks();
            leaders.forEach(FakeLeader::runStep);
            if (nowMillis % 100 == 0) {
                leaders.forEach(FakeLeader::announceLeadership);
            }
            if (shipping && nowMillis % 5 == 0) {
                IntStream.range(0, SHARD_COUNT).forEach(this::shipEvents);
            }
        }
    }

    /** Advances the clock while every process is paused. */
    void skipMillis(int durationMillis) {
        nowMillis += durationMillis;
    }

    /** Lets requests reach their leaders, without applying them. */
    void forwardRequests() {
        gatewaysByNodeId.values().forEach(gateway -> meter.measureCall(gateway::poll));
        deliverMessages();
    }

    @Override
    public long getWallNanos() {
        return 1_800_000_000_000_000_000L + getMonotonicNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
        meter.pauseCounting();
        byte[] bytes = copyBytes(buffer, offset, length);
        boolean toGateway = Address.getRole(destination) == LoopRole.GATEWAY;
        messages.add(new Message(
                source,
                destination,
                new UnsafeBuffer((toGateway ? gatewayInputFilter : leaderInputFilter).apply(bytes))));
        meter.resumeCounting();
        return true;
    }

    private void shipEvents(int shardId) {
        for (int sender : liveSites) {
            liveSites.stream()
                    .filter(receiver -> receiver != sender)
                    .forEach(receiver -> getLeader(sender, shardId).shipEvents(getLeader(receiver, shardId)));
        }
    }

    private void deliverMessages() {
        for (int remainingCount = messages.size(); remainingCount > 0; remainingCount--) {
            Message message = messages.remove();
            int fault = random.nextDouble() < 3 * faultProbability ? random.nextInt(1, 4) : 0;
            boolean deliverLater = (fault & 1) != 0;
            boolean deliverNow = (fault & 2) == 0;
            if (deliverLater) {
                messages.add(message);
            }
            if (deliverNow) {
                deliverMessage(message.source(), message.destination(), message.bytes());
            }
        }
    }

    private void deliverMessage(int source, int destination, DirectBuffer bytes) {
        int nodeId = Address.getNodeId(destination);
        if (Address.getRole(source) == LoopRole.SHARD && Address.getIndex(source) == silentShardId) {
            return;
        }
        if (Address.getRole(destination) == LoopRole.GATEWAY && gatewaysByNodeId.containsKey(nodeId)) {
            GatewayLoop gateway = gatewaysByNodeId.get(nodeId);
            meter.measureCall(() -> gateway.onMessage(source, destination, bytes, 0, bytes.capacity()));
        } else if (Address.getRole(destination) == LoopRole.SHARD) {
            FakeLeader leader = getLeader(Address.getSite(destination), Address.getIndex(destination));
            if (leader.getNodeContext().getNodeId() == nodeId) {
                meter.measureCall(() -> leader.getService().onMessage(source, bytes, 0, bytes.capacity()));
            }
        }
    }

    /** Instrument {@code i} is on shard {@code i % 2}. */
    private static ReferenceData createReferenceData() {
        SecretHash hash = SecretHash.hashSecret(SECRET);
        List<Account> accounts = new ArrayList<>();
        for (int number = 1; number <= 2; number++) {
            accounts.add(new Account(accounts.size() + 1, "dealer-" + number, AccountRole.DEALER, hash));
        }
        for (int number = 1; number <= 100; number++) {
            accounts.add(new Account(accounts.size() + 1, "trader-" + number, AccountRole.TRADER, hash));
        }
        return ReferenceData.createInitial(3, hash)
                .withAccounts(accounts)
                .withInstruments(IntStream.range(0, 4)
                        .mapToObj(id -> new Instrument(id, "BOND" + id, id % SHARD_COUNT))
                        .toList())
                .withVersion(1);
    }

    static AccessLog createAccessLog(NodeContext node, LoopContext loop) {
        return new AccessLog(node, loop, new MemoryFileSystem());
    }

    GatewayContext createGatewayContext(String nodeName) {
        NodeContext node = getNode(NodeId.parseName(nodeName));
        LoopContext loop = createLoopContext(nodeName);
        return new GatewayContext(node, loop, createAccessLog(node, loop));
    }

    MemoryFileSystem getAccessDisk(String nodeName) {
        return accessDisksByNode.computeIfAbsent(nodeName, _ -> new MemoryFileSystem());
    }
}
