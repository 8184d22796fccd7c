package dev.mulberry.node.shard;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.replica.CrossSiteDownloads;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.storage.history.ShardHistory;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;

/** One replica of a shard, as its {@link ShardService}s see it. Confined to the shard's loop. */
public interface Shard {
    /** The largest command that {@link #propose} takes. */
    int MAX_COMMAND_BYTES = 1000 * 1024;

    int getShardId();

    NodeContext getNodeContext();

    LoopContext getLoopContext();

    BackgroundScheduler getBackgroundScheduler();

    /** Returns the committed state, for reading only. A state transfer replaces it, so do not keep the reference. */
    ShardEngine getEngine();

    /**
     * Returns whether this site is a replacement that has not logged its first event, which acknowledges the history.
     */
    default boolean isInInitialImport() {
        return getNodeContext().getSiteState().getSiteIncarnation() > 0
                && isInInitialImport(getNodeContext(), getEngine());
    }

    static boolean isInInitialImport(NodeContext node, ShardEngine engine) {
        int incarnation = node.getSiteState().getSiteIncarnation();
        return incarnation > 0
                && engine.getLastIndex(node.getSite()) <= engine.getCutoffIndex(node.getSite(), incarnation - 1);
    }

    /** Returns whether {@code engine} is in its initial import, and has adopted no other site's snapshot. */
    static boolean mayAdoptSnapshot(NodeContext node, ShardEngine engine) {
        return isInInitialImport(node, engine)
                && engine.getShipping().getInheritedPositions().stream().allMatch(position -> position.index() == 0);
    }

    /** Returns the events up to the engine's position. A state transfer replaces it, so do not keep the reference. */
    ShardHistory getHistory();

    CrossSiteDownloads getCrossSiteTransfers();

    /** Returns the Raft group, for its term, leader and configuration and for changes of leader or members. */
    RaftGroup getRaftGroup();

    /** Returns whether this replica leads and has applied every entry of earlier terms. */
    boolean isLeader();

    /**
     * Adds an engine command, with its SBE header, to an entry that is proposed by the end of this poll. Only a leader
     * may call it. Commands are applied in order, unless leadership is lost first. There is no size check here: callers
     * limit what they admit by {@link #getUnappliedBytes}.
     */
    void propose(DirectBuffer command, int offset, int length);

    /**
     * Like {@link #propose}, for a command whose answer a client awaits. The loop applies it before other shards' work.
     */
    default void proposeRequest(DirectBuffer command, int offset, int length) {
        propose(command, offset, length);
    }

    /**
     * Returns the size of all commands that this replica has proposed. A command has been applied once this, less
     * {@link #getUnappliedBytes}, reaches the value that it had after the command was proposed.
     */
    long getProposedBytes();

    /**
     * Sets whether the other sites are known to hold no more of this site's origin log than it does. Until then, the
     * entries that this replica proposes log no event. Initially true only if there is no other site.
     */
    void setOriginLogVerified(boolean verified);

    /** Sets whether the engine may lack a halt that is in force. While it may, this replica's entries log no event. */
    void setAwaitingControlState(boolean awaiting);

    /** Sets the monotonic time from which this replica's entries log no event, or {@code Loop.NO_DEADLINE}. */
    void setTradingEnd(long monotonicNanos);

    /**
     * Sets, for this leadership, the function from monotonic time to the nanoseconds since the last contact with
     * {@code site}. Each entry carries its result.
     */
    void setSilenceSource(int site, LongUnaryOperator source);

    /** Returns the size of the commands that this leader has proposed and not yet applied. */
    long getUnappliedBytes();

    /** Returns the last index of this site's origin log that a second site is known to have committed. */
    long getConfirmedIndex();

    /** Records a second site's word that it has committed that far, ahead of the import of its acknowledgement. */
    void raiseConfirmedIndex(long index);

    /** Returns whether the node's clock currently passes its check, and no control state is awaited. */
    boolean canStamp();

    /** Sends a message from this shard's address, and returns false if it was dropped. */
    boolean send(int destination, DirectBuffer buffer, int offset, int length);

    /** Makes the loop poll this shard's services. Needed only after a background completion. */
    void requestPoll();
}
