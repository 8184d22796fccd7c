package dev.mulberry.node.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.ReferenceSource;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.FixedLoopContext;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.shard.InMemoryLeader;
import dev.mulberry.raft.RaftCodecs;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftSettings;
import dev.mulberry.raft.SnapshotMetadata;
import dev.mulberry.storage.history.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A shard leader with the real engine, history and shipping, whose command log commits every entry after one step. */
final class FakeShard extends InMemoryLeader {
    final SiteLinkTable statusTable = new SiteLinkTable();

    private final ThreeSites sites;
    private final int site;
    private final EntryWriter entry = new EntryWriter();
    private final List<byte[]> commandLog = new ArrayList<>();
    private final Map<EventType, Integer> ownEventCounts = new EnumMap<>(EventType.class);
    private final List<Integer> fillCountsAfterImports = new ArrayList<>();
    private final RaftGroup raftGroup;
    private final BackgroundScheduler backgroundScheduler;
    private NodeContext node;
    private ShippingService service;
    private boolean isOriginLogVerified;
    private int fillCount;
    private long proposedBytes;
    private long deadlineNanos;
    private long clockOffsetNanos;
    private long stepIntervalNanos;
    private long nextStepNanos;
    private long nanosPerInput;
    private long maxStepNanos;

    /** Starts a site whose replicas have all restarted with {@code committedEntries} on their disks. */
    FakeShard(ThreeSites sites, int site, List<byte[]> committedEntries) {
        super(site, 0, sites.bufferScale);
        this.sites = sites;
        this.site = site;
        backgroundScheduler = new BackgroundScheduler(sites);
        raftGroup = new RaftGroup(
                NodeId.of(site, 1),
                RaftSettings.DEFAULTS,
                new RaftCodecs(),
                null,
                sites.random,
                SnapshotMetadata.EMPTY);
        startService(1);
        committedEntries.forEach(this::applyEntry);
        service.onLeadershipGained();
    }

    /** Moves the leadership to the next node, and loses the uncommitted entry. */
    void failOver() {
        service.onLeadershipLost();
        entry.reset();
        startService(NodeId.getNumber(node.getNodeId()) % 3 + 1);
        service.onLeadershipGained();
    }

    /** Shifts the wall time of later entries, as wrong NTP servers at this site would. */
    void setClockOffset(Duration offset) {
        clockOffsetNanos = offset.toNanos();
    }

    void deliverMessage(int source, int destination, byte[] message) {
        if (Address.getNodeId(destination) == node.getNodeId()) {
            service.onMessage(source, new UnsafeBuffer(message), 0, message.length);
            requestPoll();
        }
    }

    /** Makes the loop as slow as a saturated one, which runs once in {@code interval}. */
    void setStepInterval(Duration interval) {
        stepIntervalNanos = interval.toNanos();
    }

    /**
     * Makes each command and imported event occupy the loop for {@code cost}, and each row of the engine for a twelfth
     * of that.
     */
    void setInputCost(Duration cost) {
        nanosPerInput = cost.toNanos();
    }

    /** Delays the next step, as work of this length would. */
    void occupyLoop(long durationNanos) {
        nextStepNanos += durationNanos;
        maxStepNanos = Math.max(maxStepNanos, nextStepNanos - sites.getMonotonicNanos());
    }

    /**
     * Returns the longest time for which the loop has been occupied. A request waits for the rest of one step, and for
     * its own.
     */
    Duration getMaxStepDuration() {
        return Duration.ofNanos(maxStepNanos);
    }

    @Override
    public void onEntryWork(int inputCount, long rowCount) {
        occupyLoop(inputCount * nanosPerInput + rowCount * nanosPerInput / 12);
    }

    void runStep() {
        long nowNanos = sites.getMonotonicNanos();
        if (nowNanos < nextStepNanos) {
            return;
        }
        nextStepNanos = nowNanos + stepIntervalNanos;
        if (entry.hasCommands() || (isOriginLogVerified && engine.getNextDeadlineNanos() <= nowNanos)) {
            entry.writeHeader(sites.getWallNanos() + clockOffsetNanos, nowNanos, isOriginLogVerified);
            entry.setRulesVersion(sites.rulesVersion);
            byte[] bytes = new byte[entry.getLength()];
            entry.getBuffer().getBytes(0, bytes);
            entry.reset();
            applyEntry(bytes);
        }
        if (TimeUnit.NANOSECONDS.toMillis(nowNanos) % sites.backgroundIntervalMillis == 0) {
            executor.runPendingTasks();
        }
        backgroundScheduler.poll();
        for (int pollCount = 0; deadlineNanos <= nowNanos && (pollCount == 0 || stepIntervalNanos == 0); pollCount++) {
            assertThat(pollCount).as("polls without waiting").isLessThan(10_000);
            deadlineNanos = Loop.NO_DEADLINE;
            long nextNanos = service.poll(nowNanos);
            deadlineNanos = Math.min(deadlineNanos, nextNanos);
        }
    }

