package dev.mulberry.fix.order;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.store.Database;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection from placing a resent order that a run which its directory lacks has placed. {@link RestoreGuard} knows the
 * reports before the saved resume token. Requests overtake the replay of the others, so those are read from the history.
 */
public final class UnknownOrderCheck {
    private static final Set<String> ORDER_EVENT_TYPES = Set.of(
            "POSTED",
            "ORDER_QUEUED",
            "ORDER_RESTING",
            "FILL",
            "AMEND_REQUESTED",
            "REDUCTION_STARTED",
            "AMENDED",
            "REPRICED");

    private static final int FRONTIER_TIMEOUT_MILLIS = 2_000;
    private static final int FRONTIER_POLL_MILLIS = 100;

    private final Map<Instrument, CompletableFuture<Boolean>> searchesByInstrument = new HashMap<>();
    private final RestoreGuard guard;
    private final int accountId;
    private final Supplier<ResumeToken> savedToken;
    private final Function<HistoryQuery, CompletableFuture<HistoryPage>> history;
    private final BiFunction<Integer, Long, CompletableFuture<?>> digests;
    private final Executor eventLoop;

    public UnknownOrderCheck(
            RestoreGuard guard,
            int accountId,
            Supplier<ResumeToken> savedToken,
            Function<HistoryQuery, CompletableFuture<HistoryPage>> history,
            BiFunction<Integer, Long, CompletableFuture<?>> digests,
            Executor eventLoop) {
        this.guard = guard;
        this.accountId = accountId;
        this.savedToken = savedToken;
        this.history = history;
        this.digests = digests;
        this.eventLoop = eventLoop;
    }

    /** Returns a future that completes normally once {@link #requireFirstCopy} can decide, or the venue has failed to answer. */
    public CompletableFuture<?> prepareCheck(InboundMessage message, Instrument instrument) {
        if (!guard.mayRepeatUncertainMessage(message)) {
            return CompletableFuture.completedFuture(false);
        }
        HistoryQuery query = HistoryQuery.ofInstrument(instrument, HistoryView.LIVE)
                .withAfter(savedToken.get().getDeliveredCursor(instrument.shard()));
        return searchesByInstrument
                .compute(
                        instrument,
                        (_, search) -> search == null || search.isCompletedExceptionally()
                                ? awaitOtherSites(query, FRONTIER_TIMEOUT_MILLIS)
                                        .thenComposeAsync(_ -> searchAllPeriods(query), eventLoop)
                                : search)
                .handle((_, _) -> true);
    }

    /** Refuses {@code message}, which the directory does not know, if it may repeat an order on {@code instrument}. Any other refusal would say that no copy ran. */
    void requireFirstCopy(InboundMessage message, @Nullable Instrument instrument) throws RequestRefusal {
        if (instrument == null || !message.isPossibleRepeat() || !guard.mayRepeatUncertainMessage(message)) {
            return;
        }
        CompletableFuture<Boolean> search = searchesByInstrument.get(instrument);
        if (guard.hasUnknownOrder(instrument)
                || search == null
                || search.state() != Future.State.SUCCESS
                || search.join()) {
            throw new RequestRefusal(
                    Reason.OUTCOME_UNKNOWN,
                    "this copy was not placed, because the first may have run before the gateway restarted");
        }
    }

    RestoreGuard getGuard() {
        return guard;
    }

    /** Returns a future that fails unless this site has all events from before the session came here. A digest query advances an idle frontier. */
    private CompletableFuture<Void> awaitOtherSites(HistoryQuery query, int remainingMillis) {
        long timestamp = guard.getSiteChangeTimestamp();
        if (timestamp == 0) {
            return CompletableFuture.allOf();
        }
        if (remainingMillis < 0) {
            return CompletableFuture.failedFuture(new TimeoutException("the frontier is before " + timestamp));
        }
        Executor delayedLoop =
                CompletableFuture.delayedExecutor(FRONTIER_POLL_MILLIS, TimeUnit.MILLISECONDS, eventLoop);
        return history.apply(query)
                .thenCompose(page -> page.frontier() >= timestamp
                        ? CompletableFuture.allOf()
                        : digests.apply(query.shard(), timestamp)
                                .handle((_, _) -> true)
                                .thenComposeAsync(
                                        _ -> awaitOtherSites(query, remainingMillis - FRONTIER_POLL_MILLIS),
                                        delayedLoop));
    }

    private CompletableFuture<Boolean> searchAllPeriods(HistoryQuery afterToken) {
        CompletableFuture<Boolean> search = searchHistory(afterToken);
        return guard.isRecentSession()
                ? search.thenCombine(checkOldestOrder(afterToken.withAfter(Cursor.START)), Boolean::logicalOr)
                : search;
    }

    /** Returns a future for whether the account's oldest order on the instrument may precede the session's first logon. */
    private CompletableFuture<Boolean> checkOldestOrder(HistoryQuery query) {
        return history.apply(query)
                .thenComposeAsync(
                        page -> {
                            for (HistoryPage.Event event : page.events()) {
                                OptionalLong orderId = findOrderId(event);
                                if (orderId.isPresent()) {
                                    return CompletableFuture.completedFuture(
                                            guard.mayPrecedeFirstLogon(event.timestamp(), orderId.getAsLong()));
                                }
                            }
                            return page.endReached()
                                    ? CompletableFuture.completedFuture(false)
                                    : checkOldestOrder(query.withAfter(page.nextCursor()));
                        },
                        eventLoop);
    }

    private CompletableFuture<Boolean> searchHistory(HistoryQuery query) {
        return history.apply(query)
                .thenComposeAsync(
                        page -> {
                            boolean found = page.events().stream().anyMatch(this::showsUnknownOrder);
                            return found || page.endReached()
                                    ? CompletableFuture.completedFuture(found)
                                    : searchHistory(query.withAfter(page.nextCursor()));
                        },
                        eventLoop);
    }

    private boolean showsUnknownOrder(HistoryPage.Event event) {
        return guard.isUncertain(event.timestamp())
                && findOrderId(event).stream().anyMatch(orderId -> guard.isUnknownOrder(event.timestamp(), orderId));
    }

    /** Returns the request id of the account's order or posting that {@code event} shows. */
    private OptionalLong findOrderId(HistoryPage.Event event) {
        if (!ORDER_EVENT_TYPES.contains(event.type())) {
            return OptionalLong.empty();
        }
        try {
            JsonNode fields = Database.parseJson(event.fieldsJson(), JsonNode.class);
            return fields.path("account_id").asInt() == accountId
                    ? OptionalLong.of(fields.path("request_id").asLong())
                    : OptionalLong.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
