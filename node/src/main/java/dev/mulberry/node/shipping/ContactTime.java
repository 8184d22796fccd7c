package dev.mulberry.node.shipping;

import dev.mulberry.engine.EntryWriter;
import java.util.ArrayDeque;

/**
 * The last monotonic time at which one other site is known to have logged nothing that this site lacks. A heartbeat
 * advances it only once the events that it announces are imported, because any of them may be a cancel.
 */
final class ContactTime {
    /** About a minute of heartbeats. Dropping a sample only overstates the silence. */
    private static final int MAX_PENDING_SAMPLE_COUNT = 1024;

    private record Sample(long lastIndex, long timeNanos) {}

    private final ArrayDeque<Sample> pendingSamples = new ArrayDeque<>();
    private long contactNanos;

    ContactTime(long nowNanos) {
        contactNanos = nowNanos - EntryWriter.MAX_SILENCE_NANOS;
    }

    /** Records that the site's origin log ended at or before {@code lastIndex} at {@code timeNanos}. */
    void addSample(long lastIndex, long timeNanos) {
        // This also drops the samples of a retired site's void events, which would block those of its replacement.
        pendingSamples.removeIf(sample -> sample.lastIndex >= lastIndex && sample.timeNanos <= timeNanos);
        if (timeNanos > contactNanos && pendingSamples.size() < MAX_PENDING_SAMPLE_COUNT) {
            pendingSamples.add(new Sample(lastIndex, timeNanos));
        }
    }

    void advanceToIndex(long importedIndex) {
        while (!pendingSamples.isEmpty() && pendingSamples.element().lastIndex <= importedIndex) {
            contactNanos = Math.max(contactNanos, pendingSamples.remove().timeNanos);
        }
    }

    long getSilenceNanos(long nowNanos) {
        return nowNanos - contactNanos;
    }
}
