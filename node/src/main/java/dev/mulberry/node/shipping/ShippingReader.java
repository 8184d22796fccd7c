package dev.mulberry.node.shipping;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.PendingCancel;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.codec.BlockLengths;
import dev.mulberry.node.shipping.codec.CancelAcknowledgementDecoder;
import dev.mulberry.node.shipping.codec.EarlyCancelsDecoder;
import dev.mulberry.node.shipping.codec.EarlyMassCancelsDecoder;
import dev.mulberry.node.shipping.codec.EarlyMassCancelsDecoder.MassCancelsDecoder;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.node.shipping.codec.HeartbeatDecoder;
import dev.mulberry.node.shipping.codec.MessageHeaderDecoder;
import dev.mulberry.node.shipping.codec.SiteFlagsDecoder;
import dev.mulberry.node.shipping.codec.SiteProgressDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks and decodes the messages of {@code shipping.xml}. */
final class ShippingReader {
    /** Receives well-formed messages. {@code source} is the sender's address. */
    interface Handler {
        void onHeartbeat(int source, Heartbeat heartbeat);

        /**
         * {@code batch} and {@code events} are valid only during the call. The events are unchecked, and may be empty.
         */
        void onEventBatch(int source, EventBatchDecoder batch, DirectBuffer events);

        void onEarlyCancels(int source, int senderIncarnation, EarlyCancelBatch batch);

        void onCancelAcknowledgement(int source, long sequence, boolean isFromScan);

        void onEarlyMassCancel(int source, int senderIncarnation, PendingMassCancel massCancel);
    }

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
    private final EventBatchDecoder batch = new EventBatchDecoder();
    private final EarlyCancelsDecoder earlyCancels = new EarlyCancelsDecoder();
    private final DirectBuffer events = new UnsafeBuffer();

    /** Passes a message, whose header must be complete, to {@code handler}. A malformed or unknown one is ignored. */
    void readMessage(int source, DirectBuffer buffer, int offset, int length, Handler handler) {
        int blockLength = header.wrap(buffer, offset).blockLength();
        int tailLength = length - MessageHeaderDecoder.ENCODED_LENGTH - blockLength;
        int templateId = header.templateId();
        if (tailLength < 0 || blockLength < BlockLengths.getMinimum(templateId, MessageHeaderDecoder.SCHEMA_VERSION)) {
            return;
        }
        switch (templateId) {
            case EventBatchDecoder.TEMPLATE_ID -> {
                batch.wrapAndApplyHeader(buffer, offset, header);
                readEventBatch(handler, source, tailLength - EventBatchDecoder.eventsHeaderLength());
            }
            case HeartbeatDecoder.TEMPLATE_ID -> {
                heartbeat.wrapAndApplyHeader(buffer, offset, header);
                handler.onHeartbeat(source, readHeartbeat());
            }
            case EarlyCancelsDecoder.TEMPLATE_ID -> {
                earlyCancels.wrapAndApplyHeader(buffer, offset, header);
                readEarlyCancels(handler, source, tailLength - EarlyCancelsDecoder.CancelsDecoder.HEADER_SIZE);
            }
            case CancelAcknowledgementDecoder.TEMPLATE_ID -> {
                CancelAcknowledgementDecoder acknowledgement =
                        new CancelAcknowledgementDecoder().wrapAndApplyHeader(buffer, offset, header);
                handler.onCancelAcknowledgement(source, acknowledgement.sequence(), acknowledgement.fromScan() != 0);
            }
            case EarlyMassCancelsDecoder.TEMPLATE_ID -> {
                readEarlyMassCancels(
                        handler,
                        source,
                        new EarlyMassCancelsDecoder().wrapAndApplyHeader(buffer, offset, header),
                        tailLength - MassCancelsDecoder.HEADER_SIZE);
            }
            default -> {}
        }
    }

    private void readEventBatch(Handler handler, int source, int availableBytes) {
        if (availableBytes >= 0 && batch.eventsLength() == availableBytes && batch.origin() < NodeId.MAX_SITE_COUNT) {
            batch.wrapEvents(events);
            handler.onEventBatch(source, batch, events);
        }
    }

