package dev.mulberry.testbed.record;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import java.util.List;
import org.agrona.MutableDirectBuffer;

/**
 * Every request of a run in time order. With several generators each holds the whole table and marks only the rows that
 * it sent. Once filled, the table may be read by any thread, and each row marked by one.
 */
public final class RequestTable implements AutoCloseable {
    private static final int TIME = 0;
    private static final int REQUEST_ID = 8;
    private static final int PRICE = 16;
    private static final int QUANTITY = 24;
    private static final int TARGET_OR_MINIMUM = 32;
    private static final int ACCOUNT = 40;
    private static final int INSTRUMENT = 44;
    private static final int SITE = 48;
    private static final int ACTION = 49;
    private static final int SIDE = 50;
    private static final int TIME_IN_FORCE = 51;

    /** The send lag in microseconds plus one, or 0 for a request that was not sent. */
    private static final int SEND_LAG = 52;

    private static final int ROW_BYTES = 56;
    private static final List<Action> ACTIONS = List.of(Action.values());

    final RowTable rows = new RowTable(ROW_BYTES);

    public int getCount() {
        return rows.getRowCount();
    }

    public void appendRequest(Request request) {
        int row = rows.appendRows(1);
        MutableDirectBuffer chunk = rows.getChunk(row);
        int offset = rows.getOffset(row);
        Terms terms = request.terms();
        chunk.putLong(offset + TIME, request.timeNanos());
        chunk.putLong(offset + REQUEST_ID, request.requestId());
        chunk.putLong(offset + PRICE, terms.price());
        chunk.putLong(offset + QUANTITY, terms.quantity());
        chunk.putLong(offset + TARGET_OR_MINIMUM, terms.action().hasTarget() ? terms.targetId() : terms.minQuantity());
        chunk.putInt(offset + ACCOUNT, request.account());
        chunk.putInt(offset + INSTRUMENT, request.instrument());
        chunk.putByte(offset + SITE, (byte) request.site());
        chunk.putByte(offset + ACTION, (byte) ACTIONS.indexOf(terms.action()));
        chunk.putByte(offset + SIDE, (byte) terms.side().value());
        chunk.putByte(offset + TIME_IN_FORCE, (byte) terms.timeInForce().value());
    }

    /** Allocates a copy of the row. The other getters allocate nothing. */
    public Request getRequest(int index) {
        Terms terms = new Terms(
                getAction(index),
                getSide(index),
                getTimeInForce(index),
                getPrice(index),
                getQuantity(index),
                getMinQuantity(index),
                getTargetId(index));
        return new Request(
                getTimeNanos(index),
                getSite(index),
                getAccount(index),
                getRequestId(index),
                getInstrument(index),
                terms);
    }

    public long getTimeNanos(int index) {
        return getLong(index, TIME);
    }

    public int getSite(int index) {
        return getUnsignedByte(index, SITE);
    }

    public int getAccount(int index) {
        return getInt(index, ACCOUNT);
    }

    public long getRequestId(int index) {
        return getLong(index, REQUEST_ID);
    }

    public int getInstrument(int index) {
        return getInt(index, INSTRUMENT);
    }

    public Action getAction(int index) {
        return ACTIONS.get(getUnsignedByte(index, ACTION));
    }

    public Side getSide(int index) {
        return Side.get(getUnsignedByte(index, SIDE));
    }

    public TimeInForce getTimeInForce(int index) {
        return TimeInForce.get(getUnsignedByte(index, TIME_IN_FORCE));
    }

    public long getPrice(int index) {
        return getLong(index, PRICE);
    }

    public long getQuantity(int index) {
        return getLong(index, QUANTITY);
    }

    public long getMinQuantity(int index) {
        return getAction(index).hasTarget() ? 0 : getLong(index, TARGET_OR_MINIMUM);
    }

    public long getTargetId(int index) {
        return getAction(index).hasTarget() ? getLong(index, TARGET_OR_MINIMUM) : 0;
    }

    /** Records that the request was passed to the client library {@code lagNanos} after its intended time. */
    public void markSent(int index, long lagNanos) {
        rows.getChunk(index)
                .putInt(rows.getOffset(index) + SEND_LAG, Math.clamp(lagNanos / 1_000 + 1, 1, Integer.MAX_VALUE));
    }

    public boolean isSent(int index) {
        return getInt(index, SEND_LAG) != 0;
    }

    public long getSendLagNanos(int index) {
        return (getInt(index, SEND_LAG) - 1) * 1_000L;
    }

    /** Returns the index of the first request at or after {@code timeNanos}, or the count if there is none. */
    public int findFirstIndex(long timeNanos) {
        int low = 0;
        int high = getCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getTimeNanos(middle) < timeNanos) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public void close() {
        rows.close();
    }

    private long getLong(int index, int field) {
        return rows.getChunk(index).getLong(rows.getOffset(index) + field);
    }

    private int getInt(int index, int field) {
        return rows.getChunk(index).getInt(rows.getOffset(index) + field);
    }

    private short getUnsignedByte(int index, int field) {
        return (short) Byte.toUnsignedInt(rows.getChunk(index).getByte(rows.getOffset(index) + field));
    }
}
