package dev.mulberry.node.shipping;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds the batches from one site until this shard has applied every halt, close, disable and their reversals that the
 * sender had. Those travel between the control groups, so an event could otherwise overtake a change that preceded it.
 *
 * <p>A held batch does not count as received. If its sender is lost with the change, the events are therefore requested
 * from the third site, which has imported none that follow the change.
 */
final class RestrictionBarrier {
    /** An older batch is dropped, and requested again like a lost one. */
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record HeldBatch(EventBatchDecoder header, DirectBuffer events, long expiryNanos) {}

    private final ArrayDeque<HeldBatch> heldBatches = new ArrayDeque<>();
    private final Shard shard;
    private final BiConsumer<EventBatchDecoder, DirectBuffer> receiver;
    private final int capacityBytes;
    private int heldBytes;
    private RestrictionVersion appliedVersion = RestrictionVersion.INITIAL;

    RestrictionBarrier(Shard shard, BiConsumer<EventBatchDecoder, DirectBuffer> receiver) {
        this.shard = shard;
        this.receiver = receiver;
        capacityBytes = Math.min(
                shard.getNodeContext().getSettings().scaleSize(512 << 10, 4096),
                shard.getNodeContext().getHeapBudget().getGuaranteedImportBytes() / 2);
    }

    void addBatch(EventBatchDecoder header, DirectBuffer events) {
        releaseBatches();
        if (isApplied(header)) {
            receiver.accept(header, events);
        } else if (heldBytes < capacityBytes) {
            heldBytes += events.capacity();
            heldBatches.add(new HeldBatch(
                    new EventBatchDecoder()
                            .wrap(
                                    copyBytes(header.buffer(), header.offset(), EventBatchDecoder.BLOCK_LENGTH),
                                    0,
                                    EventBatchDecoder.BLOCK_LENGTH,
                                    EventBatchDecoder.SCHEMA_VERSION),
                    copyBytes(events, 0, events.capacity()),
                    getNowNanos() + MAX_HOLD_NANOS));
        }
    }

    boolean hasHeldBatches() {
        return !heldBatches.isEmpty();
    }

    void releaseBatches() {
        while (!heldBatches.isEmpty()) {
            HeldBatch batch = heldBatches.getFirst();
            boolean isExpired = getNowNanos() >= batch.expiryNanos();
            if (!isExpired && !isApplied(batch.header())) {
                return;
            }
            heldBytes -= heldBatches.removeFirst().events().capacity();
            if (!isExpired) {
                receiver.accept(batch.header(), batch.events());
            }
        }
    }

    private boolean isApplied(EventBatchDecoder header) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        if (shard.getEngine().getControls().getControlVersion() >= data.getVersion()) {
            appliedVersion = data.getRestrictionVersion();
        }
        return header.restrictionSequenceA() <= appliedVersion.sequenceA()
                && header.restrictionSequenceB() <= appliedVersion.sequenceB()
                && header.restrictionSequenceC() <= appliedVersion.sequenceC();
    }

    private long getNowNanos() {
        return shard.getLoopContext().getTimeSource().getMonotonicNanos();
    }

    private static DirectBuffer copyBytes(DirectBuffer source, int offset, int length) {
        byte[] bytes = new byte[length];
        source.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }
}
