package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.testbed.check.Outcomes;
import org.HdrHistogram.Histogram;

/** Latencies with three significant digits, in which an event that never happened counts as infinite. */
final class LatencyDistribution {
    /** JSON has no infinity; the largest double fails any comparison with a limit in the same way. */
    static final double INFINITE_MILLIS = Double.MAX_VALUE;

    private final Histogram finiteMicros = new Histogram(3);
    private long infiniteCount;

    void recordLatency(long startNanos, long endNanos) {
        if (endNanos == Outcomes.NEVER) {
            infiniteCount++;
        } else {
            finiteMicros.recordValue(Math.max(0, endNanos - startNanos) / 1_000);
        }
    }

    void addDistribution(LatencyDistribution other) {
        finiteMicros.add(other.finiteMicros);
        infiniteCount += other.infiniteCount;
    }

    long getCount() {
        return finiteMicros.getTotalCount() + infiniteCount;
    }

    double getPercentileMillis(double percentile) {
        long rank = Math.max(1, (long) Math.ceil(Math.nextDown(percentile) / 100 * getCount()));
        long finiteCount = finiteMicros.getTotalCount();
        return rank > finiteCount
                ? INFINITE_MILLIS
                : finiteMicros.getValueAtPercentile(100.0 * (rank - 0.5) / finiteCount) / 1e3;
    }

    void writeSummary(ObjectNode node) {
        node.put("count", getCount())
                .put("unanswered_count", infiniteCount)
                .put("p50_ms", getPercentileMillis(50))
                .put("p99_ms", getPercentileMillis(99))
                .put("p999_ms", getPercentileMillis(99.9))
                .put("max_ms", getPercentileMillis(100));
    }
}
