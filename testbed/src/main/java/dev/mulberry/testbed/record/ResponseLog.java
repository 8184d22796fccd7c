package dev.mulberry.testbed.record;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The responses that one thread received, in arrival order. All responses of a connection are in one log. Another
 * thread may read the responses whose count the appending thread has published to it.
 *
 * <p>Ten minutes at the peak rate are over 400 million responses, so they are packed: five bytes of enumerations and
 * flags, a word with the length of each number, and the numbers in zigzag form without their leading zero bytes.
 */
public final class ResponseLog implements AutoCloseable {
    private static final int LENGTHS = 0;
    private static final int SHARD = 4;
    private static final int ORIGIN = 5;
    private static final int TYPE = 6;
    private static final int REASON = 7;
    private static final int FLAGS = 8;
    private static final int NUMBERS = 9;
    private static final int NUMBER_COUNT = 10;
    private static final int TYPICAL_WORD_COUNT = 11;
    private static final int MAX_WORD_COUNT = Math.ceilDiv(NUMBERS + NUMBER_COUNT * Long.BYTES, Integer.BYTES);

    /** A length code is a byte count, except that the largest stands for eight bytes. */
    private static final int LENGTH_CODE_BITS = 3;

    private static final int MAX_LENGTH_CODE = 7;

    private static final int TERMINAL_FLAG = 1;
    private static final int QUEUED_FLAG = 2;
    private static final int MAKER_FLAG = 4;
    private static final int KIND_SHIFT = 3;
    private static final int SITE_SHIFT = 5;
    private static final int TWO_BIT_MASK = 3;
    private static final List<Response.Kind> KINDS = List.of(Response.Kind.values());

    private final RowTable words = new RowTable(Integer.BYTES);

    /** The index in {@link #words} of each response. */
    private final RowTable firstWords = new RowTable(Integer.BYTES);

    private final MutableDirectBuffer replacement = new UnsafeBuffer(new byte[MAX_WORD_COUNT * Integer.BYTES]);

    private long openNanos;

    // Times are stored relative to the log's creation.
    private final long baseReceivedNanos;
    private final long baseTimestamp;

    /** Writes or reads the numbers of one response in order. */
    private static final class NumberCursor {
        private final MutableDirectBuffer chunk;
        private int offset;
        private int lengthCodes;
        private int shift;

        NumberCursor(MutableDirectBuffer chunk, int offset, int lengthCodes) {
            this.chunk = chunk;
            this.offset = offset;
            this.lengthCodes = lengthCodes;
        }

        void putNumber(long value) {
            long zigzag = (value << 1) ^ (value >> (Long.SIZE - 1));
            int code = Math.min(MAX_LENGTH_CODE, Long.BYTES - Long.numberOfLeadingZeros(zigzag) / Byte.SIZE);
            chunk.putLong(offset, zigzag, ByteOrder.LITTLE_ENDIAN);
            lengthCodes |= code << shift;
            advanceOffset(code);
        }

        long getNumber() {
            int code = (lengthCodes >>> shift) & MAX_LENGTH_CODE;
            long mask = code == MAX_LENGTH_CODE ? -1 : (1L << (code * Byte.SIZE)) - 1;
            long zigzag = chunk.getLong(offset, ByteOrder.LITTLE_ENDIAN) & mask;
            advanceOffset(code);
            return (zigzag >>> 1) ^ -(zigzag & 1);
        }

        private void advanceOffset(int code) {
            offset += code == MAX_LENGTH_CODE ? Long.BYTES : code;
            shift += LENGTH_CODE_BITS;
        }
    }

