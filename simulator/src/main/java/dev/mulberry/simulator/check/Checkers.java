package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Request;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.history.IndexAndHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Connects the safety checkers to the replicas and the clients of one simulation. */
public final class Checkers {
    /**
     * A shard remembers one mass cancel for this many requests, and at least {@link #MIN_RETAINED_MASS_CANCEL_COUNT}.
     */
    private static final int RETAINED_REQUESTS_PER_MASS_CANCEL = 32;

    private static final int MIN_RETAINED_MASS_CANCEL_COUNT = 256;

    private final CommittedLogs logs = new CommittedLogs();
    private final EscrowChecker escrowChecker = new EscrowChecker(logs);
    private final DeadlineChecker deadlineChecker = new DeadlineChecker();
    private final CounterpartyChecker counterpartyChecker =
            new CounterpartyChecker(logs, this::getWallNanos, deadlineChecker::getTrueStampNanos);
    private final MatchingChecker matchingChecker = new MatchingChecker(counterpartyChecker);
    private final TimestampChecker timestampChecker = new TimestampChecker();
    private final RequestChecker requestChecker = new RequestChecker(logs);
    private final AnswerChecker answerChecker = new AnswerChecker(logs);
    private final StoppedPostingChecker stoppedPostingChecker = new StoppedPostingChecker();
    private final OrderRecordChecker orderRecordChecker = new OrderRecordChecker();
    private final DailyLimitChecker dailyLimitChecker = new DailyLimitChecker();
    private final QuoteProtectionChecker quoteProtectionChecker = new QuoteProtectionChecker();
    private final MassCancelModel massCancelModel;
    private final MassCancelChecker massCancelChecker;
    private final DisconnectChecker disconnectChecker;
    private final OperatorCommands operatorCommands;
    private final OperatorChangeChecker operatorChangeChecker;
    private final List<SessionChecker> sessionCheckers = new ArrayList<>();
    private final Set<TimestampChecker.ViewKey> viewsWithSnapshot = new HashSet<>();
    private final ClusterSettings settings;
    private final Scheduler scheduler;
    private final Recorder recorder;
    private Supplier<List<SimulatedNode>> nodes = List::of;

