package dev.mulberry.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Bounds one event loop's concurrent connection attempts to one node. Thousands of handshakes that share a thread all
 * finish late, and are abandoned after most of their work; see journal/decisions/handshake-queue.md. Confined to the
 * event loop.
 */
final class HandshakeLimiter {
    /** Enough to keep the thread busy over a round trip of 70 ms. */
    static final int MAX_RUNNING_COUNT = 64;

    private final Set<Runnable> runningAttempts = new HashSet<>();
    private final Deque<Runnable> waitingAttempts = new ArrayDeque<>();
    private final Executor eventLoop;

    HandshakeLimiter(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /**
     * Runs {@code attempt} now or later. The newest goes first, because the oldest would time out during its handshake.
     */
    void addAttempt(Runnable attempt) {
        waitingAttempts.add(attempt);
        startAttempts();
    }

    /** Removes {@code attempt}, which is waiting or running. */
    void removeAttempt(Runnable attempt) {
        if (!runningAttempts.remove(attempt)) {
            waitingAttempts.remove(attempt);
        } else if (!waitingAttempts.isEmpty()) {
            // Deferred, so that attempts which fail at once do not recurse.
            eventLoop.execute(this::startAttempts);
        }
    }

    private void startAttempts() {
        while (runningAttempts.size() < MAX_RUNNING_COUNT && !waitingAttempts.isEmpty()) {
            Runnable attempt = waitingAttempts.removeLast();
            runningAttempts.add(attempt);
            attempt.run();
        }
    }
}
