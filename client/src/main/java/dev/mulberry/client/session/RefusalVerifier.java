package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the venue whether a refused request has run before. Only the venue knows that of an id that another process may
 * have sent.
 *
 * <p>One query runs at a time, and shards take turns. Its answer also clears the ids above the account's highest among
 * the refusals that preceded it. Another process may have sent the id of a later one since, which only its report
 * shows, and reports can lag.
 */
final class RefusalVerifier {
    private static final int MAX_REFUSAL_COUNT = 65_536;

    /** The longest time for which a refusal is held. It equals a gateway's wait for a leader. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Receives the result for one refusal. */
    @FunctionalInterface
    interface Callback {
        void onVerified(boolean mayHaveRun);
    }

    private record Refusal(Request request, int instrumentId, Callback callback, long expiryNanos) {}

    private static final class ShardRefusals {
        final ArrayDeque<Refusal> queue = new ArrayDeque<>();

        /** The highest id in an answer. */
        long highestId;

        boolean isAboveHighestId(Request request) {
            return request.requestId() > highestId;
        }
    }

    private final Int2ObjectHashMap<ShardRefusals> refusalsByShard = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<Request> requestsById = new Long2ObjectHashMap<>();
    private final Consumer<Query<?>> querySender;
    private final LongSupplier nanoClock;
    private final Runnable onRefusalAdded;

    /** The shards that have refusals. {@link #runningQuery} concerns the first refusal of the head. */
    private final ArrayDeque<ShardRefusals> waitingShards = new ArrayDeque<>();

    private @Nullable RequestIdQuery runningQuery;
    private boolean connected;
    private long nextScanNanos = Long.MAX_VALUE;

    RefusalVerifier(Consumer<Query<?>> querySender, LongSupplier nanoClock, Runnable onRefusalAdded) {
        this.onRefusalAdded = onRefusalAdded;
        this.nanoClock = nanoClock;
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
        if (!connected || requestsById.size() >= MAX_REFUSAL_COUNT || requestsById.containsKey(request.requestId())) {
            callback.onVerified(/* mayHaveRun= */ true);
        } else {
            long expiryNanos = nanoClock.getAsLong() + TIMEOUT_NANOS;
            nextScanNanos = Math.min(nextScanNanos, expiryNanos);
            onRefusalAdded.run();
            requestsById.put(request.requestId(), request);
            shard.queue.add(new Refusal(request, instrument.id(), callback, expiryNanos));
            if (shard.queue.size() == 1) {
                waitingShards.add(shard);
            }
            sendNextQuery();
        }
    }

    /** Returns the request with {@code requestId} whose refusal awaits an answer. */
    @Nullable
    Request findRequest(long requestId) {
        return requestsById.isEmpty() ? null : requestsById.get(requestId);
    }

    void onConnected() {
        connected = true;
    }

    /** The next connection may take long, or reach another site, whose answers say nothing of this one. */
    void onDisconnected() {
        connected = false;
        refusalsByShard.clear();
        failRefusals();
    }

    /** Ends all waiting refusals if the oldest has timed out, and returns the next deadline. */
    long poll(long nowNanos) {
        if (nowNanos >= nextScanNanos) {
            if (findEarliestExpiryNanos() <= nowNanos) {
                failRefusals();
            }
            nextScanNanos = findEarliestExpiryNanos();
        }
        return nextScanNanos;
    }

    private long findEarliestExpiryNanos() {
        return waitingShards.stream()
                .mapToLong(shard -> shard.queue.element().expiryNanos())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void sendNextQuery() {
        ShardRefusals shard = waitingShards.peek();
        if (runningQuery != null || shard == null) {
            return;
        }
        Refusal refusal = shard.queue.element();
        RequestIdQuery query =
                new RequestIdQuery(refusal.instrumentId(), refusal.request().requestId());
        runningQuery = query;
        int coveredCount = shard.queue.size();
        var unused = query.getResult().whenComplete((status, failure) -> {
            if (!query.equals(runningQuery)) {
                return;
            }
            runningQuery = null;
            if (failure == null) {
                shard.highestId = Math.max(shard.highestId, status.highestRequestId());
                completeHead(status.mayHaveRun(), coveredCount);
            } else if (failure instanceof MulberryException rejection
                    && rejection.getReason() == Reason.NOT_PERMITTED) {
                // An operator has no requests. UNKNOWN_INSTRUMENT proves nothing, because another node may know the
                // instrument.
                completeHead(/* mayHaveRun= */ false, /* coveredCount= */ 1);
            } else {
                // The other shards must not each wait for a timeout of their own.
                failRefusals();
            }
        });
        querySender.accept(query);
    }

    /** The callbacks run last, because they may add refusals or close the session. */
    private void completeHead(boolean mayHaveRun, int coveredCount) {
        ShardRefusals shard = waitingShards.remove();
        Refusal head = shard.queue.remove();
        List<Refusal> cleared = new ArrayList<>();
        while (cleared.size() < coveredCount - 1
                && shard.isAboveHighestId(shard.queue.element().request())) {
            cleared.add(shard.queue.remove());
        }
        if (!shard.queue.isEmpty()) {
            waitingShards.add(shard);
        }
        sendNextQuery();
        completeRefusal(head, mayHaveRun);
        cleared.forEach(refusal -> completeRefusal(refusal, /* mayHaveRun= */ false));
    }

    private void failRefusals() {
        List<Refusal> refusals =
                waitingShards.stream().flatMap(shard -> shard.queue.stream()).toList();
        waitingShards.forEach(shard -> shard.queue.clear());
        waitingShards.clear();
        RequestIdQuery query = runningQuery;
        runningQuery = null;
        if (query != null) {
            // It must not be sent again, because the next connection may reach another site.
            query.getResult().cancel(/* mayInterruptIfRunning= */ false);
        }
        refusals.forEach(refusal -> completeRefusal(refusal, /* mayHaveRun= */ true));
    }

    private void completeRefusal(Refusal refusal, boolean mayHaveRun) {
        if (requestsById.remove(refusal.request().requestId()) != null) {
            refusal.callback().onVerified(mayHaveRun);
        }
    }
}
