package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.node.feed.codec.CommandDecoder;
import dev.mulberry.node.feed.codec.PresenceDecoder;
import dev.mulberry.node.feed.codec.QueryDecoder;
import dev.mulberry.node.feed.codec.RemoveAccountDecoder;
import dev.mulberry.node.feed.codec.ReplayRequestDecoder;
import dev.mulberry.node.feed.codec.RequestBatchDecoder;
import dev.mulberry.node.feed.codec.SubscriptionEndedEncoder;
import dev.mulberry.node.intake.CommandIntake;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Reason;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the gateway loops of a site while this replica leads its shard.
 *
 * <p>An account joins a subscription's filter in one way only: through a replay that reaches the end of the logs. The
 * last page and the live events share one ordered channel, so there is neither a gap nor an overlap between them. A
 * logon, a reconnect, a leader change and a slow reader all use that one mechanism.
 */
public final class FeedService implements ShardService {
    /** The longest interval between the batches of a healthy gateway. */
    public static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Logger LOGGER = LoggerFactory.getLogger(FeedService.class);
    private static final long SUBSCRIPTION_TIMEOUT_NANOS = 4 * KEEPALIVE_INTERVAL_NANOS;

    /** The lookups of an account's last events and of its highest request id. */
    private static final int ROWS_PER_STREAM = 4;

    private final SubscriptionTable subscriptions = new SubscriptionTable();
    private final UsedSubscriptionIds usedIds = new UsedSubscriptionIds();
    private final Int2ObjectHashMap<Subscription> subscriptionsByGateway = new Int2ObjectHashMap<>();

    private final AccountActivity activity = new AccountActivity();
    private final FeedLoopState loopState;
    private final BatchReader reader;
    private final Shard shard;
    private final MergedHistory history;
    private final PageReader pageReader;
    private final CommandIntake intake;
    private final DisconnectTimers disconnectTimers;
    private final QueryServer queryServer;
    private final BackgroundScheduler reads;

    // What all subscriptions were last checked against.
    private long checkedConfirmedIndex;
    private int checkedClosedLogCount;
    private long expiryCheckNanos = Loop.NO_DEADLINE;

    private boolean hasSubscriptions;

    /** Until then, every session of the shard may be waiting for its replay from this new leader. */
    private long recoveryEndNanos;

    public FeedService(Shard shard, FeedLoopState loopState) {
        this.loopState = loopState;
        reader = loopState.reader;
        reads = loopState.reads;
        this.shard = shard;
        history = new MergedHistory(shard);
        pageReader = history.getPageReader();
        intake = new CommandIntake(shard);
        disconnectTimers = new DisconnectTimers(shard, intake, subscriptions.getSubscriptions());
        queryServer = new QueryServer(shard, history, reads);
    }

    @Override
    public boolean pollsBeforeEachEntry() {
        return false;
    }

    @Override
    public int getSchemaId() {
        return RequestBatchDecoder.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, DirectBuffer buffer, int offset, int length) {
        try {
            dispatchMessage(source, reader.openBatch(buffer, offset, length));
        } catch (MalformedFrameException e) {
            LOGGER.warn("Malformed message from {}", Address.formatAddress(source), e);
            Subscription subscription = subscriptionsByGateway.get(source);
            if (subscription != null) {
                subscription.close();
            }
        }
    }

    private void dispatchMessage(int source, int templateId) {
        if (templateId == RequestBatchDecoder.TEMPLATE_ID) {
            onRequestBatch(source, reader.decode(loopState.batchDecoder));
        } else if (templateId == QueryDecoder.TEMPLATE_ID) {
            QueryDecoder query = reader.decode(new QueryDecoder());
            if (isLeaderOf(query.term())) {
                reader.wrapNextBytes(loopState.fieldBytes);
                queryServer.onQuery(source, query, loopState.fieldBytes);
            }
        }
    }

    @Override
    public void onLeadershipGained() {
        recoveryEndNanos = getNowNanos() + BackgroundScheduler.FAILOVER_NANOS;
        disconnectTimers.onLeadershipGained();
    }

