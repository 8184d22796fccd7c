package dev.mulberry.fix.order;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Route;
import dev.mulberry.fix.store.JsonObject;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request to the venue. It is stored before it is sent, so that a later connection can look it up or resend it.
 * Stored as JSON.
 *
 * @param clOrdId empty for a request that the gateway makes by itself
 * @param site the site to which it was first sent
 * @param targetRequestId the order or posting that it changes or replaces; for a trader's replacement order, its
 *     {@code REPLACE}
 * @param terms null only for a mass cancel of every instrument, and for the kinds that are never sent
 * @param quotes the quote message that it answers, if any
 * @param refusal the answer to a client's request that was rejected
 * @param pendingEventId the event that reported an amend as pending, if any. For a cancel, the lost event that caused
 *     it
 * @param acceptanceMicros when the acceptance of a mass cancel was reported to the client, or 0
 * @param initialAgeMicros the age of the client's message when the request was created
 * @param route that of the answer to an OrderMassCancelRequest
 */
@JsonIgnoreProperties("relayMicros") // Stored by release 0.6.0.
record FixRequest(
        long id,
        Kind kind,
        String clOrdId,
        int site,
        long orderId,
        long targetRequestId,
        @Nullable Terms terms,
        @Nullable QuoteBatch quotes,
        @Nullable Refusal refusal,
        @Nullable EventId pendingEventId,
        long acceptanceMicros,
        long initialAgeMicros,
        @Nullable Route route)
        implements JsonObject.Source {
    enum Kind {
        POST,
        ORDER,
        AMEND,
        CANCEL,
        /** The cancel that starts the replacement of a trader's order. The venue cannot amend an order. */
        REPLACE,
        MASS_CANCEL,
        /** Never sent. It stays open until the requests that its quote message caused are answered. */
        QUOTE_BATCH,
        /** Never sent. It keeps the ClOrdID of a message that the gateway itself rejected. */
        REFUSED
    }

    record Refusal(int code, Reason reason, String detail) {
        RequestRefusal toRequestRefusal() {
            return new RequestRefusal(code, reason, detail);
        }
    }

    FixRequest(
            long id, Kind kind, String clOrdId, int site, long orderId, long targetRequestId, @Nullable Terms terms) {
        this(id, kind, clOrdId, site, orderId, targetRequestId, terms, null, null, null, 0, 0, null);
    }

    FixRequest withQuotes(@Nullable QuoteBatch newQuotes) {
        return copyWith(newQuotes, refusal, pendingEventId, acceptanceMicros, initialAgeMicros);
    }

    FixRequest withRefusal(RequestRefusal cause) {
        Refusal newRefusal = new Refusal(cause.getCode(), cause.getReason(), cause.getDetail());
        return copyWith(quotes, newRefusal, pendingEventId, acceptanceMicros, initialAgeMicros);
    }

    FixRequest withPendingEvent(EventId eventId) {
        return copyWith(quotes, refusal, eventId, acceptanceMicros, initialAgeMicros);
    }

    FixRequest withAcceptance(long timeMicros) {
        return copyWith(quotes, refusal, pendingEventId, timeMicros, initialAgeMicros);
    }

    FixRequest withInitialAge(Duration age) {
        long ageMicros = TimeUnit.MICROSECONDS.convert(age);
        return copyWith(quotes, refusal, pendingEventId, acceptanceMicros, ageMicros);
    }

    FixRequest withRoute(@Nullable Route newRoute) {
        return new FixRequest(
                id,
                kind,
                clOrdId,
                site,
                orderId,
                targetRequestId,
                terms,
                quotes,
                refusal,
                pendingEventId,
                acceptanceMicros,
                initialAgeMicros,
                newRoute);
    }

    private FixRequest copyWith(
            @Nullable QuoteBatch newQuotes,
            @Nullable Refusal newRefusal,
            @Nullable EventId newPendingEventId,
            long newAcceptanceMicros,
            long newInitialAgeMicros) {
        return new FixRequest(
                id,
                kind,
                clOrdId,
                site,
                orderId,
                targetRequestId,
                terms,
                newQuotes,
                newRefusal,
                newPendingEventId,
                newAcceptanceMicros,
                newInitialAgeMicros,
                route);
    }

    /** Returns the age of the client's message at the time of {@code currentRequestId}. */
    Duration computeAge(long currentRequestId) {
        return Duration.of(initialAgeMicros + Math.max(0, currentRequestId - id), ChronoUnit.MICROS);
    }

    boolean isAnsweredMassCancel() {
        return acceptanceMicros != 0;
    }

    /** Returns the instrument of a mass cancel, or null for all. */
    @Nullable
    Instrument getScope() {
        return terms == null ? null : terms.instrument();
    }

    /** Returns whether this is a cancel or mass cancel that no ClOrdID or QuoteID of the client names. */
    boolean isGatewayCancel() {
        return clOrdId.isEmpty() && (kind == Kind.CANCEL || (kind == Kind.MASS_CANCEL && quotes == null));
    }

    boolean cancelsLostOrder() {
        return kind == Kind.CANCEL && pendingEventId != null;
    }

    boolean createsOrder() {
        return kind == Kind.POST || kind == Kind.ORDER;
    }

    /**
     * Only an order or a posting takes {@code reference}. It is not stored, because no later connection resends those.
     */
    Request toVenueRequest(ClientReference reference) {
        if (terms == null) {
            return MassCancel.ofAllInstruments(id);
        }
        Instrument instrument = terms.instrument();
        return switch (kind) {
            case POST ->
                new Post(
                        id,
                        instrument,
                        terms.side(),
                        terms.price(),
                        terms.quantity(),
                        terms.minQuantity(),
                        0,
                        targetRequestId,
                        reference);
            case ORDER -> toOrder(/* replacedTimestamp= */ 0, reference);
            case AMEND -> new Amend(id, instrument, targetRequestId, terms.price(), terms.quantity());
            case CANCEL, REPLACE -> new Cancel(id, instrument, targetRequestId);
            case MASS_CANCEL -> new MassCancel(id, instrument);
            case QUOTE_BATCH, REFUSED -> throw new IllegalStateException(kind + " " + id + " is not a venue request");
        };
    }

    Order toOrder(long replacedTimestamp, ClientReference reference) {
        Objects.requireNonNull(terms);
        return new Order(
                id,
                terms.instrument(),
                terms.side(),
                terms.price(),
                terms.quantity(),
                terms.minQuantity(),
                terms.timeInForce(),
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS,
                Objects.requireNonNullElse(terms.priceProtectionBps(), Protocol.DEFAULT_PRICE_PROTECTION_BPS),
                replacedTimestamp,
                reference);
    }

    @Override
    public void addFields(JsonObject json) {
        json.addNumber("id", id)
                .addText("kind", kind.name())
                .addText("clOrdId", clOrdId)
                .addNumber("site", site)
                .addNumber("orderId", orderId)
                .addNumber("targetRequestId", targetRequestId)
                .addValue("quotes", quotes)
                .addValue("refusal", refusal)
                .addValue("route", route)
                .addNumber("acceptanceMicros", acceptanceMicros);
        if (initialAgeMicros != 0) {
            json.addNumber("initialAgeMicros", initialAgeMicros);
        }
        if (pendingEventId != null) {
            json.addObject("pendingEventId", Fill.describeEventId(pendingEventId));
        }
        if (terms != null) {
            json.addObject("terms", terms);
        }
    }
}
