package dev.mulberry.node.recovery;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.recovery.GenerationTable.Row;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Keeps two processes of one node name from counting as one replica. Raft's restart rule assumes that a process has
 * ended when its successor starts, which is false if a replaced host returns.
 *
 * <p>Each process has a <em>generation</em>, at first its wall time. A node drops the messages of a process once it
 * knows a higher generation of that name, and sends its {@link GenerationTable} to a peer ahead of any later message.
 * Every quorum contains a node that answered the successor's recovery, so no collector counts the earlier process
 * together with it. Thread-safe.
 */
public final class ProcessFence {
    /**
     * Limits the effect of a monotonic clock that stood still while its virtual machine was suspended. A process that
     * has met no peer is exempt, because it is equivalent to one that has just started.
     */
    private static final long MAX_UPTIME_FOR_RAISE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /**
     * A delayed table makes a predecessor seem to have started later than it did. The first table may err by this much,
     * which exceeds a handshake's timeout. That is safe because a connection carries no message before its table is
     * merged.
     */
    private static final long MAX_FIRST_TABLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Exceeds the time in which a process meets a running peer, even if their probe of its address times out. */
    private static final long FIRST_CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int localNodeId;
    private final TimeSource timeSource;
    private final long startNanos;
    private final Map<Integer, Row> rowsByNodeId = new TreeMap<>();
    private final AtomicLongArray generationsByNodeId = new AtomicLongArray(NodeId.LIMIT);
    private volatile List<Row> rows = List.of();
    private volatile boolean localProcessSuperseded;
    private boolean hasMetPeer;

    public ProcessFence(int localNodeId, TimeSource timeSource) {
        this.localNodeId = localNodeId;
        this.timeSource = timeSource;
        startNanos = timeSource.getMonotonicNanos();
        putRow(new Row(localNodeId, Math.max(1, timeSource.getWallNanos()), startNanos));
    }

    public GenerationTable getTable() {
        List<Row> currentRows = rows;
        return new GenerationTable(timeSource.getMonotonicNanos(), currentRows);
    }

    /** Returns whether no row has changed since {@link #getTable} returned {@code table}. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isCurrent(GenerationTable table) {
        return table.rows() == rows;
    }

    /** Returns whether another process has taken this node's name. This one can rejoin only through a restart. */
    public boolean isLocalProcessSuperseded() {
        return localProcessSuperseded;
    }

    /** Returns whether this process has met no peer of its site, although it has had the time. */
    public synchronized boolean isIsolatedSinceStart() {
        return !hasMetPeer && timeSource.getMonotonicNanos() - startNanos >= FIRST_CONTACT_TIMEOUT_NANOS;
    }

    /** Returns whether messages may pass to and from that process. Those of other sites have {@code generation} 0. */
    public boolean admitsProcess(int nodeId, long generation) {
        return !localProcessSuperseded && generation >= generationsByNodeId.get(nodeId);
    }

    /** Adds the {@code table} of a peer that has this node's {@code SiteIdentity}. */
    public synchronized void mergeTable(GenerationTable table) {
        for (Row row : table.rows()) {
            if (row.generation() > generationsByNodeId.get(row.nodeId())) {
                long nowNanos = timeSource.getMonotonicNanos();
                mergeRow(
                        new Row(row.nodeId(), row.generation(), nowNanos - (table.nowNanos() - row.startNanos())),
                        nowNanos);
            }
        }
        hasMetPeer = true;
    }

    private void mergeRow(Row row, long nowNanos) {
        if (row.nodeId() != localNodeId) {
            putRow(row);
        } else if (isPredecessor(row, nowNanos) && !localProcessSuperseded) {
            // This process is the later one, and the wall clock was set back between the two starts.
            putRow(new Row(localNodeId, row.generation() + Math.max(1, startNanos - row.startNanos()), startNanos));
        } else {
            localProcessSuperseded = true;
        }
    }

    private boolean isPredecessor(Row row, long nowNanos) {
        return hasMetPeer
                ? row.startNanos() < startNanos && nowNanos - startNanos < MAX_UPTIME_FOR_RAISE_NANOS
                : row.startNanos() < startNanos + MAX_FIRST_TABLE_DELAY_NANOS;
    }

    /**
     * Publishes the row before the generation, so that nothing that follows from the new generation overtakes the
     * table.
     */
    private void putRow(Row row) {
        rowsByNodeId.put(row.nodeId(), row);
        rows = List.copyOf(rowsByNodeId.values());
        generationsByNodeId.set(row.nodeId(), row.generation());
    }
}
