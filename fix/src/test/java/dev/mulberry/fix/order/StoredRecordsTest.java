package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.fix.message.Route;
import dev.mulberry.fix.store.Database;
import dev.mulberry.fix.store.JsonObject;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record component that {@code addFields} forgets would be lost at a restart. */
class StoredRecordsTest {
    @ParameterizedTest
    @ValueSource(strings = {"plain", "", "\"quoted\" \\ é", "S\u0001id"})
    void everyComponentSurvivesItsJson(String text) throws IOException {
        Terms terms = new Terms(new Instrument(1, text, 2), Side.SELL, 3, 4, 5, TimeInForce.FOK, 0);
        EventId eventId = new EventId(6, 2, 7);
        Booking booking = new Booking(
                text,
                List.of(new Booking.Party(text, "D", "11", List.of(new Booking.SubId(text, "9")))),
                new Route(text));
        QuoteBatch quotes = new QuoteBatch(
                "i",
                text,
                "1",
                List.of(new QuoteBatch.Entry(
                        "set",
                        text,
                        "BOND",
                        List.of(8L),
                        List.of(9L),
                        new QuoteBatch.Rejection(Reason.HALTED, text),
                        true)),
                /* unknownResendSequence= */ 7,
                new Route(text));

        for (JsonObject.Source stored : List.of(
                new FixOrder(
                        10,
                        11,
                        text,
                        terms,
                        FixOrder.State.ACCEPTED,
                        12,
                        new BigDecimal("123456789012345678.00000001"),
                        13,
                        eventId,
                        28,
                        booking,
                        new FixOrder.QuoteSide(text, 14, 27, true, true, 28, eventId)),
                FixOrder.createPending(15, text, terms, null).withFill(Prices.parse("100"), 10),
                new FixRequest(
                        16,
                        FixRequest.Kind.AMEND,
                        text,
                        1,
                        17,
                        18,
                        terms,
                        quotes,
                        new FixRequest.Refusal(25, Reason.HALTED, text),
                        eventId,
                        26,
                        30,
                        new Route(text)),
                new FixRequest(19, FixRequest.Kind.MASS_CANCEL, text, 0, 0, 0, null),
                new Fill(eventId, 20, 21, text, text, Side.BUY, 22, 23, 24, 0, text, booking))) {
            assertThat((Object) Database.parseJson(JsonObject.formatObject(stored), stored.getClass()))
                    .isEqualTo(stored);
        }
    }
}