    public Checkers(ClusterSettings settings, Scheduler scheduler, Recorder recorder) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.recorder = recorder;
        massCancelModel = new MassCancelModel(Math.max(
                MIN_RETAINED_MASS_CANCEL_COUNT, computeRetainedRequestCount() / RETAINED_REQUESTS_PER_MASS_CANCEL));
        massCancelChecker = new MassCancelChecker(massCancelModel, logs);
        operatorCommands = new OperatorCommands(scheduler, () -> nodes.get());
        disconnectChecker = new DisconnectChecker(massCancelModel, logs, this::mayBeDisabled);
        operatorChangeChecker = new OperatorChangeChecker(operatorCommands, massCancelModel, disconnectChecker, logs);
    }

    /** The cluster is created after its checkers. */
    public void setNodes(Supplier<List<SimulatedNode>> nodes) {
        this.nodes = nodes;
    }

    public CommittedLogs getLogs() {
        return logs;
    }

    public CounterpartyChecker getCounterpartyChecker() {
        return counterpartyChecker;
    }

    /** Records a quote protection that every site enforces, before the dealer's first fill. */
    public void recordQuoteProtection(int dealerId, long maxValue, Duration interval) {
        quoteProtectionChecker.recordProtection(dealerId, maxValue, interval);
        disconnectChecker.recordQuoteProtection(dealerId);
    }

    QuoteProtectionChecker getQuoteProtectionChecker() {
        return quoteProtectionChecker;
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

    /** Records a session with cancel-on-disconnect, whose current site is {@code siteSupplier}'s. */
    public void recordCancelOnDisconnect(int accountId, IntSupplier siteSupplier) {
        disconnectChecker.recordSession(accountId, siteSupplier);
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

    MassCancelChecker getMassCancelChecker() {
        return massCancelChecker;
    }

    DisconnectChecker getDisconnectChecker() {
        return disconnectChecker;
    }

    DeadlineChecker getDeadlineChecker() {
        return deadlineChecker;
    }

    OrderRecordChecker getOrderRecordChecker() {
        return orderRecordChecker;
    }

    RequestChecker getRequestChecker() {
        return requestChecker;
    }

    /**
     * Returns whether {@code request} has run, and is still within the age and the count for which its shard must keep
     * its answers.
     */
    boolean isRemembered(int accountId, Request request) {
        long retentionNanos = EngineSettings.createDefault(0, 1).requestRetentionNanos();
        return requestChecker.hasRecentlyStarted(
                accountId, request, scheduler.getWallNanos() - retentionNanos, computeRetainedRequestCount());
    }

    void recordRequest(TrackedRequest<?> tracked, long firstIdOfSession) {
        requestChecker.recordRequest(tracked, scheduler.getWallNanos());
        matchingChecker.recordRequest(tracked);
        orderRecordChecker.recordRequest(tracked.getAccountId(), tracked.getRequest());
        massCancelChecker.recordSend(tracked.getAccountId(), tracked.getRequest(), firstIdOfSession);
        deadlineChecker.recordRequest(tracked);
    }

    /** A client does not know the incarnation of {@code site}, so this ignores a site that was ever lost. */
    void recordMassCancelAcceptance(int site, int accountId, Request massCancel, boolean isFromSender) {
        Instrument instrument = massCancel.instrument();
        for (int shard = 0; shard < settings.shardCount() && !logs.isLost(site, 0); shard++) {
            if (instrument == null || instrument.shard() == shard) {
                massCancelChecker.recordAcceptance(
                        new TimestampChecker.ViewKey(site, 0, shard),
                        new RequestKey(accountId, massCancel.requestId()),
                        instrument == null ? Protocol.ALL_INSTRUMENTS : instrument.id(),
                        isFromSender);
            }
        }
    }

    private long getWallNanos() {
        return scheduler.getWallNanos();
    }

    private boolean mayBeDisabled(int accountId) {
        return operatorCommands.getChanges().stream().anyMatch(command -> command.scope.accountId() == accountId);
    }

    private int computeRetainedRequestCount() {
        int productionCount = EngineSettings.createDefault(0, 1).maxRetainedRequests();
        return Integer.highestOneBit(settings.nodeSettings().scaleSize(productionCount, 128));
    }

    private final class ReplicaObserver implements ShardObserver {
        private final Shard shard;
        private final List<CommittedEvent> postingsImportedInEntry = new ArrayList<>();

        ReplicaObserver(Shard shard) {
            this.shard = shard;
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            recordInheritedEvents();
            int site = shard.getNodeContext().getSite();
            ShardEngine engine = shard.getEngine();
            CommittedEvent committed = logs.recordApplication(site, shard.getShardId(), origin, index, runningHash);
            if (committed == null) {
                long position = LogPosition.pack(engine.getIncarnationAt(origin, index), index);
                committed = new CommittedEvent(
                        new EventId(shard.getShardId(), origin, position), runningHash, copyEvent(event));
                checkCommit(site, committed);
            }
            checkApplication(committed, engine.getFrontier());
        }

        /**
         * Shows the checkers the events for which a replacement site has adopted a snapshot, as if it had imported
         * them.
         */
        private void recordInheritedEvents() {
            if (getViewKey().siteIncarnation() == 0 || viewsWithSnapshot.contains(getViewKey())) {
                return;
            }
            List<IndexAndHash> positions = shard.getEngine().getShipping().getInheritedPositions();
            if (positions.stream().anyMatch(position -> position.index() > 0)) {
                viewsWithSnapshot.add(getViewKey());
                recorder.recordOccurrence("shard.site_snapshots_adopted", getViewKey(), positions);
                logs.recordSnapshotAdoption(getViewKey().site(), shard.getShardId(), positions)
                        .forEach(committed -> checkApplication(committed, /* frontier= */ 0));
            }
        }

        private void checkApplication(CommittedEvent committed, long frontier) {
            ShardEngine engine = shard.getEngine();
            Event event = committed.event();
            if (massCancelModel.recordApplication(getViewKey(), committed) && event.getType() == EventType.POSTED) {
                postingsImportedInEntry.add(committed);
            }
            disconnectChecker.recordApplication(getViewKey(), committed);
            stoppedPostingChecker.recordApplication(getViewKey(), event, engine);
            operatorChangeChecker.checkApplication(getViewKey(), committed, engine);
            timestampChecker.checkApplication(
                    getViewKey(), committed.id().origin(), committed.getIndex(), event, frontier);
        }

        @Override
        public void onEntryWork(int inputCount, long rowCount) {
            recordInheritedEvents();
            postingsImportedInEntry.forEach(
                    posted -> massCancelChecker.checkImport(getViewKey(), posted, () -> isUnstopped(posted)));
            postingsImportedInEntry.clear();
            operatorChangeChecker.recordDisabledAccounts(getViewKey(), shard.getEngine());
            dailyLimitChecker.recordControls(shard);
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
        public long poll(long nowNanos) {
            dailyLimitChecker.recordControls(shard);
            // A clock that steps back repeats its readings, and only those that may be stamped date an event.
            if (shard.isLeader() && shard.getNodeContext().getClockGuard().mayStamp()) {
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
            logs.recordRulesVersion(committed, shard.getEngine().getRulesVersion());
            counterpartyChecker.checkCommit(committed, shard.isLeader());
            quoteProtectionChecker.checkCommit(
                    getViewKey(),
                    committed.event(),
                    shard.getEngine(),
                    () -> deadlineChecker.getTrueStampNanos(committed));
            matchingChecker.checkCommit(committed, shard.getEngine());
            timestampChecker.checkCommit(getViewKey(), committed, scheduler.getWallNanos());
            requestChecker.checkCommit(committed);
            orderRecordChecker.checkCommit(
                    committed, shard.getEngine().getRulesVersion(), () -> listPermittedPostings(committed.event()));
            operatorCommands.recordCommit(getViewKey(), shard);
            massCancelModel.recordApplication(getViewKey(), committed);
            massCancelChecker.checkCommit(getViewKey(), committed);
            disconnectChecker.checkCommit(getViewKey(), committed);
            TradingDayChecker.checkCommit(committed, shard, () -> requestChecker.isPosting(committed.event()));
            operatorChangeChecker.checkCommit(getViewKey(), committed, shard, scheduler.getWallNanos());
            escrowChecker.checkCommit(committed);
            dailyLimitChecker.checkCommit(committed, shard);
            deadlineChecker.checkCommit(
                    committed,
                    shard.getEngine().getRulesVersion(),
                    shard.getEngine()::getLastIndex,
                    scheduler.getWallNanos());
            answerChecker.checkCommit(committed);
            stoppedPostingChecker.checkCommit(getViewKey(), committed);
        }

        /** Rules version 5 can suspend a posting until it has decided. */
        private boolean isUnstopped(CommittedEvent posted) {
            Event event = posted.event();
            return shard
                    .getEngine()
                    .getQueries()
                    .getPostingQuotas(event.getInstrumentId(), 0, Integer.MAX_VALUE)
                    .stream()
                    .anyMatch(quota -> quota.accountId() == event.getAccountId()
                            && quota.requestId() == event.getRequestId()
                            && quota.state() != PostingState.CANCEL_PENDING
                            && (quota.state() != PostingState.SUSPENDED || !logs.hasEventsOfEarlierRules()));
        }

        private List<PostingQuota> listPermittedPostings(Event fill) {
            Counterparties counterparties = shard.getEngine().getControls().getCounterparties();
            int firmId = counterparties.getFirmId(fill.getAccountId());
            return shard
                    .getEngine()
                    .getQueries()
                    .getPostingQuotas(fill.getInstrumentId(), 0, Integer.MAX_VALUE)
                    .stream()
                    .filter(quota -> !counterparties.isBlocked(firmId, quota.accountId()))
                    .toList();
        }

        private TimestampChecker.ViewKey getViewKey() {
            NodeContext node = shard.getNodeContext();
            return new TimestampChecker.ViewKey(
                    node.getSite(), node.getSiteState().getSiteIncarnation(), shard.getShardId());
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
