package dev.mulberry.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
    private final Event decoded = new Event();

    @ParameterizedTest
    @EnumSource
    void roundTripsEveryField(EventType type) {
        for (int round = 0; round < 100; round++) {
            Event event = createRandomEvent(type);
            int length = EventCodec.encode(event, buffer, 0);

            assertThat(EventCodec.decode(buffer, 0, length - 1, decoded)).isFalse();
            assertThat(EventCodec.decode(buffer, 0, length, decoded)).isTrue();
            assertThat(decoded.values).isEqualTo(event.values);
            assertThat(decoded.getWallNanos()).isEqualTo(event.getWallNanos());
            assertThat(Arrays.copyOf(decoded.items, decoded.getItemCount() * Event.ITEM_WIDTH))
                    .isEqualTo(Arrays.copyOf(event.items, event.getItemCount() * Event.ITEM_WIDTH));
        }
    }

    @ParameterizedTest
    @EnumSource
    void mutatedEventIsRejectedOrDecodedWithinItsBounds(EventType type) {
        for (int round = 0; round < 2000; round++) {
            int length = EventCodec.encode(createRandomEvent(type), buffer, 0);
            buffer.putByte(random.nextInt(length), (byte) random.nextInt());

            if (EventCodec.decode(new UnsafeBuffer(buffer, 0, length), 0, length, decoded)) {
                assertThat(decoded.getLength()).isLessThanOrEqualTo(length);
            }
        }
    }

    @Test
    void keepsTheEncodingOfFormatVersion1() {
        Event event = new Event()
                .reset(EventType.FENCE_VOTE)
                .set(EventField.SITE, 2)
                .set(EventField.EPOCH, 300)
                .setTime(0x50001, 0x20000);

        int length = EventCodec.encode(event, buffer, 0);

        assertThat(HexFormat.of().formatHex(buffer.byteArray(), 0, length)).isEqualTo("0f101b01000500000000000302ac02");
    }

    private Event createRandomEvent(EventType type) {
        long timestamp = random.nextLong(1, Long.MAX_VALUE);
        Event event = new Event().reset(type).setTime(timestamp, random.nextLong(timestamp));
        type.getFields().forEach(field -> event.set(field, random.nextLong() >> random.nextInt(Long.SIZE)));
        int itemCount = type.hasItems() ? random.nextInt(Event.MAX_ITEM_COUNT + 1) : 0;
        for (int item = 0; item < itemCount; item++) {
            event.addItem(random.nextInt(), random.nextLong(), random.nextInt(), random.nextLong());
        }
        return event;
    }
}
