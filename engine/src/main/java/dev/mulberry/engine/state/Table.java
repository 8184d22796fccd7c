package dev.mulberry.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.BitUtil;

/**
 * A sparse array of fixed-width rows of {@code long}s, in pages that grow as they are written. Unwritten cells read as 0.
 *
 * <p>Pages are large, so that the directory and the pages' length fields stay in the cache. A snapshot works in smaller
 * blocks, so that a write during one copies little; see {@link TableCapture}.
 *
 * <p>Columns of {@code int}s are numbered in halves: int columns 2n and 2n + 1 occupy long column n. {@link RowLayout}
 * assigns both kinds.
 */
public final class Table {
    /** The null reference. Allocated rows start at 1, so that a zeroed cell refers to nothing. */
    public static final int NO_ROW = 0;

    static final int MAX_BLOCK_LONGS = 1024;
    static final int BLOCKS_PER_PAGE = 16;
    static final int MAX_PAGE_LONGS = MAX_BLOCK_LONGS * BLOCKS_PER_PAGE;

    /** Is read in place of every unallocated row. Never written. */
    static final long[] ZERO_PAGE = new long[MAX_PAGE_LONGS];

    private static final long[] EMPTY_PAGE = {};

    private final int width;
    private final int pageShift;
    private final int rowMask;
    private final List<TableCapture> captures = new ArrayList<>();
    private final ArrayDeque<long[]> sparePages = new ArrayDeque<>(0);
    private long[][] pages = {};

    /**
     * All ones but the sign while {@link #captures} has any, and otherwise 0. It sends writes to the slow path without
     * a branch of their own, which the compiler would drop until the first snapshot and then recompile everywhere.
     */
    private int captureMask;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads of prefetchRow.
    private long prefetchSink;

    Table(int width) {
        this.width = width;
        int rowsPerPage = computeRowsPerPage(width);
        pageShift = Integer.numberOfTrailingZeros(rowsPerPage);
        rowMask = rowsPerPage - 1;
    }

    public long get(int row, int column) {
        return getPage(row)[getOffset(row) + column];
    }

    /**
     * Like {@link #get}, for a row whose block is not all zeros. It has no branch, so the compiler resolves the row once for
     * several reads.
     */
    public long getStored(int row, int column) {
        return getStoredPage(row)[getOffset(row) + column];
    }

    public int getStoredInt(int row, int intColumn) {
        return Cells.getInt(getStoredPage(row), getOffset(row), intColumn);
    }

    public long[] getStoredPage(int row) {
        return pages[row >>> pageShift];
    }

    public void set(int row, int column, long value) {
        getWritablePage(row)[getOffset(row) + column] = value;
    }

    /** Adds {@code delta} to a cell and returns the new value. */
    public long add(int row, int column, long delta) {
        long[] page = getWritablePage(row);
        int cell = getOffset(row) + column;
        page[cell] += delta;
        return page[cell];
    }

    public int getInt(int row, int intColumn) {
        return Cells.getInt(getPage(row), getOffset(row), intColumn);
    }

    public void setInt(int row, int intColumn, int value) {
        Cells.setInt(getWritablePage(row), getOffset(row), intColumn, value);
    }

    public void addInt(int row, int intColumn, int delta) {
        Cells.addInt(getWritablePage(row), getOffset(row), intColumn, delta);
    }

    public void setBits(int row, int intColumn, int mask, boolean value) {
        int bits = getInt(row, intColumn);
        setInt(row, intColumn, value ? bits | mask : bits & ~mask);
    }

    /**
     * Starts to load a row of up to 8 columns. Java has no prefetch instruction, but the processor runs a few hundred
     * instructions past a read whose result nothing waits for, so the cache misses of nearby calls overlap.
     */
    public void prefetchRow(int row) {
        long[] page = getPage(row);
        prefetchSink += page[getOffset(row)] + page[getOffset(row) + width - 1];
    }

