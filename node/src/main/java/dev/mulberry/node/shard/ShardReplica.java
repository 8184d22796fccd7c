package dev.mulberry.node.shard;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ObjectPrefetcher;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.state.StateSnapshot;
import dev.mulberry.node.replica.CrossSiteTransfers;
import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.replica.ReplicatedStateMachine;
import dev.mulberry.node.retention.HistoryRetention;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.Reason;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * One shard on this node. Committed entries go to the engine; its events go to the history and then to the services.
 */
final class ShardReplica implements Shard, ReplicatedStateMachine, EngineListener {
    private static final long LEADER_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * Background work comes in entries of at least this size, or in empty ones. Others are not worth a reading of the
     * clock.
     */
    private static final int MIN_TIMED_ENTRY_BYTES = 2048;

    private final int shardId;
    private final NodeContext node;
    private final LoopContext loop;
    private final EngineSettings engineSettings;
    private final HistoryEvent historyEvent = new HistoryEvent();
    private final UpgradeCheckpoint upgradeCheckpoint = new UpgradeCheckpoint();
    private final Replica replica;
    private final BackgroundScheduler backgroundScheduler;
    private final ScanPacer scanPacer;
    private final EntryProposer proposer;
    private final ShardServices services;
    private ShardService[] engineListeners;
    private ShardEngine engine;
    private ObjectPrefetcher objectPrefetcher;

    /** The announced entries that are yet to be applied. Only a hint. */
    private int announcedEntryCount;

    private long confirmedIndex;
    private long lastEntryRowCount;
    private long nextLeaderPollNanos;

    ShardReplica(
            int shardId,
            NodeContext node,
            LoopContext loop,
            ReplicaHost host,
            Function<Shard, List<ShardService>> serviceFactory)
            throws IOException {
        this.shardId = shardId;
        this.node = node;
        this.loop = loop;
        this.engineSettings = node.getSettings()
                .createEngineSettings(node.getSite(), node.getTopology().getSiteCount());
        setEngine(new ShardEngine(engineSettings, this));
        this.replica = host.openReplica(shardId, this);
        this.backgroundScheduler = host.getBackgroundScheduler();
        this.scanPacer = new ScanPacer(this);
        this.proposer = new EntryProposer(replica, node, loop.getTimeSource(), scanPacer);
        this.services = new ShardServices(serviceFactory.apply(this));
        this.engineListeners = services.getListeners(/* leader= */ false);
    }

    void onServiceMessage(int schemaId, int source, DirectBuffer buffer, int offset, int length) {
        if (services.deliverMessage(schemaId, source, buffer, offset, length)) {
            replica.requestProposal();
        }
    }

    void onPeerDisconnected(int nodeId) {
        services.forEach(service -> service.onPeerDisconnected(nodeId));
        requestPoll();
    }

    @Override
    public boolean announceEntry(DirectBuffer entry, int offset, int length) {
        if (announcedEntryCount++ == 0) {
            prefetchObjects();
        }
        return engine.announceEntry(entry, offset, length);
    }

    @Override
    public void apply(DirectBuffer entry, int offset, int length) {
        if (announcedEntryCount == 0) {
            prefetchObjects();
        } else {
            announcedEntryCount--;
        }
        if (isLeader() && (length >= MIN_TIMED_ENTRY_BYTES || length <= EntryWriter.HEADER_BYTES)) {
            long startNanos = loop.getTimeSource().getMonotonicNanos();
            engine.apply(entry, offset, length);
            backgroundScheduler
                    .getEngineSpeed()
                    .recordEntry(lastEntryRowCount, loop.getTimeSource().getMonotonicNanos() - startNanos);
        } else {
            engine.apply(entry, offset, length);
        }
        upgradeCheckpoint.onEntryApplied(engine);
        if (isLeader()) {
            proposer.onEntryApplied(length);
        }
        if (engine.hasStagedSiteSnapshot()) {
            adoptSiteSnapshot();
        }
    }

    @Override
    public long proposeEntries(long nowNanos) {
        node.getEngineMemory().refreshTotals(nowNanos);
        if (nowNanos >= nextLeaderPollNanos) {
            nextLeaderPollNanos = Loop.computeNextTick(nowNanos, LEADER_POLL_INTERVAL_NANOS);
            services.requestPoll();
        }
        long deadlineNanos = services.pollDueServices(nowNanos);
        if (isLeader()) {
            proposer.proposeEntries(scanPacer.getEngineDeadlineNanos(), nowNanos);
        }
        return Math.min(deadlineNanos, getProposalDeadlineNanos(nowNanos));
    }

