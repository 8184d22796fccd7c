package dev.mulberry.node.shard;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.site.ImportArrivals;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;

/**
 * Turns the commands that a shard's leader receives during one poll into one log entry, and gives it its time.
 *
 * <p>An entry carries two times. The wall time, checked for every entry, becomes the events' timestamps. Timers use the
 * <em>shard time</em> instead, which each leader continues on its monotonic clock, because wall clocks may differ by
 * 600 ms from one leader to the next. The header also has reference time and the silence of each other site, from which
 * the engine decides whether a deadline has passed, however long the shard had no leader.
 *
 * <p>A checkpoint writes a group's unapplied entries again. If they filled the write-ahead log, no checkpoint could
 * free it, and a new leader could not write the entry that commits them. So entries beyond the shard's part of the log
 * are held here. Callers bound them through {@link #getUnappliedBytes}.
 */
final class EntryProposer {
    /** Bounds the time that applying one entry takes. */
    private static final int MAX_ENTRY_BYTES = 16 * 1024;

    /**
     * The same for an entry that no client awaits, which should fit into the loop's idle time. A larger command has an
     * entry alone.
     */
    private static final int MAX_DEFERRED_ENTRY_BYTES = 4 * 1024;

    /** Such a command, as a confirmed index, takes less time than an entry of its own would. */
    private static final int MAX_SMALL_COMMAND_BYTES = 64;

    private static final long STAMPING_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * A new leader continues from the last entry's shard time, which measures how long a mass cancel has been deferred.
     */
    private static final long DEFERRAL_ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The unapplied entries of all shards together take about this fraction of the write-ahead log at most. */
    private static final int LOG_DIVISOR = 4;

    private final ArrayDeque<EntryWriter> heldEntries = new ArrayDeque<>();
    private final long maxLoggedBytes;
    private final Replica replica;
    private final NodeContext node;
    private final ClockGuard clockGuard;
    private final TimeSource timeSource;
    private final ScanPacer scanPacer;
    private EntryWriter entry = new EntryWriter();
    private boolean originLogVerified;
    private boolean awaitingControlState;
    private long tradingEndNanos = Loop.NO_DEADLINE;
    private IntSupplier deferredCancelCount = () -> 0;
    private boolean hasStampedEntry;
    private final LongUnaryOperator[] silenceSourcesBySite = new LongUnaryOperator[NodeId.MAX_SITE_COUNT];
    /** When the oldest unproposed command that a client awaits arrived, or 0 if there is none. */
    private long firstRequestNanos;

    private int proposedRulesVersion;
    private long shardTimeOffsetNanos;
    private long lastProposedShardTimeNanos;
    private long proposedBytes;
    private long unappliedBytes;
    private int unappliedEntryCount;

    EntryProposer(Replica replica, NodeContext node, TimeSource timeSource, ScanPacer scanPacer) {
        this.scanPacer = scanPacer;
        this.replica = replica;
        this.node = node;
        this.clockGuard = node.getClockGuard();
        this.timeSource = timeSource;
        this.maxLoggedBytes =
                node.getSettings().logBytes() / LOG_DIVISOR / node.getTopology().getShardCount();
        this.originLogVerified = node.getTopology().getSiteCount() == 1;
    }

    /**
     * Forgets the proposals of an earlier leadership, and continues from the shard time and the rules version of
     * {@code engine}.
     */
    void reset(ShardEngine engine) {
        heldEntries.clear();
        entry.reset();
        unappliedBytes = 0;
        unappliedEntryCount = 0;
        hasStampedEntry = false;
        Arrays.fill(silenceSourcesBySite, (LongUnaryOperator) _ -> EntryWriter.MAX_SILENCE_NANOS);
        proposedRulesVersion = engine.getRulesVersion();
        deferredCancelCount = engine.getMemory().deferredCancels()::getCount;
        lastProposedShardTimeNanos = engine.getShardTimeNanos();
        shardTimeOffsetNanos = engine.getShardTimeNanos() - timeSource.getMonotonicNanos();
    }

    /** Adds a command whose answer a client awaits. */
    void addRequest(DirectBuffer command, int offset, int length) {
        appendCommand(command, offset, length);
        if (firstRequestNanos == 0) {
            firstRequestNanos = timeSource.getMonotonicNanos();
        }
    }

    /**
     * Adds any other command. An import gets an entry of its own, which is applied after the answers to the requests
     * before it.
     */
    void addCommand(DirectBuffer command, int offset, int length) {
        boolean startsEntry = firstRequestNanos == 0
                ? entry.getLength() + length > MAX_DEFERRED_ENTRY_BYTES
                : length > MAX_SMALL_COMMAND_BYTES;
        if (startsEntry && entry.hasCommands() && heldEntries.isEmpty() && canPropose()) {
            proposeEntry(entry);
            firstRequestNanos = 0;
        }
        appendCommand(command, offset, length);
    }

