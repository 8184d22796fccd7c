package dev.mulberry.testbed.attribution;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.record.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Attributes the fills that missed the target, and the slowest 1%. */
public final class SlowFillReport {
    public static final long TARGET_NANOS = 5_000_000;

    /**
     * The work grows with the sum of the latencies. Beyond this sum, which takes an overloaded run, the fills are
     * sampled.
     */
    private static final double MAX_ATTRIBUTED_NANOS = 5_000e9;

    private static final int MAX_ROW_COUNT = 100_000;
    private static final int FILLS_PER_BATCH = 1 << 16;
    private static final int LISTED_DELAY_COUNT = 20;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final Trace trace;
    private final TraceIndex index;
    private final int sampleInterval;
    private final AttributionTotals overTarget = new AttributionTotals();
    private final AttributionTotals slowestPercent = new AttributionTotals();
    private final Map<Long, AttributionTotals> overTargetBySecond = new TreeMap<>();
    private final Map<Delay, Integer> fillCountsByDelay = new HashMap<>();
    private final Queue<FillAttribution> slowestFills = new PriorityQueue<>(
            Comparator.comparingLong(attribution -> attribution.getFill().getLatencyNanos()));

    public SlowFillReport(Trace trace, List<SlowFill> fills) {
        this.trace = trace;
        index = new TraceIndex(trace);
        double totalNanos =
                fills.parallelStream().mapToDouble(SlowFill::getLatencyNanos).sum();
        sampleInterval = 1 + (int) (totalNanos / MAX_ATTRIBUTED_NANOS);
        // The results are added in order, so that ties are broken in the same way by every check of a record.
        for (int start = 0; start < fills.size(); start += FILLS_PER_BATCH) {
            IntStream.range(start, Math.min(fills.size(), start + FILLS_PER_BATCH))
                    .parallel()
                    .filter(fillIndex -> fillIndex % sampleInterval == 0)
                    .mapToObj(fillIndex -> new FillAttribution(fills.get(fillIndex), index))
                    .toList()
                    .forEach(this::addFill);
        }
    }

    public void writeFigures(ObjectNode node) {
        node.put("sample_interval", sampleInterval);
        overTarget.writeFigures(node.putObject("over_5_ms"));
        slowestPercent.writeFigures(node.putObject("slowest_percent"));
        ArrayNode seconds = node.putArray("over_5_ms_by_second");
        overTargetBySecond.forEach(
                (second, totals) -> totals.writeFigures(seconds.addObject().put("second", second)));
        writeDelays(Comparator.comparingLong(this::countFills), node.putArray("costliest_delays"));
        writeDelays(Comparator.comparingLong(delay -> delay.getEvent().durationUs()), node.putArray("longest_delays"));
        node.put(
                "trace_complete_from_ms",
                trace.events().stream()
                        .filter(TraceEvent::afterGap)
                        .mapToDouble(event -> toRunMillis(event.getEndNanos()))
                        .reduce(0, Math::max));
    }

    /** Writes the slowest fills over the target, in the order of their intended times. */
    public void writeCsv(Path file) throws IOException {
        try (CsvWriter writer =
                CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
            List<String> columns = new ArrayList<>(
                    List.of("sent_us", "site", "shard", "index", "latency_us", "cause", "thread", "loop_stage"));
            Arrays.stream(PathStage.values()).forEach(stage -> columns.add(stage.getKey() + "_us"));
            writer.writeRecord(columns);
            slowestFills.stream()
                    .sorted(Comparator.comparingLong(
                            attribution -> attribution.getFill().intendedNanos()))
                    .forEach(attribution -> writer.writeRecord(formatRow(attribution)));
        }
    }

    private void addFill(FillAttribution attribution) {
        SlowFill fill = attribution.getFill();
        if (fill.inSlowestPercent()) {
            slowestPercent.addFill(attribution, sampleInterval);
        }
        if (fill.getLatencyNanos() > TARGET_NANOS) {
            overTarget.addFill(attribution, sampleInterval);
            overTargetBySecond
                    .computeIfAbsent(
                            (fill.intendedNanos() - trace.openNanos()) / NANOS_PER_SECOND, _ -> new AttributionTotals())
                    .addFill(attribution, sampleInterval);
            if (attribution.getMainDelay() != null) {
                fillCountsByDelay.merge(attribution.getMainDelay(), sampleInterval, Integer::sum);
            }
            slowestFills.add(attribution);
            if (slowestFills.size() > MAX_ROW_COUNT) {
                slowestFills.remove();
            }
        }
    }

    private void writeDelays(Comparator<Delay> order, ArrayNode list) {
        index.getDelays().stream()
                .filter(delay -> countFills(delay) > 0)
                .sorted(order.reversed())
                .limit(LISTED_DELAY_COUNT)
                .forEach(delay -> {
                    TraceEvent event = delay.getEvent();
                    list.addObject()
                            .put("thread", event.thread())
                            .put("start_ms", toRunMillis(event.startNs()))
                            .put("duration_ms", event.durationUs() / 1e3)
                            .put("state", delay.getState())
                            .put("stage", event.stage())
                            .put("fill_count", countFills(delay));
                });
    }

    private long countFills(Delay delay) {
        return fillCountsByDelay.getOrDefault(delay, 0);
    }

    private double toRunMillis(long timeNanos) {
        return (timeNanos - trace.openNanos()) / 1e6;
    }

    private List<String> formatRow(FillAttribution attribution) {
        SlowFill fill = attribution.getFill();
        Delay delay = attribution.getMainDelay();
        String loopStage = delay == null ? null : delay.getEvent().stage();
        List<String> row = new ArrayList<>(List.of(
                Long.toString((fill.intendedNanos() - trace.openNanos()) / 1_000),
                Protocol.formatSite(fill.site()),
                Integer.toString(fill.shard()),
                Long.toString(fill.eventIndex()),
                Long.toString(fill.getLatencyNanos() / 1_000),
                attribution.getCause(),
                delay == null ? "" : delay.getEvent().thread(),
                loopStage == null ? "" : loopStage));
        for (PathStage stage : PathStage.values()) {
            Long nanos = attribution.getNanosByStage().get(stage);
            row.add(nanos == null ? "" : Long.toString(nanos / 1_000));
        }
        return row;
    }
}
