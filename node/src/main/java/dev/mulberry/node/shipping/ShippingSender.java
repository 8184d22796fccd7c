package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.CancelAcknowledgementEncoder;
import dev.mulberry.node.shipping.codec.EarlyCancelsEncoder;
import dev.mulberry.node.shipping.codec.EarlyMassCancelsEncoder;
import dev.mulberry.node.shipping.codec.EventBatchEncoder;
import dev.mulberry.node.shipping.codec.HeartbeatEncoder;
import dev.mulberry.node.shipping.codec.MessageHeaderEncoder;
import dev.mulberry.node.shipping.codec.SiteProgressEncoder;
import dev.mulberry.node.shipping.codec.Urgency;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.storage.history.HistoryEvent;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.ExpandableArrayBuffer;

/** Encodes and sends the messages of {@code shipping.xml} for one shard replica, one message at a time. */
final class ShippingSender {
    private static final int EVENTS_LENGTH_OFFSET =
            MessageHeaderEncoder.ENCODED_LENGTH + EventBatchEncoder.BLOCK_LENGTH;
    private static final int EVENTS_OFFSET = EVENTS_LENGTH_OFFSET + EventBatchEncoder.eventsHeaderLength();

    private final ExpandableArrayBuffer output;
    private final MessageHeaderEncoder header;
    private final HeartbeatEncoder heartbeatEncoder;
    private final EventBatchEncoder batchEncoder;
    private final Shard shard;
    private final LongAdder sentEventCounter;
    private final LongAdder sentByteCounter;
    private int batchBytes;
    private int batchEventCount;

    ShippingSender(Shard shard, ShippingCodecs codecs) {
        output = codecs.output;
        header = codecs.header;
        heartbeatEncoder = codecs.heartbeatEncoder;
        batchEncoder = codecs.batchEncoder;
        this.shard = shard;
        Counters counters = shard.getNodeContext().getCounters();
        sentEventCounter = counters.getCounter("shipping_sent_events");
        sentByteCounter = counters.getCounter("shipping_sent_bytes");
    }

    void startBatch(int origin, long firstIndex) {
        batchEncoder
                .wrapAndApplyHeader(output, 0, header)
                .origin((short) origin)
                .senderIncarnation(getIncarnation())
                .firstIndex(firstIndex)
                .lastHash(0);
        batchBytes = 0;
        batchEventCount = 0;
    }

    /** Adds {@code eventCount} events, whose bytes and last position {@code event} holds. */
    void addToBatch(HistoryEvent event, int eventCount) {
        output.putBytes(EVENTS_OFFSET + batchBytes, event.getBuffer(), event.getOffset(), event.getLength());
        batchEncoder.lastHash(event.getRunningHash());
        batchBytes += event.getLength();
        batchEventCount += eventCount;
    }

    int getBatchBytes() {
        return batchBytes;
    }

