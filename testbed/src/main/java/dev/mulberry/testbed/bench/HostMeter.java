package dev.mulberry.testbed.bench;

import dev.mulberry.testbed.record.Observations.CpuUsage;
import dev.mulberry.testbed.record.Observations.HostUsage;
import dev.mulberry.testbed.record.Observations.ThreadCpu;
import dev.mulberry.testbed.record.Observations.ThreadUsage;
import dev.mulberry.testbed.venue.RunClock;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures idle and steal time, context switches, TCP segments and the CPU time of each thread, from Linux's /proc. */
final class HostMeter {
    private static final Path STAT_FILE = Path.of("/proc/stat");
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final int STEAL_COLUMN = 8;
    private static final double TICKS_PER_SECOND = 100;

    // The columns of a thread's stat file that follow its name.
    private static final int MINOR_FAULTS_COLUMN = 7;
    private static final int USER_TICKS_COLUMN = 11;
    private static final int KERNEL_TICKS_COLUMN = 12;

    /** The node's name before a thread's name, and the numbers in it. */
    private static final Pattern INSTANCE_PARTS = Pattern.compile("^[a-c]\\d+/|[-#]?\\d+");

    private static final Pattern KERNEL_INSTANCE_PARTS = Pattern.compile("[/.].*");
    private static final long KERNEL_THREAD_PARENT_ID = 2;

    private record HostSample(int cpuCount, long idleTicks, long stealTicks, long switchCount, long segmentCount) {}

    private record ThreadSample(
            String name,
            long runningNanos,
            long waitingNanos,
            long switchCount,
            long userTicks,
            long kernelTicks,
            long faultCount) {
        static final ThreadSample ZERO = new ThreadSample("", 0, 0, 0, 0, 0, 0);

        /** The scheduler's total is exact, and the timer's samples only divide it. */
        ThreadCpu subtract(ThreadSample first) {
            long cpuNanos = runningNanos - first.runningNanos;
            long kernelTickCount = kernelTicks - first.kernelTicks;
            long tickCount = kernelTickCount + userTicks - first.userTicks;
            return new ThreadCpu(
                    name,
                    cpuNanos,
                    tickCount == 0 ? 0 : cpuNanos / tickCount * kernelTickCount,
                    waitingNanos - first.waitingNanos,
                    switchCount - first.switchCount,
                    faultCount - first.faultCount);
        }
    }

    private HostMeter() {}

    /** Measures this process and its descendants. A thread that ends during the load is left out. */
    static Optional<HostUsage> measureHost(RunClock clock, long endMillis) throws IOException, InterruptedException {
        if (!Files.exists(STAT_FILE)) {
            return Optional.empty();
        }
        // Reading hundreds of files takes CPU time, so it is done while the cluster is still idle.
        Map<File, ThreadSample> initialThreads = sampleThreads();
        Map<Long, ThreadSample> initialKernelThreads = sampleKernelThreads();
        sampleHost();
        clock.sleepUntilMillis(0);
        HostSample first = sampleHost();
        long startNanos = clock.getElapsedNanos();
        clock.sleepUntilMillis(endMillis);
        HostSample last = sampleHost();
        double seconds = (clock.getElapsedNanos() - startNanos) / 1e9;
        List<ThreadCpu> threads = new ArrayList<>();
        sampleThreads()
                .forEach((directory, sample) ->
                        threads.add(sample.subtract(initialThreads.getOrDefault(directory, ThreadSample.ZERO))));
        Map<String, Double> kernelCores = new TreeMap<>();
        sampleKernelThreads()
                .forEach((id, sample) -> kernelCores.merge(
                        KERNEL_INSTANCE_PARTS.matcher(sample.name()).replaceAll(""),
                        sample.subtract(initialKernelThreads.getOrDefault(id, ThreadSample.ZERO))
                                        .cpuNanos()
                                / 1e9
                                / seconds,
                        Double::sum));
        kernelCores.values().removeIf(cores -> cores < 0.001);
        threads.removeIf(thread -> thread.cpuNanos() <= 0);
        return Optional.of(new HostUsage(
                (last.stealTicks() - first.stealTicks()) / TICKS_PER_SECOND / seconds,
                last.segmentCount() - first.segmentCount(),
                sumByKind(threads, endMillis * 1e6),
                new CpuUsage(
                        last.cpuCount(),
                        (last.idleTicks() - first.idleTicks()) / TICKS_PER_SECOND / seconds,
                        last.switchCount() - first.switchCount(),
                        threads,
                        kernelCores)));
    }