    @Override
    public long publishResults(long nowNanos) {
        return Math.min(services.publishResults(nowNanos), getProposalDeadlineNanos(nowNanos));
    }

    @Override
    public void onLeadershipChanged(boolean leader) {
        proposer.reset(engine);
        engineListeners = services.getListeners(leader);
        services.forEach(leader ? ShardService::onLeadershipGained : ShardService::onLeadershipLost);
        requestPoll();
    }

    @Override
    public boolean needsCheckpoint() {
        return upgradeCheckpoint.isDue();
    }

    @Override
    public Snapshot captureSnapshot() {
        upgradeCheckpoint.onSnapshot(engine);
        StateSnapshot snapshot = engine.captureSnapshot();
        return new Snapshot() {
            @Override
            public void writeTo(OutputStream output) throws IOException {
                snapshot.writeTo(output);
            }

            @Override
            public void discard() {
                snapshot.close();
            }
        };
    }

    @Override
    public LoadedState readSnapshot(InputStream input) throws IOException {
        ShardEngine restored = ShardEngine.readSnapshot(engineSettings, this, input);
        return new LoadedState(
                () -> replaceEngine(restored), restored.getShipping().getInheritedPositions());
    }

    @Override
    public void resetState() {
        replaceEngine(new ShardEngine(engineSettings, this));
    }

    @Override
    public List<IndexAndHash> getHistoryPositions() {
        return IntStream.range(0, engineSettings.siteCount())
                .mapToObj(origin -> new IndexAndHash(engine.getLastIndex(origin), engine.getRunningHash(origin)))
                .toList();
    }

    @Override
    public boolean mayInheritEvents() {
        return Shard.mayAdoptSnapshot(node, engine);
    }

    @Override
    public Consumer<ShardHistory> planArchiving() {
        return new HistoryRetention(engine, node.getSettings().historyRetention())::archiveEvents;
    }

    @Override
    public boolean isUnknownPrefixExpired(int origin, OriginLog log) {
        return new HistoryRetention(engine, node.getSettings().historyRetention()).coversUnknownPrefix(origin, log);
    }

    @Override
    public boolean isExpired(int origin, long lastIndex, long nextTimestamp) {
        return new HistoryRetention(engine, node.getSettings().historyRetention())
                .coversEvents(origin, lastIndex, nextTimestamp);
    }

    @Override
    public boolean isAwaitingRollbackCheck() {
        return (isLeader() && !proposer.isOriginLogVerified()) || isInInitialImport();
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        replica.appendEvent(
                origin, HistoryPacker.describeEvent(event, historyEvent).setPosition(index, runningHash));
        for (ShardService service : engineListeners) {
            service.onEvent(origin, index, runningHash, event);
        }
        // A listening service would cost every event a call, whether or not any dealer is protected.
        if (engine.getControls().getQuoteProtections().isActive() && isLeader()) {
            node.getProtectedDealers().recordEvent(event, engine, node.getClockGuard());
        }
    }

    @Override
    public void onDuplicate(int accountId, long requestId, int instrumentId, long firstEventIndex) {
        for (ShardService service : engineListeners) {
            service.onDuplicate(accountId, requestId, instrumentId, firstEventIndex);
        }
    }

    @Override
    public void onRefused(int accountId, long requestId, int instrumentId, Reason reason) {
        for (ShardService service : engineListeners) {
            service.onRefused(accountId, requestId, instrumentId, reason);
        }
    }

