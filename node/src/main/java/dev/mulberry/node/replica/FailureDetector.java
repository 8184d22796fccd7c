package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Suspects a node of this site from the gaps between its Raft messages to one loop, over all groups.
 *
 * <p>It runs only with {@code fast_failure_detection}. A machine that loses power or its network resets no connection,
 * and one group's election timeout must allow for an idle, overloaded host. Under load, though, a peer is heard every
 * millisecond, and a much shorter silence is evidence enough. The timeout therefore follows the longest recent gap. A
 * suspicion is only a hint: a leader is replaced only if a majority of its group suspects it.
 *
 * <p>Confined to its loop.
 */
final class FailureDetector {
    /** Exceeds the heartbeat interval, which is the first gap after the load stops. */
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

    private static final int GAP_FACTOR = 2;
    private static final long GAP_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After a timeout this loop must keep running for this long, so that its own pause is not blamed on a peer. */
    private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A peer that was suspected and is heard again is left to the election timeout for this long. */
    private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

    private enum State {
        HEARD,
        TIMED_OUT,
        SUSPECTED
    }

    private static final class Peer {
        final int nodeId;
        State state = State.HEARD;
        long heardNanos;
        long deadlineNanos;
        long backoffEndNanos;
        long windowEndNanos;
        long maxGapNanos;
        long previousMaxGapNanos;

        Peer(int nodeId, long nowNanos) {
            this.nodeId = nodeId;
            heardNanos = nowNanos;
        }
    }

    private final List<Peer> peers = new ArrayList<>();
    private final IntPredicate suspicionListener;

    /** @param suspicionListener takes a node id, and returns whether any replica expected messages from that node */
    FailureDetector(IntPredicate suspicionListener) {
        this.suspicionListener = suspicionListener;
    }

    void recordMessage(int nodeId, long nowNanos) {
        Peer peer = getPeer(nodeId, nowNanos);
        if (peer.state == State.SUSPECTED) {
            peer.backoffEndNanos = nowNanos + BACKOFF_NANOS;
        }
        if (nowNanos >= peer.windowEndNanos) {
            peer.windowEndNanos = nowNanos + GAP_WINDOW_NANOS;
            peer.previousMaxGapNanos = peer.maxGapNanos;
            peer.maxGapNanos = 0;
        }
        peer.maxGapNanos = Math.max(peer.maxGapNanos, nowNanos - peer.heardNanos);
        peer.heardNanos = nowNanos;
        peer.state = State.HEARD;
        long timeoutNanos =
                Math.max(MIN_TIMEOUT_NANOS, GAP_FACTOR * Math.max(peer.maxGapNanos, peer.previousMaxGapNanos));
        peer.deadlineNanos = nowNanos < peer.backoffEndNanos ? Loop.NO_DEADLINE : nowNanos + timeoutNanos;
    }

    /** Reports each silence once, and returns the next deadline. */
    long poll(long nowNanos) {
        long deadlineNanos = Loop.NO_DEADLINE;
        for (int index = peers.size() - 1; index >= 0; index--) {
            Peer peer = peers.get(index);
            if (nowNanos >= peer.deadlineNanos) {
                onDeadline(peer, nowNanos);
            }
            deadlineNanos = Math.min(deadlineNanos, peer.deadlineNanos);
        }
        return deadlineNanos;
    }

    private void onDeadline(Peer peer, long nowNanos) {
        if (peer.state == State.TIMED_OUT && nowNanos - peer.deadlineNanos < CONFIRMATION_NANOS) {
            peer.state = State.SUSPECTED;
            peer.deadlineNanos = Loop.NO_DEADLINE;
            if (!suspicionListener.test(peer.nodeId)) {
                peers.remove(peer);
            }
        } else {
            peer.state = State.TIMED_OUT;
            peer.deadlineNanos = nowNanos + CONFIRMATION_NANOS;
        }
    }

    private Peer getPeer(int nodeId, long nowNanos) {
        for (int index = 0; index < peers.size(); index++) {
            if (peers.get(index).nodeId == nodeId) {
                return peers.get(index);
            }
        }
        peers.add(new Peer(nodeId, nowNanos));
        return peers.getLast();
    }
}
