package dev.mulberry.node.shard;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Turns the commands that a shard's leader receives during one poll into one log entry, and gives it its time.
 *
 * <p>An entry carries two times. The wall time, checked for every entry, becomes the events' timestamps. Timeouts use
 * the <em>shard time</em> instead, which each leader continues on its monotonic clock, because wall clocks may differ by
 * 600 ms from one leader to the next.
 */
final class EntryProposer {
    /** Bounds the time that applying one entry takes. */
    private static final int MAX_ENTRY_BYTES = 16 * 1024;

    private static final long STAMPING_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EntryWriter entry = new EntryWriter();
    private final Replica replica;
    private final ClockGuard clockGuard;
    private final TimeSource timeSource;
    private boolean originLogVerified;
    private long shardTimeOffsetNanos;
    private long lastProposedShardTimeNanos;
    private long proposedBytes;
    private long unappliedBytes;
    private int unappliedEntryCount;

    EntryProposer(Replica replica, NodeContext node, TimeSource timeSource) {
        this.replica = replica;
        this.clockGuard = node.getClockGuard();
        this.timeSource = timeSource;
        this.originLogVerified = node.getTopology().getSiteCount() == 1;
    }

    /** Forgets the proposals of an earlier leadership, and continues the shard time from {@code shardTimeNanos}. */
    void reset(long shardTimeNanos) {
        entry.reset();
        unappliedBytes = 0;
        unappliedEntryCount = 0;
        shardTimeOffsetNanos = shardTimeNanos - timeSource.getMonotonicNanos();
    }

    void addCommand(DirectBuffer command, int offset, int length) {
        if (entry.hasCommands() && entry.getLength() + length > MAX_ENTRY_BYTES) {
            proposeEntry();
        }
        int previousLength = entry.getLength();
        entry.appendCommand(command, offset, length);
        proposedBytes += entry.getLength() - previousLength;
        unappliedBytes += entry.getLength() - previousLength;
    }

    void onEntryApplied(int entryLength) {
        unappliedBytes -= entryLength - EntryWriter.HEADER_BYTES;
        unappliedEntryCount--;
    }

    /**
     * Proposes the pending commands, or an empty entry if the engine's deadline, given in shard time, has come.
     *
     * @return the monotonic time at which to call again
     */
    long flush(long engineDeadlineNanos, long nowNanos) {
        if (entry.hasCommands()) {
            proposeEntry();
        }
        boolean deadlineCovered = unappliedEntryCount > 0 && engineDeadlineNanos <= lastProposedShardTimeNanos;
        if (engineDeadlineNanos == ShardEngine.NO_DEADLINE || deadlineCovered) {
            return Loop.NO_DEADLINE;
        }
        if (engineDeadlineNanos > nowNanos + shardTimeOffsetNanos) {
            return engineDeadlineNanos - shardTimeOffsetNanos;
        }
        if (!originLogVerified || !clockGuard.mayStamp()) {
            return nowNanos + STAMPING_RETRY_NANOS;
        }
        proposeEntry();
        return Loop.NO_DEADLINE;
    }

    boolean isOriginLogVerified() {
        return originLogVerified;
    }

    void setOriginLogVerified(boolean originLogVerified) {
        this.originLogVerified = originLogVerified;
    }

    long getProposedBytes() {
        return proposedBytes;
    }

    long getUnappliedBytes() {
        return unappliedBytes;
    }

    private void proposeEntry() {
        lastProposedShardTimeNanos = timeSource.getMonotonicNanos() + shardTimeOffsetNanos;
        entry.writeHeader(clockGuard.readCheckedWallNanos(), lastProposedShardTimeNanos, originLogVerified);
        if (replica.propose(entry.getBuffer(), 0, entry.getLength())) {
            unappliedEntryCount++;
        }
        entry.reset();
    }
}
