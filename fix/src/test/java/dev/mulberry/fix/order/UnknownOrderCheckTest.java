package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.ResumeTokens;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownOrderCheckTest {
    @Test
    void searchesOnlyTheHistoryAfterTheLatestSavedToken(@TempDir Path directory) throws IOException {
        try (Store store = new Store(directory)) {
            RestoreGuard guard = createGuard(store);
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

    /** The resend has overtaken the replay, so only the history shows its first copy. */
    @ParameterizedTest
    @ValueSource(strings = {"AMEND_REQUESTED", "REDUCTION_STARTED", "AMENDED", "REPRICED"})
    void anUnknownAmendInTheHistoryRefusesAResend(String eventType, @TempDir Path directory) throws IOException {
        try (Store store = new Store(directory)) {
            RestoreGuard guard = createGuard(store);
            guard.recordLogon(System.currentTimeMillis(), /* continuesExactly= */ false);

            assertResendIsUnknown(guard, eventType);
        }
    }

    @Test
    void aNewSessionMayHaveTradedElsewhereLongAfterTheGatewayStarted(@TempDir Path directory) throws IOException {
        try (Store store = new Store(directory)) {
            RestoreGuard guard = createGuard(store);
            long logonMillis = System.currentTimeMillis();
            long gatewayStartMillis = logonMillis - TimeUnit.HOURS.toMillis(1);
            guard.recordLogon(gatewayStartMillis, /* continuesExactly= */ false);
            guard.recordFirstLogon();
            guard.recordSite(gatewayStartMillis, 0);

            assertResendIsUnknown(guard, "POSTED");
            assertThat(guard.getSiteChangeTimestamp())
                    .isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(logonMillis));
        }
    }

    private static RestoreGuard createGuard(Store store) {
        return new RestoreGuard(new SessionProperties(store, "session"), new OrderStore(store, "session"));
    }

    /** The history holds one current event of {@code eventType}, whose request the directory lacks. */
    private static void assertResendIsUnknown(RestoreGuard guard, String eventType) {
        long timestamp = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
        HistoryPage.Event event = new HistoryPage.Event(
                new EventId(0, 0, 1), timestamp, eventType, "{\"account_id\":1,\"request_id\":7}");
        HistoryPage page = new HistoryPage(List.of(event), new Cursor(1, 0, 0), timestamp, /* endReached= */ true);
        UnknownOrderCheck check = new UnknownOrderCheck(
                guard,
                /* accountId= */ 1,
                () -> ResumeToken.BEGINNING,
                _ -> CompletableFuture.completedFuture(page),
                (_, _) -> CompletableFuture.allOf(),
                Runnable::run);
        InboundMessage resend = OrderEntryFixture.parseMessage("S", "97=Y|117=quote|55=BOND|132=99");
        Instrument bond = new Instrument(0, "BOND", 0);

        check.prepareCheck(resend, bond).join();

        assertThatExceptionOfType(RequestRefusal.class)
                .isThrownBy(() -> check.requireFirstCopy(resend, bond))
                .extracting(RequestRefusal::getReason)
                .isEqualTo(Reason.OUTCOME_UNKNOWN);
    }
}
