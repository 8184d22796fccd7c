package dev.mulberry.testbed.load;

import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.agrona.collections.IntArrayList;

/**
 * The requests of one event loop, and what it has sent and received. The loop only appends. One other thread at a time
 * follows it, and does the lookups that would cost the loop several cache misses per response.
 */
final class LoopLog {
    static final int NO_TARGET = -1;

    // The published counts lie in the middle of an array, so that those of two loops share no cache line.
    private static final int SENT_COUNT = 32;
    private static final int RESPONSE_COUNT = 33;
    private static final int FILL_COUNT = 34;
    private static final int REJECTED_COUNT = 35;

    record Counts(int sentCount, int responseCount, int fillCount, int rejectedCount) {}

    private final AtomicIntegerArray published = new AtomicIntegerArray(2 * RESPONSE_COUNT);
    private final IntArrayList requestIndexes = new IntArrayList();
    private final IntArrayList targetSequences = new IntArrayList();

    /** The id of each sent request on the wire. Generated ids ascend. */
    private long[] wireIds = new long[0];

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

    /**
     * Returns the request's sequence number. {@code targetSequence} is that of the request which it amends or cancels.
     */
    int addRequest(int requestIndex, int targetSequence) {
        requestIndexes.addInt(requestIndex);
        targetSequences.addInt(targetSequence);
        if (wireIds.length < requestIndexes.size()) {
            wireIds = new long[2 * requestIndexes.size()];
        }
        sendLagsMicros.addInt(0);
        return requestIndexes.size() - 1;
    }

    /** Returns the wire id of the target of request number {@code sequence}, or 0. */
    long getTargetWireId(int sequence) {
        int targetSequence = targetSequences.getInt(sequence);
        return targetSequence == NO_TARGET ? 0 : wireIds[targetSequence];
    }

    /**
     * Returns the index in the schedule of the request that was sent with the generated {@code wireId}. Thread-safe.
     */
    int findRequestIndex(long wireId) {
        int sequence = Arrays.binarySearch(wireIds, 0, published.get(SENT_COUNT), wireId);
        return sequence < 0 ? RequestIndex.NOT_FOUND : getRequestIndex(sequence);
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

    void recordSend(int sequence, long wireId, long lagNanos) {
        wireIds[sequence] = wireId;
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

    /**
     * Passes the entries since the last call to {@code progress}, each request before its responses, and leaves them
     * with the ids of the schedule.
     */
    void replayNewEntries(LoadProgress progress, GeneratedIdTable generatedIds) {
        int responseCount = published.get(RESPONSE_COUNT);
        int sentCount = published.get(SENT_COUNT);
        for (int sequence = replayedSendCount; sequence < sentCount; sequence++) {
            progress.countSentRequest(getRequestIndex(sequence), sendLagsMicros.getInt(sequence) * 1_000L);
        }
        Response response = new Response();
        for (int row = replayedResponseCount; row < responseCount; row++) {
            responses.readResponse(row, response);
            if (generatedIds.translateIds(response)) {
                responses.replaceResponse(row, response);
            }
            progress.countResponse(response);
        }
        replayedSendCount = sentCount;
        replayedResponseCount = responseCount;
    }
}
