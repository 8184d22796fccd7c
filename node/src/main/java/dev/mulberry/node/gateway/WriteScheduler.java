package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Decides when each session's output is written. With a connection per account, writes are the largest cost of an
 * order.
 *
 * <p>Answers are written at the end of the poll, traders' first. Confirmations and other sites' fills have already
 * spent tens of milliseconds on the WAN, so they are deferred behind them. So is a local fill of a dealer who has just
 * been written to. A dealer's deferred output also waits a few milliseconds, because more is likely to follow and share
 * the write.
 */
final class WriteScheduler {
    static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /**
     * On a busy node, a confirmation waits this long for its trader's next answer. That saves a quarter of all packets.
     */
    private static final long MAX_EXTRA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long MAX_EXTRA_DEALER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /**
     * A wake-up costs as much as two writes, so a deferred write waits this much longer for an iteration that input
     * causes.
     */
    private static final long TIMER_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /**
     * A loop looks busy long before it lacks time, because short iterations are inefficient. So confirmations wait only
     * above this rate, and for their full delay at one and a half times it. See
     * journal/decisions/confirmation-delay.md.
     */
    static final int MIN_DEFERRING_READS_PER_SECOND = 10_000;

    private static final long RATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The answers that one poll writes, besides two for each read since the last. The rest follow the next reads. */
    static final int MAX_URGENT_WRITE_COUNT = 64;

    /** Deferred writes fill an iteration up to this many reads and writes, so they use only time that orders leave. */
    static final int SHORT_ITERATION_CALL_COUNT = 12;

    private final ArrayDeque<Session> urgentSessions = new ArrayDeque<>();
    private final ArrayDeque<Session> urgentDealerSessions = new ArrayDeque<>();
    private final DeferredWrites deferredWrites = new DeferredWrites(0, MAX_EXTRA_DELAY_NANOS);
    private final DeferredWrites deferredDealerWrites =
            new DeferredWrites(MIN_DELAY_NANOS, MAX_EXTRA_DEALER_DELAY_NANOS);
    private final LongAdder writeCounter;
    private final int minDeferringReadRate;
    private int readCount;
    private long intervalStartNanos;
    private long intervalReadCount;
    private double maxConfirmationPressure;

    /** @param minDeferringReadRate see {@link #MIN_DEFERRING_READS_PER_SECOND} */
    WriteScheduler(LongAdder writeCounter, int minDeferringReadRate) {
        this.minDeferringReadRate = minDeferringReadRate;
        this.writeCounter = writeCounter;
    }

    void updatePressure(double loadPressure, double networkPressure, long nowNanos) {
        if (nowNanos - intervalStartNanos >= RATE_INTERVAL_NANOS) {
            double readRate = (double) (intervalReadCount * TimeUnit.SECONDS.toNanos(1))
                    / (double) (nowNanos - intervalStartNanos);
            maxConfirmationPressure = Math.clamp(2 * (readRate / minDeferringReadRate - 1), 0, 1);
            intervalStartNanos = nowNanos;
            intervalReadCount = 0;
        }
        deferredWrites.setLoadPressure(Math.max(Math.min(loadPressure, maxConfirmationPressure), networkPressure));
        deferredDealerWrites.setLoadPressure(Math.max(loadPressure, networkPressure));
    }

    void recordRead() {
        readCount++;
        intervalReadCount++;
    }

    void addUrgentSession(Session session) {
        (session.isDealer() ? urgentDealerSessions : urgentSessions).add(session);
    }

    /** Returns the time from which the session's output is due. */
    long addDeferredSession(Session session, long nowNanos) {
        return (session.isDealer() ? deferredDealerWrites : deferredWrites).addSession(session, nowNanos);
    }

    void flushSessions(long nowNanos, Consumer<Session> closeHandler) {
        int maxWriteCount = MAX_URGENT_WRITE_COUNT + 2 * readCount;
        int dealerWriteCount = Math.min(urgentDealerSessions.size(), maxWriteCount / 2);
        int writeCount = flushOldest(urgentSessions, maxWriteCount - dealerWriteCount, nowNanos, closeHandler);
        writeCount += flushOldest(urgentDealerSessions, maxWriteCount - writeCount, nowNanos, closeHandler);
        int spareCallCount = SHORT_ITERATION_CALL_COUNT - readCount;
        writeCount += deferredDealerWrites.flushDueSessions(nowNanos, spareCallCount - writeCount);
        writeCount += deferredWrites.flushDueSessions(nowNanos, spareCallCount - writeCount);
        readCount = 0;
        writeCounter.add(writeCount);
    }

    long getDeadlineNanos(long nowNanos) {
        long dueNanos = Math.min(deferredWrites.getDeadlineNanos(), deferredDealerWrites.getDeadlineNanos());
        if (dueNanos <= nowNanos || !urgentSessions.isEmpty() || !urgentDealerSessions.isEmpty()) {
            return nowNanos;
        }
        return dueNanos == Loop.NO_DEADLINE ? dueNanos : dueNanos + TIMER_SLACK_NANOS;
    }

    private static int flushOldest(
            ArrayDeque<Session> sessions, int maxCount, long nowNanos, Consumer<Session> closeHandler) {
        int sessionCount = 0;
        for (; sessionCount < maxCount && !sessions.isEmpty(); sessionCount++) {
            Session session = sessions.remove();
            session.flush(nowNanos);
            if (session.isClosed()) {
                closeHandler.accept(session);
            }
        }
        return sessionCount;
    }
}
