package dev.mulberry.engine.state;

/** Rows keyed by (account, instrument, request id), which is how every request and event names its target. */
public class RequestRows extends KeyedRows {
    private final RowMeter meter;

    @SuppressWarnings("this-escape") // The meter only stores the reference.
    protected RequestRows(StateStore store, String name, RowLayout layout) {
        super(store, name, layout);
        meter = store.getRowMeter();
        meter.addPool(this, this::getAccountId);
    }

    /** Returns a row with the key, or {@code NO_ROW}. {@link #findNext} gives any others. */
    public final int findFirst(int accountId, long requestId, int instrumentId) {
        return findRow(packIds(accountId, instrumentId), requestId);
    }

    public final int getAccountId(int row) {
        return unpackAccountId(getFirstKey(row));
    }

    public final int getInstrumentId(int row) {
        return (int) getFirstKey(row);
    }

    @Override
    public final void deleteRow(int row) {
        meter.addRows(getAccountId(row), -1);
        super.deleteRow(row);
    }

    protected final int insertRequest(int accountId, long requestId, int instrumentId) {
        meter.addRows(accountId, 1);
        return insertRow(packIds(accountId, instrumentId), requestId);
    }

    public static long packIds(int accountId, int instrumentId) {
        return ((long) accountId << Integer.SIZE) | Integer.toUnsignedLong(instrumentId);
    }

    public static int unpackAccountId(long packedIds) {
        return (int) (packedIds >>> Integer.SIZE);
    }
}
