package dev.mulberry.server.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** Accumulates a thread's durations into a Prometheus histogram at each scrape, so that the thread never waits. */
final class DurationMetric {
    private static final double[] UPPER_BOUND_SECONDS = {
        0.000_025,
        0.000_05,
        0.000_1,
        0.000_25,
        0.000_5,
        0.000_75,
        0.001,
        0.001_5,
        0.002,
        0.003,
        0.005,
        0.01,
        0.025,
        0.1,
        1,
        Double.POSITIVE_INFINITY
    };

    private final Labels labels;
    private final Supplier<Histogram> intervalMicros;
    private final long[] bucketCounts = new long[UPPER_BOUND_SECONDS.length];
    private double totalSeconds;

    DurationMetric(Labels labels, Supplier<Histogram> intervalMicros) {
        this.labels = labels;
        this.intervalMicros = intervalMicros;
    }

    synchronized HistogramDataPointSnapshot collectDataPoint() {
        int bucketIndex = 0;
        for (HistogramIterationValue value : intervalMicros.get().recordedValues()) {
            double seconds = value.getValueIteratedTo() / 1e6;
            while (seconds > UPPER_BOUND_SECONDS[bucketIndex]) {
                bucketIndex++;
            }
            bucketCounts[bucketIndex] += value.getCountAtValueIteratedTo();
            totalSeconds += seconds * value.getCountAtValueIteratedTo();
        }
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUND_SECONDS, bucketCounts))
                .sum(totalSeconds)
                .build();
    }
}