    private static Map<String, ThreadUsage> sumByKind(List<ThreadCpu> threads, double durationNanos) {
        Map<String, ThreadUsage> usageByKind = new TreeMap<>();
        for (ThreadCpu thread : threads) {
            usageByKind.merge(
                    INSTANCE_PARTS.matcher(thread.name()).replaceAll(""),
                    new ThreadUsage(thread.cpuNanos() / durationNanos, thread.runQueueNanos() / durationNanos),
                    (sum, usage) ->
                            new ThreadUsage(sum.cores() + usage.cores(), sum.waitingCores() + usage.waitingCores()));
        }
        usageByKind.values().removeIf(usage -> usage.cores() < 0.005);
        return usageByKind;
    }

    private static HostSample sampleHost() throws IOException {
        List<String> lines = Files.readAllLines(STAT_FILE);
        List<String> ticks = splitFields(lines.getFirst());
        return new HostSample(
                (int) lines.stream().filter(line -> line.startsWith("cpu")).count() - 1,
                Long.parseLong(ticks.get(IDLE_COLUMN)) + Long.parseLong(ticks.get(IO_WAIT_COLUMN)),
                Long.parseLong(ticks.get(STEAL_COLUMN)),
                lines.stream()
                        .filter(line -> line.startsWith("ctxt "))
                        .mapToLong(line -> Long.parseLong(splitFields(line).get(1)))
                        .sum(),
                readSentSegmentCount());
    }

    private static long readSentSegmentCount() throws IOException {
        List<List<String>> namesAndValues = Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                .filter(line -> line.startsWith("Tcp:"))
                .map(HostMeter::splitFields)
                .toList();
        return Long.parseLong(
                namesAndValues.getLast().get(namesAndValues.getFirst().indexOf("OutSegs")));
    }

    private static Map<File, ThreadSample> sampleThreads() {
        Map<File, ThreadSample> samples = new HashMap<>();
        Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().descendants())
                .flatMap(process -> Stream.ofNullable(new File("/proc/" + process.pid() + "/task").listFiles()))
                .flatMap(Stream::of)
                .forEach(directory ->
                        readThread(directory.toPath()).ifPresent(sample -> samples.put(directory, sample)));
        return samples;
    }

    private static Map<Long, ThreadSample> sampleKernelThreads() {
        Map<Long, ThreadSample> samples = new HashMap<>();
        ProcessHandle.of(KERNEL_THREAD_PARENT_ID).stream()
                .flatMap(ProcessHandle::children)
                .forEach(thread -> readThread(Path.of("/proc/" + thread.pid()))
                        .ifPresent(sample -> samples.put(thread.pid(), sample)));
        return samples;
    }

    private static Optional<ThreadSample> readThread(Path directory) {
        try {
            String status = Files.readString(directory.resolve("stat"));
            int nameEnd = status.lastIndexOf(')');
            List<String> counts = splitFields(status.substring(nameEnd + 2));
            List<String> times = splitFields(Files.readString(directory.resolve("schedstat")));
            return Optional.of(new ThreadSample(
                    status.substring(status.indexOf('(') + 1, nameEnd),
                    Long.parseLong(times.get(0)),
                    Long.parseLong(times.get(1)),
                    Long.parseLong(times.get(2)),
                    Long.parseLong(counts.get(USER_TICKS_COLUMN)),
                    Long.parseLong(counts.get(KERNEL_TICKS_COLUMN)),
                    Long.parseLong(counts.get(MINOR_FAULTS_COLUMN))));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static List<String> splitFields(String line) {
        return List.of(line.split("\\s+", -1));
    }
}