    private void readEarlyCancels(Handler handler, int source, int availableBytes) {
        if (availableBytes < 0) {
            return;
        }
        EarlyCancelsDecoder.CancelsDecoder cancels = earlyCancels.cancels();
        if (cancels.actingBlockLength() < EarlyCancelsDecoder.CancelsDecoder.sbeBlockLength()
                || (long) cancels.count() * cancels.actingBlockLength() > availableBytes) {
            return;
        }
        List<PendingCancel> items = new ArrayList<>(cancels.count());
        for (EarlyCancelsDecoder.CancelsDecoder cancel : cancels) {
            items.add(new PendingCancel(
                    cancel.accountId(), cancel.requestId(), cancel.instrumentId(), cancel.targetRequestId()));
        }
        handler.onEarlyCancels(
                source,
                earlyCancels.senderIncarnation(),
                header.blockLength() >= EarlyCancelsDecoder.BLOCK_LENGTH
                        ? new EarlyCancelBatch(earlyCancels.sequence(), earlyCancels.fromScan() != 0, items)
                        : new EarlyCancelBatch(EarlyCancelBatch.NO_SEQUENCE, /* isFromScan= */ true, items));
    }

    private void readEarlyMassCancels(
            Handler handler, int source, EarlyMassCancelsDecoder message, int availableBytes) {
        if (availableBytes < 0) {
            return;
        }
        MassCancelsDecoder group = message.massCancels();
        boolean hasSenders = header.version() >= MassCancelsDecoder.senderIdSinceVersion();
        int minBlockLength =
                hasSenders ? MassCancelsDecoder.sbeBlockLength() : MassCancelsDecoder.senderIdEncodingOffset();
        if (group.actingBlockLength() < minBlockLength
                || (long) group.count() * group.actingBlockLength() > availableBytes) {
            return;
        }
        for (MassCancelsDecoder item : group) {
            handler.onEarlyMassCancel(
                    source,
                    message.senderIncarnation(),
                    new PendingMassCancel(
                            item.accountId(),
                            item.requestId(),
                            item.instrumentId(),
                            hasSenders ? item.senderId() : 0,
                            item.acceptanceTimestamp(),
                            item.followsTombstone() != 0));
        }
    }

    private Heartbeat readHeartbeat() {
        return new Heartbeat(
                heartbeat.term(),
                heartbeat.sessionId(),
                heartbeat.sentNanos(),
                heartbeat.echoSessionId(),
                heartbeat.echoSentNanos(),
                heartbeat.echoDelayNanos(),
                List.of(readView(heartbeat.siteA()), readView(heartbeat.siteB()), readView(heartbeat.siteC())),
                heartbeat.catchUpSpeed(),
                Math.clamp(heartbeat.thirdSiteSilenceNanos(), 0, EntryWriter.MAX_SILENCE_NANOS),
                heartbeat.relayedIncarnation() >= 0
                        ? new RollbackAnswer(heartbeat.relayedIncarnation(), readView(heartbeat.relayedView()))
                        : null,
                Math.clamp(heartbeat.thirdSiteRoundTripNanos(), 0, SiteLink.MAX_ROUND_TRIP_NANOS),
                header.blockLength() >= HeartbeatDecoder.BLOCK_LENGTH ? heartbeat.rulesVersion() : 0);
    }

    private static SiteProgress readView(SiteProgressDecoder view) {
        SiteFlagsDecoder flags = view.flags();
        LogProgress log = new LogProgress(
                view.committedIndex(),
                view.committedTimestamp(),
                view.receivedIndex(),
                view.streamId(),
                view.limitIndex(),
                flags.diverged());
        return new SiteProgress(
                view.incarnation(),
                flags.retired(),
                view.predecessorCutoffIndex(),
                flags.connected(),
                flags.reachable(),
                flags.silent(),
                flags.mayBeStale(),
                log);
    }
}
