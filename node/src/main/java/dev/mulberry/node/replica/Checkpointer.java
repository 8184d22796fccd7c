package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes the checkpoints of one loop's replicas, so that the write-ahead log can reuse its segments.
 *
 * <p>A checkpoint writes the group's Raft state and unapplied entries again, syncs the history, and writes a snapshot,
 * in that order. Only then are the group's earlier records released. Checkpoints are taken one at a time, on a
 * {@link CheckpointSchedule} unless they are urgent.
 */
final class Checkpointer {
    private static final long MAX_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long ARCHIVING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A round of urgent checkpoints is spread over this fraction of the log. */
    private static final int ROUND_DIVISOR = 4;

    /** A checkpoint whose records, which end at {@code endPosition}, are not yet durable. */
    private record PendingCheckpoint(long endPosition, Runnable saveSnapshot) {}

    private final NodeContext node;
    private final WriteAheadLog log;
    private final WalAppender appender;
    private final List<Replica> replicas;
    private final CheckpointSchedule schedule;
    private final long spacingBytes;
    private final SequencedSet<Replica> requested = new LinkedHashSet<>();
    private final Map<Replica, Long> nextArchivingNanosByReplica = new HashMap<>();
    private @Nullable PendingCheckpoint pending;
    private @Nullable Replica selected;
    private @Nullable Replica running;
    private long nextStartNanos;
    private long nextStartPosition;

    Checkpointer(WriteAheadLog log, WalAppender appender, List<Replica> replicas, NodeContext node) {
        this.node = node;
        this.log = log;
        this.appender = appender;
        this.replicas = replicas;
        this.schedule = new CheckpointSchedule(node.getSettings().logBytes(), log.getSegmentCount());
        this.spacingBytes = node.getSettings().logBytes() / ROUND_DIVISOR / Topology.MAX_SHARD_COUNT;
    }

    /** Schedules a checkpoint that a peer waits for, ahead of those that are merely due. */
    void requestCheckpoint(Replica replica) {
        if (!replica.equals(running) && !replica.equals(selected)) {
            requested.add(replica);
        }
    }

    void poll(long nowNanos) {
        if (running == null && selected == null) {
            selected = selectReplica(nowNanos);
        }
        if (selected != null && !selected.isApplyingInBackground()) {
            running = selected;
            selected = null;
            nextArchivingNanosByReplica.put(running, nowNanos + ARCHIVING_INTERVAL_NANOS);
            pending = startCheckpoint(running);
            // The checkpoint's own records do not count, or a long unapplied suffix would be rewritten without pause.
            nextStartPosition = pending.endPosition() + spacingBytes;
        }
        if (pending != null && appender.getDurablePosition() >= pending.endPosition()) {
            pending.saveSnapshot().run();
            pending = null;
        }
    }

    private @Nullable Replica selectReplica(long nowNanos) {
        if (!requested.isEmpty()) {
            return requested.removeFirst();
        }
        if (nowNanos < nextStartNanos && appender.getAppendedPosition() < nextStartPosition) {
            return null;
        }
        nextStartNanos = nowNanos + MAX_SPACING_NANOS;
        nextStartPosition = appender.getAppendedPosition() + spacingBytes;
        return replicas.stream()
                .filter(this::isCheckpointUrgent)
                .max(Comparator.comparingInt(this::getPinnedSegmentCount))
                .or(this::selectScheduledReplica)
                .or(() -> findReplicaToArchive(nowNanos))
                .orElse(null);
    }

    /**
     * A checkpoint releases the entries that follow an unreadable snapshot, which are needed if the next start can read
     * it.
     */
    private Optional<Replica> selectScheduledReplica() {
        List<Replica> candidates = replicas.stream()
                .filter(replica -> !replica.hasUnreadableSnapshot() && getPinnedSegmentCount(replica) > 0)
                .toList();
        int[] pinnedSegmentCounts =
                candidates.stream().mapToInt(this::getPinnedSegmentCount).toArray();
        return schedule.tryStartCheckpoint(log.getWrittenBytes(), pinnedSegmentCounts)
                ? candidates.stream().max(Comparator.comparingInt(this::getPinnedSegmentCount))
                : Optional.empty();
    }

    private int getPinnedSegmentCount(Replica replica) {
        return log.getPinnedSegmentCount(replica.getGroup());
    }

    /**
     * Retention runs after a checkpoint. On a nearly full disk neither orders nor fetched events would make one due.
     */
    private Optional<Replica> findReplicaToArchive(long nowNanos) {
        if (node.getDisk().getSpareBytes() >= 0
                || node.getDisk().isDiskReserveExhausted()
                || node.getSettings().historyRetention().isZero()) {
            return Optional.empty();
        }
        return replicas.stream()
                .filter(replica -> nowNanos >= getNextArchivingNanos(replica) && replica.canArchiveHistory())
                .min(Comparator.comparingLong(this::getNextArchivingNanos));
    }

    private long getNextArchivingNanos(Replica replica) {
        return nextArchivingNanosByReplica.getOrDefault(replica, Long.MIN_VALUE);
    }

    /** The checkpoint that replaces an unreadable snapshot waits until the log would have to grow. */
    private boolean isCheckpointUrgent(Replica replica) {
        return replica.hasUnreadableSnapshot()
                ? getPinnedSegmentCount(replica) >= log.getSegmentCount()
                : log.isCheckpointOverdue(replica.getGroup()) || replica.needsCheckpoint();
    }

    private PendingCheckpoint startCheckpoint(Replica replica) {
        long startPosition = appender.getAppendedPosition();
        Runnable saveSnapshot = replica.captureCheckpoint(() -> {
            log.release(replica.getGroup(), startPosition);
            running = null;
        });
        return new PendingCheckpoint(appender.getAppendedPosition(), saveSnapshot);
    }
}
