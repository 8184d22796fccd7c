package dev.mulberry.simulator.runtime;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.node.Node;
import dev.mulberry.node.NodeConfig;
import dev.mulberry.node.NodeRuntime;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.SiteAddresses;
import dev.mulberry.storage.BackgroundExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One run of a node, from its start to its death. It takes the place of the server's threads and sockets. */
final class NodeProcess implements NodeRuntime {
    private static final long ARCHIVE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long NTP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NTP_UNCERTAINTY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Map<LoopRole, List<SimulatedLoop>> loopsByRole = new EnumMap<>(LoopRole.class);
    private final List<Runnable> deferredActions = new ArrayList<>();
    private final Set<ClientLink> clientLinks = new LinkedHashSet<>();

    /** The peers whose latest connection came from a replaced host, which therefore gets the messages to that name. */
    private final Map<Integer, NodeProcess> replacedHostsByNodeId = new HashMap<>();

    private final SimulatedNode host;
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final NtpSamples ntpSamples;
    private final Node node;
    private boolean isPaused;
    private boolean isTerminated;
    private boolean isHostReplaced;

    NodeProcess(SimulatedNode host, Cluster cluster, NodeConfig config) throws IOException {
        this.host = host;
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        ntpSamples = new NtpSamples(cluster.getSettings().hasNtp() ? 1 : 0);
        createLoops(LoopRole.SHARD, config.settings().shardLoopCount());
        createLoops(LoopRole.GATEWAY, config.settings().gatewayLoopCount());
        createLoops(LoopRole.CONTROL, 1);
        node = new Node(config, host.getDisk(), host.getContinuityRecord(), this);
        node.getContext()
                .setOtherSiteAddresses(() -> SiteAddresses.formatSites(IntStream.range(
                                0, config.topology().getSiteCount())
                        .filter(site -> site != host.getSite())
                        .mapToObj(site -> List.of(InetSocketAddress.createUnresolved(NodeId.formatSiteName(site), 1)))
                        .toList()));
        node.getWriteAheadLog()
                .setWriterWakeup(new SimulatedLogWriter(this, node.getWriteAheadLog(), host.getProvenance())::wake);
        loopsByRole.values().forEach(loops -> loops.forEach(SimulatedLoop::wake));
        if (cluster.getSettings().hasNtp()) {
            sampleNtpServer();
        }
    }

    @Override
    public SimulatedLoop getLoopContext(int address) {
        List<SimulatedLoop> loops = getLoops(Address.getRole(address));
        return loops.get(Address.getIndex(address) % loops.size());
    }

    @Override
    public NtpSamples getNtpSamples() {
        return ntpSamples;
    }

    @Override
    public List<ShardService> createShardObservers(Shard shard) {
        host.registerShard(shard);
        List<ShardService> observers = new ArrayList<>(cluster.createObservers(shard));
        observers.add(new EventCostObserver(host, getLoopContext(Address.ofShard(host.getId(), shard.getShardId()))));
        return observers;
    }

    boolean areApplyThreadsStarved() {
        return host.areApplyThreadsStarved();
    }

    double getBusyShare() {
        return host.getBusyShare();
    }

    Node getNode() {
        return node;
    }

    int getNodeId() {
        return host.getId();
    }

    boolean isTerminated() {
        return isTerminated;
    }

    Set<ClientLink> getClientLinks() {
        return clientLinks;
    }

    boolean isHostReplaced() {
        return isHostReplaced;
    }

    void markHostReplaced() {
        isHostReplaced = true;
    }

    @Nullable
    NodeProcess findConnectedReplacedHost(int nodeId) {
        NodeProcess process = replacedHostsByNodeId.get(nodeId);
        return process == null || process.isTerminated ? null : process;
    }

    Message createMessage(int source, int destination, DirectBuffer bytes) {
        return new Message(
                source, destination, node.getAdmission().createIdentity(Address.getNodeId(destination)), this, bytes);
    }

    boolean send(Message message) {
        if (message.getDestinationNodeId() != getNodeId()) {
            return cluster.getNetwork().send(message);
        }
        deliver(message);
        return true;
    }

    void deliverFromPeer(Message message) {
        if (isTerminated) {
            return;
        }
        try {
            if (admitMessage(message) && message.bytes().capacity() > 0) {
                deliver(message);
            }
        } catch (IOException e) {
            stopOnDiskError(e);
        }
        if (node.getAdmission().getFence().isLocalProcessSuperseded()) {
            scheduleAt(scheduler.getNowNanos(), this::exitAsSuperseded);
        }
    }

