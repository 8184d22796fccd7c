package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.FeedService;
import dev.mulberry.node.feed.codec.CancelDeferredDecoder;
import dev.mulberry.node.feed.codec.ClosedLogDecoder;
import dev.mulberry.node.feed.codec.CommandDuplicateDecoder;
import dev.mulberry.node.feed.codec.CommandRefusedDecoder;
import dev.mulberry.node.feed.codec.FeedBatchDecoder;
import dev.mulberry.node.feed.codec.HighestRequestIdDecoder;
import dev.mulberry.node.feed.codec.LiveEventDecoder;
import dev.mulberry.node.feed.codec.PresenceEncoder;
import dev.mulberry.node.feed.codec.RemoveAccountEncoder;
import dev.mulberry.node.feed.codec.ReplayPageDecoder;
import dev.mulberry.node.feed.codec.RequestBatchEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A gateway loop's subscription to the leader of one shard.
 *
 * <p>A lost or reordered message, a reset connection and a leader change are all handled alike: the channel opens a new
 * subscription, replays every stream from the last event that it saw, and resends the commands that were in flight. It
 * needs no retransmission, because the next batch in either direction exposes a gap, and probes make sure there is one.
 */
final class ShardChannel {
    /** The interval of probes and retries while anything waits for the leader. */
    static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** After this long without an answer, new orders wait at the gateway, where they can still be refused. */
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A leader that has been silent for longer may have a successor, which has logged more. */
    private static final long MAX_FEED_AGE_NANOS = 2 * FeedService.KEEPALIVE_INTERVAL_NANOS;

    private final BatchWriter batch = new BatchWriter();
    private final RequestBatchEncoder batchEncoder = new RequestBatchEncoder();
    private final LiveEventDecoder eventDecoder = new LiveEventDecoder();
    private final CommandRefusedDecoder refusedDecoder = new CommandRefusedDecoder();
    private final HighestRequestIdDecoder highestIdDecoder = new HighestRequestIdDecoder();
    private final ShardProgress progress;
    private final GatewayContext context;
    private final int shardId;
    private final CommandQueue commands;
    private final CommandQueue.DuplicateListener duplicateListener;
    private final ReportDispatcher reports;
    private final HeldRefusals heldRefusals;
    private int leaderNodeId = NodeId.NONE;
    private long term = -1;
    private long subscriptionId;
    private long sentSequence;
    private boolean isBatchRetained;
    private long receivedSequence;
    private boolean probeRequested;
    private long lastSendNanos;
    private long lastReceiveNanos;
    private long answerDeadlineNanos = Loop.NO_DEADLINE;

    ShardChannel(GatewayContext context, int shardId, CommandQueue.DuplicateListener duplicateListener) {
        this.duplicateListener = duplicateListener;
        this.context = context;
        this.shardId = shardId;
        progress = new ShardProgress(shardId);
        commands = new CommandQueue(context, shardId, progress);
        reports = new ReportDispatcher(context, shardId, progress);
        heldRefusals = new HeldRefusals(context, shardId);
        subscriptionId = context.generateFirstId();
        clearBatch();
    }

    ShardProgress getProgress() {
        return progress;
    }

    ReportDispatcher getReports() {
        return reports;
    }

    /** Returns whether the leader has answered in the current subscription. */
    boolean isEstablished() {
        return receivedSequence > 0;
    }

    boolean isLedLocally() {
        return isEstablished() && leaderNodeId == context.getNode().getNodeId();
    }

    int getLeaderAddress() {
        return Address.ofShard(leaderNodeId, shardId);
    }

    long getTerm() {
        return term;
    }

    boolean admitsRequest(AccountUsage account, boolean isPost) {
        return commands.admitsRequest(account, isPost);
    }

    /**
     * Refuses a request.
     *
     * @param checksEarlierCopy whether the refusal states what the feed shows of an earlier copy
     */
    void refuseRequest(Session session, long requestId, boolean checksEarlierCopy, Rejection rejection) {
        if (!checksEarlierCopy) {
            context.rejectRequest(session, requestId, rejection);
        } else if (!session.isSubscribed()
                || !session.getStream(shardId).hasHighestRequestId
                || session.getLastReceiveNanos() - lastReceiveNanos > MAX_FEED_AGE_NANOS) {
            context.rejectRequest(session, requestId, rejection, EarlierCopy.UNKNOWN);
        } else if (rejection.getReason() == Reason.OVERLOADED) {
            // Holding these turns many refusals of a saturated gateway into unknown outcomes.
            context.rejectRequest(
                    session, requestId, rejection, session.getStream(shardId).checkEarlierCopy(requestId));
        } else if (session.getStream(shardId).checkEarlierCopy(requestId) == EarlierCopy.NONE) {
            heldRefusals.addRefusal(
                    session, requestId, rejection, sentSequence + 1, context.getNowNanos() + MAX_FEED_AGE_NANOS);
            context.requestChannelPoll(shardId);
        } else {
            context.rejectRequest(session, requestId, rejection);
        }
    }

