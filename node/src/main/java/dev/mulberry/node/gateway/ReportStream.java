package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.protocol.EarlierCopy;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One session's progress through one shard's events. A loop holds one per session and shard, so it is plain data. */
final class ReportStream {
    enum State {
        /** The leader has yet to name the start of the stream. {@link #delivered} has no meaning. */
        STARTING,
        /** The stream waits for replay pages and ignores live events. */
        REPLAYING,
        /** The stream has had every event up to the later of {@link #delivered} and the feed's cursor. */
        LIVE
    }

    final Session session;
    /** No report up to this cursor is sent. After a move between sites it may be ahead of this site. */
    final Cursor delivered = new Cursor();

    State state = State.STARTING;
    /** Whether a starting stream is too late to start at the present, and asks for the session's start timestamp. */
    boolean startsAtTimestamp;
    /** The newest position of this site's log that the session was told is confirmed. */
    long confirmedPosition;
    /** {@link Cursor#countEvents} of the last cursor that the session was sent. */
    long announcedEventCount;

    /** The account's highest request id in the shard. */
    private long highestRequestId;

    /** The ids of the held refusals that the feed has not shown since, or null if no refusal has been held. */
    private @Nullable TreeSet<Long> watchedRequestIds;

    /** Whether the current subscription keeps {@link #highestRequestId} up to date. It does so during a pause too. */
    boolean hasHighestRequestId;

    /** From this time the session's orders are refused, so that a replay that they outrun can finish. */
    long replayDeadlineNanos = Loop.NO_DEADLINE;

    /** Null until the shard refuses a mass cancel of the session. */
    @Nullable
    RefusedMassCancels refusedMassCancels;

    ReportStream(Session session) {
        this.session = session;
    }

    /** Records that any id up to {@code requestId} may have run. */
    void recordHighestRequestId(long requestId) {
        highestRequestId = Math.max(highestRequestId, requestId);
        if (watchedRequestIds != null) {
            watchedRequestIds.headSet(requestId, /* inclusive= */ true).clear();
        }
    }

    void recordEventRequestId(long requestId) {
        highestRequestId = Math.max(highestRequestId, requestId);
        if (watchedRequestIds != null && !watchedRequestIds.isEmpty()) {
            watchedRequestIds.remove(requestId);
        }
    }

    /** @param requestId an id for which {@link #checkEarlierCopy} returns {@code NONE} */
    void watchRequestId(long requestId) {
        if (watchedRequestIds == null) {
            watchedRequestIds = new TreeSet<>();
        }
        watchedRequestIds.add(requestId);
    }

    /** Ends the watch of {@code requestId}, and returns what the feed has shown of it. Events with higher ids do not count. */
    EarlierCopy unwatchRequestId(long requestId) {
        return watchedRequestIds != null && watchedRequestIds.remove(requestId) && hasHighestRequestId
                ? EarlierCopy.NONE
                : EarlierCopy.NOT_CHECKED;
    }

    /** Returns what the events that this gateway has received show of an earlier copy of the request {@code requestId}. */
    EarlierCopy checkEarlierCopy(long requestId) {
        return hasHighestRequestId && requestId > highestRequestId ? EarlierCopy.NONE : EarlierCopy.NOT_CHECKED;
    }
}
