package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/** Sessions whose output may wait. It arrives in bursts, and a few writes per poll keep it from delaying new orders. */
final class DeferredWrites {
    /**
     * A poll without spare time makes as many writes as the square of the oldest one's lateness in this unit. On a
     * saturated loop most output therefore waits long enough to share the write of its session's next answer.
     */
    private static final double LATENESS_UNIT_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(32);

    /** Holds a session once per deferral. An entry is stale if the session was written since. */
    private final ArrayDeque<Session> sessions = new ArrayDeque<>();

    private final LongArrayQueue dueTimesNanos = new LongArrayQueue();
    private final long delayNanos;
    private final long maxExtraDelayNanos;
    private long extraDelayNanos;

    DeferredWrites(long delayNanos, long maxExtraDelayNanos) {
        this.delayNanos = delayNanos;
        this.maxExtraDelayNanos = maxExtraDelayNanos;
    }

    void setLoadPressure(double loadPressure) {
        extraDelayNanos = (long) (loadPressure * loadPressure * (double) maxExtraDelayNanos);
    }

    /** Returns the time from which the session's output is due. */
    long addSession(Session session, long nowNanos) {
        sessions.add(session);
        dueTimesNanos.addLong(nowNanos + delayNanos);
        return nowNanos + delayNanos;
    }

    /** Makes up to {@code spareWriteCount} writes, or more if they are late, and returns their number. */
    int flushDueSessions(long nowNanos, int spareWriteCount) {
        int writeCount = 0;
        double lateness = (nowNanos - Math.min(nowNanos, getDeadlineNanos())) / LATENESS_UNIT_NANOS;
        int maxWriteCount = Math.max(spareWriteCount, (int) (lateness * lateness));
        // Stale entries go in any case, because each would cause another iteration.
        while (getDeadlineNanos() <= nowNanos) {
            Session session = sessions.element();
            if (session.isDeferredUntil(dueTimesNanos.peekLong())) {
                if (writeCount == maxWriteCount) {
                    break;
                }
                session.flush(nowNanos);
                writeCount++;
            }
            sessions.remove();
            dueTimesNanos.pollLong();
        }
        return writeCount;
    }

    long getDeadlineNanos() {
        return dueTimesNanos.isEmpty() ? Loop.NO_DEADLINE : dueTimesNanos.peekLong() + extraDelayNanos;
    }
}