    void submitCommand(PendingCommand command) {
        probeRequested |= !commands.addCommand(command);
        context.requestChannelPoll(shardId);
    }

    /** Asks the leader for its cursor, which it otherwise sends only with this gateway's events. */
    void requestProbe() {
        probeRequested = true;
        context.requestChannelPoll(shardId);
    }

    void addSession(Session session, Cursor unconfirmed) {
        if (session.hasShard(shardId)) {
            reports.addStream(session.getStream(shardId), unconfirmed);
        }
        writePresence(session);
        context.requestChannelPoll(shardId);
    }

    /** Ends the stream of a session that the {@link SubscriberTable} no longer lists. */
    void removeSession(Session session) {
        reports.getConfirmations().onSessionClosed(session.getStream(shardId));
        writePresence(session);
        int accountId = session.getReportAccountId();
        if (isEstablished() && context.getSubscribers().getSessions(accountId).length == 0) {
            batch.endMessage(batch.beginMessage(new RemoveAccountEncoder()).accountId(accountId));
        }
        context.requestChannelPoll(shardId);
    }

    void onLeaderAnnounced(int nodeId, long announcedTerm) {
        if (announcedTerm > term) {
            leaderNodeId = nodeId;
            term = announcedTerm;
            context.getRouter().resetRoute(shardId);
            resubscribe();
            lastSendNanos = Long.MIN_VALUE;
        }
    }

    void onPeerDisconnected(int nodeId) {
        if (nodeId == leaderNodeId && context.getRouter().isDirect(shardId)) {
            if (isEstablished()) {
                context.getElectionGate().onLeaderDisconnected(shardId, context.getNowNanos());
            }
            resubscribe();
        }
    }

    void onSubscriptionEnded(long endedSubscriptionId) {
        if (endedSubscriptionId == subscriptionId) {
            resubscribe();
        }
    }

    void onFeedBatch(FeedBatchDecoder header, BatchReader reader) {
        if (header.subscriptionId() != subscriptionId || header.sequence() <= receivedSequence) {
            return;
        }
        if (header.sequence() != receivedSequence + 1) {
            resubscribe();
            return;
        }
        if (++receivedSequence == 1) {
            context.getSubscribedSessions().forEach(this::writePresence);
        }
        boolean hasResumed = reports.getReplays().isIdle();
        while (reader.nextMessage()) {
            hasResumed |= reader.getTemplateId() == ReplayPageDecoder.TEMPLATE_ID;
            readItem(reader);
        }
        if (context.getElectionGate().onLeaderAnswered(shardId, hasResumed)) {
            context.requestAllChannelPolls();
        }
        progress.getCursor().setAll(header.cursor(0), header.cursor(1), header.cursor(2));
        progress.setUnreachableSiteMask(header.unreachableSiteMask());
        long nowNanos = context.getNowNanos();
        lastReceiveNanos = nowNanos;
        reports.getConfirmations().advancePosition(header.confirmedPosition(), progress.getCursor(), nowNanos);
        context.getRouter().recordAnswer(shardId, nowNanos);
        heldRefusals.onBatchAnswered(header.receivedSequence());
        commands.onBatchEnd(header.appliedCommandNumber(), nowNanos);
        answerDeadlineNanos = Loop.NO_DEADLINE;
        context.requestChannelPoll(shardId);
    }

    /** @param partialReachability tells whether the loop reaches leaders on some nodes of its site, but not on all */
    long poll(long nowNanos, BooleanSupplier partialReachability) {

        if (nowNanos >= answerDeadlineNanos) {
            resubscribe();
        }
        heldRefusals.expireRefusals(nowNanos);
        probeRequested |= heldRefusals.awaitsUnsentBatch(sentSequence);
        if (commands.isExpiryDue(nowNanos)) {
            commands.expireCommands(
                    nowNanos, /* partlyCutOff= */ !isEstablished() && partialReachability.getAsBoolean());
        }
        if (isEstablished()) {
            if (context.getSubscribedSessions().size() <= ElectionGate.MAX_UNGATED_SESSION_COUNT
                    || context.getElectionGate().mayReplay(shardId, nowNanos)) {
                reports.getReplays().writeRequests(batch);
            }
            commands.writeCommands(batch);
        }
        boolean waiting = hasItems()
                || !commands.isEmpty()
                || !heldRefusals.isEmpty()
                || !reports.getReplays().isIdle();
        long intervalNanos = waiting ? PROBE_INTERVAL_NANOS : FeedService.KEEPALIVE_INTERVAL_NANOS;
        // All channels share one grid of deadlines, so that their probes share a write per peer. A recent
        // command is about to be answered, and needs no probe.
        long intervalStartNanos = nowNanos - nowNanos % intervalNanos;
        if (hasItems()
                || (probeRequested && isEstablished())
                || lastSendNanos < intervalStartNanos - (waiting ? intervalNanos / 2 : 0)) {
            sendBatch(nowNanos);
        }
        return intervalStartNanos + intervalNanos;
    }

