package dev.mulberry.engine.event;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One decoded event. Instances are reused so that the order path allocates nothing: a receiver copies what it needs
 * before it returns.
 */
public final class Event {
    /** The order waited for quota, or rested, before this event. */
    public static final int FLAG_QUEUED = 1;

    /** The first event of its order. Counting these gives a site's demand. */
    public static final int FLAG_FIRST = 2;

    /** The {@link EventField#POSTING_SITE} of a cancel whose target is not a known posting. */
    public static final int UNKNOWN_SITE = 3;

    /** The account or instrument of an event that has none. */
    public static final int NO_ID = -1;

    public static final int MAX_ITEM_COUNT = 96;

    /** An item is a posting's account, request id and site, and a quantity. */
    public static final int ITEM_WIDTH = 4;

    /** The slots after the fields carry the varints of an encoding that are not fields. */
    static final int WALL_LEAD_SLOT = EventField.values().length;

    static final int ITEM_COUNT_SLOT = WALL_LEAD_SLOT + 1;
    static final int SENDER_TAG_SLOT = ITEM_COUNT_SLOT + 1;

    private static final long[] ZERO_VALUES = new long[SENDER_TAG_SLOT + 1];

    final long[] values = ZERO_VALUES.clone();
    final long[] items = new long[MAX_ITEM_COUNT * ITEM_WIDTH];

    /** The varints of the item that is being encoded. */
    final long[] itemCodes = new long[ITEM_WIDTH];

    private EventType type = EventType.IMPORTED;
    private long timestamp;
    private long wallNanos;
    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int length;
    private DirectBuffer trailerBuffer = buffer;
    private int trailerOffset;
    private int trailerLength;

    /** Starts a new event with all fields 0 and no items. */
    public Event reset(EventType newType) {
        type = newType;
        trailerLength = 0;
        // A few vector instructions, where Arrays.fill compiles to a loop.
        System.arraycopy(ZERO_VALUES, 0, values, 0, ZERO_VALUES.length);
        return this;
    }

    public Event set(EventField field, long value) {
        values[field.getSlot()] = value;
        return this;
    }

    /** Marks this event, whose type has no items, as the first answer to the request of that sender. */
    public Event setSenderTag(int senderTag) {
        values[SENDER_TAG_SLOT] = Integer.toUnsignedLong(senderTag);
        return this;
    }

    public Event setTime(long newTimestamp, long newWallNanos) {
        timestamp = newTimestamp;
        wallNanos = HybridTimestamp.getPhysicalNanos(newWallNanos);
        return this;
    }

    public Event addItem(int accountId, long requestId, int postingSite, long quantity) {
        int start = (int) values[ITEM_COUNT_SLOT]++ * ITEM_WIDTH;
        items[start] = accountId;
        items[start + 1] = requestId;
        items[start + 2] = postingSite;
        items[start + 3] = quantity;
        return this;
    }

    public EventType getType() {
        return type;
    }

    public long getTimestamp() {
        return timestamp;
    }

    /** Returns the origin's wall clock reading, rounded down to 65,536 ns. The timestamp may be ahead of it. */
    public long getWallNanos() {
        return wallNanos;
    }

    public long get(EventField field) {
        return values[field.getSlot()];
    }

    public int getInt(EventField field) {
        return (int) get(field);
    }

    /** Returns the account that the event answers, or {@link #NO_ID}. */
    public int getAccountId() {
        return getId(EventField.ACCOUNT_ID);
    }

    /** Returns the dealer of a fill, or {@link #NO_ID}. */
    public int getPostingAccountId() {
        return getId(EventField.POSTING_ACCOUNT_ID);
    }

    /** Returns the instrument, or {@link #NO_ID} if the event concerns none or all. */
    public int getInstrumentId() {
        return getId(EventField.INSTRUMENT_ID);
    }

    public long getRequestId() {
        return get(EventField.REQUEST_ID);
    }

