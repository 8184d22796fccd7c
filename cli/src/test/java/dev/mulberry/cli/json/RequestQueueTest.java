package dev.mulberry.cli.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.protocol.Instrument;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Site a has yet to answer the lookup of NEW. Site b knows every symbol. */
@Timeout(60)
class RequestQueueTest {
    private static final int LONG_TIMEOUT_MILLIS = 600_000;

    private final CompletableFuture<Instrument> slowLookup = new CompletableFuture<>();
    private final List<String> sentNames = new CopyOnWriteArrayList<>();
    private final RequestQueue queue = new RequestQueue(new SymbolLookups(
            /* ownSite= */ 0,
            /* siteCount= */ 2,
            site -> CompletableFuture.completedFuture(symbol -> site == 0 && symbol.equals("NEW")
                    ? slowLookup
                    : CompletableFuture.completedFuture(new Instrument(0, symbol, 0)))));

    @Test
    void requestsKeepTheirOrderAndACancelOvertakesOnlyOtherInstruments() {
        recordRelease("first post", queue.addRequest("NEW", LONG_TIMEOUT_MILLIS));
        recordRelease("second post", queue.addRequest("OTHER", LONG_TIMEOUT_MILLIS));
        recordRelease("target", queue.addRequest("KNOWN", LONG_TIMEOUT_MILLIS));
        recordRelease("cancel", queue.addCancel("KNOWN"));
        assertThat(sentNames).containsExactly("target", "cancel");

        slowLookup.complete(new Instrument(1, "NEW", 0));

        assertThat(sentNames).containsExactly("target", "cancel", "first post", "second post");
    }

    @Test
    void aMassCancelEndsARequestThatWaitsForItsSymbol() {
        CompletableFuture<Instrument> waiting = queue.addRequest("NEW", LONG_TIMEOUT_MILLIS);
        CompletableFuture<Instrument> known = queue.addRequest("KNOWN", LONG_TIMEOUT_MILLIS);

        queue.flushRequests();

        assertThat(waiting.exceptionNow()).hasMessageContaining("TARGET_CLOSED");
        assertThat(known).isCompleted();
    }

    @Test
    void aRequestThatTimesOutReleasesTheNext() {
        CompletableFuture<Instrument> waiting = queue.addRequest("NEW", /* timeoutMillis= */ 1);

        assertThat(queue.addRequest("KNOWN", LONG_TIMEOUT_MILLIS).join().symbol())
                .isEqualTo("KNOWN");
        assertThatThrownBy(waiting::join).hasMessageContaining("UNAVAILABLE");
    }

    @Test
    void aCancelGetsItsInstrumentFromAnotherSite() {
        assertThat(queue.addCancel("NEW").join().symbol()).isEqualTo("NEW");
    }

    private void recordRelease(String name, CompletableFuture<Instrument> release) {
        var _ = release.thenRun(() -> sentNames.add(name));
    }
}
