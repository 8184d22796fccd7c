package dev.mulberry.node.gateway;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.event.Event;
import dev.mulberry.node.feed.FeedLoopState;
import dev.mulberry.node.feed.FeedService;
import dev.mulberry.node.replica.codec.LeaderAnnouncementEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.FixedLoopContext;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.InMemoryLeader;
import dev.mulberry.protocol.Reason;
import dev.mulberry.raft.RaftCodecs;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftSettings;
import dev.mulberry.raft.SnapshotMetadata;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.HistoryEvent;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A shard leader with the real engine, history and feed service, whose log commits each entry after one step. */
final class FakeLeader extends InMemoryLeader {
    boolean committing = true;
    boolean stamping = true;
    boolean shipping = true;
    int backgroundDelayMillis = 1;
    int maxCommandsPerStep = Integer.MAX_VALUE;

    private final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
    private final List<byte[]> ownEvents = new ArrayList<>();
    private final List<Long> runningHashes = new ArrayList<>(List.of(RunningHash.INITIAL));
    private final FakeVenue venue;
    private final int site;
    private final int shardId;

    private NodeContext node;
    private LoopContext loop;
    private RaftGroup raftGroup;
    private FeedService service;
    private BackgroundScheduler backgroundScheduler;
    private int term;

    FakeLeader(FakeVenue venue, int site, int shardId) {
        super(site, shardId, venue.bufferScale);
        this.venue = venue;
        this.site = site;
        this.shardId = shardId;

        electLeader();
    }

    /** Moves the leadership to the next node. Proposals and unsent feed items are lost. */
    void electLeader() {
        if (service != null) {
            service.onLeadershipLost();
        }
        proposals.clear();
        node = venue.getNode(NodeId.of(site, term++ % 3 + 1));
        loop = new FixedLoopContext(Address.ofShard(node.getNodeId(), 0), venue, venue, executor, venue.random);
        SnapshotMetadata metadata = new SnapshotMetadata(1, term, SnapshotMetadata.EMPTY.configuration());
        raftGroup =
                new RaftGroup(node.getNodeId(), RaftSettings.DEFAULTS, new RaftCodecs(), null, venue.random, metadata);
        backgroundScheduler = new BackgroundScheduler(venue);
        service = new FeedService(this, new FeedLoopState(backgroundScheduler));
        service.onLeadershipGained();
        proposeControlVersion();
        announceLeadership();
    }

    /** Stands for the control service, whose first proposal the book queries await. */
    private void proposeControlVersion() {
        CommandWriter commands = new CommandWriter();
        int length = commands.writeControlVersion(node.getReferenceData().getVersion());
        proposals.add(FakeVenue.copyBytes(commands.getBuffer(), 0, length));
    }

    void announceLeadership() {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[32]);
        int length = new LeaderAnnouncementEncoder()
                .wrapAndApplyHeader(buffer, 0, new dev.mulberry.node.replica.codec.MessageHeaderEncoder())
                .group(shardId)
                .term(term)
                .limit();
        node.getTopology()
                .getNodeIds(site)
                .forEach(
                        nodeId -> venue.meter.measureCall(() -> send(Address.ofGateway(nodeId, 0), buffer, 0, length)));
    }

    FeedService getService() {
        return service;
    }

    void commitProposals() {
        long nowNanos = venue.getMonotonicNanos();
        if (committing && (!proposals.isEmpty() || (stamping && engine.getNextDeadlineNanos() <= nowNanos))) {
            EntryWriter entry = new EntryWriter();
            for (int count = 0; count < maxCommandsPerStep && !proposals.isEmpty(); count++) {
                byte[] command = proposals.remove();
                entry.appendCommand(new UnsafeBuffer(command), 0, command.length);
            }
            entry.writeHeader(stamping ? venue.getWallNanos() : HybridTimestamp.UNSTAMPED, nowNanos, true);
            engine.apply(entry.getBuffer(), 0, entry.getLength());
            venue.meter.measureCall(() -> service.publishResults(nowNanos));
        }
    }

    void runStep() {
        commitProposals();
        if (TimeUnit.NANOSECONDS.toMillis(venue.getMonotonicNanos()) % backgroundDelayMillis == 0) {
            executor.runPendingTasks();
        }
        venue.meter.measureCall(backgroundScheduler::poll);
        venue.meter.measureCall(() -> service.poll(venue.getMonotonicNanos()));
    }

    void shipEvents(FakeLeader receiver) {
        int importedCount = (int) receiver.engine.getLastIndex(site);
        int endCount = Math.min(ownEvents.size(), importedCount + 500);
        if (shipping && endCount > importedCount && receiver.committing) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            ownEvents.subList(importedCount, endCount).forEach(bytes::writeBytes);
            CommandWriter commands = new CommandWriter();
            int length = commands.writeImport(
                    site,
                    site,
                    0,
                    importedCount + 1L,
                    runningHashes.get(importedCount),
                    runningHashes.get(endCount),
                    new UnsafeBuffer(bytes.toByteArray()),
                    0,
                    bytes.size());
            receiver.proposals.add(FakeVenue.copyBytes(commands.getBuffer(), 0, length));
        }
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        byte[] bytes = FakeVenue.copyBytes(event.getBuffer(), event.getOffset(), event.getLength());
        history.getLog(origin)
                .append(new HistoryEvent()
                        .setKeys(event.getAccountId(), event.getPostingAccountId(), event.getInstrumentId())
                        .setPosition(index, runningHash)
                        .setTimestamp(event.getTimestamp())
                        .setBytes(new UnsafeBuffer(bytes), 0, bytes.length));
        if (origin == site) {
            ownEvents.add(bytes);
            runningHashes.add(runningHash);
        }
        venue.meter.measureCall(() -> service.onEvent(origin, index, runningHash, event));
    }

    @Override
    public void onDuplicate(int accountId, long requestId, int instrumentId, long firstEventIndex) {
        service.onDuplicate(accountId, requestId, instrumentId, firstEventIndex);
    }

    @Override
    public void onRequestApplied() {
        venue.meter.measureCall(service::onRequestApplied);
    }

    @Override
    public void onRefused(int accountId, long requestId, int instrumentId, Reason reason) {
        service.onRefused(accountId, requestId, instrumentId, reason);
    }

    @Override
    public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
        service.onCancelDeferred(accountId, requestId, instrumentId, targetRequestId);
    }

    @Override
    public int getShardId() {
        return shardId;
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
        return loop;
    }

    @Override
    public RaftGroup getRaftGroup() {
        return raftGroup;
    }

    int getProposalCount() {
        return proposals.size();
    }

    @Override
    public void propose(DirectBuffer command, int offset, int length) {
        venue.meter.pauseCounting();
        proposals.add(FakeVenue.copyBytes(command, offset, length));
        venue.meter.resumeCounting();
    }

    @Override
    public long getProposedBytes() {
        return 0;
    }

    @Override
    public long getUnappliedBytes() {
        return 0;
    }

    @Override
    public void setOriginLogVerified(boolean verified) {}

    @Override
    public boolean canStamp() {
        return stamping;
    }

    @Override
    public boolean send(int destination, DirectBuffer buffer, int offset, int length) {
        return venue.send(Address.ofShard(node.getNodeId(), shardId), destination, buffer, offset, length);
    }

    @Override
    public void requestPoll() {}
}
