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
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void aBackupFromAnotherSiteWaitsForTheFrontier(@TempDir Path directory) throws IOException {
        assertResendIsUnknownDuringPartition(directory, /* backupSite= */ 2);
    }

    @Test
    @ExpectedToFail("the stored site is unchanged, so the check skips the frontier wait")
    void aBackupFromTheSameSiteWaitsForTheFrontier(@TempDir Path directory) throws IOException {
        assertResendIsUnknownDuringPartition(directory, /* backupSite= */ 0);
    }

    @Test
    void anUnknownOrderBeforeAKnownOneRefusesAResend(@TempDir Path directory) throws IOException {
        assertResendOfNewSessionIsUnknown(directory, /* knownOrderIsFirst= */ false);
    }

    @Test
    @ExpectedToFail("checkOldestOrder stops at the known order")
    void anUnknownOrderAfterAKnownOneRefusesAResend(@TempDir Path directory) throws IOException {
        assertResendOfNewSessionIsUnknown(directory, /* knownOrderIsFirst= */ true);
    }

    /** Restores at site 0, whose history lacks the first copy because site 2 has been cut off for a minute. */
    private static void assertResendIsUnknownDuringPartition(Path directory, int backupSite) throws IOException {
        long restoreMillis = System.currentTimeMillis();
        long backupMillis = restoreMillis - TimeUnit.HOURS.toMillis(1);
        long frontier = TimeUnit.MILLISECONDS.toNanos(restoreMillis) - TimeUnit.MINUTES.toNanos(1);
        try (Store store = new Store(directory)) {
            RestoreGuard guard = createGuard(store);
            guard.recordLogon(backupMillis, /* continuesExactly= */ true);
            guard.recordSite(backupMillis, backupSite);
            guard.recordReset(restoreMillis);
            guard.recordLogon(restoreMillis, /* continuesExactly= */ false);
            guard.recordSite(restoreMillis, 0);

            assertResendIsUnknown(guard, new HistoryPage(List.of(), Cursor.START, frontier, /* endReached= */ true));
        }
    }

    /** The history holds one order from this gateway, and one from the session's previous gateway. */
    private static void assertResendOfNewSessionIsUnknown(Path directory, boolean knownOrderIsFirst)
            throws IOException {
        long knownId = 8;
        long unknownId = 7;
        try (Store store = new Store(directory)) {
            OrderStore orders = new OrderStore(store, "session");
            RestoreGuard guard = new RestoreGuard(new SessionProperties(store, "session"), orders);
            guard.recordLogon(System.currentTimeMillis(), /* continuesExactly= */ true);
            guard.recordFirstLogon();
            Terms terms = new Terms(new Instrument(0, "BOND", 0), Side.BUY, 0, 0, 0, TimeInForce.NULL_VAL);
            orders.addRequest(new FixRequest(knownId, FixRequest.Kind.POST, "known", 0, knownId, 0, terms));

            assertResendIsUnknown(
                    guard,
                    knownOrderIsFirst
                            ? createPage("POSTED", knownId, unknownId)
                            : createPage("POSTED", unknownId, knownId));
        }
    }

    /** Returns a complete history with one current event of {@code eventType} for each of {@code requestIds}. */
    private static HistoryPage createPage(String eventType, long... requestIds) {
        long timestamp = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
        List<HistoryPage.Event> events = new ArrayList<>();
        for (long requestId : requestIds) {
            String fieldsJson = "{\"account_id\":1,\"request_id\":" + requestId + "}";
            events.add(new HistoryPage.Event(new EventId(0, 0, events.size() + 1), timestamp, eventType, fieldsJson));
        }
        return new HistoryPage(events, new Cursor(events.size(), 0, 0), timestamp, /* endReached= */ true);
    }

    private static RestoreGuard createGuard(Store store) {
        return new RestoreGuard(new SessionProperties(store, "session"), new OrderStore(store, "session"));
    }

    /** The history holds one current event of {@code eventType}, whose request the directory lacks. */
    private static void assertResendIsUnknown(RestoreGuard guard, String eventType) {
        assertResendIsUnknown(guard, createPage(eventType, 7));
    }

    private static void assertResendIsUnknown(RestoreGuard guard, HistoryPage page) {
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