    /** An empty message stands for the hello with which a server answers a peer that it refuses. */
    private boolean admitMessage(Message message) throws IOException {
        NodeProcess sender = Objects.requireNonNull(message.sender());
        int senderId = message.getSourceNodeId();
        if (node.getAdmission().admitPeer(senderId, message.identity())) {
            replacedHostsByNodeId.compute(senderId, (_, _) -> sender.isHostReplaced ? sender : null);
            return true;
        }
        SiteIdentity identity = node.getIdentityGuard().getIdentity();
        boolean isFenced = NodeId.getSite(senderId) == host.getSite()
                && identity.isComplete()
                && identity.equals(message.senderIdentity());
        if (isFenced && sender.isTerminated && !sender.isHostReplaced) {
            // A server may have queued the message before the sender's successor connected, so Raft must tolerate it.
            return !node.getAdmission().getFence().isLocalProcessSuperseded();
        }
        if (isFenced && message.bytes().capacity() > 0) {
            Message hello = createMessage(
                    /* source= */ message.destination(), /* destination= */ message.source(), new UnsafeBuffer());
            cluster.getNetwork().sendAnswer(hello, sender);
        }
        return false;
    }

    /** The service manager restarts the process, unless it is refused for running on a replaced host. */
    private void exitAsSuperseded() {
        cluster.getRecorder()
                .recordOccurrence(isHostReplaced ? "process.superseded" : "process.superseded_on_current_host", host);
        if (isHostReplaced) {
            terminate();
        } else {
            host.kill();
            host.start();
        }
    }

    private void stopOnDiskError(IOException error) {
        if (isHostReplaced) {
            terminate();
        } else {
            host.stopOnDiskError(error);
        }
    }

    private void deliver(Message message) {
        int destination = message.destination();
        List<SimulatedLoop> receivers = Address.getIndex(destination) == Address.ALL
                ? getLoops(Address.getRole(destination))
                : List.of(getLoopContext(destination));
        DirectBuffer bytes = message.bytes();
        for (SimulatedLoop receiver : receivers) {
            receiver.addInput(
                    () -> receiver.getLoop().onMessage(message.source(), destination, bytes, 0, bytes.capacity()));
        }
    }

    void reportDisconnection(int peerId) {
        for (List<SimulatedLoop> loops : loopsByRole.values()) {
            loops.forEach(loop -> loop.addInput(() -> loop.getLoop().onPeerDisconnected(peerId)));
        }
    }

    /** Runs node code at {@code timeNanos}, or after the pause, or never if the process has died. */
    void scheduleAt(long timeNanos, Runnable action) {
        scheduler.scheduleAt(timeNanos, () -> runAction(action));
    }

    /** Runs {@code access} after the disk's latency. If it fails, the process exits, as the server does. */
    void scheduleDiskAccess(BackgroundExecutor.Action access) {
        scheduleAt(scheduler.getNowNanos() + scheduler.drawLatency(host.getDiskLatencyNanos()), () -> {
            if (!isHostReplaced && host.isDiskHung()) {
                deferredActions.add(() -> scheduleDiskAccess(access));
                return;
            }
            try {
                access.run();
            } catch (IOException e) {
                stopOnDiskError(e);
            }
        });
    }

    /** Like {@link #scheduleDiskAccess}, but also waits while the archive volume hangs. */
    void scheduleArchiveAccess(BackgroundExecutor.Action access) {
        if (host.isArchiveHung()) {
            scheduleAt(scheduler.getNowNanos() + ARCHIVE_RETRY_NANOS, () -> scheduleArchiveAccess(access));
        } else {
            scheduleDiskAccess(access);
        }
    }

    void setPaused(boolean paused) {
        isPaused = paused;
        retryDeferredActions();
    }

    void retryDeferredActions() {
        deferredActions.forEach(action -> scheduleAt(scheduler.getNowNanos(), action));
        deferredActions.clear();
    }

    void terminate() {
        isTerminated = true;
    }

    private void runAction(Runnable action) {
        if (isPaused) {
            deferredActions.add(action);
        } else if (!isTerminated) {
            try {
                action.run();
            } catch (RuntimeException e) {
                throw new Violation("node " + host + " crashed: " + e, e);
            }
        }
    }

    private void createLoops(LoopRole role, int count) {
        loopsByRole.put(
                role,
                IntStream.range(0, count)
                        .mapToObj(index -> new SimulatedLoop(
                                this, scheduler, host.getClock(), Address.of(host.getId(), role, index)))
                        .toList());
    }

    List<SimulatedLoop> getLoops(LoopRole role) {
        return Objects.requireNonNull(loopsByRole.get(role));
    }

    private void sampleNtpServer() {
        ntpSamples.recordSample(
                0,
                new TimeEstimate(
                        host.getClock().getMonotonicNanos(),
                        host.getClock().getNtpServerNanos(),
                        NTP_UNCERTAINTY_NANOS));
        scheduleAt(scheduler.getNowNanos() + NTP_INTERVAL_NANOS, this::sampleNtpServer);
    }
}
