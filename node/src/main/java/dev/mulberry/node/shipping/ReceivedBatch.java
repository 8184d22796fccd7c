package dev.mulberry.node.shipping;

import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.storage.RunningHash;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** A reusable copy of a received batch of events, with a cursor at the first event that has not been consumed. */
final class ReceivedBatch {
    private MutableDirectBuffer events = new ExpandableArrayBuffer();
    private int sourceSite;
    private int sourceIncarnation;
    private long lastHash;
    private long nextIndex;
    private int position;
    private int limit;

    ReceivedBatch copyFrom(int senderSite, EventBatchDecoder header, DirectBuffer eventBytes) {
        sourceSite = senderSite;
        sourceIncarnation = header.senderIncarnation();
        lastHash = header.lastHash();
        nextIndex = header.firstIndex();
        position = 0;
        limit = eventBytes.capacity();
        if (limit > events.capacity()) {
            // Growth by a factor would take up to half as much again as the queue counts.
            events = new ExpandableArrayBuffer(limit + limit / 8);
        }
        events.putBytes(0, eventBytes, 0, limit);
        return this;
    }

    int getSourceSite() {
        return sourceSite;
    }

    int getSourceIncarnation() {
        return sourceIncarnation;
    }

    long getLastHash() {
        return lastHash;
    }

    DirectBuffer getEvents() {
        return events;
    }

    int getSizeBytes() {
        return limit;
    }

    /** Returns the offset of the event at the cursor. */
    int getPosition() {
        return position;
    }

    /** Returns the index of the event at the cursor. */
    long getNextIndex() {
        return nextIndex;
    }

    boolean hasNextEvent() {
        return position < limit;
    }

    void skipEvent() {
        position += EventCodec.readLength(events, position);
        nextIndex++;
    }

    /** Returns the number of events from the cursor on, or 0 if their headers are malformed. */
    int countEvents() {
        int eventCount = 0;
        for (int offset = position; offset < limit; offset += EventCodec.readLength(events, offset)) {
            if (!EventCodec.hasValidHeader(events, offset, limit)) {
                return 0;
            }
            eventCount++;
        }
        return eventCount;
    }

    /** Returns {@code previousHash} extended by the events from {@code startOffset} up to {@code endOffset}. */
    long extendHash(long previousHash, int startOffset, int endOffset) {
        long hash = previousHash;
        int offset = startOffset;
        while (offset < endOffset) {
            int length = EventCodec.readLength(events, offset);
            hash = RunningHash.extend(hash, events, offset, length);
            offset += length;
        }
        return hash;
    }
}
