package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Request;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Connects the safety checkers to the replicas and the clients of one simulation. */
public final class Checkers {
    private final CommittedLogs logs = new CommittedLogs();
    private final EscrowChecker escrowChecker = new EscrowChecker(logs);
    private final MatchingChecker matchingChecker = new MatchingChecker();
    private final TimestampChecker timestampChecker = new TimestampChecker();
    private final RequestChecker requestChecker = new RequestChecker(logs);
    private final AnswerChecker answerChecker = new AnswerChecker(logs);
    private final WithdrawalChecker withdrawalChecker = new WithdrawalChecker(requestChecker);
    private final StoppedPostingChecker stoppedPostingChecker = new StoppedPostingChecker();
    private final DeadlineChecker deadlineChecker = new DeadlineChecker();
    private final ClockOffsets clockOffsets;
    private final MassCancelAgeChecker massCancelAgeChecker;
    private final OperatorCommands operatorCommands;
    private final OperatorChangeChecker operatorChangeChecker;
    private final MissedChangeChecker missedChangeChecker;
    private final RepeatedChangeChecker repeatedChangeChecker;
    private final List<SessionChecker> sessionCheckers = new ArrayList<>();
    private final ClusterSettings settings;
    private final Scheduler scheduler;
    private final Recorder recorder;
    private Supplier<List<SimulatedNode>> nodes = List::of;

