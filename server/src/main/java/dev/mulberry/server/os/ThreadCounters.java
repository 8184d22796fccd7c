package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The counters of the thread that creates this object, and only for its use. Those that need Linux stay 0 elsewhere.
 */
public final class ThreadCounters implements AutoCloseable {
    private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/schedstat");
    private static final int RUSAGE_THREAD = 1;

    // Indexes into struct rusage, as an array of longs.
    private static final int MINOR_FAULTS = 8;
    private static final int MAJOR_FAULTS = 9;
    private static final int VOLUNTARY_SWITCHES = 16;
    private static final int RUSAGE_LENGTH = 18;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The beans of concurrent cycles are left out, because those stop no thread. */
    private static final List<GarbageCollectorMXBean> PAUSE_BEANS =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> !collector.getName().endsWith("Cycles"))
                    .toList();

    /**
     * The counters, or their increase.
     *
     * @param cpuNanos excludes the time that a hypervisor reports as stolen
     * @param runQueueNanos the time for which the thread was runnable but had no CPU
     * @param gcPauseNanos the pauses of the whole process, in whole milliseconds
     */
    public record Sample(
            long cpuNanos, long runQueueNanos, long gcPauseNanos, long voluntarySwitchCount, long faultCount) {}

    private final @Nullable LibcFunction getrusage =
            Posix.isLinux() ? new LibcFunction("getrusage", "getrusage") : null;
    private final MemorySegment usage = Arena.ofAuto().allocate(JAVA_LONG, RUSAGE_LENGTH);
    private final ByteBuffer schedulerText = ByteBuffer.allocateDirect(64);
    private final @Nullable FileChannel schedulerFile = openSchedulerFile();
    private long runQueueNanos;
    private Sample previous = readSample();

    public static long getGcPauseMillis() {
        long totalMillis = 0;
        for (GarbageCollectorMXBean bean : PAUSE_BEANS) {
            totalMillis += bean.getCollectionTime();
        }
        return totalMillis;
    }

    /** Returns how much each counter has risen since the previous call. */
    public Sample measureIncrease() {
        Sample first = previous;
        previous = readSample();
        return new Sample(
                previous.cpuNanos - first.cpuNanos,
                previous.runQueueNanos - first.runQueueNanos,
                previous.gcPauseNanos - first.gcPauseNanos,
                previous.voluntarySwitchCount - first.voluntarySwitchCount,
                previous.faultCount - first.faultCount);
    }

    @Override
    public void close() {
        CloseHelper.quietClose(schedulerFile);
    }

    private static @Nullable FileChannel openSchedulerFile() {
        try {
            return FileChannel.open(SCHEDULER_FILE);
        } catch (IOException _) {
            return null;
        }
    }

    private Sample readSample() {
        if (getrusage != null) {
            getrusage.tryCallLong(RUSAGE_THREAD, usage.address(), 0, 0, 0, 0);
        }
        readRunQueueTime();
        long gcPauseNanos = TimeUnit.MILLISECONDS.toNanos(getGcPauseMillis());
        // This is read last, because it can end the thread's time slice, and that wait belongs to the next sample.
        return new Sample(
                THREADS.getCurrentThreadCpuTime(),
                runQueueNanos,
                gcPauseNanos,
                usage.getAtIndex(JAVA_LONG, VOLUNTARY_SWITCHES),
                usage.getAtIndex(JAVA_LONG, MINOR_FAULTS) + usage.getAtIndex(JAVA_LONG, MAJOR_FAULTS));
    }

    /**
     * Reads the second of the file's three numbers. After a failure the value stays, because a loop must not end for
     * it.
     */
    private void readRunQueueTime() {
        try {
            if (schedulerFile == null || schedulerFile.read(schedulerText.clear(), 0) <= 0) {
                return;
            }
        } catch (IOException _) {
            return;
        }
        int index = 0;
        while (schedulerText.get(index) != ' ') {
            index++;
        }
        runQueueNanos = 0;
        for (index++; schedulerText.get(index) != ' '; index++) {
            runQueueNanos = runQueueNanos * 10 + schedulerText.get(index) - '0';
        }
    }
}
