package dev.mulberry.raft;

import java.util.random.RandomGenerator;
import org.agrona.collections.Long2LongHashMap;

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
    private static final long UNKNOWN_EPOCH = -1;

    private final RandomGenerator random;
    private final Long2LongHashMap peerEpochs = new Long2LongHashMap(UNKNOWN_EPOCH);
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

    long getPeerEpoch(int peerId) {
        return peerEpochs.get(peerId);
    }

    void renewNonce() {
        nonce = random.nextLong();
    }

    void onRecoveryRequest() {
        recoveryEpoch = random.nextLong(Long.MAX_VALUE);
        renewNonce();
    }

    /** Records the non-negative epoch in a peer's response. If it is new, renews the nonce and returns true. */
    boolean observePeerEpoch(int peerId, long epoch) {
        if (peerEpochs.put(peerId, epoch) == epoch) {
            return false;
        }
        renewNonce();
        return true;
    }
}
