package dev.mulberry.fix;

import dev.mulberry.client.Session;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Reason;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import quickfix.field.MsgType;
import quickfix.field.OrigClOrdID;

/** Asks the venue for what one connection must know of a message's instruments before it translates the message. */
final class InstrumentLookups {
    /** Bounds how long a lookup that the message can do without delays it, and the cancels behind it. */
    private static final int OPTIONAL_LOOKUP_TIMEOUT_MILLIS = 500;

    /** How long a cancel waits for the lookups of earlier messages. The client library can relay it to another site. */
    private static final int MAX_CANCEL_DELAY_SECONDS = 2;

    /** A message with more symbols is refused, whatever its type. */
    private static final int MAX_SYMBOL_COUNT = 256;

    private final GatewayContext context;
    private final CompletableFuture<Session> venueSession;
    private final Predicate<String> isOrderAccepted;
    private final Map<String, CompletableFuture<?>> pendingDetailsBySymbol = new ConcurrentHashMap<>();
    private final Queue<CompletableFuture<Boolean>> lookupsWithoutDeadline = new ConcurrentLinkedQueue<>();

    InstrumentLookups(
            GatewayContext context, CompletableFuture<Session> venueSession, Predicate<String> isOrderAccepted) {
        this.context = context;
        this.venueSession = venueSession;
        this.isOrderAccepted = isOrderAccepted;
    }

    /**
     * Returns a future that fails if the venue did not say whether a symbol exists. A cancel does not depend on a
     * lookup, whose answer could arrive behind a replay.
     */
    CompletableFuture<?> lookUpInstruments(InboundMessage message) {
        if (message.getViolation() != null) {
            return venueSession;
        }
        String type = message.getType();
        if (message.isCancel()) {
            CompletableFuture<Boolean> lookup;
            while ((lookup = lookupsWithoutDeadline.poll()) != null) {
                var _ = lookup.completeOnTimeout(false, MAX_CANCEL_DELAY_SECONDS, TimeUnit.SECONDS);
            }
        }
        if (type.equals(MsgType.ORDER_CANCEL_REQUEST)) {
            return venueSession;
        }
        Set<String> symbols = new HashSet<>();
        message.collectSymbols(symbols);
        if (symbols.size() > MAX_SYMBOL_COUNT) {
            return venueSession;
        }
        return venueSession.thenCompose(venue -> {
            CompletableFuture<Void> instruments = lookUpAll(symbols, symbol -> lookUpInstrument(venue, symbol));
            if (type.equals(MsgType.QUOTE_CANCEL)) {
                return makeOptional(instruments);
            }
            boolean dealer = venue.getLogon().role() == AccountRole.DEALER;
            if (!dealer && type.equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST)) {
                instruments = instruments.thenCompose(_ -> lookUpReplaceDetails(venue, symbols, message));
            }
            CompletableFuture<Void> awaited =
                    instruments.isDone() || message.isCancel() ? instruments : makeAbandonable(instruments, message);
            return dealer && (type.equals(MsgType.QUOTE) || type.equals(MsgType.MASS_QUOTE))
                    ? awaited.thenCompose(_ -> makeOptional(lookUpAll(symbols, symbol -> lookUpDetails(venue, symbol))))
                    : awaited;
        });
    }

    /** Returns a future that a later cancel can complete before {@code lookup}. {@code message} is then refused. */
    private CompletableFuture<Void> makeAbandonable(CompletableFuture<Void> lookup, InboundMessage message) {
        CompletableFuture<Boolean> answered = lookup.thenApply(_ -> true);
        lookupsWithoutDeadline.removeIf(CompletableFuture::isDone);
        lookupsWithoutDeadline.add(answered);
        return answered.thenAccept(wasAnswered -> {
            if (!wasAnswered) {
                message.recordAbandonedLookup();
            }
        });
    }

    /** With old details, a replace could cancel a live order whose replacement the venue then refuses. */
    private CompletableFuture<Void> lookUpReplaceDetails(Session venue, Set<String> symbols, InboundMessage replace) {
        CompletableFuture<Void> details = lookUpAll(symbols, symbol -> requireDetails(venue, symbol, replace));
        CompletableFuture<Void> optionalDetails = makeOptional(details);
        return optionalDetails.thenComposeAsync(
                _ -> details.isDone() || isOrderAccepted.test(replace.getText(OrigClOrdID.FIELD))
                        ? details
                        : optionalDetails,
                context.eventLoop());
    }

    /** Has {@code message} refused if the venue does not give the details of an existing instrument. */
    private CompletableFuture<?> requireDetails(Session venue, String symbol, InboundMessage message) {
        return lookUpDetails(venue, symbol).handle((_, failure) -> {
            if (failure != null && RequestRefusal.fromFailure(failure).getReason() != Reason.UNKNOWN_INSTRUMENT) {
                message.recordAbandonedLookup();
            }
            return true;
        });
    }

    private CompletableFuture<?> lookUpDetails(Session venue, String symbol) {
        CompletableFuture<?> lookup = pendingDetailsBySymbol.computeIfAbsent(
                symbol,
                _ -> venue.findInstrument(symbol)
                        .thenCompose(venue::getInstrumentDetails)
                        .thenAccept(context.instrumentChecks()::recordDetails));
        return lookup.whenComplete((_, _) -> pendingDetailsBySymbol.remove(symbol, lookup));
    }

    private static CompletableFuture<Void> lookUpAll(
            Set<String> symbols, Function<String, CompletableFuture<?>> lookup) {
        return CompletableFuture.allOf(symbols.stream().map(lookup).toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<Void> makeOptional(CompletableFuture<Void> lookup) {
        return CompletableFuture.allOf(lookup.handle((_, _) -> true)
                .completeOnTimeout(false, OPTIONAL_LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    }

    private static CompletableFuture<Boolean> lookUpInstrument(Session venue, String symbol) {
        return venue.findInstrument(symbol)
                .thenApply(_ -> true)
                .exceptionallyCompose(
                        failure -> RequestRefusal.fromFailure(failure).getReason() == Reason.UNKNOWN_INSTRUMENT
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(failure));
    }
}
