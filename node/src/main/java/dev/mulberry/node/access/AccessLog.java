package dev.mulberry.node.access;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.node.access.AccessRecord.Kind;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.storage.FileSystem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the gateway loops' records of logons and refusals, and has the control loop's background thread write them. A
 * disk that fails costs records, and never stops the node. See journal/decisions/order-record.md.
 */
public final class AccessLog implements PeriodicService {
    static final ObjectMapper JSON = new ObjectMapper();

    private static final Logger LOGGER = LoggerFactory.getLogger(AccessLog.class);
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_FILE_BYTES = 4 << 20;

    private final Map<Kind, AccessQueue> queuesByKind = new EnumMap<>(Kind.class);
    private final Map<Kind, AccessFiles> filesByKind = new EnumMap<>(Kind.class);
    private final NodeContext node;
    private final LoopContext controlLoop;
    private long nextWriteNanos;
    private boolean hasLoggedFailure;

    public AccessLog(NodeContext node, LoopContext controlLoop, FileSystem fileSystem) {
        this.node = node;
        this.controlLoop = controlLoop;
        int maxFileBytes = node.getSettings().scaleSize(MAX_FILE_BYTES, 4096);
        for (Kind kind : Kind.values()) {
            queuesByKind.put(kind, new AccessQueue(kind, node.getCounters()));
            filesByKind.put(kind, new AccessFiles(fileSystem, kind.directory, maxFileBytes));
        }
    }

    public AccessQueue getQueue(Kind kind) {
        return Objects.requireNonNull(queuesByKind.get(kind));
    }

    @Override
    public long poll() {
        long nowNanos = controlLoop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextWriteNanos) {
            nextWriteNanos = nowNanos + WRITE_INTERVAL_NANOS;
            if (queuesByKind.values().stream().anyMatch(AccessQueue::hasUnwrittenRecords)) {
                nextWriteNanos = Loop.NO_DEADLINE;
                long timestamp = readTimestamp(node, controlLoop.getTimeSource().getWallNanos());
                controlLoop
                        .getBackgroundExecutor()
                        .execute(() -> writeRecords(timestamp), () -> nextWriteNanos = nowNanos + WRITE_INTERVAL_NANOS);
            }
        }
        return nextWriteNanos;
    }

    /** Returns the reference time, which orders records among events, or {@code wallNanos} while the node has none. */
    public static long readTimestamp(NodeContext node, long wallNanos) {
        long referenceNanos = node.getClockGuard().readReferenceNanos();
        return referenceNanos > 0 ? referenceNanos : wallNanos;
    }

    AccessFiles getFiles(Kind kind) {
        return Objects.requireNonNull(filesByKind.get(kind));
    }

    /** Blocks. A search calls it too, so that it finds every earlier record. */
    synchronized void writeRecords(long timestamp) {
        queuesByKind.forEach((kind, queue) -> queue.drainRecords(timestamp, records -> tryWriteRecords(kind, records)));
    }

    private boolean tryWriteRecords(Kind kind, List<AccessRecord> records) {
        if (node.getDisk().isDiskReserveExhausted()) {
            return false;
        }
        try {
            ByteArrayOutputStream lines = new ByteArrayOutputStream();
            for (AccessRecord record : records) {
                lines.writeBytes(JSON.writeValueAsBytes(record.toMap(NodeId.formatName(node.getNodeId()))));
                lines.write('\n');
            }
            getFiles(kind).appendLines(lines.toByteArray());
            hasLoggedFailure = false;
            return true;
        } catch (IOException e) {
            if (!hasLoggedFailure) {
                LOGGER.warn("Cannot write to {}, so its records are dropped: {}", kind.directory, e.toString());
            }
            hasLoggedFailure = true;
            return false;
        }
    }
}
