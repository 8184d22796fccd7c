package dev.mulberry.testbed.load;

import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** Describes each second of the load. It reads only a sample of the responses, so that it keeps up at any rate. */
public final class ProgressDisplay {
    private static final int MAX_SAMPLES_PER_LOG = 2_000;

    private final RequestTable requests;
    private final RequestIndex requestIndex;
    private final GeneratedIdTable generatedIds;
    private final List<LoopLog> logs;
    private List<LoopLog.Counts> previousCounts;

    ProgressDisplay(
            RequestTable requests, RequestIndex requestIndex, GeneratedIdTable generatedIds, List<LoopLog> logs) {
        this.generatedIds = generatedIds;
        this.requests = requests;
        this.requestIndex = requestIndex;
        this.logs = logs;
        previousCounts = logs.stream().map(LoopLog::getCounts).toList();
    }

    /** Describes the traffic since the previous call, or since the open. */
    public String describeInterval() {
        List<LoopLog.Counts> counts = logs.stream().map(LoopLog::getCounts).toList();
        Histogram latencyMicros = new Histogram(2);
        for (int index = 0; index < logs.size(); index++) {
            sampleFills(
                    logs.get(index).getResponses(),
                    previousCounts.get(index).responseCount(),
                    counts.get(index).responseCount(),
                    latencyMicros);
        }
        String description = String.format(
                Locale.ROOT,
                "%,9d requests %,9d fills %,7d rejected   fill p50 %6.2f ms  p99 %7.2f ms",
                sumIncrease(counts, LoopLog.Counts::sentCount),
                sumIncrease(counts, LoopLog.Counts::fillCount),
                sumIncrease(counts, LoopLog.Counts::rejectedCount),
                latencyMicros.getValueAtPercentile(50) / 1e3,
                latencyMicros.getValueAtPercentile(99) / 1e3);
        previousCounts = counts;
        return description;
    }

    private long sumIncrease(List<LoopLog.Counts> counts, ToLongFunction<LoopLog.Counts> counter) {
        return counts.stream().mapToLong(counter).sum()
                - previousCounts.stream().mapToLong(counter).sum();
    }

    private void sampleFills(ResponseLog responses, int startRow, int endRow, Histogram latencyMicros) {
        Response response = new Response();
        for (int row = startRow; row < endRow; row += Math.ceilDiv(endRow - startRow, MAX_SAMPLES_PER_LOG)) {
            responses.readResponse(row, response);
            if (LoopLog.isTraderFill(response) && !response.queued) {
                generatedIds.translateIds(response);
                int index = requestIndex.findRequest(response.account, response.requestId);
                if (index != RequestIndex.NOT_FOUND && requests.getTimeNanos(index) >= 0) {
                    latencyMicros.recordValue((response.receivedNanos - requests.getTimeNanos(index)) / 1_000);
                }
            }
        }
    }
}
