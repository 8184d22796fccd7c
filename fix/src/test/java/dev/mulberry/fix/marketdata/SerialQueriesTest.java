package dev.mulberry.fix.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SerialQueriesTest {
    @Test
    void startsAQueryOnlyOnceThePreviousOneHasEndedEvenInFailure() {
        SerialQueries queries = new SerialQueries(Runnable::run);
        CompletableFuture<String> firstQuery = new CompletableFuture<>();
        CompletableFuture<String> firstAnswer = queries.submitQuery(() -> firstQuery);
        CompletableFuture<String> secondAnswer = queries.submitQuery(() -> CompletableFuture.completedFuture("second"));
        assertThat(secondAnswer).isNotDone();

        firstQuery.completeExceptionally(new IllegalStateException("the session is closed"));

        assertThat(firstAnswer).isCompletedExceptionally();
        assertThat(secondAnswer).isCompletedWithValue("second");
    }
}
