package dev.mulberry.raft;

/** What a replica remembers of one other node, for {@link PeerLiveness} and {@link RestartFence}, in one cache line. */
final class Peer {
    static final long NEVER = Long.MIN_VALUE;
    private static final long UNKNOWN_EPOCH = -1;

    final int nodeId;
    long heardNanos = NEVER;
    long crashNanos = NEVER;

    /** A reset that this replica saw while it did not lead, and so did not expect to hear the peer. */
    long resetNanos = NEVER;

    long recoveryEpoch = UNKNOWN_EPOCH;

    Peer(int nodeId) {
        this.nodeId = nodeId;
    }

    /** The last messages of a process can arrive up to {@code maxDelayNanos} after the reset of its connection. */
    void recordMessage(long nowNanos, long maxDelayNanos) {
        heardNanos = nowNanos;
        if (crashNanos < nowNanos - maxDelayNanos) {
            crashNanos = NEVER;
        }
    }
}
