package dev.mulberry.node.feed;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.feed.codec.CancelDeferredEncoder;
import dev.mulberry.node.feed.codec.ClosedLogEncoder;
import dev.mulberry.node.feed.codec.CommandDuplicateEncoder;
import dev.mulberry.node.feed.codec.MessageHeaderEncoder;
import dev.mulberry.node.feed.codec.ReplayPageEncoder;
import dev.mulberry.node.intake.CommandSender;
import dev.mulberry.node.intake.UnacknowledgedRefusals;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** The leader's end of one gateway loop's subscription: its sequence numbers and its next batch. */
final class Subscription implements CommandSender {
    /** Items are added to a batch only below this size, which leaves room for the largest replay page. */
    private static final int FULL_BATCH_BYTES = 64 * 1024;

    static final int NO_SLOT = -1;

    // Owned by the table.
    int slot = NO_SLOT;
    boolean isDue;

    @Nullable
    Subscription nextDue;

    private final SubscriptionTable table;
    private final Int2IntHashMap disconnectTimeoutMillisByAccount = new Int2IntHashMap(0);
    private final UnacknowledgedRefusals refusedMassCancels = new UnacknowledgedRefusals();
    private final BatchWriter batch = new BatchWriter();
    private final FeedLoopState loopState;
    /** The oldest incarnation of each origin that has not been reported as closed. */
    private final int[] openIncarnations;

    private final Shard shard;
    private final MergedHistory history;
    private final int site;
    private final int gatewayAddress;
    private final long id;
    private boolean open = true;
    private boolean sendRequired;
    private long receivedSequence;
    private long sentSequence;
    private long lastReceiveNanos;
    private long appliedCommandNumber;
    /** The gateway is told of every advance of the confirmed index up to this one. */
    private long awaitedConfirmedIndex;

    private long sentConfirmedIndex;

    Subscription(
            Shard shard,
            MergedHistory history,
            SubscriptionTable table,
            FeedLoopState loopState,
            int gatewayAddress,
            long id) {
        this.table = table;
        this.loopState = loopState;
        this.shard = shard;
        this.history = history;
        this.gatewayAddress = gatewayAddress;
        this.id = id;
        site = shard.getNodeContext().getSite();
        openIncarnations = new int[history.getOriginCount()];
        batch.endMessage(batch.beginMessage(loopState.batchEncoder));
        table.addSubscription(this);
        addClosedLogs();
    }

    long getId() {
        return id;
    }

    int getGatewayAddress() {
        return gatewayAddress;
    }

    @Override
    public UnacknowledgedRefusals getRefusedMassCancels() {
        return refusedMassCancels;
    }

    /** Returns the mutable timeouts of the accounts that have a cancel-on-disconnect session at the gateway. */
    Int2IntHashMap getDisconnectTimeoutMillisByAccount() {
        return disconnectTimeoutMillisByAccount;
    }

    long getLastReceiveNanos() {
        return lastReceiveNanos;
    }

    boolean isOpen() {
        return open;
    }

    void close() {
        open = false;
        table.markUrgent(this);
    }

    /** Returns whether the batch is the next one of this subscription. Any other batch with this id closes it. */
    boolean acceptBatch(long subscriptionId, long sequence, long nowNanos) {
        if (subscriptionId != id) {
            return false;
        }
        if (sequence != ++receivedSequence) {
            close();
        }
        lastReceiveNanos = nowNanos;
        return open;
    }

    /** Makes the next poll send a batch. */
    void requireSend() {
        sendRequired = true;
        table.markUrgent(this);
    }

    /** Makes the next publication of results send a batch. */
    private void requireLaterSend() {
        sendRequired = true;
        table.markDue(this);
    }

    @Override
    public void onCommandApplied(long commandNumber) {
        appliedCommandNumber = commandNumber;
        requireLaterSend();
    }

    void addEvent(int origin, long index, Event event) {
        long position = history.getPosition(origin, index);
        if (LogPosition.getIncarnation(position) > openIncarnations[origin]) {
            addClosedLogs();
        }
        if (origin == site && event.getType() == EventType.FILL) {
            awaitedConfirmedIndex = index;
        }
        batch.endMessage(batch.beginMessage(loopState.eventEncoder)
                .origin((short) origin)
                .position(position)
                .putEvent(event.getBuffer(), event.getOffset(), event.getLength()));
        requireLaterSend();
        sendIfFull();
    }

