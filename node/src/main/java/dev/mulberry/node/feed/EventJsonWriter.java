package dev.mulberry.node.feed;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import java.io.IOException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Formats an event's fields as a JSON object, without a map per event. Every value is a number or an enum name, so
 * nothing needs escaping.
 */
final class EventJsonWriter {
    private record Member(EventField field, String prefix) {}

    /** The fields of a fill that describe the trader's order, which the dealer must not see. */
    private static final Set<EventField> ORDER_FIELDS =
            EnumSet.of(EventField.FILLED_QUANTITY, EventField.REMAINING_QUANTITY, EventField.FLAGS);

    private static final Map<EventType, List<Member>> MEMBERS_BY_TYPE = new EnumMap<>(EventType.class);
    private static final ObjectMapper JSON = new ObjectMapper();

    static {
        for (EventType type : EventType.values()) {
            MEMBERS_BY_TYPE.put(
                    type,
                    type.getFields().stream().map(EventJsonWriter::createMember).toList());
        }
    }

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(1024);

    DirectBuffer getBuffer() {
        return buffer;
    }

    /** Writes the object at offset 0 of the buffer, and returns its length. */
    int writeFields(Event event, boolean includeOrderFields) throws IOException {
        int length = buffer.putStringWithoutLengthAscii(0, "{\"wall_nanos\":");
        length += buffer.putLongAscii(length, event.getWallNanos());
        for (Member member : Objects.requireNonNull(MEMBERS_BY_TYPE.get(event.getType()))) {
            if (includeOrderFields || !ORDER_FIELDS.contains(member.field())) {
                length += buffer.putStringWithoutLengthAscii(length, member.prefix());
                length += writeValue(length, event, member.field());
            }
        }
        if (event.getType().hasItems()) {
            length += buffer.putStringWithoutLengthAscii(
                    length,
                    ",\"items\":" + JSON.writeValueAsString(event.toFieldMap().get("items")));
        }
        return length + buffer.putStringWithoutLengthAscii(length, "}");
    }

    private int writeValue(int offset, Event event, EventField field) {
        return switch (field) {
            case SIDE -> buffer.putStringWithoutLengthAscii(offset, "\"" + event.getSide() + "\"");
            case REASON -> buffer.putStringWithoutLengthAscii(offset, "\"" + event.getReason() + "\"");
            default -> buffer.putLongAscii(offset, event.get(field));
        };
    }

    private static Member createMember(EventField field) {
        return new Member(field, ",\"" + field.getExportName() + "\":");
    }
}
