package dev.mulberry.testbed.attribution;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The sums over a group of slow fills. */
final class AttributionTotals {
    private final Map<PathStage, Long> nanosByStage = new EnumMap<>(PathStage.class);
    private final Map<String, Long> nanosByCause = new TreeMap<>();
    private final Map<String, Long> fillCountsByCause = new HashMap<>();
    private long fillCount;
    private long totalNanos;

    /** {@code weight} is the number of fills that this one stands for. */
    void addFill(FillAttribution attribution, long weight) {
        fillCount += weight;
        totalNanos += weight * attribution.getFill().getLatencyNanos();
        fillCountsByCause.merge(attribution.getCause(), weight, Long::sum);
        attribution.getNanosByStage().forEach((stage, nanos) -> nanosByStage.merge(stage, weight * nanos, Long::sum));
        attribution.getNanosByCause().forEach((cause, nanos) -> nanosByCause.merge(cause, weight * nanos, Long::sum));
    }

    void writeFigures(ObjectNode node) {
        node.put("count", fillCount).put("mean_ms", fillCount == 0 ? null : getMeanMillis(totalNanos));
        ObjectNode stages = node.putObject("mean_ms_by_stage");
        nanosByStage.forEach((stage, nanos) -> stages.put(stage.getKey(), getMeanMillis(nanos)));
        ObjectNode causes = node.putObject("causes");
        nanosByCause.keySet().stream()
                .sorted((first, second) -> Long.compare(countFills(second), countFills(first)))
                .forEach(cause -> causes.putObject(cause)
                        .put("fill_share", (double) countFills(cause) / fillCount)
                        .put("mean_ms", getMeanMillis(nanosByCause.getOrDefault(cause, 0L))));
    }

    private long countFills(String cause) {
        return fillCountsByCause.getOrDefault(cause, 0L);
    }

    private Double getMeanMillis(long nanos) {
        return nanos / 1e6 / fillCount;
    }
}
