package dev.mulberry.engine.state;

/**
 * Accesses the int columns of a row whose page and offset {@link Table} has already resolved. Code on the order path
 * resolves a row once, because that costs more instructions than the access itself.
 */
public final class Cells {
    private Cells() {}

    public static int getInt(long[] page, int offset, int intColumn) {
        return (int) (page[offset + (intColumn >> 1)] >> ((intColumn & 1) * Integer.SIZE));
    }

    public static void addInt(long[] page, int offset, int intColumn, int delta) {
        setInt(page, offset, intColumn, getInt(page, offset, intColumn) + delta);
    }

    public static void setInt(long[] page, int offset, int intColumn, int value) {
        int cell = offset + (intColumn >> 1);
        int shift = (intColumn & 1) * Integer.SIZE;
        page[cell] = (page[cell] & ~(0xFFFF_FFFFL << shift)) | (Integer.toUnsignedLong(value) << shift);
    }
}
