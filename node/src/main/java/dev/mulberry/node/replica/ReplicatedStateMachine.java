package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** What a {@link Replica} keeps identical on the members of its group. Called on the replica's loop unless noted. */
public interface ReplicatedStateMachine {
    /** An immutable capture of the state. */
    interface Snapshot {
        /** Called once, on a background thread. */
        void writeTo(OutputStream output) throws IOException;

        /** Called instead of {@link #writeTo} if the snapshot is not needed. */
        default void discard() {}
    }

    /**
     * A snapshot that has been read.
     *
     * @param installer runs on the loop, and replaces the live state with the one read
     * @param inheritedPositions the end of each origin log in the snapshot that the whole site started from, or none
     */
    record LoadedState(Runnable installer, List<IndexAndHash> inheritedPositions) {}

    /**
     * Shows an entry shortly before {@link #apply}, as a hint for prefetching. Returns whether to show the next one now
     * too.
     */
    default boolean announceEntry(DirectBuffer entry, int offset, int length) {
        return false;
    }

    /**
     * Applies one committed entry. On a shard's follower, a {@link BackgroundApplier} may call it on its own thread.
     */
    void apply(DirectBuffer entry, int offset, int length);

    /**
     * Returns whether a checkpoint is due although the log does not need one. It may overlap a background
     * {@link #apply}.
     */
    default boolean needsCheckpoint() {
        return false;
    }

    /** Captures the current state in a time that does not grow noticeably with its size. */
    Snapshot captureSnapshot();

    /** Reads a snapshot on a background thread, without touching the live state. */
    LoadedState readSnapshot(InputStream input) throws IOException;

    /** Returns to the empty state, because the replica was removed from its group. */
    void resetState();

    /** Returns the end of each origin log that the applied entries have produced, or none if it keeps no history. */
    default List<IndexAndHash> getHistoryPositions() {
        return List.of();
    }

    /**
     * Returns whether a later entry may adopt another site's snapshot, and so skip events. The loop must own the state
     * machine.
     */
    default boolean mayInheritEvents() {
        return false;
    }

    /** Returns the step that archives old events, to run once a snapshot of the current state is durable. */
    default Consumer<ShardHistory> planArchiving() {
        return _ -> {};
    }

    /**
     * Returns whether retention would now archive the events that {@code log} of {@code origin} lacks before its oldest
     * segment.
     */
    default boolean isUnknownPrefixExpired(int origin, OriginLog log) {
        return false;
    }

    /**
     * Returns whether retention would now archive the events through {@code lastIndex}, which precede
     * {@code nextTimestamp}.
     */
    default boolean isExpired(int origin, long lastIndex, long nextTimestamp) {
        return false;
    }

    /**
     * Returns whether, as leader, it still waits for other sites to confirm that its site was not rolled back, or is a
     * replacement that lacks the history.
     */
    default boolean isAwaitingRollbackCheck() {
        return false;
    }

    /** Reports a change of {@link Replica#isLeader}. */
    void onLeadershipChanged(boolean leader);

    /**
     * Does the pending work, which may call {@link Replica#propose}. It is called after {@link Replica#requestPoll},
     * and by the deadline that this method or {@link #publishResults} returned last.
     */
    default long proposeEntries(long nowNanos) {
        return Loop.NO_DEADLINE;
    }

    /**
     * Sends the results of the entries that a leader has just applied, and returns the deadline of
     * {@link #proposeEntries}.
     */
    default long publishResults(long nowNanos) {
        return Loop.NO_DEADLINE;
    }
}