    @Override
    public void onLeadershipLost() {
        subscriptions.getSubscriptions().forEach(Subscription::close);
        for (Subscription closed; (closed = subscriptions.takeDueSubscription()) != null; ) {
            subscriptions.removeSubscription(closed);
        }
        hasSubscriptions = false;
        subscriptionsByGateway.clear();
        intake.clear();
        queryServer.onLeadershipLost();
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        for (Subscription subscription : subscriptions.getSubscriptions()) {
            if (Address.getNodeId(subscription.getGatewayAddress()) == nodeId) {
                subscription.close();
            }
        }
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        int accountId = event.getAccountId();
        int postingAccountId = event.getPostingAccountId();
        activity.recordEvent(origin, index, accountId, postingAccountId);
        if (hasSubscriptions) {
            subscriptions.routeEvent(origin, index, event, accountId, postingAccountId);
        }
    }

    @Override
    public void onDuplicate(int accountId, long requestId, int instrumentId, long firstEventIndex) {
        if (intake.isApplying(accountId, requestId)) {
            intake.getCurrentSender().addDuplicate(intake.getCurrentCommandNumber(), firstEventIndex);
        }
    }

    @Override
    public void onRefused(int accountId, long requestId, int instrumentId, Reason reason) {
        if (intake.isApplying(accountId, requestId)) {
            intake.getCurrentSender().addRefusal(intake.getCurrentCommandNumber(), reason);
        }
    }

