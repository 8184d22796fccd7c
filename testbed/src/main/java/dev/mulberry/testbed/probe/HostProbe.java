package dev.mulberry.testbed.probe;

import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.InterruptCpu;
import dev.mulberry.server.os.Posix;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;

/**
 * Loads the host as a local cluster at its peak would, but with loops that only read the clock and logs that only
 * write. It records when each loop could not run, and each write. See journal/measurements/where-the-time-goes.md.
 */
public final class HostProbe {
    private static final int MAX_LOOP_COUNT = 27;
    private static final int LOG_COUNT = 9;
    private static final long TICK_NANOS = 400_000;
    private static final long MIN_GAP_NANOS = 50_000;
    private static final int WRITE_BYTES = 12 << 10;
    private static final int MEBIBYTE = 1 << 20;
    private static final int MAX_LOG_MEBIBYTES = 4096;

    /** Threads start and code is compiled during this time, which is not measured. */
    private static final long WARM_UP_NANOS = 1_000_000_000;

    private static final Duration MAX_DURATION = Duration.ofMinutes(2);

    private final long runNanos;
    private final long busyNanos;
    private final long fileBytes;
    private final int loopCount;
    private final List<Integer> cpus = InterruptCpu.removeInterruptCpu(CpuAffinity.getCurrentCpus());
    private final CyclicBarrier start;
    private long startNanos;

    /**
     * Each loop is busy for {@code busyPercent} of every tick, and sleeps for the rest. Each log overwrites a file of
     * {@code logMebibytes} in rotation. The size matters on a virtual disk whose host caches writes.
     */
    public HostProbe(Duration duration, int busyPercent, int logMebibytes) {
        if (!duration.isPositive() || duration.compareTo(MAX_DURATION) > 0) {
            throw new IllegalArgumentException("duration must be above 0 and at most " + MAX_DURATION.toSeconds()
                    + " s, but is " + duration.toMillis() + " ms");
        }
        if (busyPercent < 0 || busyPercent > 100) {
            throw new IllegalArgumentException("busy-percent must be from 0 to 100, but is " + busyPercent);
        }
        if (logMebibytes < 1 || logMebibytes > MAX_LOG_MEBIBYTES) {
            throw new IllegalArgumentException(
                    "log-mib must be from 1 to " + MAX_LOG_MEBIBYTES + ", but is " + logMebibytes);
        }
        fileBytes = (long) logMebibytes * MEBIBYTE;
        runNanos = WARM_UP_NANOS + duration.toNanos();
        busyNanos = TICK_NANOS * busyPercent / 100;
        int cpuCount = cpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : cpus.size();
        loopCount = Math.clamp(cpuCount * 7L / 8, 1, MAX_LOOP_COUNT);
        start = new CyclicBarrier(loopCount + LOG_COUNT, () -> startNanos = System.nanoTime());
    }

    /** Writes nine temporary logs in {@code parentDirectory}, and deletes them. Call once. */
    public ProbeResult measureHost(Path parentDirectory) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "probe");
        // A signal skips the finally block.
        directory.toFile().deleteOnExit();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            FileSystem fileSystem = new LocalFileSystem(directory);
            List<Callable<IntervalLog>> tasks = new ArrayList<>();
            for (int index = 0; index < loopCount; index++) {
                List<Integer> ownCpus = cpus.stream().skip(index).limit(1).toList();
                tasks.add(() -> runLoop(ownCpus));
            }
            for (int index = 0; index < LOG_COUNT; index++) {
                String name = "log-" + index;
                directory.resolve(name).toFile().deleteOnExit();
                createFile(fileSystem, name);
                tasks.add(() -> writeLog(fileSystem, name));
            }
            List<IntervalLog> logs = new ArrayList<>();
            for (Future<IntervalLog> result : executor.invokeAll(tasks)) {
                logs.add(result.get());
            }
            return new ProbeResult(
                    logs.subList(0, loopCount),
                    logs.subList(loopCount, logs.size()),
                    startNanos + WARM_UP_NANOS,
                    startNanos + runNanos);
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } finally {
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
        }
    }

    /** Allocates the blocks, so that the measured writes change no metadata. */
    private void createFile(FileSystem fileSystem, String name) throws IOException {
        try (StorageFile file = fileSystem.open(name, FileSystem.OpenMode.DIRECT)) {
            byte[] zeros = new byte[MEBIBYTE];
            for (long position = 0; position < fileBytes; position += MEBIBYTE) {
                file.write(position, zeros, 0, MEBIBYTE);
            }
            file.sync();
        }
    }

    /** Returns the late wake-ups, and the gaps between two readings of the clock. */
    private IntervalLog runLoop(List<Integer> ownCpus) throws Exception {
        IntervalLog gaps = new IntervalLog((int) (runNanos / MIN_GAP_NANOS) + 2);
        prepareThread(ownCpus);
        long tickNanos = System.nanoTime();
        for (long dueNanos = tickNanos; dueNanos < startNanos + runNanos; ) {
            long nowNanos = System.nanoTime();
            if (nowNanos - dueNanos >= MIN_GAP_NANOS) {
                gaps.addInterval(dueNanos, nowNanos);
            }
            dueNanos = nowNanos;
            if (nowNanos >= tickNanos + busyNanos) {
                tickNanos = Math.max(nowNanos, tickNanos + TICK_NANOS);
                dueNanos = tickNanos;
                LockSupport.parkNanos(tickNanos - nowNanos);
            }
        }
        return gaps;
    }

    /** Returns the writes, of which one starts per tick. */
    private IntervalLog writeLog(FileSystem fileSystem, String name) throws Exception {
        IntervalLog writes = new IntervalLog((int) (runNanos / TICK_NANOS) + 2);
        byte[] bytes = new byte[WRITE_BYTES];
        prepareThread(cpus.stream().skip(loopCount).toList());
        try (StorageFile file = fileSystem.open(name, FileSystem.OpenMode.DIRECT)) {
            long position = 0;
            for (long nowNanos = System.nanoTime(); nowNanos < startNanos + runNanos; ) {
                long writeNanos = nowNanos;
                file.write(position, bytes, 0, WRITE_BYTES);
                file.sync();
                writes.addInterval(writeNanos, System.nanoTime());
                position = (position + WRITE_BYTES) % (fileBytes - fileBytes % WRITE_BYTES);
                while ((nowNanos = System.nanoTime()) < writeNanos + TICK_NANOS) {
                    LockSupport.parkNanos(writeNanos + TICK_NANOS - nowNanos);
                }
            }
        }
        return writes;
    }

    private void prepareThread(List<Integer> threadCpus) throws Exception {
        if (!threadCpus.isEmpty()) {
            CpuAffinity.restrictCurrentThread(threadCpus);
        }
        Posix.requestPreciseTimers();
        start.await();
    }
}
