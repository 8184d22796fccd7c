package dev.mulberry.node.replica;

import dev.mulberry.engine.event.EventRequestKeys;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.storage.history.RequestKeyReader;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Builds the request indexes of one loop's replicas, with one background task at a time. A busy node indexes only what
 * would otherwise make status queries slow, so the peak of a day costs nothing. See journal/decisions/request-index.md.
 */
final class HistoryIndexer {
    private static final double MAX_IDLE_BUSY_SHARE = 0.3;

    /** A status query scans this many events in under a second. */
    private static final int BUSY_LAG_EVENT_COUNT = 16 << 20;

    private static final long IDLE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long BUSY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Follows a log that has nothing to index. */
    private static final long SEARCH_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final RequestKeyReader keyReader = new EventRequestKeys();
    private final ReplicaHost host;
    private final List<Replica> replicas;
    private int replicaIndex;
    private int origin;
    private long nextStepNanos;

    HistoryIndexer(ReplicaHost host, List<Replica> replicas) {
        this.host = host;
        this.replicas = replicas;
    }

    long poll(long nowNanos) {
        if (nowNanos >= nextStepNanos) {
            startStep(nowNanos);
        }
        return nextStepNanos;
    }

    private void startStep(long nowNanos) {
        if (replicas.isEmpty() || replicas.getFirst().getGroup() == Topology.CONTROL_GROUP) {
            nextStepNanos = Loop.NO_DEADLINE;
            return;
        }
        if (host.getNodeContext().getDisk().isDiskNearlyFull()) {
            nextStepNanos = nowNanos + SEARCH_PAUSE_NANOS;
            return;
        }
        boolean isBusy = host.getLoopContext().getNodeBusyShare() > MAX_IDLE_BUSY_SHARE;
        long lagEventCount = isBusy ? host.getNodeContext().getSettings().scaleSize(BUSY_LAG_EVENT_COUNT, 1) : 0;
        nextStepNanos = Loop.NO_DEADLINE;
        replicas.get(replicaIndex).getHistory().getLog(origin).indexRequests(keyReader, lagEventCount, hasWorked -> {
            long pauseNanos = isBusy ? BUSY_PAUSE_NANOS : IDLE_PAUSE_NANOS;
            nextStepNanos = host.getNowNanos() + (hasWorked ? pauseNanos : SEARCH_PAUSE_NANOS);
            if (!hasWorked) {
                advanceToNextLog();
            }
        });
    }

    private void advanceToNextLog() {
        origin = (origin + 1) % host.getNodeContext().getTopology().getSiteCount();
        replicaIndex = origin == 0 ? (replicaIndex + 1) % replicas.size() : replicaIndex;
    }
}
