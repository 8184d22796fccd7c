package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.ResumeTokens;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.Instrument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownOrderCheckTest {
    @Test
    void searchesOnlyTheHistoryAfterTheLatestSavedToken(@TempDir Path directory) throws IOException {
        try (Store store = new Store(directory)) {
            RestoreGuard guard =
                    new RestoreGuard(new SessionProperties(store, "session"), new OrderStore(store, "session"));
            guard.recordLogon(System.currentTimeMillis(), /* continuesExactly= */ false);
            AtomicReference<ResumeToken> savedToken = new AtomicReference<>(ResumeToken.BEGINNING);
            List<Cursor> startCursors = new ArrayList<>();
            UnknownOrderCheck check = new UnknownOrderCheck(
                    guard,
                    /* accountId= */ 1,
                    savedToken::get,
                    query -> {
                        startCursors.add(query.after());
                        return new CompletableFuture<>();
                    },
                    (_, _) -> new CompletableFuture<>(),
                    Runnable::run);
            savedToken.set(ResumeTokens.createTokenAfter(new EventId(0, 0, 7)));

            var _ = check.prepareCheck(
                    OrderEntryFixture.parseMessage("S", "97=Y|117=quote|55=BOND|132=99|134=100"),
                    new Instrument(0, "BOND", 0));

            assertThat(startCursors).containsExactly(new Cursor(7, 0, 0));
        }
    }
}