    /** Ends the subscription. The next one opens at once if this one worked, and otherwise with the next probe. */
    void resubscribe() {
        if (isEstablished()) {
            context.getCounter("gateway_resubscriptions").increment();

            heldRefusals.expireRefusals(Long.MAX_VALUE);
            commands.requeueInFlight();
            reports.getReplays().clear();
            context.getSubscribedSessions().forEach(session -> {
                session.getStream(shardId).hasHighestRequestId = false;
                reports.pauseStream(session.getStream(shardId));
            });
            lastSendNanos = Long.MIN_VALUE;
        }
        subscriptionId++;
        sentSequence = 0;
        receivedSequence = 0;
        answerDeadlineNanos = Loop.NO_DEADLINE;
        context.requestChannelPoll(shardId);
        clearBatch();
    }

    private void readItem(BatchReader reader) {
        switch (reader.getTemplateId()) {
            case LiveEventDecoder.TEMPLATE_ID -> reports.onLiveEvent(reader.decode(eventDecoder), reader);
            case ReplayPageDecoder.TEMPLATE_ID -> {
                reports.onReplayPage(reader.decode(new ReplayPageDecoder()), reader);
                commands.requestHeldScan();
            }
            case CommandRefusedDecoder.TEMPLATE_ID ->
                commands.onRefused(
                        reader.decode(refusedDecoder).commandNumber(),
                        Reason.get(refusedDecoder.reason()),
                        refusedDecoder.accountAtLimit() != 0,
                        refusedDecoder.idMayBeEvicted() != 0);
            case CommandDuplicateDecoder.TEMPLATE_ID -> {
                CommandDuplicateDecoder duplicate = reader.decode(new CommandDuplicateDecoder());
                commands.onDuplicate(duplicate.commandNumber(), duplicate.firstPosition(), duplicateListener);
            }
            case CancelDeferredDecoder.TEMPLATE_ID -> {
                CancelDeferredDecoder deferred = reader.decode(new CancelDeferredDecoder());
                commands.onCancelDeferred(deferred.commandNumber(), deferred.targetRequestId());
            }
            case HighestRequestIdDecoder.TEMPLATE_ID ->
                reports.recordRequestId(reader.decode(highestIdDecoder).accountId(), highestIdDecoder.requestId());
            case ClosedLogDecoder.TEMPLATE_ID -> onLogClosed(reader.decode(new ClosedLogDecoder()));
            default -> throw new MalformedFrameException("unknown feed item " + reader.getTemplateId());
        }
    }

    private void onLogClosed(ClosedLogDecoder closedLog) {
        MessageBounds.checkField("origin", closedLog.origin(), 0, Protocol.MAX_SITE_COUNT - 1);
        commands.requestHeldScan();
        if (progress.addClosedLog(closedLog.origin(), closedLog.lastPosition())) {
            for (Session session : context.getSubscribedSessions()) {
                reports.onLogClosed(session.getStream(shardId), closedLog.origin(), closedLog.lastPosition());
            }
        }
    }

    private void writePresence(Session session) {
        if (isEstablished() && session.getDisconnectTimeoutMillis() > 0) {
            int accountId = session.getReportAccountId();
            batch.endMessage(batch.beginMessage(new PresenceEncoder())
                    .accountId(accountId)
                    .timeoutMillis(context.getSubscribers().getDisconnectTimeoutMillis(accountId)));
        }
    }

    /** A batch that the transport refuses stays, and is sent again with later items. */
    private void sendBatch(long nowNanos) {
        lastSendNanos = nowNanos;
        probeRequested = false;
        if (!isEstablished()) {
            reports.getReplays().removeClosedStreams();
        }
        if (leaderNodeId == NodeId.NONE) {
            return;
        }
        answerDeadlineNanos = Math.min(answerDeadlineNanos, nowNanos + ANSWER_TIMEOUT_NANOS);
        batchEncoder.subscriptionId(subscriptionId).sequence(sentSequence + 1).term(term);
        // A retained batch has commands that were written before the gateway had any later outcome.
        if (!isBatchRetained) {
            batchEncoder.firstUnansweredNumber(commands.getFirstUnansweredNumber());
        }
        isBatchRetained = !context.sendMessage(getLeaderAddress(), batch);
        if (!isBatchRetained) {
            sentSequence++;
            context.getPacer().recordBatch(nowNanos);
            clearBatch();
        }
    }

    private boolean hasItems() {
        return batch.getLength() > batchEncoder.limit();
    }

    private void clearBatch() {
        isBatchRetained = false;
        batch.endMessage(batch.clear().beginMessage(batchEncoder));
    }
}
