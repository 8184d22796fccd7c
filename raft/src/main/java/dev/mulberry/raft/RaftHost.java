package dev.mulberry.raft;

import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The network, disk and state machine of one {@link RaftGroup}. Methods are called on the group's thread and must not
 * block. A buffer is valid only during the call. A callback may query the group and propose, but not poll it.
 */
public interface RaftHost {
    /** Sends a message to the group's replica on {@code nodeId}. It may be lost, duplicated or reordered. */
    void send(int nodeId, DirectBuffer message, int offset, int length);

    /**
     * Returns whether the write-ahead log takes more new entries. If not, the group asks again in a later poll. Votes
     * and checkpoints are written regardless, because freeing the log can depend on them.
     */
    boolean hasCapacityForEntries();

    /**
     * Appends a record to the write-ahead log. Records become durable in order.
     *
     * @return the position at which {@link RaftGroup#onDurable} covers the record
     */
    long persist(DirectBuffer record, int offset, int length);

    /**
     * Returns the last value of {@link #setDiskVerified}, also of an earlier process, but false unless the host can
     * prove that the log has lost no durable record since.
     */
    boolean isDiskVerified();

    /**
     * Like {@link #isDiskVerified}, for a log that began with a bootstrap and has had no call of
     * {@link #setDiskVerified}.
     */
    boolean isDiskBootstrapped();

    /**
     * Reports that this replica has recovered, was attested or has founded its group (true), or that it has dropped its
     * log (false).
     */
    void setDiskVerified(boolean isVerified);

    /** Returns every node that could hold a replica of the group. */
    List<Integer> getNodeIds();

    /**
     * Shows a committed command shortly before {@link #apply}, in the same order. Returns whether to show the next one
     * now too.
     */
    default boolean announceCommand(DirectBuffer command, int offset, int length) {
        return false;
    }

    /** Applies a committed command. Indexes ascend, and skip the entries that the group writes for itself. */
    void apply(long index, DirectBuffer command, int offset, int length);

    /** Reports a change in whether this replica leads and has applied every entry of earlier terms. */
    void onLeadershipChanged(boolean servingLeader);

    /** Reports that a handover has timed out, so that this replica goes on leading. */
    default void onLeadershipTransferFailed() {}

    /**
     * Reports that the leader no longer retains the entries that this replica lacks. The host fetches a snapshot, makes
     * it durable and calls {@link RaftGroup#installSnapshot}. Repeated on every heartbeat until then.
     *
     * @param majorityWaits whether the group commits nothing meanwhile
     */
    void onSnapshotRequired(int leaderId, boolean majorityWaits);

    /**
     * Reports that this replica was removed from the group and has dropped its log. The host resets its state machine
     * to the empty state before it returns, because a replica that is added again may apply from index 1.
     */
    void onRemoved();

    /** Reports that this replica no longer waits for a voter that is down, because its witness has answered. */
    default void onRecoveringFromWitness() {}

    /** Returns whether {@code nodeId} is known to avoid leading, so that no election waits for its turn. */
    default boolean isOutOfService(int nodeId) {
        return false;
    }
}