    public Checkers(ClusterSettings settings, Scheduler scheduler, Recorder recorder) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.recorder = recorder;
        clockOffsets = new ClockOffsets(scheduler, () -> nodes.get());
        massCancelAgeChecker = new MassCancelAgeChecker(clockOffsets);
        operatorCommands = new OperatorCommands(scheduler, () -> nodes.get());
        operatorChangeChecker = new OperatorChangeChecker(operatorCommands, clockOffsets, scheduler);
        missedChangeChecker = new MissedChangeChecker(operatorCommands);
        repeatedChangeChecker = new RepeatedChangeChecker(operatorCommands, clockOffsets, logs);
    }

    /** The cluster is created after its checkers. */
    public void setNodes(Supplier<List<SimulatedNode>> nodes) {
        this.nodes = nodes;
    }

    public CommittedLogs getLogs() {
        return logs;
    }

    public OperatorCommands getOperatorCommands() {
        return operatorCommands;
    }

    public ShardService createReplicaObserver(Shard shard) {
        return new ReplicaObserver(shard);
    }

    public SessionChecker createSessionChecker(int accountId) {
        SessionChecker checker = new SessionChecker(this, recorder, accountId);
        sessionCheckers.add(checker);
        return checker;
    }

    /** Records that new, empty nodes take the place of a lost site. */
    public void recordSiteReplacement(int site) {
        logs.recordSiteReplacement(site);
    }

    List<SessionChecker> getSessionCheckers() {
        return sessionCheckers;
    }

    boolean hasRetention() {
        return settings.hasRetention();
    }

    MatchingChecker getMatchingChecker() {
        return matchingChecker;
    }

    EscrowChecker getEscrowChecker() {
        return escrowChecker;
    }

    WithdrawalChecker getWithdrawalChecker() {
        return withdrawalChecker;
    }

    RequestChecker getRequestChecker() {
        return requestChecker;
    }

    /** Returns whether {@code request} has run, and is still within the age and the count for which its shard must keep its answers. */
    boolean isRemembered(int accountId, Request request) {
        EngineSettings defaults = EngineSettings.createDefault(0, settings.getSiteCount());
        int capacity = Integer.highestOneBit(settings.nodeSettings().scaleSize(defaults.maxRetainedRequests(), 128));
        return requestChecker.hasRecentlyStarted(
                accountId, request, scheduler.getWallNanos() - defaults.requestRetentionNanos(), capacity);
    }

    void recordRequest(TrackedRequest<?> tracked, long firstIdOfSession) {
        requestChecker.recordRequest(tracked, scheduler.getWallNanos(), firstIdOfSession);
        matchingChecker.recordRequest(tracked);
        RequestKey request =
                new RequestKey(tracked.getAccountId(), tracked.getRequest().requestId());
        withdrawalChecker.recordSend(request);
        massCancelAgeChecker.recordSend(request, scheduler.getWallNanos());
        deadlineChecker.recordRequest(tracked);
    }

    private final class ReplicaObserver implements ShardService {
        private final Shard shard;

        ReplicaObserver(Shard shard) {
            this.shard = shard;
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            int site = shard.getNodeContext().getSite();
            ShardEngine engine = shard.getEngine();
            if (!logs.recordApplication(site, shard.getShardId(), origin, index, runningHash)) {
                long position = LogPosition.pack(engine.getIncarnationAt(origin, index), index);
                checkCommit(
                        site,
                        new CommittedEvent(
                                new EventId(shard.getShardId(), origin, position), runningHash, copyEvent(event)));
            }
            withdrawalChecker.recordApplication(getViewKey(), shard.getShardId(), event);
            stoppedPostingChecker.recordApplication(getViewKey(), event, engine);
            operatorChangeChecker.checkApplication(getViewKey(), origin, runningHash, event, engine);
            timestampChecker.checkApplication(getViewKey(), origin, index, event, engine.getFrontier());
        }

        @Override
        public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
            if (targetRequestId == 0) {
                RequestKey request = new RequestKey(accountId, requestId);
                withdrawalChecker.recordDeferral(getViewKey(), request, instrumentId, shard.getEngine());
                massCancelAgeChecker.recordDeferral(getViewKey(), request);
            }
        }

        @Override
        public void onRequestApplied() {
            massCancelAgeChecker.recordRequestEnd();
        }

        @Override
        public void onControlCommandApplied() {
            massCancelAgeChecker.checkCopySources();
        }

        @Override
        public void onEntryWork(int inputCount, long rowCount) {
            massCancelAgeChecker.checkCopySources();
            operatorChangeChecker.recordEntry(getViewKey(), shard.getEngine());
            MatchingChecker.checkEntryWork(shard.getEngine(), inputCount, rowCount);
        }

        @Override
        public void onLeadershipGained() {
            String nodeName = NodeId.formatName(shard.getNodeContext().getNodeId());
            recorder.recordOccurrence(
                    "shard.leaders",
                    nodeName,
                    "shard",
                    shard.getShardId(),
                    "term",
                    shard.getRaftGroup().getTerm());
        }

        @Override
        public int getSchemaId() {
            return MessageHeaders.NO_SCHEMA;
        }

        @Override
        public long poll(long nowNanos) {
            if (shard.isLeader()) {
                clockOffsets.sampleClocks();
                deadlineChecker.recordWallReading(
                        shard.getShardId(),
                        shard.getNodeContext().getSite(),
                        shard.getLoopContext().getTimeSource().getWallNanos(),
                        scheduler.getWallNanos());
            }
            return Loop.NO_DEADLINE;
        }

        private void checkCommit(int site, CommittedEvent committed) {
            recorder.recordOccurrence("event." + committed.event().getType(), committed);
            logs.addEvent(site, committed);
            matchingChecker.checkCommit(committed, shard.getEngine());
            timestampChecker.checkCommit(getViewKey(), committed, scheduler.getWallNanos());
            requestChecker.checkCommit(committed);
            operatorCommands.recordCommit(getViewKey(), shard);
            operatorChangeChecker.checkCommit(getViewKey(), committed, shard);
            missedChangeChecker.checkCommit(
                    getViewKey(), committed, shard.getEngine().getRulesVersion(), scheduler.getWallNanos());
            repeatedChangeChecker.checkCommit(getViewKey(), committed, shard);
            massCancelAgeChecker.checkCommit(getViewKey(), committed);
            escrowChecker.checkCommit(committed);
            deadlineChecker.checkCommit(
                    committed,
                    shard.getEngine().getRulesVersion(),
                    shard.getEngine()::getLastIndex,
                    scheduler.getWallNanos());
            answerChecker.checkCommit(committed);
            stoppedPostingChecker.checkCommit(getViewKey(), committed);
            withdrawalChecker.checkCommit(getViewKey(), committed, shard.getEngine(), scheduler.getWallNanos());
        }

        private TimestampChecker.ViewKey getViewKey() {
            NodeContext node = shard.getNodeContext();
            return new TimestampChecker.ViewKey(node.getSite(), node.getSiteIncarnation(), shard.getShardId());
        }

        private static Event copyEvent(Event event) {
            byte[] bytes = new byte[event.getLength()];
            event.getBuffer().getBytes(event.getOffset(), bytes);
            Event copy = new Event();
            require(EventCodec.decode(new UnsafeBuffer(bytes), 0, bytes.length, copy), "cannot decode %s", event);
            return copy;
        }
    }
}
