package dev.mulberry.node.gateway;

import dev.mulberry.protocol.LogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * The streams that wait for confirmations in one origin log, of which only the newest fill is known. Each is told as soon as that
 * fill is confirmed. Progress short of it is passed on at a limited rate, because after a long partition every session is here,
 * and the confirmed position advances hundreds of times per second.
 */
final class UnorderedFills {
    /** Up to this many streams hear of every advance. */
    private static final int MAX_UNPACED_COUNT = 8;

    /** The interval between two reports of progress, for each stream that receives them. */
    private static final long PROGRESS_NANOS_PER_STREAM = TimeUnit.MILLISECONDS.toNanos(2);

    private record Entry(ReportStream stream, long position, long sequence) {}

    private final Map<ReportStream, Entry> entriesByStream = new HashMap<>();
    private final TreeSet<Entry> entries =
            new TreeSet<>(Comparator.comparingLong(Entry::position).thenComparingLong(Entry::sequence));
    private final ObjLongConsumer<ReportStream> confirmationSender;
    private long nextSequence;
    private long reportedPosition;
    private long reportedNanos;

    UnorderedFills(ObjLongConsumer<ReportStream> confirmationSender) {
        this.confirmationSender = confirmationSender;
    }

    boolean isEmpty() {
        return entriesByStream.isEmpty();
    }

    /** Returns the position of the stream's newest unconfirmed fill, or {@link LogPosition#START}. */
    long getNewestPosition(ReportStream stream) {
        Entry entry = entriesByStream.get(stream);
        return entry == null ? LogPosition.START : entry.position();
    }

    void setNewestPosition(ReportStream stream, long position) {
        removeStream(stream);
        Entry entry = new Entry(stream, position, nextSequence++);
        entriesByStream.put(stream, entry);
        entries.add(entry);
    }

    void removeStream(ReportStream stream) {
        Entry entry = entriesByStream.remove(stream);
        if (entry != null) {
            entries.remove(entry);
        }
    }

    /** Called with every feed batch, so that progress which was held back follows even if the position stays. */
    void confirmThrough(long confirmedPosition, long nowNanos) {
        while (!isEmpty() && entries.getFirst().position() <= confirmedPosition) {
            Entry entry = entries.getFirst();
            removeStream(entry.stream());
            confirmationSender.accept(entry.stream(), entry.position());
        }
        boolean progressDue = entries.size() <= MAX_UNPACED_COUNT
                || nowNanos - reportedNanos >= entries.size() * PROGRESS_NANOS_PER_STREAM;
        if (progressDue && confirmedPosition > reportedPosition) {
            reportedPosition = confirmedPosition;
            reportedNanos = nowNanos;
            entries.forEach(entry -> confirmationSender.accept(entry.stream(), confirmedPosition));
        }
    }
}
