package dev.mulberry.raft;

import static dev.mulberry.raft.PeerTable.NEVER;

import dev.mulberry.raft.PeerTable.Peer;

/** Guesses from a replica's messages and connection resets whether a peer is down. No guess affects safety. */
final class PeerLiveness {
    /** The silence, in election timeouts, after which a peer that reset its connection counts as down. */
    private static final int RESET_TIMEOUT_COUNT = 2;

    /** The same for any other peer: 30 s. One that is only paused or cut off can return without needing this replica. */
    private static final int SILENCE_TIMEOUT_COUNT = 110;

    /** The time, in election timeouts, within which a leader registers after a reset that its follower saw too. */
    private static final int REGISTRATION_TIMEOUT_COUNT = 8;

    private final ReplicaState state;
    private final PeerTable peers;

    PeerLiveness(ReplicaState state, PeerTable peers) {
        this.state = state;
        this.peers = peers;
    }

    void onMessage(int senderId) {
        Peer sender = peers.getPeer(senderId);
        sender.heardNanos = state.nowNanos;
        // The last messages of a process can arrive just after the reset of its connection.
        if (sender.crashNanos < state.nowNanos - state.settings.heartbeatIntervalNanos()) {
            sender.crashNanos = NEVER;
        }
    }

    /** A process that exits resets its connections at once. One that closes after a silence has merely timed out. */
    void onDisconnected(int nodeId) {
        if (wasHeardWithin(nodeId, 1)) {
            markCrashed(nodeId);
        } else if (!(state.getRole() instanceof Leader)) {
            peers.getPeer(nodeId).resetNanos = state.nowNanos;
        }
    }

    void markCrashed(int nodeId) {
        peers.getPeer(nodeId).crashNanos = state.nowNanos;
    }

    boolean hasCrashed(int nodeId) {
        return peers.getPeer(nodeId).crashNanos != NEVER;
    }

    /** Returns the time of the last message from {@code nodeId}, or {@code Long.MIN_VALUE}. */
    long getHeardNanos(int nodeId) {
        return peers.getPeer(nodeId).heardNanos;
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
        long resetNanos = peers.getPeer(nodeId).resetNanos;
        return resetNanos > getHeardNanos(nodeId)
                && resetNanos > timeNanos - REGISTRATION_TIMEOUT_COUNT * state.settings.electionTimeoutNanos();
    }

    private boolean wasHeardWithin(int nodeId, int timeoutCount) {
        return getHeardNanos(nodeId) > state.nowNanos - timeoutCount * state.settings.electionTimeoutNanos();
    }
}
