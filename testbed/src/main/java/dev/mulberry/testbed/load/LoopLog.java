package dev.mulberry.testbed.load;

import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.agrona.collections.IntArrayList;

/**
 * The requests of one event loop, and what it has sent and received. The loop only appends. One other thread at a time
 * follows it, and does the lookups that would cost the loop several cache misses per response.
 */
final class LoopLog {
    // The published counts lie in the middle of an array, so that those of two loops share no cache line.
    private static final int SENT_COUNT = 32;
    private static final int RESPONSE_COUNT = 33;
    private static final int FILL_COUNT = 34;
    private static final int REJECTED_COUNT = 35;

    record Counts(int sentCount, int responseCount, int fillCount, int rejectedCount) {}

    private final AtomicIntegerArray published = new AtomicIntegerArray(2 * RESPONSE_COUNT);
    private final IntArrayList requestIndexes = new IntArrayList();
    private final IntArrayList sendLagsMicros = new IntArrayList();
    private final ResponseLog responses = new ResponseLog();
    private int replayedSendCount;
    private int replayedResponseCount;

    static boolean isTraderFill(Response response) {
        return response.kind == Response.Kind.REPORT && response.type == ReportType.FILL && !response.maker;
    }

    Counts getCounts() {
        return new Counts(
                published.get(SENT_COUNT),
                published.get(RESPONSE_COUNT),
                published.get(FILL_COUNT),
                published.get(REJECTED_COUNT));
    }

    void addRequest(int requestIndex) {
        requestIndexes.addInt(requestIndex);
        sendLagsMicros.addInt(0);
    }

    int getRequestCount() {
        return requestIndexes.size();
    }

    /** Returns the index in the schedule of this loop's request number {@code sequence}. */
    int getRequestIndex(int sequence) {
        return requestIndexes.getInt(sequence);
    }

    int getUnsentCount() {
        return requestIndexes.size() - published.get(SENT_COUNT);
    }

    ResponseLog getResponses() {
        return responses;
    }

    void recordSend(int sequence, long lagNanos) {
        sendLagsMicros.setInt(sequence, Math.clamp(lagNanos / 1_000, 0, Integer.MAX_VALUE));
        published.setRelease(SENT_COUNT, sequence + 1);
    }

    void recordResponse(Response response) {
        responses.appendResponse(response);
        published.setRelease(RESPONSE_COUNT, responses.getCount());
        if (isTraderFill(response)) {
            published.setRelease(FILL_COUNT, published.getPlain(FILL_COUNT) + 1);
        } else if (response.kind != Response.Kind.CONFIRMATION && response.type == ReportType.REJECTED) {
            published.setRelease(REJECTED_COUNT, published.getPlain(REJECTED_COUNT) + 1);
        }
    }

    /** Passes the entries since the last call to {@code progress}, each request before its responses. */
    void replayNewEntries(LoadProgress progress) {
        int responseCount = published.get(RESPONSE_COUNT);
        int sentCount = published.get(SENT_COUNT);
        for (int sequence = replayedSendCount; sequence < sentCount; sequence++) {
            progress.countSentRequest(getRequestIndex(sequence), sendLagsMicros.getInt(sequence) * 1_000L);
        }
        Response response = new Response();
        for (int row = replayedResponseCount; row < responseCount; row++) {
            responses.readResponse(row, response);
            progress.countResponse(response);
        }
        replayedSendCount = sentCount;
        replayedResponseCount = responseCount;
    }
}
