package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the venue whether a refused request has run before. Only the venue knows that of an id that another process may have sent.
 *
 * <p>One query per shard runs at a time. Its answer also clears the ids above the account's highest among the refusals that
 * preceded it. Another process may have sent the id of a later one since, which only its report shows, and reports can lag.
 * Only refusals for load rely on reports, because an overloaded site cannot answer a query for each.
 */
final class RefusalVerifier {
    private static final int MAX_REFUSAL_COUNT = 65_536;

    /** Receives the result for one refusal. */
    @FunctionalInterface
    interface Callback {
        void onVerified(boolean mayHaveRun);
    }

    private record Refusal(Request request, int instrumentId, Callback callback) {}

    private static final class ShardRefusals {
        /** A query is running for the head. */
        final ArrayDeque<Refusal> queue = new ArrayDeque<>();

        @Nullable
        RequestIdQuery query;

        /** The highest id in an answer or a report. */
        long highestId;

        boolean hasAnswer;

        boolean isAboveHighestId(Request request) {
            return hasAnswer && request.requestId() > highestId;
        }
    }

    private final Int2ObjectHashMap<ShardRefusals> refusalsByShard = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<Request> requestsById = new Long2ObjectHashMap<>();
    private final Consumer<Query<?>> querySender;
    private final boolean canPauseReports;
    private boolean connected;

    RefusalVerifier(Consumer<Query<?>> querySender, boolean canPauseReports) {
        this.canPauseReports = canPauseReports;
        this.querySender = querySender;
    }

    /** Calls {@code callback} once, now or later. The request may have run if the venue cannot be asked. */
    void verifyRefusal(Request request, Reason reason, Callback callback) {
        if (request instanceof MassCancel) {
            // The request table does not hold mass cancels.
            callback.onVerified(Protocol.isTransient(reason));
            return;
        }
        Instrument instrument = Objects.requireNonNull(request.instrument());
        ShardRefusals shard = refusalsByShard.computeIfAbsent(instrument.shard(), unused -> new ShardRefusals());
        boolean isLoadRefusal = reason == Reason.OVERLOADED || reason == Reason.RATE_LIMIT;
        if (isLoadRefusal && !canPauseReports && shard.isAboveHighestId(request)) {
            callback.onVerified(/* mayHaveRun= */ false);
        } else if (!connected
                || requestsById.size() >= MAX_REFUSAL_COUNT
                || requestsById.containsKey(request.requestId())) {
            callback.onVerified(/* mayHaveRun= */ true);
        } else {
            requestsById.put(request.requestId(), request);
            shard.queue.add(new Refusal(request, instrument.id(), callback));
            if (shard.queue.size() == 1) {
                sendQuery(shard);
            }
        }
    }

    /** Returns the request with {@code requestId} whose refusal awaits an answer. */
    @Nullable
    Request findRequest(long requestId) {
        return requestsById.isEmpty() ? null : requestsById.get(requestId);
    }

    void recordReportedId(int shardId, long requestId) {
        ShardRefusals shard = refusalsByShard.isEmpty() ? null : refusalsByShard.get(shardId);
        if (shard != null) {
            shard.highestId = Math.max(shard.highestId, requestId);
        }
    }

    void onConnected() {
        connected = true;
    }

    /** The next connection may take long, or reach another site, whose answers say nothing of this one. */
    void onDisconnected() {
        connected = false;
        List<ShardRefusals> shards = List.copyOf(refusalsByShard.values());
        refusalsByShard.clear();
        shards.forEach(this::failRefusals);
    }

    private void sendQuery(ShardRefusals shard) {
        Refusal refusal = shard.queue.element();
        RequestIdQuery query =
                new RequestIdQuery(refusal.instrumentId(), refusal.request().requestId());
        shard.query = query;
        int coveredCount = shard.queue.size();
        var unused = query.getResult().whenComplete((status, failure) -> {
            if (shard.queue.isEmpty()) {
                return;
            }
            if (failure == null) {
                shard.hasAnswer = true;
                shard.highestId = Math.max(shard.highestId, status.highestRequestId());
                completeHead(shard, status.mayHaveRun(), coveredCount);
            } else if (failure instanceof MulberryException rejection
                    && (rejection.getReason() == Reason.UNKNOWN_INSTRUMENT
                            || rejection.getReason() == Reason.NOT_PERMITTED)) {
                completeHead(shard, /* mayHaveRun= */ false, /* coveredCount= */ 1);
            } else {
                failRefusals(shard);
            }
        });
        querySender.accept(query);
    }

    /** A refusal stays in the queue during its callback, so that one which the callback adds starts no second query. */
    private void completeHead(ShardRefusals shard, boolean mayHaveRun, int coveredCount) {
        completeRefusal(shard.queue.element(), mayHaveRun);
        shard.queue.poll();
        for (int index = 1; index < coveredCount; index++) {
            Refusal refusal = shard.queue.peek();
            if (refusal == null || !shard.isAboveHighestId(refusal.request())) {
                break;
            }
            completeRefusal(refusal, /* mayHaveRun= */ false);
            shard.queue.poll();
        }
        if (!shard.queue.isEmpty()) {
            sendQuery(shard);
        }
    }

    private void failRefusals(ShardRefusals shard) {
        List<Refusal> refusals = List.copyOf(shard.queue);
        shard.queue.clear();
        if (shard.query != null) {
            // It must not be sent again: a node of an earlier release would never answer it.
            shard.query.getResult().cancel(/* mayInterruptIfRunning= */ false);
        }
        refusals.forEach(refusal -> completeRefusal(refusal, /* mayHaveRun= */ true));
    }

    private void completeRefusal(Refusal refusal, boolean mayHaveRun) {
        if (requestsById.remove(refusal.request().requestId()) != null) {
            refusal.callback().onVerified(mayHaveRun);
        }
    }
}
