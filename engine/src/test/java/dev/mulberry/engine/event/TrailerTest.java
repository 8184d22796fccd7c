package dev.mulberry.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Trailer.OrderOptions;
import dev.mulberry.engine.event.Trailer.Terms;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TrailerTest {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
    private final TrailerWriter writer = new TrailerWriter();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void numbersOfEveryMagnitudeSurviveEncoding() {
        for (int round = 0; round < 10_000; round++) {
            long limit = drawNumber();
            long price = drawNumber();
            long bestPrice = drawNumber();
            OrderOptions options = new OrderOptions(
                    TimeInForce.get((short) random.nextInt(3)), drawNumber(), random.nextInt(60_001), round);
            PassOverCause cause = PassOverCause.ofCode(round % PassOverCause.values().length);
            Side side = price <= limit ? Side.BUY : Side.SELL;
            Event fill = createFill(side, price);
            writer.addPassedPrice(fill, bestPrice, cause);
            writer.addOrderTerms(fill, options.timeInForce().value(), limit);
            writer.addOrderOptions(fill, options.minQuantity(), (int) options.quotaWaitMillis(), round);

            assertThat(Trailer.decode(encodeAndDecode(fill)))
                    .isEqualTo(new Trailer(
                            new Terms(side, limit, 7, options), bestPrice, cause, ClientReference.NONE, ""));
            assertThat(EventCodec.isPartialFill(buffer, 0)).isFalse();
        }
    }

    @Test
    void defaultOrderWithARoundLimitTakesTwoBytes() {
        Event fill = createFill(Side.BUY, Prices.parse("99.5"));
        writer.addOrderTerms(fill, TimeInForce.IOC.value(), Prices.parse("99.55"));
        writer.addOrderOptions(fill, 0, 250, 5);

        assertThat(encodeAndDecode(fill).getTrailerLength()).isEqualTo(2);
    }

    @Test
    void controlCharactersAndInvalidBytesOfAClientAreReplaced() {
        byte[] texts = {3, 'a', '\n', 'b', 1, (byte) 0xFF, 0};
        Event fill = createFill(Side.BUY, 1);
        writer.addClientReference(fill, new UnsafeBuffer(texts), 0, texts.length);

        assertThat(Trailer.decode(encodeAndDecode(fill)).clientReference())
                .isEqualTo(new ClientReference("a?b", "\uFFFD", ""));
    }

    private long drawNumber() {
        long value = Math.max(1, random.nextLong(Long.MAX_VALUE) >>> random.nextInt(63));
        long unit = Math.powExact(10L, random.nextInt(12));
        return value < unit ? value : value / unit * unit;
    }

    private static Event createFill(Side side, long price) {
        return new Event()
                .reset(EventType.FILL)
                .set(EventField.SIDE, side.value())
                .set(EventField.PRICE, price)
                .set(EventField.FILLED_QUANTITY, 7);
    }

    private Event encodeAndDecode(Event event) {
        Event decoded = new Event();
        assertThat(EventCodec.decode(buffer, 0, EventCodec.encode(event, buffer, 0), decoded))
                .isTrue();
        return decoded;
    }
}