    @Override
    public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
        if (intake.isApplying(accountId, requestId)) {
            intake.getCurrentSender().addDeferredCancel(intake.getCurrentCommandNumber(), targetRequestId);
        }
    }

    @Override
    public void onRequestApplied() {
        intake.completeCurrentCommand();
    }

    @Override
    public long poll(long nowNanos) {
        if (!shard.isLeader()) {
            return Loop.NO_DEADLINE;
        }
        queryServer.startWaitingSteps(nowNanos);
        // Events and confirmations wait for publishResults, where all shards share one write to each gateway.
        return subscriptions.hasUrgentSubscription() || nowNanos >= expiryCheckNanos
                ? flushSubscriptions(nowNanos)
                : Math.min(expiryCheckNanos, disconnectTimers.poll(nowNanos));
    }

    @Override
    public long publishResults(long nowNanos) {
        queryServer.startWaitingSteps(nowNanos);
        int closedLogCount = history.countClosedLogs();
        if (closedLogCount != checkedClosedLogCount) {
            checkedClosedLogCount = closedLogCount;
            subscriptions.getSubscriptions().forEach(subscriptions::markDue);
        }
        return flushSubscriptions(nowNanos);
    }

    /** Sends the due batches, ends the closed and the expired subscriptions, and returns the next deadline. */
    private long flushSubscriptions(long nowNanos) {
        if (nowNanos >= expiryCheckNanos) {
            closeExpiredSubscriptions(nowNanos);
        }
        long confirmedIndex = shard.getConfirmedIndex();
        if (confirmedIndex != checkedConfirmedIndex) {
            checkedConfirmedIndex = confirmedIndex;
            List<Subscription> all = subscriptions.getSubscriptions();
            for (int index = 0; index < all.size(); index++) {
                all.get(index).onConfirmed(confirmedIndex);
            }
        }
        for (Subscription subscription; (subscription = subscriptions.takeDueSubscription()) != null; ) {
            subscription.flush();
            if (!subscription.isOpen() && !subscription.isDue) {
                subscriptions.removeSubscription(subscription);
                disconnectTimers.onSubscriptionEnded(subscription);
            }
        }
        return Math.min(expiryCheckNanos, disconnectTimers.poll(nowNanos));
    }

    private void closeExpiredSubscriptions(long nowNanos) {
        expiryCheckNanos = Loop.NO_DEADLINE;
        for (Subscription subscription : subscriptions.getSubscriptions()) {
            long expiryNanos = subscription.getLastReceiveNanos() + SUBSCRIPTION_TIMEOUT_NANOS;
            if (nowNanos < expiryNanos) {
                expiryCheckNanos = Math.min(expiryCheckNanos, expiryNanos);
            } else {
                subscription.close();
            }
        }
    }

    private boolean isLeaderOf(long term) {
        return shard.isLeader() && shard.getRaftGroup().getTerm() == term;
    }

    /**
     * A loop that changes its route has another address. A delayed batch of the old route must not run a command that
     * was refused since.
     */
    private void closePredecessors(long subscriptionId) {
        for (Subscription open : subscriptions.getSubscriptions()) {
            if (UsedSubscriptionIds.isSuccessor(subscriptionId, open.getId())) {
                open.close();
            }
        }
    }

    private void onRequestBatch(int gatewayAddress, RequestBatchDecoder batch) {
        long subscriptionId = batch.subscriptionId();
        Subscription subscription = subscriptionsByGateway.get(gatewayAddress);
        if (batch.sequence() == 1 && isLeaderOf(batch.term()) && usedIds.tryUseId(subscriptionId)) {
            if (subscription != null) {
                subscription.close();
            }
            closePredecessors(subscriptionId);
            subscription = new Subscription(shard, history, subscriptions, loopState, gatewayAddress, subscriptionId);
            subscriptionsByGateway.put(gatewayAddress, subscription);
            hasSubscriptions = true;
            expiryCheckNanos = 0;
        }
        long nowNanos = getNowNanos();
        if (subscription != null && subscription.acceptBatch(subscriptionId, batch.sequence(), nowNanos)) {
            subscription.getRefusedMassCancels().acknowledgeBefore(batch.firstUnansweredNumber());
            readItems(subscription);
        } else {
            BatchWriter reply = new BatchWriter();
            reply.endMessage(reply.beginMessage(new SubscriptionEndedEncoder()).subscriptionId(subscriptionId));
            shard.send(gatewayAddress, reply.getBuffer(), 0, reply.getLength());
        }
    }

    private void readItems(Subscription subscription) {
        boolean hasCommand = false;
        while (reader.nextMessage()) {
            switch (reader.getTemplateId()) {
                case CommandDecoder.TEMPLATE_ID -> {
                    hasCommand = true;
                    CommandDecoder command = reader.decode(loopState.commandDecoder);
                    reader.wrapNextBytes(loopState.fieldBytes);
                    intake.submitCommand(subscription, command, loopState.fieldBytes);
                }
                case ReplayRequestDecoder.TEMPLATE_ID ->
                    startReplay(subscription, reader.decode(new ReplayRequestDecoder()));
                case RemoveAccountDecoder.TEMPLATE_ID -> {
                    RemoveAccountDecoder removal = reader.decode(new RemoveAccountDecoder());
                    subscriptions.setAccount(subscription, removal.accountId(), false);
                }
                case PresenceDecoder.TEMPLATE_ID -> {
                    PresenceDecoder presence = reader.decode(new PresenceDecoder());
                    disconnectTimers.onPresence(subscription, presence.accountId(), presence.timeoutMillis());
                }
                default -> {
                    subscription.close();
                    return;
                }
            }
        }
        if (!hasCommand) {
            subscription.requireSend();
        }
    }

    private void startReplay(Subscription subscription, ReplayRequestDecoder request) {
        long replayId = request.replayId();
        if (request.startTimestamp() > 0) {
            findStreamStart(subscription, replayId, request);
            return;
        }
        Cursor after = history.getEnd();
        AccountFilter accounts = new AccountFilter();
        AccountFilter laggingAccounts = new AccountFilter();
        for (ReplayRequestDecoder.StreamsDecoder stream : request.streams()) {
            MessageBounds.checkRowLength(
                    stream.actingBlockLength(), ReplayRequestDecoder.StreamsDecoder.sbeBlockLength());
            accounts.setAccount(stream.accountId(), true);
            if (request.fromPresent() == 0 && rewindToMissedEvents(after, stream)) {
                laggingAccounts.setAccount(stream.accountId(), true);
            }
        }
        reads.spendRows((long) ROWS_PER_STREAM * accounts.countAccounts());
        long endEventCount = history.getEnd().countEvents();
        if (after.countEvents() == endEventCount
                && tryFinishReplay(subscription, replayId, accounts, MergedPage.createEmpty(after))) {
            return;
        }
        int ownerId = laggingAccounts.getFirstAccountId();
        runReplayJob(subscription, ownerId, accounts, () -> {
            long currentEventCount = history.getEnd().countEvents();
            reads.spendRows(Math.min(currentEventCount - after.countEvents(), PageReader.MAX_ROWS_PER_PAGE));
            // The other accounts may have had events since the request.
            readReplayPage(
                    subscription,
                    replayId,
                    ownerId,
                    after,
                    accounts,
                    currentEventCount == endEventCount ? laggingAccounts : accounts);
        });
    }

    /** The replay of many sessions after an election is not background work: the shard answers nobody until it ends. */
    private void runReplayJob(Subscription subscription, int ownerId, AccountFilter accounts, Runnable step) {
        Runnable job = () -> {
            if (subscription.isOpen()) {
                step.run();
                shard.requestPoll();
            }
        };
        if (getNowNanos() < recoveryEndNanos && accounts.countAccounts() > 1) {
            job.run();
        } else {
            reads.runOrAddJob(ownerId, job);
        }
    }

    private long getNowNanos() {
        return shard.getLoopContext().getTimeSource().getMonotonicNanos();
    }

    private void findStreamStart(Subscription subscription, long replayId, ReplayRequestDecoder request) {
        long startTimestamp = request.startTimestamp();
        request.sbeSkip();
        Consumer<MergedPage> pageSender = page -> {
            if (subscription.isOpen()) {
                subscription.addReplayPage(replayId, page, false);
            }
            shard.requestPoll();
        };
        Consumer<Reason> failureSender =
                reason -> pageSender.accept(new MergedPage(reason, List.of(), history.getStart(), false));
        CutSearch search = new CutSearch(history, cut -> pageSender.accept(MergedPage.createEmpty(cut)), failureSender);
        int site = shard.getNodeContext().getSite();
        long retentionNanos =
                shard.getNodeContext().getSettings().historyRetention().toNanos();
        boolean precedesRetention = startTimestamp < shard.getEngine().getFrontier() - retentionNanos;
        search.findArchivedTimestamp(archivedTimestamp -> {
            if (precedesRetention && startTimestamp < archivedTimestamp) {
                failureSender.accept(Reason.HISTORY_EXPIRED);
            } else {
                search.findAtArrivalTimestamp(site, startTimestamp);
            }
        });
    }

    private void readReplayPage(
            Subscription subscription,
            long replayId,
            int ownerId,
            Cursor after,
            AccountFilter accounts,
            AccountFilter laggingAccounts) {
        if (tryFinishReplay(subscription, replayId, accounts, MergedPage.createEmpty(after))) {
            return;
        }
        shard.getNodeContext().getCounters().getCounter("feed_replay_reads").increment();
        pageReader.readPage(
                after,
                laggingAccounts.narrowQuery(pageReader.createReplayFilter()),
                Long.MAX_VALUE,
                page -> runReplayJob(subscription, ownerId, accounts, () -> {
                    if (page.failure() != Reason.NONE || !tryFinishReplay(subscription, replayId, accounts, page)) {
                        subscription.addReplayPage(replayId, page, false);
                    }
                }));
    }

    /** Lowers {@code after} to before the first event that the stream may have missed in each log. */
    private boolean rewindToMissedEvents(Cursor after, ReplayRequestDecoder.StreamsDecoder stream) {
        boolean lagging = false;
        for (int origin = 0; origin < history.getOriginCount(); origin++) {
            long lastIndex = history.getLog(origin).getLastIndex();
            long startIndex = activity.findReplayStart(
                    stream.accountId(), origin, LogPosition.getIndex(stream.after(origin)), lastIndex);
            if (startIndex < lastIndex) {
                after.set(origin, Math.min(history.getPosition(origin, startIndex), after.get(origin)));
                lagging = true;
            }
        }
        return lagging;
    }

    private boolean tryFinishReplay(Subscription subscription, long replayId, AccountFilter accounts, MergedPage page) {
        MergedPage lastPage = pageReader.extendToEnd(page, accounts);
        if (lastPage != null) {
            if (accounts.matchesAll()) {
                subscriptions.setAccount(subscription, ReportWriter.ALL_ACCOUNTS, true);
            }
            accounts.forEachAccountId(accountId -> subscriptions.setAccount(subscription, accountId, true));
            accounts.forEachAccountId(subscription::addHighestRequestId);
            subscription.addReplayPage(replayId, lastPage, true);
        }
        return lastPage != null;
    }
}
