package dev.mulberry.node.gateway;

import dev.mulberry.protocol.LogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * The streams that wait for confirmations in one origin log, of which only the newest fill is known. Each is told as
 * soon as that fill is confirmed. Progress short of it is passed on at a limited rate, because after a long partition
 * every session is here, and the confirmed position advances hundreds of times per second.
 */
final class UnorderedFills {
    /** Up to this many streams hear of every advance. */
    private static final int MAX_UNPACED_COUNT = 8;

    /** The interval between two reports of progress, for each stream that receives them. */
    private static final long PROGRESS_NANOS_PER_STREAM = TimeUnit.MILLISECONDS.toNanos(2);

    private record Entry(Session session, long position, long sequence) {}

    private final Map<Session, Entry> entriesBySession = new HashMap<>();
    private final TreeSet<Entry> entries =
            new TreeSet<>(Comparator.comparingLong(Entry::position).thenComparingLong(Entry::sequence));
    private final ObjLongConsumer<Session> confirmationSender;
    private long nextSequence;
    private long reportedPosition;
    private long reportedNanos;

    UnorderedFills(ObjLongConsumer<Session> confirmationSender) {
        this.confirmationSender = confirmationSender;
    }

    boolean isEmpty() {
        return entriesBySession.isEmpty();
    }

    /** Returns the position of the stream's newest unconfirmed fill, or {@link LogPosition#START}. */
    long getNewestPosition(Session session) {
        Entry entry = entriesBySession.get(session);
        return entry == null ? LogPosition.START : entry.position();
    }

    void setNewestPosition(Session session, long position) {
        removeSession(session);
        Entry entry = new Entry(session, position, nextSequence++);
        entriesBySession.put(session, entry);
        entries.add(entry);
    }

    void removeSession(Session session) {
        Entry entry = entriesBySession.remove(session);
        if (entry != null) {
            entries.remove(entry);
        }
    }

    /** Called with every feed batch, so that progress which was held back follows even if the position stays. */
    void confirmThrough(long confirmedPosition, long nowNanos) {
        while (!isEmpty() && entries.getFirst().position() <= confirmedPosition) {
            Entry entry = entries.getFirst();
            removeSession(entry.session());
            confirmationSender.accept(entry.session(), entry.position());
        }
        boolean progressDue = entries.size() <= MAX_UNPACED_COUNT
                || nowNanos - reportedNanos >= entries.size() * PROGRESS_NANOS_PER_STREAM;
        if (progressDue && confirmedPosition > reportedPosition) {
            reportedPosition = confirmedPosition;
            reportedNanos = nowNanos;
            entries.forEach(entry -> confirmationSender.accept(entry.session(), confirmedPosition));
        }
    }
}
