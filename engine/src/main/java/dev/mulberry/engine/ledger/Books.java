package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.Cells;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.PageGeometry;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import dev.mulberry.engine.state.Treaps;
import dev.mulberry.protocol.Side;

/**
 * Numbers the books densely from 1. A book is the postings on one side of one instrument, and the orders that wait for
 * them. Books are never deleted, so a component can keep per-book state in a table of its own. What most events need is
 * in the book's record of two cache lines, whose public columns belong to the policy.
 */
public final class Books {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int REPLENISHED = LAYOUT.addInt();
    private static final int MINIMUM_COUNT = LAYOUT.addInt();
    private static final int FORMAT_1_POSTING_ROOT = LAYOUT.addInt();
    private static final int ORDER_ROOT = LAYOUT.addInt();
    public static final int CLAIM_COUNT = LAYOUT.addInt();
    private static final int ISSUED_QUANTITY = LAYOUT.addLong();
    private static final int RETIRED_QUANTITY = LAYOUT.addLong();

    public static final int PARKING_REVIEW_NANOS = LAYOUT.addLong();
    public static final int FORECAST_WIDTH = 5;
    public static final int FORECAST = LAYOUT.addLongs(FORECAST_WIDTH);
    public static final int BLOCK_SCORE = LAYOUT.addLong();
    public static final int NEXT_QUOTA_PREFETCH_NANOS = LAYOUT.addLong();

    public static final PageGeometry GEOMETRY = PageGeometry.ofWidth(LAYOUT.getWidth());
    private static final int LINE_COUNT = Math.ceilDiv(LAYOUT.getWidth(), Table.LONGS_PER_CACHE_LINE);

    private final KeyedRows rows;
    private final Table table;

    /** Holds each book at most once. */
    private final RowQueue replenishedBooks;

    Books(StateStore store) {
        rows = new KeyedRows(store, "books", LAYOUT);
        table = rows.getTable();
        table.fixGeometry(GEOMETRY);
        store.addMergedTable("reserveAllocator.reviewNanos", table, PARKING_REVIEW_NANOS, 1);
        store.addMergedTable("demandForecast.books", table, FORECAST, FORECAST_WIDTH);
        store.addMergedTable("blockDetector.bookScores", table, BLOCK_SCORE, 1);
        store.addMergedTable("quotaRequester.nextPrefetchNanos", table, NEXT_QUOTA_PREFETCH_NANOS, 1);
        replenishedBooks = new RowQueue(store, "books.replenishedBooks", 1);
    }

    /** Returns the price as a sort key: on either side, a lower rank is better for the trader. */
    public static long computeRank(Side postingSide, long price) {
        return postingSide == Side.SELL ? price : -price;
    }

    public static Side getOppositeSide(Side side) {
        return side == Side.SELL ? Side.BUY : Side.SELL;
    }

    public int findBook(int instrumentId, Side postingSide) {
        return rows.findRow(instrumentId, postingSide.value());
    }

    public int findOrCreate(int instrumentId, Side postingSide) {
        int book = findBook(instrumentId, postingSide);
        return book != NO_ROW ? book : rows.insertRow(instrumentId, postingSide.value());
    }

    public KeyedRows getRows() {
        return rows;
    }

    public Table getRecords() {
        return table;
    }

    public void prefetchRecord(int book, CacheLineLoader loader) {
        loader.addLines(getAddress(book), LINE_COUNT);
    }

    public int getInstrumentId(int book) {
        return (int) rows.getFirstKey(book);
    }

    public Side getPostingSide(int book) {
        return Side.get((short) rows.getSecondKey(book));
    }

    /** Returns whether any posting has a minimum. If none has, sums of quota tell exactly what an order can fill. */
    public boolean hasMinimums(int book) {
        return Cells.getInt(getAddress(book), MINIMUM_COUNT) > 0;
    }

    /** Returns all that was issued to the book's live postings, modulo 2^64. */
    public long getIssuedQuantity(int book) {
        return Cells.get(getAddress(book), ISSUED_QUANTITY);
    }

    /** Returns the sum of the totals of the book's live postings, which bounds every other sum over the book. */
    public long getPostedQuantity(int book) {
        return getIssuedQuantity(book) - Cells.get(getAddress(book), RETIRED_QUANTITY);
    }

    /** Notes that quantity appeared at some site or price, so waiting orders and the policy should look again. */
    public void markReplenished(int book) {
        if (Cells.getInt(getAddress(book), REPLENISHED) == 0) {
            Cells.setInt(getWritableAddress(book), REPLENISHED, 1);
            replenishedBooks.append(book);
        }
    }

    public boolean hasWaitingOrders(int book) {
        return Cells.getInt(getAddress(book), ORDER_ROOT) != NO_ROW;
    }

    /** Creates the trees of the waiting orders, whose roots are in the books' rows. */
    public Treaps createOrderTrees(Table orders, int firstColumn) {
        return new Treaps(table, ORDER_ROOT, orders, firstColumn);
    }

    public boolean hasReplenishedBook() {
        return !replenishedBooks.isEmpty();
    }

    public int takeReplenishedBook() {
        int book = (int) replenishedBooks.removeHead();
        Cells.setInt(getWritableAddress(book), REPLENISHED, 0);
        return book;
    }

    /** Notes a change that matters only to waiting orders. */
    void markRematchable(int book) {
        if (hasWaitingOrders(book)) {
            markReplenished(book);
        }
    }

    public Treaps openFormat1PostingTrees(Table postings, int firstColumn) {
        return new Treaps(table, FORMAT_1_POSTING_ROOT, postings, firstColumn);
    }

    /** Clears all that does not follow from the postings: the waiting orders, the policy's columns and the queue. */
    void clearLocalState() {
        while (hasReplenishedBook()) {
            takeReplenishedBook();
        }
        for (int book = NO_ROW + 1; book <= rows.getLastRow(); book++) {
            table.setInt(book, ORDER_ROOT, NO_ROW);
            table.setInt(book, CLAIM_COUNT, 0);
            for (int column = PARKING_REVIEW_NANOS; column < LAYOUT.getWidth(); column++) {
                table.set(book, column, 0);
            }
        }
    }

    void addIssuedQuantity(int book, long delta) {
        Cells.add(getWritableAddress(book), ISSUED_QUANTITY, delta);
    }

    void addRetiredQuantity(int book, long delta) {
        Cells.add(getWritableAddress(book), RETIRED_QUANTITY, delta);
    }

    void addMinimumCount(int book, int delta) {
        Cells.addInt(getWritableAddress(book), MINIMUM_COUNT, delta);
    }

    private long getAddress(int book) {
        return table.getAddress(book, GEOMETRY);
    }

    private long getWritableAddress(int book) {
        return table.getWritableAddress(book, GEOMETRY);
    }
}
