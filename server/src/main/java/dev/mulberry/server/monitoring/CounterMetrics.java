package dev.mulberry.server.monitoring;

import dev.mulberry.node.runtime.Counters;
import dev.mulberry.protocol.Reason;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;

/** Exports a node's counters with the help texts of {@code counters.properties}. */
final class CounterMetrics {

    private static final Set<Reason> NON_REFUSALS = Set.of(Reason.NONE, Reason.NULL_VAL, Reason.SBE_UNKNOWN);

    private final Properties helpByName = new Properties();

    CounterMetrics() {
        try (InputStream input = CounterMetrics.class.getResourceAsStream("counters.properties")) {
            helpByName.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Exports 0 for a counter that is not in use yet, because Prometheus sees no increase in a first sample. */
    List<MetricSnapshot> collectMetrics(Map<String, Long> valuesByName) {
        Stream<String> fixedNames = helpByName.stringPropertyNames().stream().filter(name -> !name.endsWith("_"));
        Stream<MetricSnapshot> counters = Stream.concat(fixedNames, valuesByName.keySet().stream())
                .distinct()
                .map(name -> CounterSnapshot.builder()
                        .name(NodeMetrics.PREFIX + name)
                        .help(findHelp(name).orElse(name))
                        .dataPoint(createDataPoint(Labels.EMPTY, valuesByName.getOrDefault(name, 0L)))
                        .build());
        return Stream.concat(counters, Stream.of(sumRefusals(valuesByName))).toList();
    }

    Optional<String> findHelp(String name) {
        return helpByName.stringPropertyNames().stream()
                .filter(key -> key.endsWith("_") ? name.startsWith(key) : name.equals(key))
                .findAny()
                .map(helpByName::getProperty);
    }

    private static MetricSnapshot sumRefusals(Map<String, Long> valuesByName) {
        CounterSnapshot.Builder refusals = CounterSnapshot.builder()
                .name(NodeMetrics.PREFIX + "refusals")
                .help("Requests that were rejected, and orders that ended with an unfilled remainder");
        for (Reason reason : Reason.values()) {
            if (!NON_REFUSALS.contains(reason)) {
                String label = reason.name().toLowerCase(Locale.ROOT);
                refusals.dataPoint(
                        createDataPoint(Labels.of("reason", label), Counters.sumRefusals(valuesByName, reason)));
            }
        }
        return refusals.build();
    }

    private static CounterDataPointSnapshot createDataPoint(Labels labels, long value) {
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) value)
                .build();
    }
}
