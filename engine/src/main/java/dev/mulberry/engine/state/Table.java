package dev.mulberry.engine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;

/**
 * A sparse array of fixed-width rows of {@code long}s, in native pages that are allocated as they are written.
 * Unwritten cells read as 0.
 *
 * <p>A snapshot works in blocks of up to 8 KiB, so that a write during one copies little; see {@link TableCapture}. A
 * small table has one block per page. Beyond 16 blocks it has 16 per page, so that its directory stays in the cache.
 *
 * <p>Columns of {@code int}s are numbered in halves: int columns 2n and 2n + 1 occupy long column n. {@link RowLayout}
 * assigns both kinds.
 */
public final class Table {
    /** The null reference. Allocated rows start at 1, so that a zeroed cell refers to nothing. */
    public static final int NO_ROW = 0;

    public static final int LONGS_PER_CACHE_LINE = BitUtil.CACHE_LINE_LENGTH / Long.BYTES;

    public static final int MAX_BLOCK_LONGS = 1024;
    static final int BLOCKS_PER_PAGE = 16;
    static final int MAX_PAGE_LONGS = MAX_BLOCK_LONGS * BLOCKS_PER_PAGE;

    /** Is read instead of every unallocated page. Never written. */
    static final long ZERO_PAGE = NativeHeap.allocateBytes(2L * MAX_PAGE_LONGS * Long.BYTES);

    private static final long EMPTY_DIRECTORY = NativeHeap.allocateBytes(Long.BYTES);

    static {
        Cells.set(EMPTY_DIRECTORY, 0, ZERO_PAGE);
    }

    private final int width;
    private final int rowBytes;
    private final PageArena arena;
    private final List<TableCapture> captures = new ArrayList<>();

    /** Pages that this table no longer uses, and that an open capture may read. */
    private final LongArrayList retiredPages = new LongArrayList(new long[0], 0, LongArrayList.DEFAULT_NULL_VALUE);

    /**
     * The address of {@link #pageCount} page addresses and a final {@link #ZERO_PAGE}, which stands for all higher
     * rows.
     */
    private long directory = EMPTY_DIRECTORY;

    private int pageCount;
    private int pageShift;
    private int rowMask;
    private boolean closed;

    /**
     * 0 while {@link #captures} has any, and otherwise all ones. It sends writes to the slow path without a branch of
     * their own, which the compiler would drop until the first snapshot and then recompile everywhere.
     */
    private long writeMask = -1;

    Table(PageArena arena, int width) {
        this.arena = arena;
        this.width = width;
        rowBytes = computeRowBytes(width);
        setRowsPerPage(getRowsPerBlock());
    }

    public long get(int row, int column) {
        return Cells.get(getAddress(row), checkColumn(column));
    }

    public void set(int row, int column, long value) {
        Cells.set(getWritableAddress(row), checkColumn(column), value);
    }

    /** Adds {@code delta} to a cell and returns the new value. */
    public long add(int row, int column, long delta) {
        return Cells.add(getWritableAddress(row), checkColumn(column), delta);
    }

    public int getInt(int row, int intColumn) {
        return Cells.getInt(getAddress(row), checkIntColumn(intColumn));
    }

    public void setInt(int row, int intColumn, int value) {
        Cells.setInt(getWritableAddress(row), checkIntColumn(intColumn), value);
    }

    public void addInt(int row, int intColumn, int delta) {
        Cells.addInt(getWritableAddress(row), checkIntColumn(intColumn), delta);
    }

    public void setBits(int row, int intColumn, int mask, boolean value) {
        int bits = getInt(row, intColumn);
        setInt(row, intColumn, value ? bits | mask : bits & ~mask);
    }

    /**
     * Returns the address of a row, for reading with {@link Cells}. It is valid until the next write to an unallocated
     * block.
     */
    public long getAddress(int row) {
        return getPage(row) + getOffset(row);
    }

    /** Like {@link #getAddress(int)}, for writing to the row's block before the next snapshot. */
    public long getWritableAddress(int row) {
        return getWritablePage(getPage(row), row) + getOffset(row);
    }

    /** Gives the table large pages now, so that it can be accessed with {@code geometry}. */
    public void fixGeometry(PageGeometry geometry) {
        if (pageCount > 0 || !geometry.equals(PageGeometry.ofWidth(width))) {
            throw new IllegalArgumentException(
                    geometry + " does not fit a table with width=" + width + " and pageCount=" + pageCount);
        }
        setRowsPerPage(getRowsPerPage());
    }

    /** Like {@link #getAddress(int)}, with the constant that was passed to {@link #fixGeometry}. */
    public long getAddress(int row, PageGeometry geometry) {
        return getPageAt(row >>> geometry.pageShift()) + geometry.getOffset(row);
    }

    public long getWritableAddress(int row, PageGeometry geometry) {
        return getWritablePage(getPageAt(row >>> geometry.pageShift()), row) + geometry.getOffset(row);
    }

    void clearRow(int row) {
        long address = getWritableAddress(row);
        for (int column = 0; column < width; column++) {
            Cells.set(address, column, 0);
        }
    }

    public static int computeRowsPerBlock(int width) {
        return Integer.highestOneBit(MAX_BLOCK_LONGS / width);
    }

