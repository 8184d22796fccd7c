package dev.mulberry.raft;

import org.agrona.collections.Long2LongHashMap;

/** Guesses from a replica's messages and connection resets whether a peer is down. No guess affects safety. */
final class PeerLiveness {
    /** The silence, in election timeouts, after which a peer that reset its connection counts as down. */
    private static final int RESET_TIMEOUT_COUNT = 2;

    /** The same for any other peer: 30 s. One that is only paused or cut off can return without needing this replica. */
    private static final int SILENCE_TIMEOUT_COUNT = 110;

    private static final long NEVER = Long.MIN_VALUE;

    private final ReplicaState state;
    private final Long2LongHashMap heardNanosByNodeId = new Long2LongHashMap(NEVER);
    private int crashedNodeId = RaftGroup.NO_NODE;

    PeerLiveness(ReplicaState state) {
        this.state = state;
    }

    void onMessage(int senderId) {
        heardNanosByNodeId.put(senderId, state.nowNanos);
        if (senderId == crashedNodeId) {
            crashedNodeId = RaftGroup.NO_NODE;
        }
    }

    /** A process that exits resets its connections at once. One that closes after a silence has merely timed out. */
    void onDisconnected(int nodeId) {
        if (wasHeardWithin(nodeId, 1)) {
            markCrashed(nodeId);
        }
    }

    void markCrashed(int nodeId) {
        crashedNodeId = nodeId;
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
        if (nodeId == crashedNodeId) {
            return isSilent(nodeId);
        }
        long silenceNanos = state.nowNanos - Math.max(expectedSinceNanos, getHeardNanos(nodeId));
        return silenceNanos >= SILENCE_TIMEOUT_COUNT * state.settings.electionTimeoutNanos();
    }

    private boolean wasHeardWithin(int nodeId, int timeoutCount) {
        return getHeardNanos(nodeId) > state.nowNanos - timeoutCount * state.settings.electionTimeoutNanos();
    }
}
