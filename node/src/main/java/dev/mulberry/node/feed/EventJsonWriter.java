package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import java.nio.charset.StandardCharsets;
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
    @SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
    private record Member(EventField field, byte[] prefix) {}

    /** The fields of a fill that describe the trader's order, which the dealer must not see. */
    private static final Set<EventField> ORDER_FIELDS =
            EnumSet.of(EventField.FILLED_QUANTITY, EventField.REMAINING_QUANTITY, EventField.FLAGS);

    private static final Map<EventType, List<Member>> MEMBERS_BY_TYPE = new EnumMap<>(EventType.class);
    private static final byte[] OBJECT_START = encodeText("{\"wall_nanos\":");
    private static final byte[] ITEMS_START = encodeText(",\"items\":[");
    private static final byte[] ITEM_ACCOUNT = createPrefix('{', EventField.POSTING_ACCOUNT_ID);
    private static final byte[] ITEM_REQUEST = createPrefix(',', EventField.POSTING_REQUEST_ID);
    private static final byte[] ITEM_SITE = createPrefix(',', EventField.POSTING_SITE);
    private static final byte[] ITEM_QUANTITY = createPrefix(',', EventField.QUANTITY);

    static {
        for (EventType type : EventType.values()) {
            MEMBERS_BY_TYPE.put(
                    type,
                    type.getFields().stream()
                            .map(field -> new Member(field, createPrefix(',', field)))
                            .toList());
        }
    }

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(1024);
    private int length;

    DirectBuffer getBuffer() {
        return buffer;
    }

    /**
     * Writes the object at offset 0 of the buffer, and returns its length.
     *
     * @param isMakerView whether the reader is the dealer of a fill, who gets its own side and no field of the order
     */
    int writeFields(Event event, boolean isMakerView) {
        length = 0;
        writeNumber(OBJECT_START, event.getWallNanos());
        for (Member member : Objects.requireNonNull(MEMBERS_BY_TYPE.get(event.getType()))) {
            if (!isMakerView || !ORDER_FIELDS.contains(member.field())) {
                switch (member.field()) {
                    case SIDE ->
                        writeName(
                                member.prefix(),
                                isMakerView ? Books.getOppositeSide(event.getSide()) : event.getSide());
                    case REASON -> writeName(member.prefix(), event.getReason());
                    default -> writeNumber(member.prefix(), event.get(member.field()));
                }
            }
        }
        if (event.getType().hasItems()) {
            writeItems(event);
        }
        writeCharacter('}');
        return length;
    }

    private void writeItems(Event event) {
        writeBytes(ITEMS_START);
        for (int item = 0; item < event.getItemCount(); item++) {
            if (item > 0) {
                writeCharacter(',');
            }
            writeNumber(ITEM_ACCOUNT, event.getItemAccountId(item));
            writeNumber(ITEM_REQUEST, event.getItemRequestId(item));
            writeNumber(ITEM_SITE, event.getItemPostingSite(item));
            writeNumber(ITEM_QUANTITY, event.getItemQuantity(item));
            writeCharacter('}');
        }
        writeCharacter(']');
    }

    private void writeNumber(byte[] prefix, long number) {
        writeBytes(prefix);
        length += buffer.putLongAscii(length, number);
    }

    private void writeName(byte[] prefix, Enum<?> value) {
        writeBytes(prefix);
        writeCharacter('"');
        length += buffer.putStringWithoutLengthAscii(length, value.name());
        writeCharacter('"');
    }

    private void writeBytes(byte[] bytes) {
        buffer.putBytes(length, bytes);
        length += bytes.length;
    }

    private void writeCharacter(char character) {
        buffer.putByte(length++, (byte) character);
    }

    private static byte[] createPrefix(char separator, EventField field) {
        return encodeText(separator + "\"" + field.getExportName() + "\":");
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
