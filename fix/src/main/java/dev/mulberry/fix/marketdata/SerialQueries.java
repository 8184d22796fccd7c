package dev.mulberry.fix.marketdata;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs the large queries of all sessions one at a time. An answer counts toward the memory budget only once it is
 * complete, so the incomplete ones need a bound of their own. Confined to the event loop.
 */
public final class SerialQueries {
    private final Executor eventLoop;

    /** Holds no answer, so that none is retained. */
    private CompletableFuture<Boolean> lastQueryEnd = CompletableFuture.completedFuture(true);

    public SerialQueries(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    <T> CompletableFuture<T> submitQuery(Supplier<CompletableFuture<T>> query) {
        CompletableFuture<T> answer = lastQueryEnd.thenComposeAsync(_ -> query.get(), eventLoop);
        lastQueryEnd = answer.handle((_, _) -> true);
        return answer;
    }
}
