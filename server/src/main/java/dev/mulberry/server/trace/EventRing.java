package dev.mulberry.server.trace;

import java.io.IOException;
import java.io.Writer;
import java.lang.invoke.VarHandle;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** The latest events of one kind. One thread at a time appends and never waits, and any thread may read meanwhile. */
public final class EventRing {
    private static final int START = 0;
    private static final int DURATION = 1;
    private static final int FIRST_VALUE = 2;

    /** Memory is allocated as events arrive, so a loop without delays needs none. */
    private static final int EVENTS_PER_CHUNK = 512;

    /** A node has at most one loop per core, so all of its rings together stay under about 6% of the heap. */
    private static final long MAX_CAPACITY = Runtime.getRuntime().maxMemory()
            / 2048
            / Math.max(2, Runtime.getRuntime().availableProcessors());

    private final EventKind kind;
    private final int fieldCount;
    private final long capacity;
    private final long[][] chunks;
    private final AtomicLong eventCount = new AtomicLong();

    public EventRing(EventKind kind) {
        this(kind, Math.min(kind.getCapacity(), MAX_CAPACITY));
    }

    EventRing(EventKind kind, long minCapacity) {
        this.kind = kind;
        fieldCount = FIRST_VALUE + kind.getValueNames().size();
        chunks = new long[(int) Math.ceilDiv(minCapacity, EVENTS_PER_CHUNK)][];
        capacity = (long) chunks.length * EVENTS_PER_CHUNK;
    }

    /** Returns whether an event of {@code durationNanos} is to be appended. */
    public boolean isSlow(long durationNanos) {
        return durationNanos >= kind.getMinDurationNanos();
    }

    /** {@code startNanos} is a value of {@link System#nanoTime}, and {@code values} follow the kind's names. */
    public void appendEvent(long startNanos, long durationNanos, long... values) {
        long sequence = eventCount.getPlain();
        int chunkIndex = getChunkIndex(sequence);
        if (chunks[chunkIndex] == null) {
            chunks[chunkIndex] = new long[EVENTS_PER_CHUNK * fieldCount];
        }
        long[] chunk = chunks[chunkIndex];
        int offset = getOffset(sequence);
        // A reader that sees one of these stores must also see the count that precedes them.
        VarHandle.storeStoreFence();
        chunk[offset + START] = startNanos;
        chunk[offset + DURATION] = durationNanos;
        System.arraycopy(values, 0, chunk, offset + FIRST_VALUE, values.length);
        eventCount.setRelease(sequence + 1);
    }

    /**
     * Writes one line of JSON for each event that ended at or after {@code sinceNanos}. The first event after
     * overwritten ones is marked {@code "after_gap"}.
     */
    public void writeEvents(String threadName, long sinceNanos, Writer output) throws IOException {
        Instant wallOrigin = Instant.now().minusNanos(System.nanoTime());
        long endSequence = eventCount.get();
        long[] fields = new long[fieldCount];
        StringBuilder line = new StringBuilder();
        boolean isAfterGap = endSequence > capacity;
        for (long sequence = Math.max(0, endSequence - capacity); sequence < endSequence; sequence++) {
            System.arraycopy(chunks[getChunkIndex(sequence)], getOffset(sequence), fields, 0, fieldCount);
            VarHandle.acquireFence();
            boolean isOverwritten = eventCount.get() - sequence >= capacity;
            if (!isOverwritten && fields[START] + fields[DURATION] >= sinceNanos) {
                line.setLength(0);
                line.append("{\"time\":\"").append(wallOrigin.plusNanos(fields[START]));
                line.append("\",\"thread\":\"").append(threadName);
                appendFields(fields, line);
                output.append(line.append(isAfterGap ? ",\"after_gap\":true}\n" : "}\n"));
            }
            isAfterGap = isOverwritten;
        }
    }

    private void appendFields(long[] fields, StringBuilder line) {
        line.append("\",\"kind\":\"").append(kind.name().toLowerCase(Locale.ROOT));
        line.append("\",\"start_ns\":").append(fields[START]);
        line.append(",\"duration_us\":").append(fields[DURATION] / 1_000);
        for (int index = FIRST_VALUE; index < fieldCount; index++) {
            String name = kind.getValueNames().get(index - FIRST_VALUE);
            line.append(",\"").append(name).append("\":");
            if (name.equals("stage")) {
                line.append('"')
                        .append(LoopTracer.formatStage((int) fields[index]))
                        .append('"');
            } else {
                line.append(fields[index]);
            }
        }
    }

    private int getChunkIndex(long sequence) {
        return (int) (sequence % capacity / EVENTS_PER_CHUNK);
    }

    private int getOffset(long sequence) {
        return (int) (sequence % EVENTS_PER_CHUNK) * fieldCount;
    }
}
