package dev.mulberry.cli.json;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Looks up symbols, with at most one query for each symbol and site at a time. Thread-safe. */
final class SymbolLookups {
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    /** The instruments of one site. */
    interface Directory {
        CompletableFuture<Instrument> findInstrument(String symbol);
    }

    private record QueryKey(String symbol, int site) {}

    private final Map<QueryKey, CompletableFuture<Instrument>> queries = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Instrument>> searchesBySymbol = new ConcurrentHashMap<>();
    private final Map<Integer, CompletableFuture<Directory>> directoriesBySite = new ConcurrentHashMap<>();
    private final IntFunction<CompletableFuture<Directory>> directoryFactory;
    private final int ownSite;
    private final int siteCount;

    /** @param directoryFactory is called for a site until it succeeds */
    SymbolLookups(int ownSite, int siteCount, IntFunction<CompletableFuture<Directory>> directoryFactory) {
        this.ownSite = ownSite;
        this.siteCount = siteCount;
        this.directoryFactory = directoryFactory;
    }

    CompletableFuture<Instrument> findAtOwnSite(String symbol) {
        return findAtSite(symbol, ownSite);
    }

    /**
     * Has no timeout, and also asks the other sites if the own one is silent for 1 s. The library can relay a cancel to
     * them only once it has the instrument.
     */
    CompletableFuture<Instrument> findAtAnySite(String symbol) {
        return shareFuture(searchesBySymbol, symbol, () -> {
            CompletableFuture<Instrument> result = new CompletableFuture<>();
            querySites(symbol, result, /* includesOtherSites= */ false);
            return result;
        });
    }

    private void querySites(String symbol, CompletableFuture<Instrument> result, boolean includesOtherSites) {
        var _ = findAtOwnSite(symbol).whenComplete((instrument, failure) -> {
            if (failure == null) {
                result.complete(instrument);
            } else if (!isTransient(failure)) {
                result.completeExceptionally(failure);
            }
        });
        for (int site = 0; includesOtherSites && !result.isDone() && site < siteCount; site++) {
            var _ = findAtSite(symbol, site).thenAccept(result::complete);
        }
        if (!result.isDone()) {
            RETRY_EXECUTOR.execute(() -> querySites(symbol, result, /* includesOtherSites= */ true));
        }
    }

    private CompletableFuture<Instrument> findAtSite(String symbol, int site) {
        CompletableFuture<Directory> directory = directoriesBySite.compute(
                site,
                (_, known) -> known == null || known.isCompletedExceptionally() ? directoryFactory.apply(site) : known);
        return shareFuture(
                queries, new QueryKey(symbol, site), () -> directory.thenCompose(open -> open.findInstrument(symbol)));
    }

    private static boolean isTransient(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof MulberryException refusal && Protocol.isTransient(refusal.getReason());
    }

    private static <K, V> CompletableFuture<V> shareFuture(
            Map<K, CompletableFuture<V>> futures, K key, Supplier<CompletableFuture<V>> factory) {
        CompletableFuture<V> future = futures.computeIfAbsent(key, _ -> factory.get());
        var _ = future.whenComplete((_, _) -> futures.remove(key, future));
        return future;
    }
}
