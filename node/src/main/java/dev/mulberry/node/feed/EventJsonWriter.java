package dev.mulberry.node.feed;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Side;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Formats an event's fields as a JSON object, without a map per event. */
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
    private static final byte[] QUANTITY = createPrefix(',', EventField.QUANTITY);
    private static final byte[] SIDE = createPrefix(',', EventField.SIDE);
    private static final byte[] PRICE = createPrefix(',', EventField.PRICE);
    private static final byte[] MIN_QUANTITY = createPrefix(',', EventField.MIN_QUANTITY);
    private static final byte[] LIMIT_PRICE = createPrefix("limit_price");
    private static final byte[] ORDER_QUANTITY = createPrefix("order_quantity");
    private static final byte[] TIME_IN_FORCE = createPrefix("time_in_force");
    private static final byte[] QUOTA_WAIT = createPrefix("quota_wait_millis");
    private static final byte[] PRICE_PROTECTION = createPrefix("price_protection_bps");
    private static final byte[] BEST_PRICE = createPrefix("best_price");
    private static final byte[] PASS_OVER_CAUSE = createPrefix("pass_over_cause");
    private static final byte[] CLIENT_ORDER_ID = createPrefix("client_order_id");
    private static final byte[] CLIENT_ACCOUNT = createPrefix("client_account");
    private static final byte[] PARTIES = createPrefix("parties");
    private static final byte[] FILL_ID = createPrefix("fill_id");
    private static final byte[] NOTE = createPrefix("note");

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
    int writeFields(Event event, int shard, boolean isMakerView) {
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
        Trailer trailer = Trailer.decode(event);
        if (!isMakerView && !trailer.equals(Trailer.EMPTY)) {
            writeOrderRecord(event, trailer);
        }
        if (event.getType() == EventType.FILL_BUSTED) {
            writeText(
                    FILL_ID,
                    LogPosition.formatEventId(
                            shard, event.getInt(EventField.SITE), event.get(EventField.FILL_POSITION)));
        }
        writeText(NOTE, trailer.note());
        writeCharacter('}');
        return length;
    }

    private void writeOrderRecord(Event event, Trailer trailer) {
        Trailer.Terms terms = trailer.terms();
        if (terms != null && event.getType() == EventType.REJECTED && terms.side() != Side.NULL_VAL) {
            writeName(SIDE, terms.side());
        }
        Trailer.OrderOptions options = terms == null ? null : terms.options();
        if (terms != null) {
            writeNumber(options == null ? PRICE : LIMIT_PRICE, terms.price());
            writeNumber(options == null ? QUANTITY : ORDER_QUANTITY, terms.quantity());
        }
        if (options != null) {
            writeName(TIME_IN_FORCE, options.timeInForce());
            writeNumber(MIN_QUANTITY, options.minQuantity());
            writeNumber(QUOTA_WAIT, options.quotaWaitMillis());
            writeNumber(PRICE_PROTECTION, options.priceProtectionBps());
        }
        if (trailer.bestPrice() != 0) {
            writeNumber(BEST_PRICE, trailer.bestPrice());
        }
        if (trailer.passOverCause() != null) {
            writeName(PASS_OVER_CAUSE, trailer.passOverCause());
        }
        writeText(CLIENT_ORDER_ID, trailer.clientReference().clientOrderId());
        writeText(CLIENT_ACCOUNT, trailer.clientReference().clientAccount());
        writeText(PARTIES, trailer.clientReference().parties());
    }

    private void writeText(byte[] prefix, String text) {
        if (!text.isEmpty()) {
            writeBytes(prefix);
            writeCharacter('"');
            writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
            writeCharacter('"');
        }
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
            writeNumber(QUANTITY, event.getItemQuantity(item));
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

    private static byte[] createPrefix(String name) {
        return encodeText(",\"" + name + "\":");
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
