package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

import java.util.Arrays;

/**
 * The free rows of a table, linked through the rows themselves. A page without a live row is <em>released</em>: its
 * rows leave the list and its memory returns to the {@link NativeHeap}. Released pages are used again before the table
 * grows.
 */
abstract class FreeList {
    /** With one, a table whose size varies around a page boundary would release and clear that page all the time. */
    private static final int MIN_EMPTY_PAGE_COUNT = 2;

    /** A release walks the whole list, so it waits until the empty pages hold this fraction of it. */
    private static final int MIN_EMPTY_DIVISOR = 4;

    /** Int columns of {@link #pages}. A link is 1 plus the index of the next released page, or 0. */
    private static final int RELEASED = 0;

    private static final int NEXT_RELEASED_LINK = 1;

    protected final Table table;

    private final StateStore store;
    private final Table pages;
    private final int pageShift;
    private final int rowStride;
    private int firstFreeRow;
    private int firstReleasedLink;

    /** This and the following counts are derived from the replicated state. */
    private int[] liveCountsByPage = new int[1];

    private int freeCount;
    private int emptyPageCount;

    /** @param rowStride the rows in one allocation */
    FreeList(StateStore store, String name, String headName, Table table, int rowStride) {
        this.store = store;
        this.table = table;
        this.rowStride = rowStride;
        pageShift = Integer.numberOfTrailingZeros(table.getRowsPerPage());
        pages = store.createTable(name + ".releasedPages", 1);
        store.addScalar(name + "." + headName, () -> firstFreeRow, value -> firstFreeRow = (int) value);
        store.addScalar(name + ".firstReleasedLink", () -> firstReleasedLink, value -> firstReleasedLink = (int) value);
        store.addFreeList(this);
    }

    abstract int getNextFreeRow(int row);

    abstract void setNextFreeRow(int row, int nextRow);

    /** Returns a row that was never allocated. */
    abstract int appendRow();

    /** Returns the row that {@link #appendRow} will return next. */
    abstract int getEndRow();

    /** Returns false for a row below {@link #getEndRow} that {@link #appendRow} skips. */
    abstract boolean isAllocatable(int row);

    /** Returns a row that may still have its earlier content. */
    final int takeRow() {
        if (firstFreeRow == NO_ROW && firstReleasedLink != 0) {
            reuseReleasedPage();
        }
        int row = firstFreeRow;
        if (row == NO_ROW) {
            row = appendRow();
            addLiveRows(row, 1);
        } else {
            firstFreeRow = getNextFreeRow(row);
            freeCount--;
            emptyPageCount -= addLiveRows(row, 1) == 1 ? 1 : 0;
            requestReleaseIfDue();
        }
        return row;
    }

    final void returnRow(int row) {
        linkRow(row);
        countFreeRow(row);
    }

    final int getFirstFreeRow() {
        return firstFreeRow;
    }

    /** Returns the number of free rows that take memory. */
    public final int getFreeCount() {
        return freeCount;
    }

    final boolean isReleased(int row) {
        return firstReleasedLink != 0 && pages.getInt(row >>> pageShift, RELEASED) != 0;
    }

    /** Derives the counts of a list that a snapshot has restored. */
    final void countRestoredRows() {
        Arrays.fill(liveCountsByPage, 0);
        freeCount = 0;
        emptyPageCount = 0;
        for (int row = 0; row < getEndRow(); row += rowStride) {
            if (isAllocatable(row) && !isReleased(row)) {
                addLiveRows(row, 1);
            }
        }
        for (int row = firstFreeRow; row != NO_ROW; row = getNextFreeRow(row)) {
            countFreeRow(row);
        }
    }

    final void releaseEmptyPages() {
        if (!isReleaseDue()) {
            return;
        }
        int previousReleasedLink = firstReleasedLink;
        int row = firstFreeRow;
        firstFreeRow = NO_ROW;
        while (row != NO_ROW) {
            int nextRow = getNextFreeRow(row);
            if (liveCountsByPage[row >>> pageShift] > 0) {
                linkRow(row);
            } else {
                freeCount--;
                markReleased(row);
            }
            row = nextRow;
        }
        for (int link = firstReleasedLink;
                link != previousReleasedLink;
                link = pages.getInt(link - 1, NEXT_RELEASED_LINK)) {
            table.discardPage((link - 1) << pageShift);
        }
        emptyPageCount = 0;
    }

    private boolean isReleaseDue() {
        return emptyPageCount >= MIN_EMPTY_PAGE_COUNT
                && ((long) emptyPageCount << pageShift) / rowStride >= freeCount / MIN_EMPTY_DIVISOR;
    }

    private void requestReleaseIfDue() {
        if (isReleaseDue()) {
            store.requestPageRelease();
        }
    }

    private void markReleased(int row) {
        if (!isReleased(row)) {
            int page = row >>> pageShift;
            pages.setInt(page, RELEASED, 1);
            pages.setInt(page, NEXT_RELEASED_LINK, firstReleasedLink);
            firstReleasedLink = page + 1;
        }
    }

    private void reuseReleasedPage() {
        int page = firstReleasedLink - 1;
        firstReleasedLink = pages.getInt(page, NEXT_RELEASED_LINK);
        pages.clearRow(page);
        for (int row = ((page + 1) << pageShift) - rowStride; row >= page << pageShift; row -= rowStride) {
            if (row < getEndRow() && isAllocatable(row)) {
                linkRow(row);
                freeCount++;
            }
        }
        emptyPageCount++;
    }

    private void linkRow(int row) {
        setNextFreeRow(row, firstFreeRow);
        firstFreeRow = row;
    }

    private void countFreeRow(int row) {
        freeCount++;
        if (addLiveRows(row, -1) == 0) {
            emptyPageCount++;
            requestReleaseIfDue();
        }
    }

    /** Returns the new number of live rows in the page of {@code row}. */
    private int addLiveRows(int row, int delta) {
        int page = row >>> pageShift;
        if (page >= liveCountsByPage.length) {
            liveCountsByPage = Arrays.copyOf(liveCountsByPage, 2 * page);
        }
        liveCountsByPage[page] += delta;
        return liveCountsByPage[page];
    }
}
