package dev.mulberry.engine.state;

/**
 * The arrangement of rows in the large pages of a {@link Table}. The compiler treats the fields of a record in a static
 * final field as constants, so an address computed with one takes half the instructions.
 */
public record PageGeometry(int width, int pageShift, int rowBytes) {
    public static PageGeometry ofWidth(int width) {
        return new PageGeometry(
                width,
                Integer.numberOfTrailingZeros(Table.computeRowsPerBlock(width) * Table.BLOCKS_PER_PAGE),
                Table.computeRowBytes(width));
    }

    int getOffset(int row) {
        return (row & ((1 << pageShift) - 1)) * rowBytes;
    }
}
