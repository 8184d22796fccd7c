package dev.mulberry.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class EventPeekerTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;

    @ParameterizedTest
    @CsvSource({"true, 7, 0", "true, 0, 7", "false, 0, 7"})
    void peekedIdsEqualTheEncodedOnes(boolean extended, long firstCounter, long secondCounter) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
        long firstId = firstCounter == 0 ? NOW_MICROS - 5 : firstCounter;
        long secondId = secondCounter == 0 ? NOW_MICROS + 5 : secondCounter;
        Event event = new Event().setTime(NOW_MICROS * 1000, NOW_MICROS * 1000 - 100_000);

        event.reset(EventType.FILL).set(EventField.REQUEST_ID, firstId).set(EventField.POSTING_REQUEST_ID, secondId);
        long varintEnds = EventPeeker.findVarintEnds(buffer, 0, EventCodec.encode(event, extended, buffer, 0));
        for (EventField field : List.of(EventField.REQUEST_ID, EventField.POSTING_REQUEST_ID)) {
            int index = EventPeeker.getVarintIndex(EventType.FILL, field);
            assertThat(EventPeeker.peekRequestId(buffer, 0, varintEnds, index)).isEqualTo(event.get(field));
        }

        event.reset(EventType.PARK).addItem(1, firstId, 2, 100);
        varintEnds = EventPeeker.findVarintEnds(buffer, 0, EventCodec.encode(event, extended, buffer, 0));
        assertThat(EventPeeker.peekItemRequestId(buffer, 0, varintEnds, EventPeeker.getFirstItemIndex(EventType.PARK)))
                .isEqualTo(firstId);
    }

    @ParameterizedTest
    @EnumSource(names = {"FILL", "REPRICED", "POSTED", "ORDER_EXPIRED", "RELEASE"})
    void peekedFieldsEqualTheEncodedOnes(EventType type) {
        SplittableRandom random = new SplittableRandom(1);
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
        for (int round = 0; round < 100; round++) {
            Event event = new Event().reset(type);
            type.getFields().forEach(field -> event.set(field, random.nextLong(1L << random.nextInt(29))));
            event.set(EventField.REQUEST_ID, random.nextLong(1L << 56));
            long varintEnds = EventPeeker.findVarintEnds(buffer, 0, EventCodec.encode(event, buffer, 0));

            for (EventField field : type.getFields()) {
                assertThat(EventPeeker.peekVarint(buffer, 0, varintEnds, EventPeeker.getVarintIndex(type, field)))
                        .isEqualTo(event.get(field));
            }
        }
    }
}
