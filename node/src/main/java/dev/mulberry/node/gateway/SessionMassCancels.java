package dev.mulberry.node.gateway;

import dev.mulberry.node.gateway.PendingCommand.MassCancelProgress;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestIdOrder;
import java.util.LinkedHashMap;

/**
 * Finds the requests that a connection's mass cancels overtake. A shard's mass cancel covers only what has reached it,
 * so each earlier request that was held, refused or sent late has to be withdrawn by name.
 */
final class SessionMassCancels {
    static final long NOT_COVERED = 0;

    private static final int MAX_SCOPE_COUNT = 1024;
    private static final int MAX_REFUSAL_COUNT = 256;

    /** Receives the name of a request. */
    @FunctionalInterface
    interface RequestConsumer {
        void accept(long requestId, int instrumentId);
    }

    private final LinkedHashMap<Integer, Long> massCancelIdsByInstrument = new LinkedHashMap<>();

    /** The latest copy of each mass cancel that has had no final answer on this connection. */
    private final LinkedHashMap<Long, MassCancelProgress> unansweredById = new LinkedHashMap<>();

    /** The copies of which only withdrawals have arrived. */
    private final LinkedHashMap<Long, MassCancelProgress> preparedById = new LinkedHashMap<>();

    private long highestMassCancelId;

    /** A ring of the latest refused requests, allocated at the first refusal. A request id of 0 marks a free slot. */
    private long[] refusedRequestIds = new long[0];

    private int[] refusedInstrumentIds = new int[0];
    private int nextRefusalIndex;

    /**
     * Returns the progress of the next copy of {@code massCancelId}, whose withdrawals precede it. That copy counts as
     * one command.
     */
    MassCancelProgress prepareCopy(long massCancelId) {
        MassCancelProgress progress = preparedById.get(massCancelId);
        if (progress == null) {
            progress = new MassCancelProgress();
            progress.awaitsRequest = true;
            progress.remainingShardCount = 1;
            preparedById.put(massCancelId, progress);
            if (preparedById.size() > MAX_SCOPE_COUNT) {
                preparedById.pollFirstEntry();
            }
        }
        return progress;
    }

    /** Returns the progress of a new copy of {@code massCancelId}, which goes to {@code shardCount} shards. */
    MassCancelProgress startCopy(long massCancelId, int shardCount, boolean mayBeResend) {
        MassCancelProgress progress = prepareCopy(massCancelId);
        preparedById.remove(massCancelId);
        progress.awaitsRequest = false;
        progress.remainingShardCount += shardCount - 1;
        progress.effectiveShardCount = shardCount;
        progress.mayBeResend = unansweredById.put(massCancelId, progress) != null || mayBeResend;
        if (unansweredById.size() > MAX_SCOPE_COUNT) {
            unansweredById.pollFirstEntry();
        }
        return progress;
    }

    /**
     * Returns the progress for a withdrawal on behalf of {@code massCancelId}. A copy that is still unanswered then
     * waits for it.
     */
    MassCancelProgress addWithdrawal(long massCancelId) {
        MassCancelProgress progress = preparedById.getOrDefault(massCancelId, unansweredById.get(massCancelId));
        if (progress == null) {
            return MassCancelProgress.createUnanswered();
        }
        progress.remainingShardCount++;
        return progress;
    }

    void recordFinalAnswer(long massCancelId) {
        unansweredById.remove(massCancelId);
    }

    void recordRefusal(long requestId, int instrumentId) {
        if (refusedRequestIds.length == 0) {
            refusedRequestIds = new long[MAX_REFUSAL_COUNT];
            refusedInstrumentIds = new int[MAX_REFUSAL_COUNT];
        }
        refusedRequestIds[nextRefusalIndex] = requestId;
        refusedInstrumentIds[nextRefusalIndex] = instrumentId;
        nextRefusalIndex = (nextRefusalIndex + 1) % MAX_REFUSAL_COUNT;
    }

    /**
     * Records a mass cancel, and passes to {@code consumer} the refused requests that it covers, which the client may
     * retry.
     */
    void recordMassCancel(long massCancelId, int instrumentId, RequestConsumer consumer) {
        highestMassCancelId = Math.max(highestMassCancelId, massCancelId);
        if (!RequestIdOrder.isEarlier(
                massCancelId, massCancelIdsByInstrument.getOrDefault(instrumentId, NOT_COVERED))) {
            massCancelIdsByInstrument.putLast(instrumentId, massCancelId);
        }
        if (massCancelIdsByInstrument.size() > MAX_SCOPE_COUNT) {
            massCancelIdsByInstrument.pollFirstEntry();
        }
        for (int index = 0; index < refusedRequestIds.length; index++) {
            long requestId = refusedRequestIds[index];
            if (requestId > 0
                    && requestId < massCancelId
                    && (instrumentId == Protocol.ALL_INSTRUMENTS || instrumentId == refusedInstrumentIds[index])) {
                refusedRequestIds[index] = 0;
                consumer.accept(requestId, refusedInstrumentIds[index]);
            }
        }
    }

    /** Returns the id of a mass cancel that the session created after the request, or {@link #NOT_COVERED}. */
    long findCoveringId(long requestId, int instrumentId) {
        if (requestId >= highestMassCancelId) {
            return NOT_COVERED;
        }
        return Math.max(findLaterId(requestId, instrumentId), findLaterId(requestId, Protocol.ALL_INSTRUMENTS));
    }

    private long findLaterId(long requestId, int instrumentId) {
        long massCancelId = massCancelIdsByInstrument.getOrDefault(instrumentId, NOT_COVERED);
        return RequestIdOrder.isEarlier(requestId, massCancelId) ? massCancelId : NOT_COVERED;
    }
}
