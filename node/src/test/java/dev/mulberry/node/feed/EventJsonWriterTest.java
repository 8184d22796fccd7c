package dev.mulberry.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class EventJsonWriterTest {
    @ParameterizedTest
    @EnumSource(EventType.class)
    void writesWhatAGeneralSerializerWould(EventType type) throws IOException {
        Event event = new Event()
                .reset(type)
                .addItem(1, 2, 0, 3)
                .set(EventField.REQUEST_ID, Long.MAX_VALUE)
                .set(EventField.INSTRUMENT_ID, -1)
                .set(EventField.REASON, Reason.SOLD_OUT.value());
        Map<String, Object> expected = new LinkedHashMap<>(Map.of("wall_nanos", 0));
        expected.putAll(event.toFieldMap());
        if (type == EventType.FILL_BUSTED) {
            expected.put("fill_id", "a0-0-0");
        }
        EventJsonWriter writer = new EventJsonWriter();

        int length = writer.writeFields(event, /* shard= */ 0, /* isMakerView= */ false);

        assertThat(writer.getBuffer().getStringWithoutLengthAscii(0, length))
                .isEqualTo(new ObjectMapper().writeValueAsString(expected));
    }

    @ParameterizedTest
    @CsvSource({"BUY, SELL", "SELL, BUY"})
    void dealerReadsItsOwnSideOfAFill(Side orderSide, Side dealerSide) {
        Event fill = new Event().reset(EventType.FILL).set(EventField.SIDE, orderSide.value());
        EventJsonWriter writer = new EventJsonWriter();

        int length = writer.writeFields(fill, /* shard= */ 0, /* isMakerView= */ true);

        assertThat(writer.getBuffer().getStringWithoutLengthAscii(0, length))
                .contains("\"side\":\"" + dealerSide + "\"")
                .doesNotContain("remaining_quantity");
    }
}
