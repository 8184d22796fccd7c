package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.storage.RunningHash;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** The next import command of one origin log. Its events may come from several batches. */
final class PendingImport {
    private final MutableDirectBuffer events = new ExpandableArrayBuffer();
    private final CommandWriter commands;
    private final Shard shard;
    private final int origin;
    private final LongAdder proposedEventCounter;
    private long proposedIndex;
    private long proposedHash;
    private long lastIndex;
    private long lastHash;
    private int sizeBytes;
    private int sourceSite;
    private int sourceIncarnation;

    PendingImport(Shard shard, CommandWriter commands, int origin) {
        this.commands = commands;
        this.shard = shard;
        this.origin = origin;
        proposedEventCounter = shard.getNodeContext().getCounters().getCounter("shipping_imported_events");
    }

    /** Discards the events and continues after the event with {@code index} and {@code runningHash}. */
    void resetTo(long index, long runningHash) {
        proposedIndex = index;
        proposedHash = runningHash;
        lastIndex = index;
        lastHash = runningHash;
        sizeBytes = 0;
    }

    long getProposedIndex() {
        return proposedIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    boolean isFromRetiredSite() {
        return sizeBytes > 0 && shard.getEngine().getShipping().isRetired(sourceSite, sourceIncarnation);
    }

    /** Adds the events of {@code batch} between two offsets. The last of them has {@code endIndex}. */
    void addEvents(ReceivedBatch batch, int startOffset, int endOffset, long endIndex) {
        events.putBytes(sizeBytes, batch.getEvents(), startOffset, endOffset - startOffset);
        countEvents(batch, startOffset, endOffset, endIndex);
    }

    /** Like {@link #addEvents} and then {@link #proposeCommand}, but without a copy if there are no earlier events. */
    void proposeWithEvents(ReceivedBatch batch, int startOffset, int endOffset, long endIndex) {
        if (sizeBytes == 0) {
            countEvents(batch, startOffset, endOffset, endIndex);
            proposePrefix(lastIndex, lastHash, batch.getEvents(), startOffset, sizeBytes);
        } else {
            addEvents(batch, startOffset, endOffset, endIndex);
            proposeCommand();
        }
    }

    private void countEvents(ReceivedBatch batch, int startOffset, int endOffset, long endIndex) {
        sizeBytes += endOffset - startOffset;
        lastIndex = endIndex;
        lastHash = endOffset == batch.getSizeBytes()
                ? batch.getLastHash()
                : batch.extendHash(lastHash, startOffset, endOffset);
        sourceSite = batch.getSourceSite();
        sourceIncarnation = batch.getSourceIncarnation();
    }

    void proposeCommand() {
        proposePrefix(lastIndex, lastHash, events, 0, sizeBytes);
    }

    /** Proposes the events up to {@code endIndex}, which must be one of them, and keeps the rest. */
    void proposeThrough(long endIndex) {
        long hash = proposedHash;
        int offset = 0;
        for (long index = proposedIndex; index < endIndex; index++) {
            int length = EventCodec.readLength(events, offset);
            hash = RunningHash.extend(hash, events, offset, length);
            offset += length;
        }
        proposePrefix(endIndex, hash, events, 0, offset);
        events.putBytes(0, events, offset, sizeBytes);
    }

    private void proposePrefix(long endIndex, long endHash, DirectBuffer source, int offset, int prefixBytes) {
        int length = commands.writeImport(
                origin,
                sourceSite,
                sourceIncarnation,
                proposedIndex + 1,
                proposedHash,
                endHash,
                source,
                offset,
                prefixBytes);
        shard.propose(commands.getBuffer(), 0, length);
        proposedEventCounter.add(endIndex - proposedIndex);
        proposedIndex = endIndex;
        proposedHash = endHash;
        sizeBytes -= prefixBytes;
    }
}
