package dev.mulberry.node.gateway;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.codec.CommandDecoder;
import dev.mulberry.node.feed.codec.FeedBatchEncoder;
import dev.mulberry.node.feed.codec.LiveEventEncoder;
import dev.mulberry.node.feed.codec.ReplayPageEncoder;
import dev.mulberry.node.feed.codec.ReplayRequestDecoder;
import dev.mulberry.node.feed.codec.RequestBatchDecoder;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A leader at site a without an engine, for one gateway loop. It fills each order, and takes each dealer's request for
 * a reprice.
 */
final class ScriptedLeader {
    private final BatchReader reader = new BatchReader();
    private final BatchWriter batch = new BatchWriter();
    private final FeedBatchEncoder header = new FeedBatchEncoder();
    private final Event event = new Event();
    private final UnsafeBuffer eventBytes = new UnsafeBuffer(new byte[256]);
    private final long[] endPositions = new long[3];

    /** Pairs of a fill's position and the time of its confirmation. */
    private final LongArrayQueue confirmations = new LongArrayQueue();

    private final int dealerCount;
    private final long confirmationDelayNanos;
    private long subscriptionId;
    private long sentSequence;
    private long receivedSequence;
    private long appliedCommandNumber;
    private long confirmedPosition;
    private boolean sendRequired;

    /** The accounts from 1 to {@code dealerCount} are the gateway's dealers. */
    ScriptedLeader(int dealerCount, long confirmationDelayNanos) {
        this.dealerCount = dealerCount;
        this.confirmationDelayNanos = confirmationDelayNanos;
        batch.endMessage(batch.beginMessage(header));
    }

    void onRequestBatch(DirectBuffer buffer, int length, long nowNanos) {
        reader.openBatch(buffer, 0, length);
        RequestBatchDecoder request = reader.decode(new RequestBatchDecoder());
        subscriptionId = request.subscriptionId();
        receivedSequence = request.sequence();
        sendRequired = true;
        while (reader.nextMessage()) {
            if (reader.getTemplateId() == CommandDecoder.TEMPLATE_ID) {
                CommandDecoder command = reader.decode(new CommandDecoder());
                appliedCommandNumber = command.commandNumber();
                boolean isOrder = command.accountId() > dealerCount;
                addEvent(0, isOrder ? EventType.FILL : EventType.REPRICED, command.accountId(), command.requestId(), 0);
                if (isOrder) {
                    confirmations.addLong(endPositions[0]);
                    confirmations.addLong(nowNanos + confirmationDelayNanos);
                }
                command.sbeSkip();
            } else {
                ReplayRequestDecoder replay = reader.decode(new ReplayRequestDecoder());
                ReplayPageEncoder page = batch.beginMessage(new ReplayPageEncoder())
                        .replayId(replay.replayId())
                        .reason((short) 0)
                        .live((short) 1)
                        .putNext(endPositions[0], endPositions[1], endPositions[2]);
                page.eventsCount(0);
                batch.endMessage(page);
                replay.sbeSkip();
            }
        }
    }

    /** Adds a fill of the dealer's posting by a trader of another gateway. */
    void addDealerFill(int origin, int dealerId, int traderId) {
        addEvent(origin, EventType.FILL, traderId, 1, dealerId);
    }

    void advanceConfirmedPosition(long nowNanos) {
        while (!confirmations.isEmpty()) {
            var iterator = confirmations.iterator();
            iterator.nextValue();
            if (iterator.nextValue() > nowNanos) {
                return;
            }
            confirmedPosition = confirmations.pollLong();
            confirmations.pollLong();
            sendRequired = true;
        }
    }

    /** Passes the next batch and its length to {@code receiver}, if the gateway needs one. */
    void sendBatch(ObjIntConsumer<DirectBuffer> receiver) {
        if (sendRequired && receivedSequence > 0) {
            sendRequired = false;
            header.subscriptionId(subscriptionId)
                    .sequence(++sentSequence)
                    .receivedSequence(receivedSequence)
                    .unreachableSiteMask((short) 0)
                    .appliedCommandNumber(appliedCommandNumber)
                    .putCursor(endPositions[0], endPositions[1], endPositions[2])
                    .confirmedPosition(confirmedPosition);
            receiver.accept(batch.getBuffer(), batch.getLength());
            batch.endMessage(batch.clear().beginMessage(header));
        }
    }

    private void addEvent(int origin, EventType type, int accountId, long requestId, int dealerId) {
        event.reset(type)
                .setTime(1L << 60, 1L << 60)
                .set(EventField.ACCOUNT_ID, accountId)
                .set(EventField.REQUEST_ID, requestId)
                .set(EventField.PRICE, FakeClient.PRICE)
                .set(EventField.QUANTITY, 10)
                .set(EventField.POSTING_ACCOUNT_ID, dealerId);
        batch.endMessage(batch.beginMessage(new LiveEventEncoder())
                .origin((short) origin)
                .position(++endPositions[origin])
                .putEvent(eventBytes, 0, EventCodec.encode(event, eventBytes, 0)));
        sendRequired = true;
    }
}