    List<byte[]> copyCommandLog() {
        return List.copyOf(commandLog);
    }

    int countOwnEvents(EventType type) {
        return ownEventCounts.getOrDefault(type, 0);
    }

    List<Integer> getFillCountsAfterImports() {
        return fillCountsAfterImports;
    }

    long getCounter(String name) {
        return node.getCounters().getCounter(name).sum();
    }

    SiteLinkStatus getStatus(int remoteSite) {
        return statusTable.getStatuses().stream()
                .filter(status -> status.site() == remoteSite)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        history.getLog(origin)
                .append(new HistoryEvent()
                        .setPosition(index, runningHash)
                        .setTimestamp(event.getTimestamp())
                        .setBytes(event.getBuffer(), event.getOffset(), event.getLength()));
        if (origin == site) {
            ownEventCounts.merge(event.getType(), 1, Integer::sum);
        }
        fillCount += event.getType() == EventType.FILL ? 1 : 0;
        service.onEvent(origin, index, runningHash, event);
    }

    @Override
    public void onImport(int origin, int sourceSite, ImportResult result) {
        fillCountsAfterImports.add(fillCount);
        service.onImport(origin, sourceSite, result);
    }

    @Override
    public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
        service.onCancelDeferred(accountId, requestId, instrumentId, targetRequestId);
    }

    @Override
    public void onControlCommandApplied() {
        requestPoll();
    }

    @Override
    public int getShardId() {
        return 0;
    }

    @Override
    public NodeContext getNodeContext() {
        return node;
    }

    @Override
    public BackgroundScheduler getBackgroundScheduler() {
        return backgroundScheduler;
    }

    @Override
    public LoopContext getLoopContext() {
        return new FixedLoopContext(
                Address.ofShard(node.getNodeId(), 0), sites, sites.network, executor, sites.random, sites.busyShare);
    }

    @Override
    public RaftGroup getRaftGroup() {
        return raftGroup;
    }

    @Override
    public void propose(DirectBuffer command, int offset, int length) {
        assertThat(length).isLessThanOrEqualTo(MAX_COMMAND_BYTES);
        entry.appendCommand(command, offset, length);
        proposedBytes += Integer.BYTES + length;
    }

    @Override
    public long getProposedBytes() {
        return proposedBytes;
    }

    @Override
    public void setOriginLogVerified(boolean verified) {
        isOriginLogVerified = verified;
    }

    @Override
    public long getUnappliedBytes() {
        return (long) entry.getLength() - EntryWriter.HEADER_BYTES;
    }

    @Override
    public boolean canStamp() {
        return true;
    }

    @Override
    public boolean send(int destination, DirectBuffer buffer, int offset, int length) {
        return sites.network.send(Address.ofShard(node.getNodeId(), 0), destination, buffer, offset, length);
    }

    @Override
    public void requestPoll() {
        deadlineNanos = 0;
    }

    private void applyEntry(byte[] bytes) {
        commandLog.add(bytes);
        engine.apply(new UnsafeBuffer(bytes), 0, bytes.length);
        deadlineNanos = Math.min(deadlineNanos, service.publishResults(sites.getMonotonicNanos()));
    }

    private void startService(int nodeNumber) {
        ClockGuard guard = new ClockGuard(sites);
        guard.publishReference(
                new TimeEstimate(sites.getMonotonicNanos(), sites.getWallNanos(), 0), ReferenceSource.ALL_SITES);
        node = new NodeContext(
                NodeId.of(site, nodeNumber),
                ThreeSites.TOPOLOGY,
                new NodeSettings(1, 1, 1 << 20, sites.bufferScale, Duration.ZERO, false, sites.heapBytes, false),
                guard,
                sites.referenceData);
        node.getSiteState().setSiteIncarnation(sites.incarnations[site]);
        node.getSiteState().raiseSiteRulesVersion(EntryWriter.MAX_RULES_VERSION);
        node.getSiteState().addRollbackCheckedShards(-1L >>> -ThreeSites.TOPOLOGY.getShardCount());
        if (node.getSiteState().getSiteIncarnation() > 0) {
            CommandWriter commands = new CommandWriter();
            int length = commands.writeControlVersion(sites.referenceData.getVersion());
            propose(commands.getBuffer(), 0, length);
        }
        service = new ShippingService(this, new ShippingCodecs(), statusTable);
        requestPoll();
    }
}
