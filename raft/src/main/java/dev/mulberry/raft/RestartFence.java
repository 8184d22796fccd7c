package dev.mulberry.raft;

import java.util.random.RandomGenerator;

/**
 * Keeps a vote or acknowledgement that a replica sent before its restart out of any quorum that forms after its
 * recovery. The replica may have forgotten that response, and its recovery learns only of quorums that already exist.
 *
 * <p>A response counts only if it repeats the collector's current <em>nonce</em>. The collector renews the nonce and
 * discards what it has counted whenever a recovery may have happened: when it answers a recovery request itself, and
 * when a peer's <em>recovery epoch</em>, which changes with each request that the peer answers, is not the one it last
 * saw. Every quorum contains a replica that answered the recovery. If that replica responded before it answered, its
 * answer covered the response. If it responded later, its new epoch voids the stale response. So the fence also holds
 * for a collector that the recovering replica never reached.
 */
final class RestartFence {
    private final RandomGenerator random;
    private long nonce;
    private long recoveryEpoch;

    RestartFence(RandomGenerator random) {
        this.random = random;
        onRecoveryRequest();
    }

    long getNonce() {
        return nonce;
    }

    long getRecoveryEpoch() {
        return recoveryEpoch;
    }

    void renewNonce() {
        nonce = random.nextLong();
    }

    void onRecoveryRequest() {
        recoveryEpoch = random.nextLong(Long.MAX_VALUE);
        renewNonce();
    }

    /** Records the non-negative epoch in a peer's response. If it is new, renews the nonce and returns true. */
    boolean observePeerEpoch(Peer peer, long epoch) {
        if (peer.recoveryEpoch == epoch) {
            return false;
        }
        peer.recoveryEpoch = epoch;
        renewNonce();
        return true;
    }
}
