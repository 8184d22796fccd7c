package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A validated request, kept until its shard has applied it so that it can be sent to a new leader. Pooled plain data.
 */
final class PendingCommand {
    static final long UNKNOWN_POSITION = -1;
    static final long NO_TARGET = 0;

    /** Enough for any command without client texts. */
    private static final int INITIAL_CAPACITY_BYTES = 80;

    /** Counts the commands of one mass cancel, its withdrawals included, that shards have yet to apply. */
    static final class MassCancelProgress {
        int remainingShardCount;
        boolean refused;

        /** Whether only its withdrawals have arrived. It gets no answer meanwhile. */
        boolean awaitsRequest;

        /**
         * Whether the client may be resending a mass cancel that it has had no answer to, or has marked this copy as a
         * repeat.
         */
        boolean mayBeResend;

        /** The shards that have not reported this copy's id as already used. */
        int effectiveShardCount;

        /** Returns a progress that reports neither acceptance nor refusal. */
        static MassCancelProgress createUnanswered() {
            MassCancelProgress progress = new MassCancelProgress();
            progress.remainingShardCount = Integer.MAX_VALUE;
            progress.refused = true;
            return progress;
        }
    }

    /** The engine command. */
    byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
    /** What this site must have committed before the command may run. All zeros for a cancel. */
    final Cursor requiredCursor = new Cursor();

    int length;
    long requestId;
    int instrumentId;
    boolean cancel;

    /** The target of a cancel that is accepted once it is applied, or {@link #NO_TARGET}. */
    long cancelTargetId;

    @Nullable
    MassCancelProgress massCancel;

    /** Whether it is a posting or an order, which a later mass cancel of its session ends. */
    boolean withdrawable;

    /** Whether a withdrawal was queued while it was held. */
    boolean withdrawnWhileHeld;

    /** The one request that this part of a mass cancel ends, or {@link #NO_TARGET}. */
    long withdrawnRequestId;

    /**
     * The operator's rule that it breaks. An earlier copy may have run before that rule, so the leader looks it up
     * first.
     */
    @Nullable
    Rejection ruleRejection;

    long arrivalNanos;
    /** Whether a leader may have received it. From then on, no refusal can claim that it did not run. */
    boolean transmitted;

    /** Whether it has been held or throttled. */
    boolean waitedAtGateway;

    boolean retransmitted;
    /** How far the session's stream had passed in this site's log when the command arrived, or where it started. */
    long streamPosition;

    /** Only {@link CommandWindows} changes it. */
    boolean inWindow;

    private @Nullable Session session;

    /** Returns whether it is a mass cancel itself, and not one of its withdrawals. */
    boolean isMassCancel() {
        return massCancel != null && withdrawnRequestId == NO_TARGET;
    }

    Session getSession() {
        return Objects.requireNonNull(session, "the command is in the pool");
    }

    void setSession(@Nullable Session session) {
        this.session = session;
    }
}