    void addReplayPage(long replayId, MergedPage page, boolean live) {
        addClosedLogs();
        awaitedConfirmedIndex = history.getLog(site).getLastIndex();
        ReplayPageEncoder encoder = batch.beginMessage(new ReplayPageEncoder())
                .replayId(replayId)
                .reason(page.failure().value())
                .live(BatchWriter.encodeFlag(live));
        page.next().writeTo(encoder::putNext);
        ReplayPageEncoder.EventsEncoder events =
                encoder.eventsCount(page.events().size());
        for (LoggedEvent event : page.events()) {
            events.next()
                    .origin((short) event.origin())
                    .position(event.position())
                    .putEvent(event.bytes(), 0, event.bytes().capacity());
        }
        endItem(encoder);
    }

    void addHighestRequestId(int accountId) {
        long requestId = shard.getEngine().getQueries().getHighestRequestId(accountId);
        if (requestId > 0) {
            endItem(batch.beginMessage(loopState.highestIdEncoder)
                    .accountId(accountId)
                    .requestId(requestId));
        }
    }

    @Override
    public void addRefusal(long commandNumber, Reason reason) {
        endItem(batch.beginMessage(loopState.refusedEncoder)
                .commandNumber(commandNumber)
                .reason(reason.value())
                .accountAtLimit(BatchWriter.encodeFlag(false))
                .idMayBeEvicted(
                        BatchWriter.encodeFlag(shard.getEngine().getRulesVersion() < MassCancels.FIRST_RULES_VERSION)));
    }

    @Override
    public void addAccountLimitRefusal(long commandNumber) {
        endItem(batch.beginMessage(loopState.refusedEncoder)
                .commandNumber(commandNumber)
                .reason(Reason.OVERLOADED.value())
                .accountAtLimit(BatchWriter.encodeFlag(true))
                .idMayBeEvicted(BatchWriter.encodeFlag(false)));
    }

    @Override
    public void addDuplicate(long commandNumber, long firstEventIndex) {
        endItem(batch.beginMessage(new CommandDuplicateEncoder())
                .commandNumber(commandNumber)
                .firstPosition(history.getPosition(site, firstEventIndex)));
    }

    @Override
    public void addDeferredCancel(long commandNumber, long targetRequestId) {
        endItem(batch.beginMessage(new CancelDeferredEncoder())
                .commandNumber(commandNumber)
                .targetRequestId(targetRequestId));
    }

    void onConfirmed(long confirmedIndex) {
        if (sentConfirmedIndex < awaitedConfirmedIndex && sentConfirmedIndex < confirmedIndex) {
            requireLaterSend();
        }
    }

    /** Sends a batch if the gateway needs one. */
    void flush() {
        addClosedLogs();
        if (sendRequired) {
            sendBatch();
        }
    }

    private void addClosedLogs() {
        for (int origin = 0; origin < openIncarnations.length; origin++) {
            long cutoffIndex;
            while ((cutoffIndex = shard.getEngine().getCutoffIndex(origin, openIncarnations[origin]))
                    != ShardEngine.NO_CUTOFF) {
                batch.endMessage(batch.beginMessage(new ClosedLogEncoder())
                        .origin((short) origin)
                        .lastPosition(LogPosition.pack(openIncarnations[origin]++, cutoffIndex)));
                requireSend();
            }
        }
    }

    private void endItem(MessageEncoderFlyweight encoder) {
        batch.endMessage(encoder);
        requireSend();
        sendIfFull();
    }

    private void sendIfFull() {
        if (batch.getLength() >= FULL_BATCH_BYTES) {
            sendBatch();
        }
    }

    private void sendBatch() {
        sentConfirmedIndex = shard.getConfirmedIndex();
        loopState
                .batchEncoder
                .wrap(batch.getBuffer(), MessageHeaderEncoder.ENCODED_LENGTH)
                .subscriptionId(id)
                .sequence(++sentSequence)
                .receivedSequence(receivedSequence)
                .unreachableSiteMask(SiteMasks.findUnreachableSites(shard))
                .appliedCommandNumber(appliedCommandNumber)
                .putCursor(history.getEndPosition(0), history.getEndPosition(1), history.getEndPosition(2))
                .confirmedPosition(history.getPosition(site, sentConfirmedIndex));
        open = open && shard.send(gatewayAddress, batch.getBuffer(), 0, batch.getLength());
        sendRequired = false;
        batch.endMessage(batch.clear().beginMessage(loopState.batchEncoder));
    }
}