    /** Pads a row to whole cache lines if that adds at most a quarter. */
    static int computeRowBytes(int width) {
        int alignedWidth = BitUtil.align(width, LONGS_PER_CACHE_LINE);
        return (alignedWidth - width <= width / 4 ? alignedWidth : width) * Long.BYTES;
    }

    /** Returns a row from which all cells are 0. */
    public int getRowLimit() {
        return Math.toIntExact((long) pageCount << pageShift);
    }

    int getWidth() {
        return width;
    }

    /** Returns the number of rows that {@link #discardPage} zeroes. */
    int getRowsPerPage() {
        return getRowsPerBlock() * BLOCKS_PER_PAGE;
    }

    int getRowsPerBlock() {
        return computeRowsPerBlock(width);
    }

    /** Zeroes the aligned {@link #getRowsPerPage} rows that include {@code row}, and frees their memory. */
    void discardPage(int row) {
        int firstPageIndex = (row & -getRowsPerPage()) >>> pageShift;
        discardPages(firstPageIndex, firstPageIndex + (getRowsPerPage() >>> pageShift));
    }

    public void discardAllPages() {
        discardPages(0, pageCount);
    }

    TableCapture capture() {
        removeClosedCaptures();
        long[] pages = new long[pageCount];
        Arrays.setAll(pages, pageIndex -> Cells.get(directory, pageIndex));
        captures.add(new TableCapture(arena, pages, (rowMask + 1) / getRowsPerBlock(), width, rowBytes));
        writeMask = 0;
        return captures.getLast();
    }

    boolean hasOpenCapture() {
        return !captures.stream().allMatch(TableCapture::isClosed);
    }

    /** Drops every address, so that the arena may be closed. Later reads return 0, and later writes throw. */
    void close() {
        closed = true;
        pageCount = 0;
        directory = EMPTY_DIRECTORY;
        retiredPages.clear();
    }

    /**
     * Columns are constants or validated sites, so only tests check them. The check would cost 4% of the engine's time.
     */
    private int checkColumn(int column) {
        assert isValidColumn(column) : column;
        return column;
    }

    private boolean isValidColumn(int column) {
        return column >= 0 && column < width;
    }

    private int checkIntColumn(int intColumn) {
        checkColumn(intColumn >> 1);
        return intColumn;
    }

    private long getPage(int row) {
        return getPageAt(row >>> pageShift);
    }

    private long getPageAt(int pageIndex) {
        return Cells.get(directory, Math.min(pageIndex, pageCount));
    }

    private long getWritablePage(long page, int row) {
        return ((page ^ ZERO_PAGE) & writeMask) != 0 ? page : prepareWrite(row);
    }

    private int getOffset(int row) {
        return (row & rowMask) * rowBytes;
    }

    private long getPageBytes() {
        return (rowMask + 1L) * rowBytes;
    }

    private void setRowsPerPage(int rowCount) {
        pageShift = Integer.numberOfTrailingZeros(rowCount);
        rowMask = rowCount - 1;
    }

    private long prepareWrite(int row) {
        if (closed || row < 0) {
            throw new IllegalStateException("cannot write to a table with closed=" + closed + " at row=" + row);
        }
        removeClosedCaptures();
        for (int index = 0; index < captures.size(); index++) {
            captures.get(index).saveBlockOfRow(row);
        }
        if (getPage(row) == ZERO_PAGE) {
            if (row >= getRowsPerPage() && rowMask + 1 < getRowsPerPage()) {
                mergeBlocks();
            }
            setPage(row >>> pageShift, arena.allocatePage(getPageBytes()));
        }
        return getPage(row);
    }

    private void removeClosedCaptures() {
        for (int index = captures.size() - 1; index >= 0; index--) {
            if (captures.get(index).isClosed()) {
                captures.remove(index);
            }
        }
        if (captures.isEmpty()) {
            writeMask = -1;
            while (!retiredPages.isEmpty()) {
                arena.freePage(retiredPages.popLong());
            }
        }
    }

    /** Copies the one-block pages of a small table into its first large page. */
    private void mergeBlocks() {
        long blockBytes = getPageBytes();
        setRowsPerPage(getRowsPerPage());
        if (pageCount > 0) {
            long page = arena.allocatePage(getPageBytes());
            for (int block = 0; block < Math.min(pageCount, BLOCKS_PER_PAGE); block++) {
                Cells.copyBytes(Cells.get(directory, block), page + block * blockBytes, blockBytes);
            }
            discardAllPages();
            setPage(0, page);
        }
    }

    private void setPage(int pageIndex, long page) {
        if (pageIndex >= pageCount) {
            int entryCount = BitUtil.findNextPositivePowerOfTwo(pageIndex + 2);
            long grownDirectory = arena.allocateDirectory(entryCount);
            for (int index = 0; index < entryCount; index++) {
                Cells.set(grownDirectory, index, Cells.get(directory, Math.min(index, pageCount)));
            }
            directory = grownDirectory;
            pageCount = entryCount - 1;
        }
        Cells.set(directory, pageIndex, page);
    }

    private void discardPages(int startPageIndex, int endPageIndex) {
        for (int pageIndex = startPageIndex; pageIndex < Math.min(endPageIndex, pageCount); pageIndex++) {
            if (Cells.get(directory, pageIndex) != ZERO_PAGE) {
                retiredPages.addLong(Cells.get(directory, pageIndex));
                Cells.set(directory, pageIndex, ZERO_PAGE);
            }
        }
        removeClosedCaptures();
    }
}
