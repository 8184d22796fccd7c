package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.shard.Shard;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** The next import command of one origin log. Its events may come from several batches. */
final class PendingImport {
    private final MutableDirectBuffer events = new ExpandableArrayBuffer();
    private final CommandWriter commands = new CommandWriter();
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

    PendingImport(Shard shard, int origin) {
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
        return sizeBytes > 0 && shard.getEngine().isRetired(sourceSite, sourceIncarnation);
    }

    /** Adds the events of {@code batch} between two offsets. The last of them has {@code endIndex}. */
    void addEvents(ReceivedBatch batch, int startOffset, int endOffset, long endIndex) {
        events.putBytes(sizeBytes, batch.getEvents(), startOffset, endOffset - startOffset);
        sizeBytes += endOffset - startOffset;
        lastIndex = endIndex;
        lastHash = endOffset == batch.getSizeBytes()
                ? batch.getLastHash()
                : batch.extendHash(lastHash, startOffset, endOffset);
        sourceSite = batch.getSourceSite();
        sourceIncarnation = batch.getSourceIncarnation();
    }

    void proposeCommand() {
        int length = commands.writeImport(
                origin, sourceSite, sourceIncarnation, proposedIndex + 1, proposedHash, lastHash, events, 0, sizeBytes);
        shard.propose(commands.getBuffer(), 0, length);
        proposedEventCounter.add(lastIndex - proposedIndex);
        resetTo(lastIndex, lastHash);
    }
}
