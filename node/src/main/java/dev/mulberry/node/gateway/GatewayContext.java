package dev.mulberry.node.gateway;

import dev.mulberry.node.access.AccessLog;
import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.FairScheduler;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Pacer;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.FrameWriterPool;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestRejectedEncoder;
import dev.mulberry.storage.BackgroundExecutor;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** What the parts of one gateway loop share. */
final class GatewayContext {
    /** What a poll of a short iteration spends on waiting input and book updates: about {@link #MIN_SLICE_NANOS}. */
    static final int ROWS_PER_POLL = 4096;

    /** What all input may spend between two polls before that of busy accounts waits: about 4,000 requests. */
    static final int ROWS_AT_ONCE = 16_384;

    private static final long MIN_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The owner of the background jobs that serve no single account. */
    static final int LOOP_OWNER_ID = ReportWriter.ALL_ACCOUNTS - 1;

    private final WriteScheduler writeScheduler;
    private final SubscriberTable subscribers = new SubscriberTable();
    private final Map<Reason, LongAdder> rejectionCounters = new EnumMap<>(Reason.class);
    private final RequestRejectedEncoder rejectedEncoder = new RequestRejectedEncoder();
    private final FrameWriterPool writerPool = new FrameWriterPool();
    private final Map<ClientResource, MemoryLimit> memoryLimits = new EnumMap<>(ClientResource.class);
    private final Int2ObjectHashMap<AccountUsage> usagesByAccountId = new Int2ObjectHashMap<>();
    private final FairScheduler scheduler = new FairScheduler();
    private final List<SessionInput> stalledInputs = new ArrayList<>();
    private final ElectionGate electionGate = new ElectionGate();
    private final FeedCodecs codecs = new FeedCodecs();
    private final BackgroundScheduler backgroundScheduler;
    private final CommandPool commandPool;
    private final Set<Session> subscribedSessions = new LinkedHashSet<>();
    private static final int BATCHES_PER_ROUND_TRIP = 8;

    private final Pacer pacer;
    private final NodeContext node;
    private final LoopContext loop;
    private final LeaderRouter router;
    private final FillTimer fillTimer;
    private final AccessRecorder accessRecorder;

    @SuppressWarnings("UnusedVariable") // See keepLoadedValue.
    private long prefetchSink;

    /** When the previous slice ended with jobs left, or {@link Loop#NO_DEADLINE}. */
    private long jobsEndNanos = Loop.NO_DEADLINE;

    private long pollNumber;
    private long channelsToPoll;
    private long replayingShardMask;
    private BatchWriter sharedBatch = new BatchWriter();

    GatewayContext(NodeContext node, LoopContext loop, AccessLog accessLog) {
        accessRecorder = new AccessRecorder(this, accessLog);
        fillTimer = new FillTimer(loop);
        this.node = node;
        this.pacer = new Pacer(BATCHES_PER_ROUND_TRIP, node::getSiteNodeCount);
        this.loop = loop;
        router = new LeaderRouter(node, loop);
        backgroundScheduler = new BackgroundScheduler(loop.getTimeSource());
        writeScheduler = new WriteScheduler(
                node.getCounters().getCounter("gateway_client_writes"),
                scaleSize(WriteScheduler.MIN_DEFERRING_READS_PER_SECOND, 1));
        for (ClientResource resource : ClientResource.values()) {
            memoryLimits.put(resource, new MemoryLimit(resource, node.getSettings()));
        }
        commandPool = new CommandPool(getMemoryLimit(ClientResource.COMMANDS), new CommandWindows(this));
    }

    NodeContext getNode() {
        return node;
    }

    MemoryLimit getMemoryLimit(ClientResource resource) {
        return Objects.requireNonNull(memoryLimits.get(resource));
    }

    AccountUsage getUsage(int accountId) {
        return usagesByAccountId.computeIfAbsent(accountId, _ -> new AccountUsage());
    }

    FairScheduler getScheduler() {
        return scheduler;
    }

    BackgroundScheduler getBackgroundScheduler() {
        return backgroundScheduler;
    }

    FeedCodecs getCodecs() {
        return codecs;
    }

    /** Returns the writer in which all channels build the batches that they send at once. */
    BatchWriter getSharedBatch() {
        return sharedBatch;
    }

    /** Leaves the shared writer to the channel whose batch the transport has refused. */
    void replaceSharedBatch() {
        sharedBatch = new BatchWriter();
    }

    /** Returns whether any stream of the shard waits for a replay page. */
    boolean isShardReplaying(int shardId) {
        return Protocol.hasShard(replayingShardMask, shardId);
    }

    void setShardReplaying(int shardId, boolean replaying) {
        replayingShardMask = replaying ? replayingShardMask | 1L << shardId : replayingShardMask & ~(1L << shardId);
    }

    /** Charges work to the account whose message or job is being handled. */
    void spendRows(long rowCount) {
        scheduler.getBudget().spendRows(rowCount);
    }

    /**
     * Keeps the compiler from removing the loads that gave {@code value}. Java has no prefetch instruction, but
     * adjacent independent loads overlap their cache misses, which a request would otherwise wait for one after
     * another.
     */
    void keepLoadedValue(long value) {
        prefetchSink += value;
    }

    long getPollNumber() {
        return pollNumber;
    }

    /** Starts a poll with a new budget. */
    void runWaitingJobs() {
        pollNumber++;
        if (!stalledInputs.isEmpty()) {
            stalledInputs.removeIf(SessionInput::tryResume);
        }
        if (scheduler.hasJobs()) {
            runJobSlice();
        }
        scheduler.getBudget().reset(ROWS_AT_ONCE);
    }

