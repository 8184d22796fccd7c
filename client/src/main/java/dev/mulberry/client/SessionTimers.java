package dev.mulberry.client;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * The deadlines of one event loop's open sessions. Every request moves its session's deadline, so a periodic scan of
 * one array costs far less than a timer per request, and no timeout needs more precision.
 */
final class SessionTimers {
    static final int NO_INDEX = -1;

    private final List<SessionDriver> drivers = new ArrayList<>();
    private final LongArrayList deadlinesNanos = new LongArrayList();

    List<SessionDriver> listSessions() {
        return List.copyOf(drivers);
    }

    void addSession(SessionDriver driver) {
        driver.setTimerIndex(drivers.size());
        drivers.add(driver);
        deadlinesNanos.addLong(Long.MAX_VALUE);
        driver.pollCore();
    }

    void setDeadline(int index, long deadlineNanos) {
        deadlinesNanos.setLong(index, deadlineNanos);
    }

    /** Moves the last session to {@code index}. */
    void removeSession(int index) {
        drivers.get(drivers.size() - 1).setTimerIndex(index);
        drivers.get(index).setTimerIndex(NO_INDEX);
        drivers.set(index, drivers.get(drivers.size() - 1));
        drivers.remove(drivers.size() - 1);
        deadlinesNanos.fastUnorderedRemove(index);
    }

    /** Scans backwards, because a session that closes removes itself. */
    void pollDueSessions() {
        long nowNanos = System.nanoTime();
        for (int index = drivers.size() - 1; index >= 0; index--) {
            if (deadlinesNanos.getLong(index) <= nowNanos) {
                drivers.get(index).pollCore();
            }
        }
    }
}
