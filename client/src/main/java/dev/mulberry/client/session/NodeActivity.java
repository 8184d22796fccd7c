package dev.mulberry.client.session;

/**
 * When a node last sent a report to any session of one thread. That distinguishes a segment lost on one connection from a
 * failed node. Heartbeats do not count, because a node that is cut off from its peers still echoes those of idle sessions.
 */
final class NodeActivity {
    private long lastReportNanos = Long.MIN_VALUE;

    void recordReport(long nowNanos) {
        lastReportNanos = nowNanos;
    }

    boolean hasReportedSince(long timeNanos) {
        return lastReportNanos > timeNanos;
    }
}
