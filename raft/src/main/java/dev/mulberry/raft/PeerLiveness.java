package dev.mulberry.raft;

import org.agrona.collections.Long2LongHashMap;

/** Guesses from a replica's messages and connection resets whether a peer is down. No guess affects safety. */
final class PeerLiveness {
    /** The silence, in election timeouts, after which a peer that reset its connection counts as down. */
    private static final int RESET_TIMEOUT_COUNT = 2;

    /** The same for any other peer: 30 s. One that is only paused or cut off can return without needing this replica. */
    private static final int SILENCE_TIMEOUT_COUNT = 110;

    /** The time, in election timeouts, within which a leader registers after a reset that its follower saw too. */
    private static final int REGISTRATION_TIMEOUT_COUNT = 8;

    private static final long NEVER = Long.MIN_VALUE;

    private final ReplicaState state;
    private final Long2LongHashMap heardNanosByNodeId = new Long2LongHashMap(NEVER);
    private final Long2LongHashMap crashNanosByNodeId = new Long2LongHashMap(NEVER);

    /** Resets that this replica saw while it did not lead, and so did not expect to hear the peer. */
    private final Long2LongHashMap resetNanosByNodeId = new Long2LongHashMap(NEVER);

    PeerLiveness(ReplicaState state) {
        this.state = state;
    }

    void onMessage(int senderId) {
        heardNanosByNodeId.put(senderId, state.nowNanos);
        // The last messages of a process can arrive just after the reset of its connection.
        if (crashNanosByNodeId.get(senderId) < state.nowNanos - state.settings.heartbeatIntervalNanos()) {
            crashNanosByNodeId.remove(senderId);
        }
    }

    /** A process that exits resets its connections at once. One that closes after a silence has merely timed out. */
    void onDisconnected(int nodeId) {
        if (wasHeardWithin(nodeId, 1)) {
            markCrashed(nodeId);
        } else if (!(state.getRole() instanceof Leader)) {
            resetNanosByNodeId.put(nodeId, state.nowNanos);
        }
    }

    void markCrashed(int nodeId) {
        crashNanosByNodeId.put(nodeId, state.nowNanos);
    }

    boolean hasCrashed(int nodeId) {
        return crashNanosByNodeId.containsKey(nodeId);
    }

    /** Returns the time of the last message from {@code nodeId}, or {@code Long.MIN_VALUE}. */
    long getHeardNanos(int nodeId) {
        return heardNanosByNodeId.get(nodeId);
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
        long resetNanos = resetNanosByNodeId.get(nodeId);
        return resetNanos > getHeardNanos(nodeId)
                && resetNanos > timeNanos - REGISTRATION_TIMEOUT_COUNT * state.settings.electionTimeoutNanos();
    }

    private boolean wasHeardWithin(int nodeId, int timeoutCount) {
        return getHeardNanos(nodeId) > state.nowNanos - timeoutCount * state.settings.electionTimeoutNanos();
    }
}
