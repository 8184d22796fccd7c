package dev.mulberry.raft;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * One attempt to hand leadership to a follower. The log stops growing, so that the target can catch up and the old
 * leader can answer everything that it accepted; then the target stands at once. Commands proposed meanwhile are held,
 * and join the log only if the attempt fails.
 *
 * <p>The timeout measures only the wait for the other replicas. The leader's own backlog is finite, and the held
 * commands would wait behind it anyway, so an attempt that failed for it would only refill it.
 */
final class LeadershipTransfer {
    private final ReplicaState state;
    private final FollowerProgress target;
    private final ExpandableArrayBuffer heldCommands = new ExpandableArrayBuffer();
    private int heldBytes;
    private long deadlineNanos = RaftGroup.NO_DEADLINE;
    private long targetMatchIndex;
    private boolean timeoutSent;

    LeadershipTransfer(ReplicaState state, FollowerProgress target) {
        this.state = state;
        this.target = target;
    }

    int getHeldBytes() {
        return heldBytes;
    }

    void holdCommand(DirectBuffer command, int offset, int length) {
        heldCommands.putInt(heldBytes, length);
        heldCommands.putBytes(heldBytes + Integer.BYTES, command, offset, length);
        heldBytes += Integer.BYTES + length;
    }

    void appendHeldCommands() {
        for (int offset = 0; offset < heldBytes; ) {
            int length = heldCommands.getInt(offset);
            state.log.appendCommand(state.persistent.getTerm(), heldCommands, offset + Integer.BYTES, length);
            offset += Integer.BYTES + length;
        }
    }

    /** Tells the target to stand once it is ready, and returns the time at which the attempt has failed. */
    long poll() {
        RaftLog log = state.log;
        boolean restartsTimer = target.getMatchIndex() > targetMatchIndex;
        targetMatchIndex = Math.max(targetMatchIndex, target.getMatchIndex());
        if (log.getAppliedIndex() < log.getCommitIndex()) {
            restartsTimer = true;
        } else if (!timeoutSent
                && target.getMatchIndex() == log.getLastIndex()
                && log.getAppliedIndex() == log.getLastIndex()) {
            timeoutSent = true;
            restartsTimer = true;
            state.outbox.sendTimeoutNow(target.nodeId);
        }
        if (restartsTimer || deadlineNanos == RaftGroup.NO_DEADLINE) {
            deadlineNanos = state.nowNanos + 2 * state.settings.heartbeatIntervalNanos();
        }
        return deadlineNanos;
    }
}
