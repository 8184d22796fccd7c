package dev.mulberry.testbed.bench;

import dev.mulberry.testbed.record.Observations.HostUsage;
import dev.mulberry.testbed.record.Observations.ThreadUsage;
import dev.mulberry.testbed.venue.RunClock;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures steal time, TCP segments and the CPU time of each kind of thread, from Linux's /proc. */
final class HostMeter {
    private static final Path STAT_FILE = Path.of("/proc/stat");
    private static final int STEAL_COLUMN = 8;
    private static final double TICKS_PER_SECOND = 100;

    /** The node's name before a thread's name, and the numbers in it. */
    private static final Pattern INSTANCE_PARTS = Pattern.compile("^[a-c]\\d+/|[-#]?\\d+");

    private record ThreadSample(String kind, long runningNanos, long waitingNanos) {}

    private HostMeter() {}

    /** Measures this process and its descendants. A thread that ends during the load is left out. */
    static Optional<HostUsage> measureHost(RunClock clock, long endMillis) throws IOException, InterruptedException {
        if (!Files.exists(STAT_FILE)) {
            return Optional.empty();
        }
        // Reading hundreds of files takes CPU time, so it is done while the cluster is still idle.
        Map<File, ThreadSample> initialThreads = sampleThreads();
        long initialSegmentCount = readSentSegmentCount();
        clock.sleepUntilMillis(0);
        long initialStealTicks = readStealTicks();
        clock.sleepUntilMillis(endMillis);
        double seconds = endMillis / 1e3;
        double stealCores = (readStealTicks() - initialStealTicks) / TICKS_PER_SECOND / seconds;
        long segmentCount = readSentSegmentCount() - initialSegmentCount;
        Map<String, ThreadUsage> threads = new TreeMap<>();
        sampleThreads().forEach((directory, last) -> {
            ThreadSample first = initialThreads.getOrDefault(directory, new ThreadSample("", 0, 0));
            ThreadUsage sum = threads.getOrDefault(last.kind(), new ThreadUsage(0, 0));
            threads.put(
                    last.kind(),
                    new ThreadUsage(
                            sum.cores() + (last.runningNanos() - first.runningNanos()) / 1e9 / seconds,
                            sum.waitingCores() + (last.waitingNanos() - first.waitingNanos()) / 1e9 / seconds));
        });
        threads.values().removeIf(usage -> usage.cores() < 0.005);
        return Optional.of(new HostUsage(stealCores, segmentCount, threads));
    }

    private static long readStealTicks() throws IOException {
        return Long.parseLong(
                splitFields(Files.readAllLines(STAT_FILE).getFirst()).get(STEAL_COLUMN));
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

    private static Optional<ThreadSample> readThread(Path directory) {
        try {
            String name = Files.readString(directory.resolve("comm")).strip();
            List<String> fields = splitFields(Files.readString(directory.resolve("schedstat")));
            return Optional.of(new ThreadSample(
                    INSTANCE_PARTS.matcher(name).replaceAll(""),
                    Long.parseLong(fields.get(0)),
                    Long.parseLong(fields.get(1))));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static List<String> splitFields(String line) {
        return List.of(line.split("\\s+", -1));
    }
}
