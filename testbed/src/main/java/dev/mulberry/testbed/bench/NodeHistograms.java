package dev.mulberry.testbed.bench;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.record.Observations.DurationSummary;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The duration histograms of a cluster's metrics endpoints, as of one scrape or as the difference of two. */
final class NodeHistograms {
    private static final Pattern SAMPLE = Pattern.compile(
            "mulberry_(?<metric>loop_iteration|stage|log_commit|fill_latency)_seconds_(?:bucket|sum)\\{?"
                    + "(?:loop=\"(?<loop>\\w+/(?<role>\\w+)-\\d+)\",?)?(?:stage=\"(?<stage>\\w+)\",?)?(?:le=\"(?<bound>[^\"]+)\")?}? (?<value>\\S+)");

    /** The bound under which a histogram's sum is kept. */
    private static final double SUM = -1;

    /** {@code source} is a loop, or else a node. Buckets are cumulative. */
    private record Series(String name, String source, double boundSeconds) {}

    private final Map<Series, Double> values = new ConcurrentHashMap<>();

    /** Scrapes every node that answers. */
    static NodeHistograms scrapeNodes(ClusterConfiguration cluster) {
        NodeHistograms histograms = new NodeHistograms();
        cluster.nodes().parallelStream()
                .forEach(node -> histograms.addSamples(
                        node.getName(), MonitoringClient.fetchText(node.addresses(), "/metrics", null)));
        return histograms;
    }

    void addSamples(String nodeName, String metricsText) {
        SAMPLE.matcher(metricsText).results().forEach(sample -> {
            String name = switch (sample.group("metric")) {
                case "stage" -> sample.group("stage");
                case "loop_iteration" -> sample.group("role") + "_iteration";
                default -> sample.group("metric");
            };
            String bound = sample.group("bound");
            values.put(
                    new Series(
                            name,
                            Objects.requireNonNullElse(sample.group("loop"), nodeName),
                            bound == null ? SUM : Double.parseDouble(bound.replace("Inf", "Infinity"))),
                    Double.parseDouble(sample.group("value")));
        });
    }

    /** Leaves what was recorded since {@code earlier}. A source whose counts fell has restarted, and keeps them. */
    NodeHistograms subtract(NodeHistograms earlier) {
        Set<String> restartedSources = values.entrySet().stream()
                .filter(entry -> entry.getValue() < earlier.values.getOrDefault(entry.getKey(), 0.0))
                .map(entry -> entry.getKey().source())
                .collect(Collectors.toSet());
        values.replaceAll((series, value) ->
                restartedSources.contains(series.source()) ? value : value - earlier.values.getOrDefault(series, 0.0));
        return this;
    }

    Map<String, Double> computeBusyShares(double durationSeconds) {
        Map<String, Double> shares = new TreeMap<>();
        values.forEach((series, seconds) -> {
            if (series.name().endsWith("_iteration") && series.boundSeconds() == SUM) {
                shares.put(series.source(), seconds / durationSeconds);
            }
        });
        return shares;
    }

    Map<String, DurationSummary> summarizeDurations() {
        Map<String, NavigableMap<Double, Double>> bucketsByName = new HashMap<>();
        values.forEach((series, value) -> bucketsByName
                .computeIfAbsent(series.name(), _ -> new TreeMap<>())
                .merge(series.boundSeconds(), value, Double::sum));
        Map<String, DurationSummary> summaries = new TreeMap<>();
        bucketsByName.forEach((name, buckets) -> {
            double sumSeconds = buckets.pollFirstEntry().getValue();
            double count = buckets.lastEntry().getValue();
            if (count > 0) {
                summaries.put(
                        name,
                        new DurationSummary(
                                (long) count,
                                1e3 * sumSeconds / count,
                                findBoundMillis(buckets, 0.5 * count),
                                findBoundMillis(buckets, 0.99 * count),
                                findBoundMillis(buckets, 0.999 * count)));
            }
        });
        return summaries;
    }

    /** Returns the highest finite bound if the rank is beyond it. */
    private static double findBoundMillis(NavigableMap<Double, Double> buckets, double rank) {
        NavigableMap<Double, Double> finite = buckets.headMap(Double.POSITIVE_INFINITY, false);
        return 1e3
                * finite.entrySet().stream()
                        .filter(bucket -> bucket.getValue() >= rank)
                        .findFirst()
                        .orElse(finite.lastEntry())
                        .getKey();
    }
}
