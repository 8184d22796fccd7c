package dev.mulberry.node.shard;

import dev.mulberry.engine.event.EngineListener;
import org.agrona.DirectBuffer;

/**
 * A feature attached to one shard replica, such as the report feed or log shipping. It hears the engine's output on
 * leaders and followers alike, and on a leader each event after the history has it.
 *
 * <p>Confined to the shard's loop, except that a follower's engine may call the {@link EngineListener} methods on a
 * background thread. What those change on a follower, the other methods may therefore use only on a leader.
 */
public interface ShardService extends EngineListener {
    /** Returns the SBE schema whose messages go to {@link #onMessage}, or {@code MessageHeaders.NO_SCHEMA}. */
    int getSchemaId();

    /** Returns whether a follower's engine must call this service too. Each call costs time for every event. */
    default boolean listensAsFollower() {
        return true;
    }

    /** Returns whether a leader's engine must call this service, and {@link #publishResults} after it. */
    default boolean listensAsLeader() {
        return true;
    }

    /** Returns whether {@link #poll} must also precede each of a leader's entries. Each call costs cache misses. */
    default boolean pollsBeforeEachEntry() {
        return true;
    }

    default void onMessage(int source, DirectBuffer buffer, int offset, int length) {}

    /** Reports that {@link Shard#isLeader} became true. */
    default void onLeadershipGained() {}

    /** Reports that {@link Shard#isLeader} became false. Unapplied commands may or may not commit. */
    default void onLeadershipLost() {}

    default void onPeerDisconnected(int nodeId) {}

    /**
     * Does pending work and returns the next monotonic deadline. It is called by that deadline, and after a message for
     * this service, a disconnection, a leadership change or {@link Shard#requestPoll}. On a leader it is also called
     * after a control command and at least every 50 ms.
     */
    long poll(long nowNanos);

    /**
     * On a leader, follows applied entries and {@link Shard#raiseConfirmedIndex}, at a time when all shards share the
     * writes to the gateways. Returns a deadline, which can only advance the next poll.
     */
    default long publishResults(long nowNanos) {
        return poll(nowNanos);
    }
}
