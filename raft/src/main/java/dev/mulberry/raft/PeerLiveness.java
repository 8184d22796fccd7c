package dev.mulberry.raft;

import static dev.mulberry.raft.Peer.NEVER;

/** Guesses from a replica's messages and connection resets whether a peer is down. No guess affects safety. */
final class PeerLiveness {
    /** The silence, in election timeouts, after which a peer that reset its connection counts as down. */
    private static final int RESET_TIMEOUT_COUNT = 2;

    /**
     * The same for any other peer: 30 s. One that is only paused or partitioned can return without needing this
     * replica.
     */
    private static final int SILENCE_TIMEOUT_COUNT = 110;

    /** The time, in election timeouts, within which a leader registers after a reset that its follower saw too. */
    private static final int REGISTRATION_TIMEOUT_COUNT = 8;

    private final ReplicaState state;

    PeerLiveness(ReplicaState state) {
        this.state = state;
    }

    /** A process that exits resets its connections at once. One that closes after a silence has merely timed out. */
    void onDisconnected(int nodeId) {
        if (wasHeardWithin(nodeId, 1)) {
            markCrashed(nodeId);
        } else if (!(state.getRole() instanceof Leader)) {
            state.getPeer(nodeId).resetNanos = state.nowNanos;
        }
    }

    void markCrashed(int nodeId) {
        state.getPeer(nodeId).crashNanos = state.nowNanos;
    }

    boolean hasCrashed(int nodeId) {
        return state.getPeer(nodeId).crashNanos != NEVER;
    }

    /** Returns the time of the last message from {@code nodeId}, or {@code Long.MIN_VALUE}. */
    long getHeardNanos(int nodeId) {
        return state.getPeer(nodeId).heardNanos;
    }

    boolean isSilent(int nodeId) {
        return !wasHeardWithin(nodeId, RESET_TIMEOUT_COUNT);
    }

    /** @param expectedSinceNanos the time since which this replica has been sending heartbeats to {@code nodeId} */
    boolean isDown(int nodeId, long expectedSinceNanos) {
        if (hasCrashed(nodeId) || wasResetShortlyBefore(nodeId, expectedSinceNanos)) {
            return isSilent(nodeId);
        }
        long silenceNanos = state.nowNanos - Math.max(expectedSinceNanos, getHeardNanos(nodeId));
        return silenceNanos >= SILENCE_TIMEOUT_COUNT * state.settings.electionTimeoutNanos();
    }

    private boolean wasResetShortlyBefore(int nodeId, long timeNanos) {
        long resetNanos = state.getPeer(nodeId).resetNanos;
        return resetNanos > getHeardNanos(nodeId)
                && resetNanos > timeNanos - REGISTRATION_TIMEOUT_COUNT * state.settings.electionTimeoutNanos();
    }

    private boolean wasHeardWithin(int nodeId, int timeoutCount) {
        return getHeardNanos(nodeId) > state.nowNanos - timeoutCount * state.settings.electionTimeoutNanos();
    }
}
