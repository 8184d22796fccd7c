package dev.mulberry.node.shipping;

import java.util.concurrent.TimeUnit;

/**
 * How much of one origin log a leader has, and what it requests from the receiver of its heartbeat.
 *
 * @param committedIndex the last event that its site has committed
 * @param committedTimestamp the timestamp of that event
 * @param receivedIndex the last event that it holds without a gap, committed or not
 * @param streamId a change of this number asks the receiver to resend from after {@code receivedIndex}
 * @param limitIndex the last event that the receiver may send, or 0 if the log is requested from another site
 * @param diverged whether the origin has sent events that do not continue this copy
 */
record LogProgress(
        long committedIndex,
        long committedTimestamp,
        long receivedIndex,
        int streamId,
        long limitIndex,
        boolean diverged) {
    /** Exceeds the 600 ms by which a log's timestamps can jump when its site imports from a faster clock. */
    static final long BACKLOG_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Returns whether a position is in the <em>backlog</em> of a log: well before the log's newest event. */
    static boolean isBacklog(long timestamp, long newestTimestamp) {
        return timestamp < newestTimestamp - BACKLOG_AGE_NANOS;
    }
}
