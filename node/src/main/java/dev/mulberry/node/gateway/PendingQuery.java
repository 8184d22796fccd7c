package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.protocol.FrameWriter;
import org.agrona.DirectBuffer;

/** A read that a shard leader must answer, in one or more steps. Plain data, which {@link QueryRouter} advances. */
final class PendingQuery {
    /** Takes the outcome of a query. */
    interface Receiver {
        /** Returns whether the next step may be asked for. This is the flow control of a long answer. */
        boolean isReady();

        boolean isClosed();

        /** Returns whether the query serves several sessions, and so takes none of its account's slots. */
        default boolean isShared() {
            return false;
        }

        /** Returns whether an answer now could precede events that the session's report stream will never deliver. */
        default boolean isStreamStarting() {
            return false;
        }

        /**
         * Takes frames of the client protocol, which are valid only during the call. Unless {@code last} is true, the
         * receiver submits the query again for its next step.
         */
        void onResult(DirectBuffer frames, boolean last);

        void onFailure(Rejection rejection);
    }

    final int shardId;
    /** The query in the client protocol. */
    final FrameWriter frame;
    /** Whose data the answer may hold, or {@link ReportWriter#ALL_ACCOUNTS}. */
    final int accountId;

    final Cursor requiredCursor;
    final Cursor continuation = new Cursor();
    /** The first event of the answer to repeat, or 0. */
    long duplicatePosition;

    PendingQuery(int shardId, FrameWriter frame, int accountId, Cursor requiredCursor) {
        this.shardId = shardId;
        this.frame = frame;
        this.accountId = accountId;
        this.requiredCursor = requiredCursor;
    }
}
