package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.server.trace.EventKind;
import dev.mulberry.testbed.attribution.SlowFill;
import dev.mulberry.testbed.attribution.SlowFillReport;
import dev.mulberry.testbed.check.Outcomes;
import dev.mulberry.testbed.record.GeneratorRecord;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.record.TraceEvent;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Explains the tail of the fill latency of the first generator, from its trace. */
final class TailReport {
    private static final long SLOW_ITERATION_MICROS = 1_000;
    private static final long SLOW_LOG_WRITE_MICROS = 1_500;
    private static final long LATE_SEND_NANOS = 1_000_000;
    private static final int RESPONSES_PER_TASK = 1 << 16;

    private final RunRecord record;
    private final RequestTable requests;
    private final RequestIndex requestIndex;
    private final Outcomes outcomes;
    private final Trace trace;
    private final double[] p99NanosBySite;
    private final SlowFillReport slowFills;

    private record ResponseRange(int loopIndex, int startRow) {}

    TailReport(RunRecord record, Outcomes outcomes, LatencyReport latencies) {
        this.record = record;
        this.outcomes = outcomes;
        requests = record.schedule().requests();
        requestIndex = new RequestIndex(record.schedule());
        GeneratorRecord generator = record.generators().getFirst();
        trace = Objects.requireNonNullElse(generator.observations().trace(), Trace.EMPTY);
        p99NanosBySite = IntStream.range(0, record.description().siteCount())
                .mapToDouble(site -> 1e6 * latencies.getMillis(site, Measure.FILL, 99))
                .toArray();
        List<ResponseLog> logs = generator.responseLogs();
        List<ResponseRange> ranges = IntStream.range(0, logs.size())
                .boxed()
                .flatMap(loop -> IntStream.iterate(
                                0, row -> row < logs.get(loop).getCount(), row -> row + RESPONSES_PER_TASK)
                        .mapToObj(row -> new ResponseRange(loop, row)))
                .toList();
        slowFills = new SlowFillReport(
                trace,
                ranges.parallelStream()
                        .flatMap(range -> findSlowFills(logs.get(range.loopIndex()), range))
                        .toList());
    }

    SlowFillReport getSlowFills() {
        return slowFills;
    }

    void writeFigures(ObjectNode report, Map<String, Double> busySharesByLoop) {
        ObjectNode shares = report.putObject("tail_shares");
        for (String role : List.of("shard", "gateway")) {
            writeShares(
                    busySharesByLoop.keySet().stream().filter(loop -> loop.contains("/" + role)),
                    EventKind.STALL,
                    SLOW_ITERATION_MICROS,
                    shares.putObject(role));
        }
        writeShares(
                trace.nodeNames().stream().map(node -> node + "/log"),
                EventKind.LOG_WRITE,
                SLOW_LOG_WRITE_MICROS,
                shares.putObject("log"));
        shares.putObject("generator").put("mean", computeLateSendShare());
        slowFills.writeFigures(report.putObject("slow_fills"));
    }

    private Stream<SlowFill> findSlowFills(ResponseLog log, ResponseRange range) {
        Stream.Builder<SlowFill> fills = Stream.builder();
        Response response = new Response();
        Response previous = new Response();
        for (int row = range.startRow(); row < Math.min(log.getCount(), range.startRow() + RESPONSES_PER_TASK); row++) {
            log.readResponse(row, response);
            if (response.kind != Response.Kind.REPORT || response.type != ReportType.FILL || response.maker) {
                continue;
            }
            int index = requestIndex.findRequest(response.account, response.requestId);
            if (index == RequestIndex.NOT_FOUND || !isFirstLocalFill(index, response)) {
                continue;
            }
            long intendedNanos = requests.getTimeNanos(index);
            long latencyNanos = response.receivedNanos - intendedNanos;
            boolean inSlowestPercent = latencyNanos >= p99NanosBySite[response.site];
            if ((inSlowestPercent || latencyNanos > SlowFillReport.TARGET_NANOS)
                    && !repeatsPreviousFill(log, row, response, previous)) {
                fills.add(new SlowFill(
                        range.loopIndex(),
                        response.account,
                        response.site,
                        response.shard,
                        LogPosition.getIndex(response.position),
                        trace.openNanos() + intendedNanos,
                        trace.openNanos() + intendedNanos + requests.getSendLagNanos(index),
                        trace.openNanos() + response.receivedNanos,
                        inSlowestPercent));
            }
        }
        return fills.build();
    }

    /** Two fills of one order can have the same time, if the clock is coarse or is read once for a batch. */
    private static boolean repeatsPreviousFill(ResponseLog log, int row, Response fill, Response previous) {
        for (int previousRow = row - 1; previousRow >= 0; previousRow--) {
            log.readResponse(previousRow, previous);
            if (previous.receivedNanos != fill.receivedNanos) {
                return false;
            } else if (previous.type == ReportType.FILL
                    && previous.account == fill.account
                    && previous.requestId == fill.requestId) {
                return true;
            }
        }
        return false;
    }

    private boolean isFirstLocalFill(int index, Response response) {
        return outcomes.getFirstFillNanos(index) == response.receivedNanos
                && requests.getTimeNanos(index) >= 0
                && !outcomes.isQueued(index)
                && !outcomes.isRestedUnfilled(index);
    }

    /** Writes the mean and the highest fraction of the load that one of {@code threads} spent in long events. */
    private void writeShares(Stream<String> threads, EventKind kind, long minMicros, ObjectNode node) {
        long endNanos = trace.openNanos() + record.schedule().durationNanos();
        Map<String, Long> nanosByThread = trace.events().stream()
                .filter(event -> event.kind() == kind && event.durationUs() > minMicros && event.startNs() < endNanos)
                .collect(Collectors.groupingBy(
                        TraceEvent::thread,
                        Collectors.summingLong(event -> Math.min(endNanos, event.getEndNanos())
                                - Math.max(trace.openNanos(), event.startNs()))));
        DoubleSummaryStatistics shares = threads.mapToDouble(thread -> (double) nanosByThread.getOrDefault(thread, 0L)
                        / record.schedule().durationNanos())
                .summaryStatistics();
        boolean isMeasured = shares.getCount() > 0 && !trace.nodeNames().isEmpty();
        node.put("mean", isMeasured ? shares.getAverage() : null).put("max", isMeasured ? shares.getMax() : null);
    }

    private @Nullable Double computeLateSendShare() {
        DoubleSummaryStatistics lateSends = IntStream.range(requests.findFirstIndex(0), requests.getCount())
                .parallel()
                .filter(requests::isSent)
                .mapToDouble(index -> requests.getSendLagNanos(index) > LATE_SEND_NANOS ? 1 : 0)
                .summaryStatistics();
        return lateSends.getCount() == 0 ? null : lateSends.getAverage();
    }
}
