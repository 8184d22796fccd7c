package dev.mulberry.storage;

import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.history.HistoryArchive;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistorySettings;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Measures group commit latency while nine nodes write their logs and histories to one disk.
 *
 * <p>Arguments: an empty directory, the history events per second of each node, and the duration in seconds.
 */
final class SharedDiskBenchmark {
    private static final int WRITER_COUNT = 9;
    private static final int SHARD_COUNT = 64;
    private static final int ORIGIN_COUNT = 3;
    private static final int HOT_SHARD_PERCENT = 30;
    private static final long SHARD_SYNC_INTERVAL_NANOS = 250_000_000;

    private SharedDiskBenchmark() {}

    static void main(String[] arguments) throws Exception {
        int eventRate = Integer.parseInt(arguments[1]);
        long durationNanos = Long.parseLong(arguments[2]) * 1_000_000_000L;
        List<Callable<long[]>> workers = new ArrayList<>();
        for (int node = 0; node < WRITER_COUNT; node++) {
            FileSystem disk = new LocalFileSystem(Path.of(arguments[0], "node" + node));
            WriteAheadLog log = WriteAheadLog.open(disk, 64 << 20, (_, _, _, _) -> {});
            workers.add(() -> commitBatches(log, durationNanos));
            workers.add(Executors.callable(() -> writeHistory(disk, eventRate, durationNanos), new long[0]));
        }
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            long[] nanos = threads.invokeAll(workers).stream()
                    .flatMapToLong(result -> Arrays.stream(result.resultNow()))
                    .sorted()
                    .toArray();
            System.out.printf("commits=%d", nanos.length);
            for (double percentile : new double[] {50, 99, 99.9, 100}) {
                System.out.printf(
                        " p%s=%.2fms", percentile, nanos[(int) ((nanos.length - 1) * percentile / 100)] / 1e6);
            }
            System.out.println();
        }
    }

    private static long[] commitBatches(WriteAheadLog log, long durationNanos) throws IOException {
        LongStream.Builder latencies = LongStream.builder();
        WalAppender appender = log.createAppender(() -> {});
        UnsafeBuffer record = new UnsafeBuffer(new byte[12_000]);
        for (long endNanos = System.nanoTime() + durationNanos; System.nanoTime() < endNanos; ) {
            log.release(0, appender.append(0, record, 0, record.capacity()));
            long startNanos = System.nanoTime();
            log.writeBatch();
            log.syncBatch();
            latencies.add(System.nanoTime() - startNanos);
        }
        return latencies.build().toArray();
    }

    private static void writeHistory(FileSystem disk, int eventRate, long durationNanos) {
        ManualExecutor executor = new ManualExecutor();
        List<ShardHistory> shards = new ArrayList<>();
        List<IndexAndHash> positions = Collections.nCopies(ORIGIN_COUNT, IndexAndHash.START);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            executor.submit(
                    () -> ShardHistory.open(
                            disk,
                            executor,
                            new HistoryArchive(disk, executor),
                            HistorySettings.DEFAULT,
                            shards.size(),
                            positions,
                            () -> {}),
                    shards::add);
        }
        executor.runPendingTasks();
        SplittableRandom random = new SplittableRandom(1);
        long startNanos = System.nanoTime();
        long eventCount = 0;
        int syncCount = 0;
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos = System.nanoTime() - startNanos) {
            for (; eventCount < elapsedNanos * eventRate / 1_000_000_000L; eventCount++) {
                int shard = random.nextInt(100) < HOT_SHARD_PERCENT ? 0 : random.nextInt(SHARD_COUNT);
                appendEvent(shards.get(shard).getLog(random.nextInt(ORIGIN_COUNT)), random);
            }
            if (syncCount < elapsedNanos / SHARD_SYNC_INTERVAL_NANOS) {
                shards.get(syncCount++ % SHARD_COUNT).sync(() -> {});
            }
            executor.runPendingTasks();
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** Appends a 40-byte event of which 16 bytes are random. */
    private static void appendEvent(OriginLog log, SplittableRandom random) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[40]);
        bytes.putLong(9, random.nextLong());
        bytes.putLong(25, random.nextLong());
        log.append(new HistoryEvent()
                .setPosition(
                        log.getLastIndex() + 1, RunningHash.extend(log.getRunningHash(), bytes, 0, bytes.capacity()))
                .setKeys(random.nextInt(9000), random.nextInt(9000, 9400), random.nextInt(940))
                .setBytes(bytes, 0, bytes.capacity()));
    }
}
