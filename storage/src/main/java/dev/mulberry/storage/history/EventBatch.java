package dev.mulberry.storage.history;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;

/** Events in ascending index order, in two flat arrays that grow on demand and keep their size when cleared. */
public final class EventBatch {
    // The words of one row.
    private static final int INDEX = 0;
    private static final int RUNNING_HASH = 1;
    private static final int TIMESTAMP = 2;
    private static final int ACCOUNTS = 3;
    private static final int INSTRUMENT_AND_END_OFFSET = 4;
    private static final int ROW_WORDS = 5;

    private final ExpandableArrayBuffer payload;
    private long[] rows;
    private int eventCount;
    private int payloadBytes;

    public EventBatch() {
        this(0, 0);
    }

    private EventBatch(int eventCapacity, int payloadCapacityBytes) {
        rows = new long[(eventCapacity + 1) * ROW_WORDS];
        payload = new ExpandableArrayBuffer(payloadCapacityBytes);
    }

    /** Returns an empty batch that holds an eighth more than this one does before it has to grow. */
    EventBatch createSuccessor() {
        return new EventBatch(eventCount + eventCount / 8, payloadBytes + payloadBytes / 8);
    }

    public void add(HistoryEvent event) {
        int start = eventCount * ROW_WORDS;
        if (start == rows.length) {
            rows = Arrays.copyOf(rows, 2 * rows.length);
        }
        payload.putBytes(payloadBytes, event.getBuffer(), event.getOffset(), event.getLength());
        payloadBytes += event.getLength();
        rows[start + INDEX] = event.getIndex();
        rows[start + RUNNING_HASH] = event.getRunningHash();
        rows[start + TIMESTAMP] = event.getTimestamp();
        rows[start + ACCOUNTS] = packInts(event.getFirstAccount(), event.getSecondAccount());
        rows[start + INSTRUMENT_AND_END_OFFSET] = packInts(event.getInstrument(), payloadBytes);
        eventCount++;
    }

    /**
     * Adds the rows of {@code source} from {@code firstRow} until this batch has {@code maxSizeBytes}, and returns the
     * next row.
     */
    int addRows(EventBatch source, int firstRow, int maxSizeBytes) {
        int sourceOffset = firstRow == 0 ? 0 : source.getEndOffset(firstRow - 1);
        int freeBytes = maxSizeBytes - getSizeBytes();
        int rowCount = source.eventCount - firstRow;
        while (rowCount > 1
                && (rowCount - 1) * ROW_WORDS * Long.BYTES + source.getEndOffset(firstRow + rowCount - 2) - sourceOffset
                        >= freeBytes) {
            rowCount--;
        }
        int start = eventCount * ROW_WORDS;
        int end = start + rowCount * ROW_WORDS;
        if (end > rows.length) {
            rows = Arrays.copyOf(rows, Math.max(end, 2 * rows.length));
        }
        System.arraycopy(source.rows, firstRow * ROW_WORDS, rows, start, end - start);
        for (int word = start + INSTRUMENT_AND_END_OFFSET; word < end; word += ROW_WORDS) {
            rows[word] += payloadBytes - sourceOffset;
        }
        int length = source.getEndOffset(firstRow + rowCount - 1) - sourceOffset;
        payload.putBytes(payloadBytes, source.payload, sourceOffset, length);
        payloadBytes += length;
        eventCount += rowCount;
        return firstRow + rowCount;
    }

    /** Points {@code event} at the event in {@code row}, and returns it. */
    public HistoryEvent getEvent(int row, HistoryEvent event) {
        int start = Objects.checkIndex(row, eventCount) * ROW_WORDS;
        long accounts = rows[start + ACCOUNTS];
        long instrumentAndEndOffset = rows[start + INSTRUMENT_AND_END_OFFSET];
        int offset = row == 0 ? 0 : getEndOffset(row - 1);
        return event.setPosition(rows[start + INDEX], rows[start + RUNNING_HASH])
                .setTimestamp(rows[start + TIMESTAMP])
                .setKeys(getHighInt(accounts), (int) accounts, getHighInt(instrumentAndEndOffset))
                .setBytes(payload, offset, (int) instrumentAndEndOffset - offset);
    }

    /**
     * Points {@code events} at the bytes from {@code firstRow} through the first row that brings them to
     * {@code maxBytes}, or {@code maxRow} at most. Its other fields are those of that last row.
     */
    void getEvents(int firstRow, int maxRow, int maxBytes, HistoryEvent events) {
        int offset = firstRow == 0 ? 0 : getEndOffset(firstRow - 1);
        int lastRow = maxRow;
        if (getEndOffset(maxRow) - offset > maxBytes) {
            lastRow = firstRow;
            while (getEndOffset(lastRow) - offset < maxBytes) {
                lastRow++;
            }
        }
        getEvent(lastRow, events).setBytes(payload, offset, getEndOffset(lastRow) - offset);
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the index of the first event, or {@link Long#MAX_VALUE} if there is none. */
    public long getFirstIndex() {
        return eventCount == 0 ? Long.MAX_VALUE : rows[INDEX];
    }

    /** Returns the log's position at the last event of a non-empty batch. */
    IndexAndHash getLastPosition() {
        int start = (eventCount - 1) * ROW_WORDS;
        return new IndexAndHash(rows[start + INDEX], rows[start + RUNNING_HASH]);
    }

    int getPayloadBytes() {
        return payloadBytes;
    }

    void copyPayloadTo(byte[] target, int offset) {
        payload.getBytes(0, target, offset, payloadBytes);
    }

    int getSizeBytes() {
        return eventCount * ROW_WORDS * Long.BYTES + payloadBytes;
    }

    public void clear() {
        eventCount = 0;
        payloadBytes = 0;
    }

    private int getEndOffset(int row) {
        return (int) rows[row * ROW_WORDS + INSTRUMENT_AND_END_OFFSET];
    }

    private static long packInts(int high, int low) {
        return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }

    private static int getHighInt(long word) {
        return (int) (word >> Integer.SIZE);
    }
}