    /**
     * Returns the number of events sent, which is 0 if the transport dropped the batch, or if this node cannot name all
     * the operator's changes that the shard has applied.
     */
    int sendBatch(int destination, Urgency urgency) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        if (data.getVersion() < shard.getEngine().getControls().getControlVersion()) {
            return 0;
        }
        RestrictionVersion restrictions = data.getRestrictionVersion();
        int receiverSite = Address.getSite(destination);
        long importedIndex = InitialImportCheck.findConfirmableIndex(shard, receiverSite);
        batchEncoder
                .importedPosition(LogPosition.pack(
                        shard.getEngine().getIncarnationAt(receiverSite, importedIndex), importedIndex))
                .urgency(urgency)
                .restrictionSequenceA(restrictions.sequenceA())
                .restrictionSequenceB(restrictions.sequenceB())
                .restrictionSequenceC(restrictions.sequenceC());
        output.putInt(EVENTS_LENGTH_OFFSET, batchBytes, EventBatchEncoder.BYTE_ORDER);
        if (!sendOutput(destination, EVENTS_OFFSET + batchBytes)) {
            return 0;
        }
        sentEventCounter.add(batchEventCount);
        return batchEventCount;
    }

    /** Sends a batch without events, for its {@code importedPosition}. */
    void sendImportedPosition(int destination) {
        startBatch(shard.getNodeContext().getSite(), /* firstIndex= */ 0);
        sendBatch(destination, Urgency.NONE);
    }

    void sendHeartbeat(List<Integer> nodeIds, Heartbeat heartbeat) {
        heartbeatEncoder
                .wrapAndApplyHeader(output, 0, header)
                .term(heartbeat.term())
                .sessionId(heartbeat.sessionId())
                .sentNanos(heartbeat.sentNanos())
                .echoSessionId(heartbeat.echoSessionId())
                .echoSentNanos(heartbeat.echoSentNanos())
                .echoDelayNanos(heartbeat.echoDelayNanos())
                .catchUpSpeed(heartbeat.catchUpSpeed())
                .thirdSiteSilenceNanos(heartbeat.thirdSiteSilenceNanos())
                .thirdSiteRoundTripNanos(heartbeat.thirdSiteRoundTripNanos())
                .rulesVersion((short) heartbeat.rulesVersion());
        writeView(heartbeatEncoder.siteA(), heartbeat.sites().get(0));
        writeView(heartbeatEncoder.siteB(), heartbeat.sites().get(1));
        writeView(heartbeatEncoder.siteC(), heartbeat.sites().get(2));
        RollbackAnswer answer = heartbeat.relayedAnswer();
        heartbeatEncoder.relayedIncarnation(
                answer == null ? HeartbeatEncoder.relayedIncarnationNullValue() : answer.senderIncarnation());
        writeView(heartbeatEncoder.relayedView(), answer == null ? SiteProgress.UNKNOWN : answer.view());
        for (int nodeId : nodeIds) {
            sendOutput(Address.ofShard(nodeId, shard.getShardId()), heartbeatEncoder.limit());
        }
    }

    void sendEarlyCancels(int destination, EarlyCancelBatch batch) {
        EarlyCancelsEncoder cancelsEncoder = new EarlyCancelsEncoder();
        EarlyCancelsEncoder.CancelsEncoder group = cancelsEncoder
                .wrapAndApplyHeader(output, 0, header)
                .senderIncarnation(getIncarnation())
                .sequence(batch.sequence())
                .fromScan((short) (batch.isFromScan() ? 1 : 0))
                .cancelsCount(batch.cancels().size());
        for (PendingCancel cancel : batch.cancels()) {
            group.next()
                    .accountId(cancel.accountId())
                    .instrumentId(cancel.instrumentId())
                    .requestId(cancel.requestId())
                    .targetRequestId(cancel.targetRequestId());
        }
        sendOutput(destination, cancelsEncoder.limit());
    }

    void sendCancelAcknowledgement(int destination, EarlyCancelBatch batch) {
        CancelAcknowledgementEncoder encoder = new CancelAcknowledgementEncoder()
                .wrapAndApplyHeader(output, 0, header)
                .sequence(batch.sequence())
                .fromScan((short) (batch.isFromScan() ? 1 : 0));
        sendOutput(destination, encoder.limit());
    }

    void sendEarlyMassCancels(int destination, List<PendingMassCancel> massCancels) {
        EarlyMassCancelsEncoder encoder = new EarlyMassCancelsEncoder()
                .wrapAndApplyHeader(output, 0, header)
                .senderIncarnation(getIncarnation());
        EarlyMassCancelsEncoder.MassCancelsEncoder group = encoder.massCancelsCount(massCancels.size());
        for (PendingMassCancel massCancel : massCancels) {
            group.next()
                    .accountId(massCancel.accountId())
                    .instrumentId(massCancel.instrumentId())
                    .requestId(massCancel.requestId())
                    .acceptanceTimestamp(massCancel.acceptanceTimestamp())
                    .followsTombstone((short) (massCancel.followsTombstone() ? 1 : 0))
                    .senderId(massCancel.senderId());
        }
        sendOutput(destination, encoder.limit());
    }

    private int getIncarnation() {
        return SiteMembership.getAdmittedIncarnation(
                shard.getEngine(), shard.getNodeContext().getSite());
    }

    private boolean sendOutput(int destination, int length) {
        boolean isSent = shard.send(destination, output, 0, length);
        if (isSent) {
            sentByteCounter.add(length);
        }
        return isSent;
    }

    private static void writeView(SiteProgressEncoder encoder, SiteProgress view) {
        LogProgress log = view.log();
        encoder.incarnation(view.incarnation())
                .predecessorCutoffIndex(view.predecessorCutoffIndex())
                .committedIndex(log.committedIndex())
                .committedTimestamp(log.committedTimestamp())
                .receivedIndex(log.receivedIndex())
                .streamId(log.streamId())
                .limitIndex(log.limitIndex());
        encoder.flags()
                .clear()
                .retired(view.retired())
                .connected(view.connected())
                .reachable(view.reachable())
                .silent(view.silent())
                .mayBeStale(view.mayBeStale())
                .diverged(log.diverged());
    }
}
