package dev.mulberry.engine.state;

import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Accesses the columns of a row whose address {@link Table} has resolved. Code on the order path resolves a row once,
 * because that costs more instructions than the access itself. Columns are not checked, so none may come from
 * unvalidated input.
 */
public final class Cells {
    /** An even int column is the low half of its long column. */
    private static final int LOW_HALF = ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN) ? 0 : 1;

    private static final long ARRAY_BASE_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    private Cells() {}

    public static long get(long address, int column) {
        return UnsafeApi.getLong(address + (long) column * Long.BYTES);
    }

    public static void set(long address, int column, long value) {
        UnsafeApi.putLong(address + (long) column * Long.BYTES, value);
    }

    /** Adds {@code delta} to a cell and returns the new value. */
    public static long add(long address, int column, long delta) {
        long value = get(address, column) + delta;
        set(address, column, value);
        return value;
    }

    public static int getInt(long address, int intColumn) {
        return UnsafeApi.getInt(address + (long) (intColumn ^ LOW_HALF) * Integer.BYTES);
    }

    public static void setInt(long address, int intColumn, int value) {
        UnsafeApi.putInt(address + (long) (intColumn ^ LOW_HALF) * Integer.BYTES, value);
    }

    public static void addInt(long address, int intColumn, int delta) {
        setInt(address, intColumn, getInt(address, intColumn) + delta);
    }

    public static void copyToArray(long address, int firstColumn, long[] target, int startIndex, int cellCount) {
        UnsafeApi.copyMemory(
                null,
                address + (long) firstColumn * Long.BYTES,
                target,
                getArrayOffset(target, startIndex, cellCount),
                (long) cellCount * Long.BYTES);
    }

    public static void copyFromArray(long[] source, int startIndex, long address, int firstColumn, int cellCount) {
        UnsafeApi.copyMemory(
                source,
                getArrayOffset(source, startIndex, cellCount),
                null,
                address + (long) firstColumn * Long.BYTES,
                (long) cellCount * Long.BYTES);
    }

    static void clearBytes(long address, long byteCount) {
        UnsafeApi.setMemory(address, byteCount, (byte) 0);
    }

    static void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        UnsafeApi.copyMemory(sourceAddress, targetAddress, byteCount);
    }

    private static long getArrayOffset(long[] array, int startIndex, int cellCount) {
        return ARRAY_BASE_OFFSET + (long) Objects.checkFromIndexSize(startIndex, cellCount, array.length) * Long.BYTES;
    }
}
