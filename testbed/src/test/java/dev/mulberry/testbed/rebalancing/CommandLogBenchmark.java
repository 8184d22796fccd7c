package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SHARD_COUNT;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.settings.EngineSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Times the engines of one shard loop on the output of {@link CommandLogRecorder}. Arguments: {@code INPUT_FILE
 * ROUND_COUNT EVICTED_KIBIBYTES}.
 *
 * <p>As on a node, a third of the shards apply each entry at once and the others every 50 ms. After each millisecond of
 * the log, untimed writes to {@code EVICTED_KIBIBYTES} of other memory stand for the loop's other work. Builds that
 * emit the same events print the same digest.
 */
final class CommandLogBenchmark {
    private static final int REPLICA_COUNT = 3;
    private static final int FOLLOWER_ROUND_MILLIS = 50;
    private static final int REPORT_INTERVAL_MILLIS = 500;
    private static final int LONGS_PER_CACHE_LINE = 8;
    private static final int SHARD_OFFSET = 4;
    private static final int LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final ShardEngine[] engines = new ShardEngine[MAX_SHARD_COUNT];
    private final IntArrayList[] unappliedOffsets = new IntArrayList[MAX_SHARD_COUNT];
    private final ByteBuffer dueEntries = ByteBuffer.allocate(1 << 27);
    private final UnsafeBuffer dueEntryView = new UnsafeBuffer(dueEntries);
    private final Histogram entryNanos = new Histogram(2);
    private final ByteBuffer log;
    private final long[] otherMemory;
    private long cpuNanos;

    private CommandLogBenchmark(ByteBuffer log, int evictedKibibytes) {
        this.log = log;
        otherMemory = new long[evictedKibibytes * 1024 / Long.BYTES];
        Arrays.setAll(
                engines,
                _ -> new ShardEngine(EngineSettings.createDefault(0, MAX_SITE_COUNT), new EngineListener() {}));
        Arrays.setAll(unappliedOffsets, _ -> new IntArrayList());
    }

    public static void main(String[] arguments) throws IOException {
        byte[] log = Files.readAllBytes(Path.of(arguments[0]));
        for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
            new CommandLogBenchmark(ByteBuffer.wrap(log), Integer.parseInt(arguments[2])).runRound();
        }
    }

    private void runRound() {
        long requestCount = log.getLong();
        long reportedNanos = 0;
        System.out.printf("CPU ms in each %d ms: ", REPORT_INTERVAL_MILLIS);
        int endMillis = Integer.MAX_VALUE;
        for (int nowMillis = log.getInt(log.position()); nowMillis <= endMillis; nowMillis++) {
            while (log.hasRemaining() && log.getInt(log.position()) == nowMillis) {
                int offset = log.position();
                unappliedOffsets[log.getInt(offset + SHARD_OFFSET)].addInt(offset);
                log.position(offset + HEADER_BYTES + log.getInt(offset + LENGTH_OFFSET));
                endMillis = log.hasRemaining() ? endMillis : nowMillis + FOLLOWER_ROUND_MILLIS;
            }
            if (nowMillis == 0) {
                cpuNanos = 0;
                entryNanos.reset();
            }
            if (nowMillis > 0 && nowMillis % REPORT_INTERVAL_MILLIS == 0) {
                System.out.printf("%d ", (cpuNanos - reportedNanos) / 1_000_000);
                reportedNanos = cpuNanos;
            }
            if (nowMillis >= 0) {
                evictCaches();
            }
            collectDueEntries(nowMillis);
            applyDueEntries();
        }
        System.out.printf(
                "%n%d ns/request; %d entries, p99 %d us, p99.99 %d us; %d postings; digest %016x%n",
                cpuNanos / requestCount,
                entryNanos.getTotalCount(),
                entryNanos.getValueAtPercentile(99) / 1000,
                entryNanos.getValueAtPercentile(99.99) / 1000,
                Arrays.stream(engines)
                        .mapToInt(engine -> engine.getQueries().getPostingCount())
                        .sum(),
                Arrays.stream(engines)
                        .mapToLong(engine -> engine.getRunningHash(0))
                        .sum());
        Arrays.stream(engines).forEach(ShardEngine::releaseMemory);
    }

    private void evictCaches() {
        for (int index = 0; index < otherMemory.length; index += LONGS_PER_CACHE_LINE) {
            otherMemory[index]++;
        }
    }

    private void collectDueEntries(int nowMillis) {
        dueEntries.clear();
        for (int shard = 0; shard < MAX_SHARD_COUNT; shard++) {
            if (shard % REPLICA_COUNT == 0 || (nowMillis + shard) % FOLLOWER_ROUND_MILLIS == 0) {
                unappliedOffsets[shard].forEachInt(
                        offset -> dueEntries.put(log.slice(offset, HEADER_BYTES + log.getInt(offset + LENGTH_OFFSET))));
                unappliedOffsets[shard].clear();
            }
        }
    }

    /** Announces consecutive entries of one shard from {@code startOffset}, and returns the offset after the last. */
    private int announceEntries(int startOffset) {
        int shard = dueEntries.getInt(startOffset + SHARD_OFFSET);
        int offset = startOffset;
        boolean acceptsMore = true;
        while (acceptsMore && offset < dueEntries.position() && dueEntries.getInt(offset + SHARD_OFFSET) == shard) {
            int length = dueEntries.getInt(offset + LENGTH_OFFSET);
            acceptsMore = engines[shard].announceEntry(dueEntryView, offset + HEADER_BYTES, length);
            offset += HEADER_BYTES + length;
        }
        return offset;
    }

    private void applyDueEntries() {
        cpuNanos -= THREADS.getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        for (int offset = 0, announcedOffset = 0; offset < dueEntries.position(); ) {
            if (offset == announcedOffset) {
                announcedOffset = announceEntries(offset);
            }
            int length = dueEntries.getInt(offset + LENGTH_OFFSET);
            engines[dueEntries.getInt(offset + SHARD_OFFSET)].apply(dueEntryView, offset + HEADER_BYTES, length);
            offset += HEADER_BYTES + length;
            long endNanos = System.nanoTime();
            entryNanos.recordValue(endNanos - startNanos);
            startNanos = endNanos;
        }
        cpuNanos += THREADS.getCurrentThreadCpuTime();
    }
}