    /** Returns the page of a row, for reading at {@link #getOffset}. */
    public long[] getPage(int row) {
        long[] page = getPageOrEmpty(row);
        return getOffset(row) < page.length ? page : ZERO_PAGE;
    }

    /** Returns the page of a row, for writing to the row's block. It is valid until the next write to another block. */
    public long[] getWritablePage(int row) {
        long[] page = getPageOrEmpty(row);
        return (getOffset(row) | captureMask) < page.length ? page : prepareWrite(row);
    }

    /** Returns the index of the row's column 0 in its page. */
    public int getOffset(int row) {
        return (row & rowMask) * width;
    }

    void clearRow(int row) {
        int start = (row & rowMask) * width;
        Arrays.fill(getWritablePage(row), start, start + width, 0);
    }

    static int computeRowsPerPage(int width) {
        return Integer.highestOneBit(MAX_PAGE_LONGS / width);
    }

    int getWidth() {
        return width;
    }

    int getRowsPerPage() {
        return rowMask + 1;
    }

    int getRowsPerBlock() {
        return getRowsPerPage() / BLOCKS_PER_PAGE;
    }

    int getBlockLongs() {
        return getRowsPerBlock() * width;
    }

    /** Zeroes the page of a written row. The memory of up to {@code maxSpareCount} such pages is kept for later ones. */
    void discardPage(int row, int maxSpareCount) {
        long[] page = getPageOrEmpty(row);
        if (captures.isEmpty() && page.length == getPageLongs()) {
            sparePages.push(page);
        }
        while (sparePages.size() > maxSpareCount) {
            sparePages.pop();
        }
        pages[row >>> pageShift] = EMPTY_PAGE;
    }

    TableCapture capture() {
        captures.removeIf(TableCapture::isClosed);
        captures.add(new TableCapture(pages.clone(), width, getBlockLongs()));
        captureMask = Integer.MAX_VALUE;
        return captures.getLast();
    }

    boolean hasOpenCapture() {
        return !captures.stream().allMatch(TableCapture::isClosed);
    }

    void discardAllPages() {
        pages = new long[0][];
    }

    private int getPageLongs() {
        return getRowsPerPage() * width;
    }

    private long[] getPageOrEmpty(int row) {
        int pageIndex = row >>> pageShift;
        return pageIndex < pages.length ? pages[pageIndex] : EMPTY_PAGE;
    }

    private long[] prepareWrite(int row) {
        for (int index = captures.size() - 1; index >= 0; index--) {
            if (captures.get(index).isClosed()) {
                captures.remove(index);
            } else {
                captures.get(index).saveBlock(row / getRowsPerBlock());
            }
        }
        captureMask = captures.isEmpty() ? 0 : Integer.MAX_VALUE;
        if (getOffset(row) >= getPageOrEmpty(row).length) {
            growPage(row);
        }
        return getPageOrEmpty(row);
    }

    /** A page doubles until it holds the row. One that follows a full page is allocated whole. */
    private void growPage(int row) {
        int pageIndex = row >>> pageShift;
        if (pageIndex >= pages.length) {
            int oldLength = pages.length;
            pages = Arrays.copyOf(pages, BitUtil.findNextPositivePowerOfTwo(pageIndex + 1));
            Arrays.fill(pages, oldLength, pages.length, EMPTY_PAGE);
        }
        int pageLongs = getPageLongs();
        if (pages[pageIndex].length == 0 && !sparePages.isEmpty()) {
            pages[pageIndex] = sparePages.pop();
            Arrays.fill(pages[pageIndex], 0);
        } else {
            boolean followsFullPage = pageIndex > 0 && pages[pageIndex - 1].length == pageLongs;
            int blockCount = BitUtil.findNextPositivePowerOfTwo(getOffset(row) / getBlockLongs() + 1);
            pages[pageIndex] =
                    Arrays.copyOf(pages[pageIndex], followsFullPage ? pageLongs : blockCount * getBlockLongs());
        }
    }
}