    /** Returns the tag of the copy that ran if this is the first answer to a request that had one, and otherwise 0. */
    public int getSenderTag() {
        return (int) values[SENDER_TAG_SLOT];
    }

    public long getTargetRequestId() {
        return get(EventField.TARGET_REQUEST_ID);
    }

    /** Returns the side, or {@code NULL_VAL} if the type has none. */
    public Side getSide() {
        return type.hasField(EventField.SIDE) ? Side.get((short) get(EventField.SIDE)) : Side.NULL_VAL;
    }

    public Reason getReason() {
        return Reason.get((short) get(EventField.REASON));
    }

    public boolean hasFlag(int flag) {
        return (get(EventField.FLAGS) & flag) != 0;
    }

    public int getItemCount() {
        return (int) values[ITEM_COUNT_SLOT];
    }

    public int getItemAccountId(int item) {
        return (int) items[item * ITEM_WIDTH];
    }

    public long getItemRequestId(int item) {
        return items[item * ITEM_WIDTH + 1];
    }

    public int getItemPostingSite(int item) {
        return (int) items[item * ITEM_WIDTH + 2];
    }

    public long getItemQuantity(int item) {
        return items[item * ITEM_WIDTH + 3];
    }

    /** Returns the buffer that this event was last encoded into or decoded from. */
    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    /** Returns the fields by export name, in encoding order, with any items as a list under {@code items}. */
    public Map<String, Object> toFieldMap() {
        Map<String, Object> fields = new LinkedHashMap<>();
        type.getFields().forEach(field -> fields.put(field.getExportName(), getExportValue(field)));
        if (type.hasItems()) {
            fields.put(
                    "items",
                    IntStream.range(0, getItemCount()).mapToObj(this::toItemMap).toList());
        }
        return fields;
    }

    @Override
    public String toString() {
        return type + "@" + timestamp + toFieldMap();
    }

    void setEncoding(DirectBuffer newBuffer, int newOffset, int newLength) {
        buffer = newBuffer;
        offset = newOffset;
        length = newLength;
    }

    /** Returns the length of the encoded {@link Trailer}, or 0 if there is none. */
    int getTrailerLength() {
        return trailerLength;
    }

    void setTrailer(DirectBuffer source, int sourceOffset, int byteCount) {
        trailerBuffer = source;
        trailerOffset = sourceOffset;
        trailerLength = byteCount;
    }

    byte[] copyTrailer() {
        byte[] bytes = new byte[trailerLength];
        trailerBuffer.getBytes(trailerOffset, bytes);
        return bytes;
    }

    /** Writes the trailer at {@code targetOffset}, and returns the offset after it. */
    int writeTrailer(MutableDirectBuffer target, int targetOffset) {
        // Without a client reference most have 2 or 3 bytes, for which a bulk copy costs more than a loop.
        int index = 0;
        for (; index + Long.BYTES <= trailerLength; index += Long.BYTES) {
            target.putLong(targetOffset + index, trailerBuffer.getLong(trailerOffset + index));
        }
        for (; index < trailerLength; index++) {
            target.putByte(targetOffset + index, trailerBuffer.getByte(trailerOffset + index));
        }
        return targetOffset + trailerLength;
    }

    private int getId(EventField field) {
        return type.hasField(field) ? getInt(field) : NO_ID;
    }

    private Object getExportValue(EventField field) {
        return switch (field) {
            case SIDE -> getSide().name();
            case REASON -> getReason().name();
            default -> get(field);
        };
    }

    private Map<String, Object> toItemMap(int item) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(EventField.POSTING_ACCOUNT_ID.getExportName(), getItemAccountId(item));
        fields.put(EventField.POSTING_REQUEST_ID.getExportName(), getItemRequestId(item));
        fields.put(EventField.POSTING_SITE.getExportName(), getItemPostingSite(item));
        fields.put(EventField.QUANTITY.getExportName(), getItemQuantity(item));
        return fields;
    }
}