    public ResponseLog() {
        this(System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
    }

    private ResponseLog(long baseReceivedNanos, long baseTimestamp) {
        this.baseReceivedNanos = baseReceivedNanos;
        this.baseTimestamp = baseTimestamp;
    }

    public int getCount() {
        return firstWords.getRowCount();
    }

    /** Allocates memory for {@code responseCount} typical responses ahead of the measurement. */
    public void ensureCapacity(long responseCount) {
        firstWords.ensureCapacity(responseCount);
        words.ensureCapacity(responseCount * TYPICAL_WORD_COUNT);
    }

    /** Sets the clock reading that {@link #readResponse} subtracts from every receive time, earlier ones included. */
    public void setOpenNanos(long openNanos) {
        this.openNanos = openNanos;
    }

    public void appendResponse(Response response) {
        int firstWord = words.reserveContiguousRows(MAX_WORD_COUNT);
        int length =
                encodeResponse(response, response.receivedNanos, words.getChunk(firstWord), words.getOffset(firstWord));
        words.appendRows(Math.ceilDiv(length, Integer.BYTES));
        int index = firstWords.appendRows(1);
        firstWords.getChunk(index).putInt(firstWords.getOffset(index), firstWord);
    }

    /**
     * Stores a changed result of {@link #readResponse}. One thread at a time may call it, while another appends.
     *
     * @throws IllegalArgumentException if {@code response} takes more bytes than the one at {@code index}
     */
    public void replaceResponse(int index, Response response) {
        int firstWord = getFirstWord(index);
        MutableDirectBuffer chunk = words.getChunk(firstWord);
        int offset = words.getOffset(firstWord);
        NumberCursor stored = new NumberCursor(chunk, offset + NUMBERS, chunk.getInt(offset + LENGTHS));
        for (int count = 0; count < NUMBER_COUNT; count++) {
            stored.getNumber();
        }
        int length = encodeResponse(response, response.receivedNanos + openNanos, replacement, 0);
        if (length > stored.offset - offset) {
            throw new IllegalArgumentException(
                    "response " + index + " has " + (stored.offset - offset) + " bytes, and its replacement " + length);
        }
        chunk.putBytes(offset, replacement, 0, length);
    }

    /** Overwrites every field of {@code response} with the response at {@code index}. */
    public void readResponse(int index, Response response) {
        int firstWord = getFirstWord(index);
        MutableDirectBuffer chunk = words.getChunk(firstWord);
        int offset = words.getOffset(firstWord);
        NumberCursor numbers = new NumberCursor(chunk, offset + NUMBERS, chunk.getInt(offset + LENGTHS));
        response.receivedNanos = numbers.getNumber() + baseReceivedNanos - openNanos;
        response.account = (int) numbers.getNumber();
        response.position = numbers.getNumber();
        response.timestamp = numbers.getNumber() + baseTimestamp;
        response.requestId = numbers.getNumber();
        response.otherRequestId = numbers.getNumber();
        response.price = numbers.getNumber();
        response.quantity = numbers.getNumber();
        response.filledQuantity = numbers.getNumber();
        response.counterpartyAccount = (int) response.filledQuantity;
        response.instrument = (int) numbers.getNumber();
        response.shard = chunk.getByte(offset + SHARD);
        response.origin = chunk.getByte(offset + ORIGIN);
        response.type = ReportType.get(chunk.getByte(offset + TYPE));
        response.reason = Reason.get(chunk.getByte(offset + REASON));
        int flags = chunk.getByte(offset + FLAGS);
        response.terminal = (flags & TERMINAL_FLAG) != 0;
        response.queued = (flags & QUEUED_FLAG) != 0;
        response.maker = (flags & MAKER_FLAG) != 0;
        response.kind = KINDS.get((flags >> KIND_SHIFT) & TWO_BIT_MASK);
        response.site = (flags >> SITE_SHIFT) & TWO_BIT_MASK;
    }

    private int getFirstWord(int index) {
        return firstWords.getChunk(index).getInt(firstWords.getOffset(index));
    }

    /** Returns the length in bytes. It may overwrite up to eight bytes beyond that. */
    private int encodeResponse(Response response, long receivedNanos, MutableDirectBuffer chunk, int offset) {
        NumberCursor numbers = new NumberCursor(chunk, offset + NUMBERS, 0);
        numbers.putNumber(receivedNanos - baseReceivedNanos);
        numbers.putNumber(response.account);
        numbers.putNumber(response.position);
        if (response.kind != Response.Kind.CONFIRMATION) {
            numbers.putNumber(response.timestamp - baseTimestamp);
            numbers.putNumber(response.requestId);
            numbers.putNumber(response.otherRequestId);
            numbers.putNumber(response.price);
            numbers.putNumber(response.quantity);
            numbers.putNumber(
                    response.type == ReportType.FILL ? response.counterpartyAccount : response.filledQuantity);
            numbers.putNumber(response.instrument);
        }
        chunk.putInt(offset + LENGTHS, numbers.lengthCodes);
        chunk.putByte(offset + SHARD, (byte) response.shard);
        chunk.putByte(offset + ORIGIN, (byte) response.origin);
        chunk.putByte(offset + TYPE, (byte) response.type.value());
        chunk.putByte(offset + REASON, (byte) response.reason.value());
        int flags = (response.terminal ? TERMINAL_FLAG : 0)
                | (response.queued ? QUEUED_FLAG : 0)
                | (response.maker ? MAKER_FLAG : 0)
                | (KINDS.indexOf(response.kind) << KIND_SHIFT)
                | (response.site << SITE_SHIFT);
        chunk.putByte(offset + FLAGS, (byte) flags);
        return numbers.offset - offset;
    }

    void writeTo(DataOutputStream output) throws IOException {
        output.writeLong(baseReceivedNanos - openNanos);
        output.writeLong(baseTimestamp);
        firstWords.writeAllRows(output);
        words.writeAllRows(output);
    }

    static ResponseLog readFrom(DataInputStream input) throws IOException {
        ResponseLog log = new ResponseLog(input.readLong(), input.readLong());
        log.firstWords.readAllRows(input);
        log.words.readAllRows(input);
        return log;
    }

    @Override
    public void close() {
        firstWords.close();
        words.close();
    }
}
