package dev.mulberry.testbed.probe;

import dev.mulberry.testbed.attribution.SlowFillReport;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Replays orders that need no CPU time over what a {@link HostProbe} recorded. All of their latency is the host's. */
public final class ProbeResult {
    private static final int ORDER_COUNT = 1_000_000;
    private static final int REPLICA_COUNT = 3;

    private final List<IntervalLog> loops;
    private final List<IntervalLog> logs;
    private final long startNanos;
    private final long endNanos;

    ProbeResult(List<IntervalLog> loops, List<IntervalLog> logs, long startNanos, long endNanos) {
        this.loops = loops;
        this.logs = logs;
        this.startNanos = startNanos;
        this.endNanos = endNanos;
    }

    public String formatSummary() {
        return String.join(
                "\n",
                String.format(
                        Locale.ROOT,
                        "Tail shares      %d loops in gaps over 1 ms %.2f%%, %d logs in writes over 1.5 ms %.2f%%",
                        loops.size(),
                        computeLongPercent(loops, 1_000_000),
                        logs.size(),
                        computeLongPercent(logs, 1_500_000)),
                "Order, CPUs only " + formatLatencies(replayOrders(/* withDisk= */ false)),
                "Order, with disk " + formatLatencies(replayOrders(/* withDisk= */ true)));
    }

    private double computeLongPercent(List<IntervalLog> threads, long minNanos) {
        long totalNanos = threads.stream()
                .mapToLong(thread -> thread.sumLongIntervals(minNanos, startNanos, endNanos))
                .sum();
        return 100.0 * totalNanos / threads.size() / (endNanos - startNanos);
    }

    private Histogram replayOrders(boolean withDisk) {
        SplittableRandom random = new SplittableRandom(1);
        Histogram latenciesNanos = new Histogram(3);
        for (int count = 0; count < ORDER_COUNT; count++) {
            long sentNanos = startNanos + (endNanos - startNanos) / ORDER_COUNT * count;
            int firstLoop = random.nextInt(loops.size());
            int firstLog = random.nextInt(logs.size());
            IntervalLog generator = loops.get(firstLoop);
            IntervalLog gateway = loops.get((firstLoop + 1) % loops.size());
            IntervalLog leader = loops.get((firstLoop + 2) % loops.size());
            long proposalNanos = leader.skipInterval(gateway.skipInterval(generator.skipInterval(sentNanos)));
            long[] durableNanos = new long[REPLICA_COUNT];
            for (int replica = 0; replica < REPLICA_COUNT; replica++) {
                IntervalLog loop = loops.get((firstLoop + 2 + replica) % loops.size());
                long receivedNanos = loop.skipInterval(proposalNanos);
                durableNanos[replica] = loop.skipInterval(
                        withDisk
                                ? logs.get((firstLog + replica) % logs.size()).findNextEnd(receivedNanos)
                                : receivedNanos);
            }
            long commitNanos = LongStream.of(durableNanos).sorted().toArray()[REPLICA_COUNT / 2];
            latenciesNanos.recordValue(
                    generator.skipInterval(gateway.skipInterval(leader.skipInterval(commitNanos))) - sentNanos);
        }
        return latenciesNanos;
    }

    private static String formatLatencies(Histogram nanos) {
        long slowCount = nanos.getTotalCount() - nanos.getCountBetweenValues(0, SlowFillReport.TARGET_NANOS);
        return String.format(
                Locale.ROOT,
                "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.1f ms, over 5 ms %.2f%%",
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                nanos.getValueAtPercentile(99.9) / 1e6,
                nanos.getMaxValue() / 1e6,
                100.0 * slowCount / nanos.getTotalCount());
    }
}
