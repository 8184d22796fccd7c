package dev.mulberry.testbed.record;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The responses that one thread received, in arrival order. All responses of a connection are in one log. After the
 * appending thread has finished, any thread may read.
 */
public final class ResponseLog implements AutoCloseable {
    private static final int RECEIVED = 0;
    private static final int POSITION = 8;
    private static final int TIMESTAMP = 16;
    private static final int REQUEST_ID = 24;
    private static final int OTHER_REQUEST_ID = 32;
    private static final int PRICE = 40;
    private static final int QUANTITY = 48;
    private static final int COUNTERPARTY_OR_FILLED = 56;
    private static final int ACCOUNT = 64;
    private static final int INSTRUMENT = 68;
    private static final int KIND = 72;
    private static final int SITE = 73;
    private static final int SHARD = 74;
    private static final int ORIGIN = 75;
    private static final int TYPE = 76;
    private static final int REASON = 77;
    private static final int FLAGS = 78;
    private static final int ROW_BYTES = 80;

    private static final int TERMINAL_FLAG = 1;
    private static final int QUEUED_FLAG = 2;
    private static final int MAKER_FLAG = 4;

    private static final List<Response.Kind> KINDS = List.of(Response.Kind.values());

    final RowTable rows = new RowTable(ROW_BYTES);
    private long openNanos;

    public int getCount() {
        return rows.getRowCount();
    }

    /** Allocates memory for {@code responseCount} responses ahead of the measurement. */
    public void ensureCapacity(long responseCount) {
        rows.ensureCapacity(responseCount);
    }

    /** Sets the clock reading that {@link #readResponse} subtracts from every receive time, earlier ones included. */
    public void setOpenNanos(long openNanos) {
        this.openNanos = openNanos;
    }

    long getOpenNanos() {
        return openNanos;
    }

    public void appendResponse(Response response) {
        int row = rows.appendRows(1);
        MutableDirectBuffer chunk = rows.getChunk(row);
        int offset = rows.getOffset(row);
        chunk.putLong(offset + RECEIVED, response.receivedNanos);
        chunk.putLong(offset + POSITION, response.position);
        chunk.putLong(offset + TIMESTAMP, response.timestamp);
        chunk.putLong(offset + REQUEST_ID, response.requestId);
        chunk.putLong(offset + OTHER_REQUEST_ID, response.otherRequestId);
        chunk.putLong(offset + PRICE, response.price);
        chunk.putLong(offset + QUANTITY, response.quantity);
        chunk.putLong(
                offset + COUNTERPARTY_OR_FILLED,
                response.type == ReportType.FILL ? response.counterpartyAccount : response.filledQuantity);
        chunk.putInt(offset + ACCOUNT, response.account);
        chunk.putInt(offset + INSTRUMENT, response.instrument);
        chunk.putByte(offset + KIND, (byte) KINDS.indexOf(response.kind));
        chunk.putByte(offset + SITE, (byte) response.site);
        chunk.putByte(offset + SHARD, (byte) response.shard);
        chunk.putByte(offset + ORIGIN, (byte) response.origin);
        chunk.putByte(offset + TYPE, (byte) response.type.value());
        chunk.putByte(offset + REASON, (byte) response.reason.value());
        int flags = (response.terminal ? TERMINAL_FLAG : 0)
                | (response.queued ? QUEUED_FLAG : 0)
                | (response.maker ? MAKER_FLAG : 0);
        chunk.putByte(offset + FLAGS, (byte) flags);
    }

    /** Overwrites every field of {@code response} with the row at {@code index}. */
    public void readResponse(int index, Response response) {
        DirectBuffer chunk = rows.getChunk(index);
        int offset = rows.getOffset(index);
        response.receivedNanos = chunk.getLong(offset + RECEIVED) - openNanos;
        response.position = chunk.getLong(offset + POSITION);
        response.timestamp = chunk.getLong(offset + TIMESTAMP);
        response.requestId = chunk.getLong(offset + REQUEST_ID);
        response.otherRequestId = chunk.getLong(offset + OTHER_REQUEST_ID);
        response.price = chunk.getLong(offset + PRICE);
        response.quantity = chunk.getLong(offset + QUANTITY);
        response.filledQuantity = chunk.getLong(offset + COUNTERPARTY_OR_FILLED);
        response.counterpartyAccount = (int) response.filledQuantity;
        response.account = chunk.getInt(offset + ACCOUNT);
        response.instrument = chunk.getInt(offset + INSTRUMENT);
        response.kind = KINDS.get(chunk.getByte(offset + KIND));
        response.site = chunk.getByte(offset + SITE);
        response.shard = chunk.getByte(offset + SHARD);
        response.origin = chunk.getByte(offset + ORIGIN);
        response.type = ReportType.get(chunk.getByte(offset + TYPE));
        response.reason = Reason.get(chunk.getByte(offset + REASON));
        int flags = chunk.getByte(offset + FLAGS);
        response.terminal = (flags & TERMINAL_FLAG) != 0;
        response.queued = (flags & QUEUED_FLAG) != 0;
        response.maker = (flags & MAKER_FLAG) != 0;
    }

    @Override
    public void close() {
        rows.close();
    }
}
