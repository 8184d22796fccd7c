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
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps one connection from placing a resent order that a run which its directory lacks has placed. {@link RestoreGuard} knows the
 * reports before the saved resume token. Requests overtake the replay of the others, so those are read from the history.
 */
public final class UnknownOrderCheck {
    private static final Set<String> ORDER_EVENT_TYPES = Set.of("POSTED", "ORDER_QUEUED", "ORDER_RESTING", "FILL");

    private final Map<Instrument, CompletableFuture<Boolean>> searchesByInstrument = new HashMap<>();
    private final RestoreGuard guard;
    private final int accountId;
    private final Supplier<ResumeToken> savedToken;
    private final Function<HistoryQuery, CompletableFuture<HistoryPage>> history;
    private final Executor eventLoop;

    public UnknownOrderCheck(
            RestoreGuard guard,
            int accountId,
            Supplier<ResumeToken> savedToken,
            Function<HistoryQuery, CompletableFuture<HistoryPage>> history,
            Executor eventLoop) {
        this.guard = guard;
        this.accountId = accountId;
        this.savedToken = savedToken;
        this.history = history;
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
                        (_, search) ->
                                search == null || search.isCompletedExceptionally() ? searchAllPeriods(query) : search)
                .handle((_, _) -> true);
    }

    /** Refuses {@code message}, which the directory does not know, if it may repeat an order on {@code instrument}. */
    void requireFirstCopy(InboundMessage message, Instrument instrument) throws RequestRefusal {
        if (!message.isPossibleRepeat() || !guard.mayRepeatUncertainMessage(message)) {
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