    /** With a fixed slice, the long iterations of a saturated loop would starve the jobs. */
    private void runJobSlice() {
        long nowNanos = getNowNanos();
        long sliceNanos =
                Math.clamp((nowNanos - Math.min(nowNanos, jobsEndNanos)) / 2, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        long endNanos = nowNanos + sliceNanos;
        scheduler.getBudget().reset(ROWS_PER_POLL * sliceNanos / MIN_SLICE_NANOS);
        do {
            scheduler.runNextJob();
            nowNanos = getNowNanos();
        } while (scheduler.hasJobs() && !scheduler.getBudget().isExhausted() && nowNanos < endNanos);
        jobsEndNanos = scheduler.hasJobs() ? nowNanos : Loop.NO_DEADLINE;
    }

    /** Adds an input that waits for room among the unanswered requests. Each poll tries to resume it. */
    void addStalledInput(SessionInput input) {
        stalledInputs.add(input);
    }

    void addSubscribedSession(Session session) {
        subscribedSessions.add(session);
        subscribers.addSession(session);
        getCounter("gateway_sessions_started").increment();
    }

    void removeSubscribedSession(Session session) {
        subscribedSessions.remove(session);
        subscribers.removeSession(session);
        getCounter("gateway_sessions_ended").increment();
    }

    void requestChannelPoll(int shardId) {
        channelsToPoll |= 1L << shardId;
    }

    void requestAllChannelPolls() {
        channelsToPoll = -1L >>> (Long.SIZE - node.getTopology().getShardCount());
    }

    boolean hasChannelsToPoll() {
        return channelsToPoll != 0;
    }

    /** Returns and clears one bit per shard whose channel has new work. */
    long takeChannelsToPoll() {
        long shardMask = channelsToPoll;
        channelsToPoll = 0;
        return shardMask;
    }

    FrameWriterPool getWriterPool() {
        return writerPool;
    }

    ElectionGate getElectionGate() {
        return electionGate;
    }

    Pacer getPacer() {
        return pacer;
    }

    CommandPool getCommandPool() {
        return commandPool;
    }

    /** Returns the sessions that have report streams. */
    Set<Session> getSubscribedSessions() {
        return subscribedSessions;
    }

    BackgroundExecutor getBackgroundExecutor() {
        return loop.getBackgroundExecutor();
    }

    long getWallNanos() {
        return loop.getTimeSource().getWallNanos();
    }

    long getNowNanos() {
        return loop.getTimeSource().getMonotonicNanos();
    }

    /** Returns the start of an id sequence that no earlier process at this address has used. */
    long generateFirstId() {
        return loop.getRandom().nextLong();
    }

    int scaleSize(int productionSize, int minimumSize) {
        return node.getSettings().scaleSize(productionSize, minimumSize);
    }

    LongAdder getCounter(String name) {
        return node.getCounters().getCounter(name);
    }

    boolean sendMessage(int destination, BatchWriter message) {
        return router.sendToLeader(destination, message.getBuffer(), message.getLength());
    }

    LeaderRouter getRouter() {
        return router;
    }

    AccessRecorder getAccessRecorder() {
        return accessRecorder;
    }

    FillTimer getFillTimer() {
        return fillTimer;
    }

    SubscriberTable getSubscribers() {
        return subscribers;
    }

    void rejectRequest(Session session, long requestId, Rejection rejection) {
        rejectRequest(session, requestId, rejection, EarlierCopy.NOT_CHECKED);
    }

    void rejectRequest(Session session, long requestId, Rejection rejection, EarlierCopy earlierCopy) {
        rejectRequest(session, requestId, rejection, earlierCopy, /* command= */ null);
    }

    private void rejectRequest(
            Session session,
            long requestId,
            Rejection rejection,
            EarlierCopy earlierCopy,
            @Nullable PendingCommand command) {
        accessRecorder.recordRefusal(session, requestId, rejection, command);
        LongAdder counter = rejectionCounters.get(rejection.getReason());
        if (counter == null) {
            counter = getCounter(
                    "gateway_rejected_" + rejection.getReason().name().toLowerCase(Locale.ROOT));
            rejectionCounters.put(rejection.getReason(), counter);
        }
        counter.increment();
        rejection.writeRequestRejected(session.getOutput(), rejectedEncoder, requestId, earlierCopy);
    }

    /** Answers and releases a command. A mass cancel is refused once, however many of its shards refuse it. */
    void rejectCommand(PendingCommand command, Rejection rejection) {
        rejectCommand(command, rejection, EarlierCopy.NOT_CHECKED);
    }

    void rejectCommand(PendingCommand command, Rejection rejection, EarlierCopy earlierCopy) {
        PendingCommand.MassCancelProgress massCancel = command.massCancel;
        if (massCancel == null || !(massCancel.refused || massCancel.awaitsRequest)) {
            boolean mayRunInPart = massCancel != null
                    && (command.instrumentId == Protocol.ALL_INSTRUMENTS
                            || command.withdrawnRequestId != PendingCommand.NO_TARGET)
                    && Protocol.isTransient(rejection.getReason());
            rejectRequest(
                    command.getSession(),
                    command.requestId,
                    mayRunInPart
                            ? new Rejection(
                                    Reason.OUTCOME_UNKNOWN,
                                    "one shard refused a part of the mass cancel as " + rejection.getReason()
                                            + ", and the rest may have run")
                            : rejection,
                    earlierCopy,
                    command);
        }
        if (massCancel != null) {
            massCancel.refused = true;
        } else if (command.withdrawable) {
            command.getSession().getMassCancels().recordRefusal(command.requestId, command.instrumentId);
        }
        commandPool.releaseCommand(command);
    }

    WriteScheduler getWriteScheduler() {
        return writeScheduler;
    }
}
