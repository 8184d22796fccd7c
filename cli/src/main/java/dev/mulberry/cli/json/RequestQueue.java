package dev.mulberry.cli.json;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps requests in their order while their symbols are looked up, without blocking the input. A cancel waits only for
 * its own symbol. Each method returns a future that completes when the request must be sent, or fails if it must not.
 * Thread-safe.
 */
final class RequestQueue {
    private static final int MAX_REQUEST_COUNT = 65_536;

    private record Entry(
            String symbol,
            boolean isCancel,
            CompletableFuture<Instrument> lookup,
            CompletableFuture<Instrument> release) {
        void releaseRequest() {
            var _ = lookup.handle((instrument, failure) ->
                    failure == null ? release.complete(instrument) : release.completeExceptionally(failure));
        }
    }

    private final Queue<Entry> entries = new ArrayDeque<>();
    private final SymbolLookups lookups;

    RequestQueue(SymbolLookups lookups) {
        this.lookups = lookups;
    }

    /** Adds a posting, amend or order, which fails unless it can be sent within {@code timeoutMillis}. */
    synchronized CompletableFuture<Instrument> addRequest(String symbol, int timeoutMillis) {
        if (entries.size() >= MAX_REQUEST_COUNT) {
            return CompletableFuture.failedFuture(new MulberryException(
                    Reason.OVERLOADED, MAX_REQUEST_COUNT + " requests wait for the lookup of a symbol"));
        }
        CompletableFuture<Instrument> lookup = lookups.findAtOwnSite(symbol);
        if (entries.isEmpty() && lookup.isDone()) {
            return lookup;
        }
        Entry entry = new Entry(symbol, /* isCancel= */ false, lookup, new CompletableFuture<>());
        entries.add(entry);
        var _ = lookup.whenComplete((_, _) -> releaseRequests());
        return entry.release().orTimeout(timeoutMillis, TimeUnit.MILLISECONDS).exceptionallyCompose(failure -> {
            if (!(failure instanceof TimeoutException)) {
                return CompletableFuture.failedFuture(failure);
            }
            releaseRequests();
            return CompletableFuture.failedFuture(new MulberryException(
                    Reason.UNAVAILABLE, "the site answered no lookup of a symbol within " + timeoutMillis + " ms"));
        });
    }

    /** Adds a cancel in one instrument. It has no timeout, and follows the earlier requests of that instrument. */
    synchronized CompletableFuture<Instrument> addCancel(String symbol) {
        CompletableFuture<Instrument> lookup = lookups.findAtAnySite(symbol);
        if (entries.isEmpty() && lookup.isDone()) {
            return lookup;
        }
        Entry entry = new Entry(symbol, /* isCancel= */ true, lookup, new CompletableFuture<>());
        entries.add(entry);
        var _ = lookup.whenComplete((instrument, _) -> releaseCancel(entry, instrument));
        return entry.release();
    }

    /** Precedes a mass cancel of all instruments: sends each earlier request that can be sent, and ends the others. */
    synchronized void flushRequests() {
        for (Entry entry : entries) {
            if (entry.lookup().isDone()) {
                entry.releaseRequest();
            } else if (!entry.isCancel()) {
                entry.release()
                        .completeExceptionally(new MulberryException(
                                Reason.TARGET_CLOSED, "a mass cancel ended the request before it was sent"));
            }
        }
        entries.removeIf(entry -> entry.release().isDone());
    }

    synchronized void failRequests(MulberryException cause) {
        entries.forEach(entry -> entry.release().completeExceptionally(cause));
        entries.clear();
    }

    private synchronized void releaseCancel(Entry cancel, @Nullable Instrument instrument) {
        if (instrument != null && !cancel.release().isDone()) {
            entries.stream()
                    .takeWhile(entry -> !entry.equals(cancel))
                    .filter(entry -> entry.symbol().equals(cancel.symbol()))
                    .forEachOrdered(entry -> entry.release().complete(instrument));
        }
        cancel.releaseRequest();
        entries.removeIf(entry -> entry.release().isDone());
        releaseRequests();
    }

    private synchronized void releaseRequests() {
        while (!entries.isEmpty()
                && (entries.element().lookup().isDone()
                        || entries.element().release().isDone())) {
            entries.remove().releaseRequest();
        }
    }
}
