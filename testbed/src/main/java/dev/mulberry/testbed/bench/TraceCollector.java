package dev.mulberry.testbed.bench;

import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.TraceHandler;
import dev.mulberry.testbed.load.LoadGenerator;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.record.TraceEvent;
import dev.mulberry.testbed.venue.RunClock;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.stream.Stream;

/** Reads the flight recorders once the load has ended, so that reading them delays no request. */
final class TraceCollector {
    private final LoadGenerator generator;
    private final List<NodeConfiguration> nodes;
    private final Map<String, SortedSet<String>> gatewaysByConnection = new HashMap<>();

    /**
     * Call before the load. The nodes of another host have another monotonic clock, so only a local cluster's are read.
     */
    TraceCollector(BenchmarkTarget target, LoadGenerator generator) {
        this.generator = generator;
        nodes = target instanceof LocalTarget ? target.getConfiguration().nodes() : List.of();
        generator.addGateways(gatewaysByConnection);
    }

    Trace collectTrace(RunClock clock) throws IOException {
        generator.addGateways(gatewaysByConnection);
        StringWriter generatorLines = new StringWriter();
        generator.writeTrace(clock.openNanos(), generatorLines);
        List<TraceEvent> nodeEvents = nodes.parallelStream()
                .flatMap(node -> fetchEvents(node, clock))
                .filter(event -> event.getEndNanos() >= clock.openNanos())
                .toList();
        return new Trace(
                clock.openNanos(),
                nodes.stream().map(NodeConfiguration::getName).toList(),
                Stream.concat(TraceEvent.parseLines(generatorLines.toString()).stream(), nodeEvents.stream())
                        .toList(),
                gatewaysByConnection);
    }

    private static Stream<TraceEvent> fetchEvents(NodeConfiguration node, RunClock clock) {
        String query = "seconds=" + (clock.getElapsedMillis() / 1_000 + 5);
        try {
            return TraceEvent.parseLines(MonitoringClient.fetchText(node.addresses(), TraceHandler.PATH, query))
                    .stream();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot parse the trace of " + node.getName(), e);
        }
    }
}
