package dev.mulberry.storage.history;

import dev.mulberry.storage.FormatHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The lowest and the highest request id of each account in a range of events. An account has one pair for each
 * magnitude of its ids, so that a counter and a clock do not span the ids between them.
 */
final class IdRanges {
    private static final int MAGIC = 0x5344494D;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int ROW_BYTES = 3 * Long.BYTES;
    private static final long ABSENT = 0;

    private final Long2LongHashMap lowIdsByKey = new Long2LongHashMap(ABSENT);
    private final Long2LongHashMap highIdsByKey = new Long2LongHashMap(ABSENT);

    /** Returns the rows of an intact file, or null. */
    static @Nullable ByteBuffer decodeRows(byte[] bytes) {
        ByteBuffer file = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        boolean isIntact = bytes.length >= HEADER_BYTES
                && file.getInt() == MAGIC
                && file.getInt() == FormatHeader.computeChecksum(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        return isIntact ? file.slice().order(ByteOrder.LITTLE_ENDIAN) : null;
    }

    /**
     * Returns false if no event that {@code rows} describe refers to the request. {@code account} is
     * {@link HistoryEvent#NO_KEY} for any.
     */
    static boolean mayContain(ByteBuffer rows, int account, long requestId) {
        long key = computeKey(account, requestId);
        for (int offset = 0; offset < rows.capacity(); offset += ROW_BYTES) {
            if ((account == HistoryEvent.NO_KEY || rows.getLong(offset) == key)
                    && rows.getLong(offset + Long.BYTES) <= requestId
                    && requestId <= rows.getLong(offset + 2 * Long.BYTES)) {
                return true;
            }
        }
        return false;
    }

    /** Ignores an id that is not positive. No query may use the index for one. */
    void addId(int account, long requestId) {
        if (account != HistoryEvent.NO_KEY && requestId > 0) {
            addRange(computeKey(account, requestId), requestId, requestId);
        }
    }

    void addRows(ByteBuffer rows) {
        while (rows.hasRemaining()) {
            addRange(rows.getLong(), rows.getLong(), rows.getLong());
        }
    }

    byte[] encodeFile() {
        long[] keys = lowIdsByKey.keySet().stream().mapToLong(Long::longValue).toArray();
        Arrays.sort(keys);
        ByteBuffer file =
                ByteBuffer.allocate(HEADER_BYTES + keys.length * ROW_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        file.putInt(MAGIC).putInt(0);
        for (long key : keys) {
            file.putLong(key).putLong(lowIdsByKey.get(key)).putLong(highIdsByKey.get(key));
        }
        return file.putInt(
                        Integer.BYTES,
                        FormatHeader.computeChecksum(file.array(), HEADER_BYTES, keys.length * ROW_BYTES))
                .array();
    }

    private void addRange(long key, long lowId, long highId) {
        long currentLowId = lowIdsByKey.get(key);
        if (currentLowId == ABSENT || lowId < currentLowId) {
            lowIdsByKey.put(key, lowId);
        }
        if (highId > highIdsByKey.get(key)) {
            highIdsByKey.put(key, highId);
        }
    }

    /** The magnitude is the number of leading zero bytes, which tells counters and clocks in ms, µs and ns apart. */
    private static long computeKey(int account, long requestId) {
        return ((long) account << Byte.SIZE) | (Long.numberOfLeadingZeros(requestId) / Byte.SIZE);
    }
}