    @Override
    public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
        for (ShardService service : engineListeners) {
            service.onCancelDeferred(accountId, requestId, instrumentId, targetRequestId);
        }
    }

    @Override
    public void onRequestApplied() {
        for (ShardService service : engineListeners) {
            service.onRequestApplied();
        }
    }

    @Override
    public void onControlCommandApplied() {
        for (ShardService service : engineListeners) {
            service.onControlCommandApplied();
        }
        if (isLeader()) {
            services.requestPoll();
        }
    }

    @Override
    public void onEntryWork(int inputCount, long rowCount) {
        lastEntryRowCount = rowCount + (long) inputCount * BackgroundCredit.ROWS_PER_INPUT;
        for (ShardService service : engineListeners) {
            service.onEntryWork(inputCount, rowCount);
        }
    }

    @Override
    public void onAllowanceMessage(int site, int targetShardId, DirectBuffer command) {
        if (isLeader()) {
            services.forEach(service -> service.onAllowanceMessage(site, targetShardId, command));
        }
    }

    @Override
    public void onImport(int origin, int sourceSite, ImportResult result) {
        for (ShardService service : engineListeners) {
            service.onImport(origin, sourceSite, result);
        }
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
    public LoopContext getLoopContext() {
        return loop;
    }

    @Override
    public BackgroundScheduler getBackgroundScheduler() {
        return backgroundScheduler;
    }

    @Override
    public ShardEngine getEngine() {
        replica.acquireStateMachine();
        return engine;
    }

    @Override
    public ShardHistory getHistory() {
        return replica.getHistory();
    }

    @Override
    public CrossSiteTransfers getCrossSiteTransfers() {
        return replica.getCrossSiteTransfers();
    }

    @Override
    public RaftGroup getRaftGroup() {
        return replica.getRaftGroup();
    }

    @Override
    public boolean isLeader() {
        return replica.isLeader();
    }

    @Override
    public void propose(DirectBuffer command, int offset, int length) {
        checkProposal(length);
        proposer.addCommand(command, offset, length);
    }

    @Override
    public void proposeRequest(DirectBuffer command, int offset, int length) {
        checkProposal(length);
        proposer.addRequest(command, offset, length);
    }

    @Override
    public long getProposedBytes() {
        return proposer.getProposedBytes();
    }

    @Override
    public long getUnappliedBytes() {
        return proposer.getUnappliedBytes();
    }

    @Override
    public void setOriginLogVerified(boolean verified) {
        proposer.setOriginLogVerified(verified);
    }

    @Override
    public void setAwaitingControlState(boolean awaiting) {
        proposer.setAwaitingControlState(awaiting);
    }

    @Override
    public void setTradingEnd(long monotonicNanos) {
        proposer.setTradingEnd(monotonicNanos);
    }

    @Override
    public void setSilenceSource(int site, LongUnaryOperator source) {
        proposer.setSilenceSource(site, source);
    }

    @Override
    public long getConfirmedIndex() {
        int site = engine.getSettings().site();
        return Math.clamp(confirmedIndex, engine.getConfirmedIndex(site), engine.getLastIndex(site));
    }

    @Override
    public void raiseConfirmedIndex(long index) {
        if (index > confirmedIndex) {
            confirmedIndex = index;
            replica.requestPublication();
        }
    }

    @Override
    public boolean canStamp() {
        return proposer.canStamp();
    }

    @Override
    public boolean send(int destination, DirectBuffer buffer, int offset, int length) {
        return replica.send(destination, buffer, offset, length);
    }

    @Override
    public void requestPoll() {
        services.requestPoll();
        replica.requestPoll();
    }

    /** A follower's batches are long enough to keep the objects in the cache. */
    private void prefetchObjects() {
        if (isLeader()) {
            objectPrefetcher.loadObjects();
        }
    }

    private void checkProposal(int length) {
        if (!isLeader() || length > MAX_COMMAND_BYTES) {
            throw new IllegalStateException(
                    "shard " + shardId + " cannot propose: leader=" + isLeader() + " length=" + length);
        }
    }

    private void adoptSiteSnapshot() {
        engine.adoptSiteSnapshot(this).ifPresent(successor -> {
            replaceEngine(successor);
            replica.inheritEventsThrough(successor.getShipping().getInheritedPositions());
        });
    }

    private void replaceEngine(ShardEngine newEngine) {
        engine.releaseMemory();
        setEngine(newEngine);
    }

    private void setEngine(ShardEngine newEngine) {
        engine = newEngine;
        objectPrefetcher = new ObjectPrefetcher(newEngine);
        announcedEntryCount = 0;
        upgradeCheckpoint.onSnapshot(newEngine);
        node.getEngineMemory().setEngine(shardId, newEngine.getMemory());
    }

    private long getProposalDeadlineNanos(long nowNanos) {
        return isLeader()
                ? Math.min(proposer.getDeadlineNanos(scanPacer.getEngineDeadlineNanos(), nowNanos), nextLeaderPollNanos)
                : Loop.NO_DEADLINE;
    }
}