    private void appendCommand(DirectBuffer command, int offset, int length) {
        if (entry.hasCommands() && entry.getLength() + length > Math.min(MAX_ENTRY_BYTES, maxLoggedBytes)) {
            if (heldEntries.isEmpty() && canPropose()) {
                proposeEntry(entry);
            } else {
                heldEntries.add(entry);
                entry = new EntryWriter();
            }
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
     * Proposes the pending commands, or an empty entry if the engine's deadline, given in shard time, has come. A new
     * rules version is logged at once too, because a later leader may be unable to ask every node for it.
     */
    void proposeEntries(long engineDeadlineNanos, long nowNanos) {
        while (!heldEntries.isEmpty() && canPropose()) {
            proposeEntry(heldEntries.remove());
        }
        if (getDeadlineNanos(engineDeadlineNanos, nowNanos) <= nowNanos) {
            proposeEntry(entry);
            firstRequestNanos = 0;
        }
    }

    /** Returns the monotonic time at which {@link #proposeEntries} has work. */
    long getDeadlineNanos(long engineDeadlineNanos, long nowNanos) {
        if (isAwaitingRulesVersion()) {
            return nowNanos + STAMPING_RETRY_NANOS;
        }
        if (!hasLogCapacity()) {
            return Loop.NO_DEADLINE;
        }
        if (entry.hasCommands()) {
            return nowNanos;
        }
        if (deferredCancelCount.getAsInt() > 0 && unappliedEntryCount == 0 && !(originLogVerified && canStamp())) {
            return Math.min(
                    nowNanos + STAMPING_RETRY_NANOS,
                    lastProposedShardTimeNanos + DEFERRAL_ENTRY_INTERVAL_NANOS - shardTimeOffsetNanos);
        }
        long dueNanos = proposedRulesVersion < node.getSiteState().getSiteRulesVersion() ? 0 : engineDeadlineNanos;
        boolean deadlineCovered = unappliedEntryCount > 0 && dueNanos <= lastProposedShardTimeNanos;
        if (dueNanos == ShardEngine.NO_DEADLINE || deadlineCovered) {
            return Loop.NO_DEADLINE;
        }
        if (dueNanos > nowNanos + shardTimeOffsetNanos) {
            return dueNanos - shardTimeOffsetNanos;
        }
        return originLogVerified && canStamp() ? nowNanos : nowNanos + STAMPING_RETRY_NANOS;
    }

    boolean isOriginLogVerified() {
        return originLogVerified;
    }

    void setOriginLogVerified(boolean originLogVerified) {
        this.originLogVerified = originLogVerified;
    }

    void setAwaitingControlState(boolean awaitingControlState) {
        this.awaitingControlState = awaitingControlState;
    }

    void setTradingEnd(long monotonicNanos) {
        tradingEndNanos = monotonicNanos;
    }

    boolean canStamp() {
        return !awaitingControlState && clockGuard.mayStamp();
    }

    void setSilenceSource(int site, LongUnaryOperator source) {
        silenceSourcesBySite[site] = source;
    }

    long getProposedBytes() {
        return proposedBytes;
    }

    long getUnappliedBytes() {
        return unappliedBytes;
    }

    private boolean canPropose() {
        return !isAwaitingRulesVersion() && hasLogCapacity();
    }

    /** A shard without entries has no rules version to continue from, and the node's default may be too old. */
    private boolean isAwaitingRulesVersion() {
        return proposedRulesVersion == 0 && !node.getSiteState().isRulesVersionKnown();
    }

    private boolean hasLogCapacity() {
        return replica.getRaftGroup().getUnappliedBytes() < maxLoggedBytes;
    }

    /** Wall time is read first, so that a pause between the readings cannot stamp a fill after its deadline. */
    private void writeHeader(EntryWriter writer) {
        long wallNanos = clockGuard.readCheckedWallNanos();
        long nowNanos = timeSource.getMonotonicNanos();
        lastProposedShardTimeNanos = nowNanos + shardTimeOffsetNanos;
        writer.writeHeader(
                wallNanos,
                lastProposedShardTimeNanos,
                originLogVerified && !awaitingControlState && nowNanos < tradingEndNanos);
        TimeEstimate reference = clockGuard.getReferenceEstimate();
        long rawNanos = timeSource.getRawMonotonicNanos();
        if (reference != null && wallNanos != HybridTimestamp.UNSTAMPED) {
            writer.setReferenceTime(
                    reference.getTimeAt(rawNanos), reference.getUncertaintyAt(rawNanos), !hasStampedEntry);
            hasStampedEntry = true;
        } else if (reference != null) {
            long latestNanos = reference.getTimeAt(rawNanos);
            if (proposedRulesVersion < ImportArrivals.FIRST_RULES_VERSION) {
                // For the age of a deferred mass cancel: after a step of all clocks, reference time is wrong at first.
                latestNanos = Math.max(timeSource.getWallNanos(), latestNanos);
            }
            writer.setReferenceTime(latestNanos, reference.getUncertaintyAt(rawNanos), /* newLeadership= */ false);
        }
        writer.setPeerSilences(
                silenceSourcesBySite[Sites.getFirstPeer(node.getSite())].applyAsLong(nowNanos),
                silenceSourcesBySite[Sites.getSecondPeer(node.getSite())].applyAsLong(nowNanos));
    }

    private void proposeEntry(EntryWriter writer) {
        proposedRulesVersion =
                Math.max(proposedRulesVersion, node.getSiteState().getSiteRulesVersion());
        writeHeader(writer);
        writer.setRulesVersion(proposedRulesVersion);
        writer.setScansDeferred(!scanPacer.tryAdmitScans());
        if (replica.propose(writer.getBuffer(), 0, writer.getLength())) {
            unappliedEntryCount++;
            if (firstRequestNanos != 0) {
                replica.markLastEntryAwaited(firstRequestNanos);
            }
        }
        writer.reset();
    }
}
