package dev.mulberry.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventPeekerTest {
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
