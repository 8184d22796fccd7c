package dev.mulberry.fix;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** What the gateway's event loop has done. Only that loop writes, and any thread may read. */
public final class GatewayStatistics {
    private final AtomicLong receivedMessageCount = new AtomicLong();
    private final AtomicLong sentMessageCount = new AtomicLong();
    private final AtomicLong refusedConnectionCount = new AtomicLong();
    private volatile int sessionCount;
    private volatile long lastProgressNanos = System.nanoTime();

    GatewayStatistics() {}

    public long getReceivedMessageCount() {
        return receivedMessageCount.get();
    }

    public long getSentMessageCount() {
        return sentMessageCount.get();
    }

    public long getRefusedConnectionCount() {
        return refusedConnectionCount.get();
    }

    public int getSessionCount() {
        return sessionCount;
    }

    /** Returns the time since the loop last ran a step and the disk synced all that preceded it. */
    public Duration getTimeSinceProgress() {
        return Duration.ofNanos(System.nanoTime() - lastProgressNanos);
    }

    void countReceivedMessage() {
        increment(receivedMessageCount);
    }

    void countSentMessage() {
        increment(sentMessageCount);
    }

    void countRefusedConnection() {
        increment(refusedConnectionCount);
    }

    void recordProgress(int currentSessionCount) {
        sessionCount = currentSessionCount;
        lastProgressNanos = System.nanoTime();
    }

    /** With one writer, a message costs no atomic instruction. */
    private static void increment(AtomicLong counter) {
        counter.setRelease(counter.getPlain() + 1);
    }
}
