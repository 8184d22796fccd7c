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
import dev.mulberry.node.feed.codec.MessageHeaderEncoder;
import dev.mulberry.node.feed.codec.PresenceEncoder;
import dev.mulberry.node.feed.codec.RemoveAccountEncoder;
import dev.mulberry.node.feed.codec.ReplayPageDecoder;
import dev.mulberry.node.feed.codec.RequestBatchEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway loop's subscription to the leader of one shard.
 *
 * <p>A lost or reordered message, a reset connection and a leader change are all handled alike: the channel opens a new
 * subscription, replays every stream from the last event that it saw, and resends the commands that were in flight. It
 * needs no retransmission, because the next batch in either direction exposes a gap, and probes make sure there is one.
 */
final class ShardChannel {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardChannel.class);

    private static final int EMPTY_BATCH_BYTES = MessageHeaderEncoder.ENCODED_LENGTH + RequestBatchEncoder.BLOCK_LENGTH;

    /** The interval of probes and retries while anything waits for the leader. */
    static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** After this long without an answer, new orders wait at the gateway, where they can still be refused. */
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A leader that has been silent for longer may have a successor, which has logged more. */
    private static final long MAX_FEED_AGE_NANOS = 2 * FeedService.KEEPALIVE_INTERVAL_NANOS;

    private final ShardProgress progress;
    private final GatewayContext context;
    private final int shardId;
    private final CommandQueue commands;
    private final CommandQueue.DuplicateListener duplicateListener;
    private final ReportDispatcher reports;
    private final ReplayPageHandler replayPages;

    /** Null unless a refusal is held. */
    private @Nullable HeldRefusals heldRefusals;

    /** The next batch, if it has items from outside a poll or the transport has refused it. */
    private @Nullable BatchWriter pendingBatch;

    private boolean isReplayJobQueued;

    /**
     * Until then, every session may be waiting for its replay in a new subscription, so those replays are not
     * background work.
     */
    private long recoveryEndNanos;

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
        replayPages = new ReplayPageHandler(context, shardId, reports, this::onMalformedMessage);
        subscriptionId = context.generateFirstId();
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
                || !session.hasHighestRequestId(shardId)
                || session.getLastReceiveNanos() - lastReceiveNanos > MAX_FEED_AGE_NANOS) {
            context.rejectRequest(session, requestId, rejection, EarlierCopy.UNKNOWN);
        } else if (rejection.getReason() == Reason.OVERLOADED) {
            // Holding these turns many refusals of a saturated gateway into unknown outcomes.
            context.rejectRequest(session, requestId, rejection, session.checkEarlierCopy(shardId, requestId));
        } else if (session.checkEarlierCopy(shardId, requestId) == EarlierCopy.NONE) {
            if (heldRefusals == null) {
                heldRefusals = new HeldRefusals(context, shardId);
            }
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
            reports.addStream(session, unconfirmed);
        }
        writePresence(session);
        context.requestChannelPoll(shardId);
    }

    /** Ends the stream of a session that the {@link SubscriberTable} no longer lists. */
    void removeSession(Session session) {
        reports.getConfirmations().onSessionClosed(session);
        writePresence(session);
        int accountId = session.getReportAccountId();
        if (isEstablished() && context.getSubscribers().findFirstSession(accountId) == null) {
            BatchWriter batch = getPendingBatch();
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
            recoveryEndNanos = context.getNowNanos() + BackgroundScheduler.FAILOVER_NANOS;
            context.getSubscribedSessions().forEach(this::writePresence);
        }
        boolean hasResumed = !context.isShardReplaying(shardId);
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
        if (heldRefusals != null) {
            heldRefusals.onBatchAnswered(header.receivedSequence());
        }
        commands.onBatchEnd(header.appliedCommandNumber(), nowNanos);
        answerDeadlineNanos = Loop.NO_DEADLINE;
        if (probeRequested
                || pendingBatch != null
                || heldRefusals != null
                || commands.hasUnsentCommands()
                || context.isShardReplaying(shardId)) {
            context.requestChannelPoll(shardId);
        }
    }

    void onMalformedMessage(MalformedFrameException failure) {
        LOGGER.warn("Malformed message from the leader of shard {}", shardId, failure);
        resubscribe();
    }

    /** @param partialReachability tells whether the loop reaches leaders on some nodes of its site, but not on all */
    long poll(long nowNanos, BooleanSupplier partialReachability) {

        if (nowNanos >= answerDeadlineNanos) {
            resubscribe();
        }
        if (heldRefusals != null) {
            heldRefusals.expireRefusals(nowNanos);
            probeRequested |= heldRefusals.awaitsUnsentBatch(sentSequence);
            heldRefusals = heldRefusals.isEmpty() ? null : heldRefusals;
        }
        if (commands.isExpiryDue(nowNanos)) {
            commands.expireCommands(
                    nowNanos,
                    isEstablished(),
                    /* partlyPartitioned= */ !isEstablished() && partialReachability.getAsBoolean());
        }
        boolean replaying = context.isShardReplaying(shardId);
        if (replaying && isEstablished()) {
            // Ahead of the commands, so that a session's own new order does not make its replay read history.
            scheduleReplayRequests(nowNanos);
        }
        BatchWriter batch = pendingBatch != null ? pendingBatch : beginBatch(context.getSharedBatch());
        if (isEstablished()) {
            commands.writeCommands(batch, nowNanos);
        }
        boolean hasItems = batch.getLength() > EMPTY_BATCH_BYTES;
        boolean waiting = hasItems || replaying || heldRefusals != null || !commands.isEmpty();
        long intervalNanos = waiting ? PROBE_INTERVAL_NANOS : FeedService.KEEPALIVE_INTERVAL_NANOS;
        // All channels share one grid of deadlines, so that their probes share a write per peer. A recent
        // command is about to be answered, and needs no probe.
        long intervalStartNanos = nowNanos - nowNanos % intervalNanos;
        if (hasItems
                || (probeRequested && isEstablished())
                || lastSendNanos < intervalStartNanos - (waiting ? intervalNanos / 2 : 0)) {
            sendBatch(batch, nowNanos);
        }
        return intervalStartNanos + intervalNanos;
    }

    /** Ends the subscription. The next one opens at once if this one worked, and otherwise with the next probe. */
    void resubscribe() {
        if (isEstablished()) {
            context.getCounter("gateway_resubscriptions").increment();

            if (heldRefusals != null) {
                heldRefusals.expireRefusals(Long.MAX_VALUE);
            }
            commands.requeueInFlight();
            reports.getReplays().clear();
            context.getSubscribedSessions().forEach(session -> {
                session.invalidateHighestRequestId(shardId);
                reports.pauseStream(session);
            });
            lastSendNanos = Long.MIN_VALUE;
        }
        subscriptionId++;
        sentSequence = 0;
        receivedSequence = 0;
        answerDeadlineNanos = Loop.NO_DEADLINE;
        context.requestChannelPoll(shardId);
        isBatchRetained = false;
        pendingBatch = null;
    }

    private void scheduleReplayRequests(long nowNanos) {
        boolean isRecovering = nowNanos < recoveryEndNanos;
        if ((isRecovering || !isReplayJobQueued)
                && reports.getReplays().canRequestPage()
                && (context.getSubscribedSessions().size() <= ElectionGate.MAX_UNGATED_SESSION_COUNT
                        || context.getElectionGate().mayReplay(shardId, nowNanos))) {
            if (isRecovering) {
                reports.getReplays().writeRequests(this::getPendingBatch);
            } else {
                isReplayJobQueued = true;
                context.getBackgroundScheduler().runOrAddJob(GatewayContext.LOOP_OWNER_ID, this::writeReplayRequests);
            }
        }
    }

    private void writeReplayRequests() {
        isReplayJobQueued = false;
        if (isEstablished()) {
            reports.getReplays().writeRequests(this::getPendingBatch);
        }
    }

    private void readItem(BatchReader reader) {
        FeedCodecs codecs = context.getCodecs();
        switch (reader.getTemplateId()) {
            case LiveEventDecoder.TEMPLATE_ID -> reports.onLiveEvent(reader.decode(codecs.liveEvent), reader);
            case ReplayPageDecoder.TEMPLATE_ID -> {
                replayPages.onReplayPage(reader, /* isRecovering= */ context.getNowNanos() < recoveryEndNanos);
                commands.requestHeldScan();
            }
            case CommandRefusedDecoder.TEMPLATE_ID ->
                commands.onRefused(
                        reader.decode(codecs.commandRefused).commandNumber(),
                        Reason.get(codecs.commandRefused.reason()),
                        codecs.commandRefused.accountAtLimit() != 0,
                        codecs.commandRefused.idMayBeEvicted() != 0);
            case CommandDuplicateDecoder.TEMPLATE_ID -> {
                CommandDuplicateDecoder duplicate = reader.decode(new CommandDuplicateDecoder());
                commands.onDuplicate(duplicate.commandNumber(), duplicate.firstPosition(), duplicateListener);
            }
            case CancelDeferredDecoder.TEMPLATE_ID -> {
                CancelDeferredDecoder deferred = reader.decode(new CancelDeferredDecoder());
                commands.onCancelDeferred(deferred.commandNumber(), deferred.targetRequestId());
            }
            case HighestRequestIdDecoder.TEMPLATE_ID ->
                reports.recordRequestId(
                        reader.decode(codecs.highestRequestId).accountId(), codecs.highestRequestId.requestId());
            case ClosedLogDecoder.TEMPLATE_ID -> onLogClosed(reader.decode(new ClosedLogDecoder()));
            default -> throw new MalformedFrameException("unknown feed item " + reader.getTemplateId());
        }
    }

    private void onLogClosed(ClosedLogDecoder closedLog) {
        MessageBounds.checkField("origin", closedLog.origin(), 0, Protocol.MAX_SITE_COUNT - 1);
        commands.requestHeldScan();
        if (progress.addClosedLog(closedLog.origin(), closedLog.lastPosition())) {
            for (Session session : context.getSubscribedSessions()) {
                reports.onLogClosed(session, closedLog.origin(), closedLog.lastPosition());
            }
        }
    }

    private void writePresence(Session session) {
        if (isEstablished() && session.getDisconnectTimeoutMillis() > 0) {
            int accountId = session.getReportAccountId();
            BatchWriter batch = getPendingBatch();
            batch.endMessage(batch.beginMessage(new PresenceEncoder())
                    .accountId(accountId)
                    .timeoutMillis(context.getSubscribers().getDisconnectTimeoutMillis(accountId)));
        }
    }

    /** A batch that the transport refuses stays, and is sent again with later items. */
    private void sendBatch(BatchWriter batch, long nowNanos) {
        lastSendNanos = nowNanos;
        probeRequested = false;
        if (!isEstablished()) {
            reports.getReplays().removeClosedStreams();
        }
        if (leaderNodeId == NodeId.NONE) {
            return;
        }
        answerDeadlineNanos = Math.min(answerDeadlineNanos, nowNanos + ANSWER_TIMEOUT_NANOS);
        RequestBatchEncoder batchEncoder =
                context.getCodecs().requestBatch.wrap(batch.getBuffer(), MessageHeaderEncoder.ENCODED_LENGTH);
        batchEncoder.subscriptionId(subscriptionId).sequence(sentSequence + 1).term(term);
        // A retained batch has commands that were written before the gateway had any later outcome.
        if (!isBatchRetained) {
            batchEncoder.firstUnansweredNumber(commands.getFirstUnansweredNumber());
        }
        isBatchRetained = !context.sendMessage(getLeaderAddress(), batch);
        if (!isBatchRetained) {
            sentSequence++;
            context.getPacer().recordBatch(nowNanos);
            pendingBatch = null;
        } else if (pendingBatch == null) {
            pendingBatch = batch;
            context.replaceSharedBatch();
        }
    }

    /** Returns the batch for an item that is written outside a poll, and has the next poll send it. */
    private BatchWriter getPendingBatch() {
        if (pendingBatch == null) {
            pendingBatch = beginBatch(new BatchWriter());
        }
        context.requestChannelPoll(shardId);
        return pendingBatch;
    }

    private BatchWriter beginBatch(BatchWriter batch) {
        batch.endMessage(batch.clear().beginMessage(context.getCodecs().requestBatch));
        return batch;
    }
}
