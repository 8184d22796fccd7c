package dev.mulberry.engine.policy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.Cells;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Table;

/**
 * Each site's recent demand for each book, from the orders in the three origin logs.
 *
 * <p>The averages decay by time or by order count, whichever is slower. A hot book thus follows demand that moves
 * within a round trip or two, and a quiet one averages enough orders to be more than noise. Sites are compared by order
 * counts, because a single large order says little about the next. Java's floating point is deterministic, and these
 * values only steer proposals.
 */
public final class DemandForecast {
    private static final float WINDOW_NANOS = 100e6f;
    private static final float WINDOW_ORDER_COUNT = 64;

    /** A book is busy after this many orders in a row, each within {@link #WINDOW_NANOS} of the previous one. */
    private static final int BUSY_ORDER_COUNT = 8;

    /**
     * A busy book is hot above this many orders per {@link #WINDOW_NANOS}. At 64, 0.2% more fills of {@code scarce}
     * wait.
     */
    private static final int HOT_ORDER_COUNT = 32;

    /** Under earlier rules, every book counts as busy. */
    private static final int IDLE_BOOK_RULES_VERSION = 2;

    private static final int FILL_AVERAGE_RULES_VERSION = 4;
    private static final int BURST_END_RULES_VERSION = 6;

    private static final RowLayout LAYOUT = new RowLayout(Books.FORECAST);
    private static final int LAST_ORDER_NANOS = LAYOUT.addLong();
    private static final int ELAPSED_NANOS = LAYOUT.addInt();
    private static final int QUANTITY = LAYOUT.addInt();
    private static final int ORDER_COUNTS = LAYOUT.addInts(MAX_SITE_COUNT);
    private static final int ORDERS_UNTIL_BUSY = LAYOUT.addInt();

    /** One column for each peer. */
    private static final int FILLED_QUANTITIES = LAYOUT.addInts(MAX_SITE_COUNT - 1);

    private final Table books;
    private final ShardClock clock;
    private final Controls controls;
    private final int localSite;

    DemandForecast(ShardState state) {
        books = state.books().getRecords();
        clock = state.clock();
        controls = state.controls();
        localSite = state.getLocalSite();
    }

    public void recordOrder(int book, int site, long quantity) {
        float gapNanos = getNanosSinceLastOrder(book);
        float decay = Math.max(1 - 1f / WINDOW_ORDER_COUNT, 1 - gapNanos / WINDOW_NANOS);
        long address = getWritableAddress(book);
        if (gapNanos > WINDOW_NANOS && controls.getRulesVersion() >= BURST_END_RULES_VERSION) {
            // A count that outlasted its burst would make the next few orders look like another.
            decay = Math.min(decay, WINDOW_ORDER_COUNT / (float) sumOrderCounts(address));
        }
        Cells.set(address, LAST_ORDER_NANOS, clock.getShardTimeNanos());
        updateAverage(address, ELAPSED_NANOS, decay, gapNanos);
        updateAverage(address, QUANTITY, decay, (float) quantity);
        for (int counted = 0; counted < MAX_SITE_COUNT; counted++) {
            updateAverage(address, ORDER_COUNTS + counted, decay, counted == site ? 1 : 0);
        }
        if (controls.getRulesVersion() >= IDLE_BOOK_RULES_VERSION) {
            int remainingCount = Math.max(0, Cells.getInt(address, ORDERS_UNTIL_BUSY) - 1);
            Cells.setInt(address, ORDERS_UNTIL_BUSY, gapNanos > WINDOW_NANOS ? BUSY_ORDER_COUNT : remainingCount);
        }
        if (controls.getRulesVersion() >= FILL_AVERAGE_RULES_VERSION) {
            updateAverage(address, FILLED_QUANTITIES, decay, 0);
            updateAverage(address, FILLED_QUANTITIES + 1, decay, 0);
        }
        // Only a burst gathers so many orders. Without this, the gaps of a quiet past would hide it for a long time.
        if (sumOrderCounts(address) > 2 * WINDOW_ORDER_COUNT && getAverage(address, ELAPSED_NANOS) > WINDOW_NANOS) {
            updateAverage(address, ELAPSED_NANOS, 0, WINDOW_NANOS);
        }
    }

    public void recordFill(int book, int peer, long quantity) {
        if (peer != localSite && controls.getRulesVersion() >= FILL_AVERAGE_RULES_VERSION) {
            updateAverage(getWritableAddress(book), getFillColumn(peer), 1, (float) quantity);
        }
    }

    /** The averages outlast a burst by many seconds, so they predict the next round trip only while this holds. */
    boolean isBusy(int book) {
        return Cells.getInt(getAddress(book), ORDERS_UNTIL_BUSY) == 0;
    }

    boolean isHot(int book) {
        return isBusy(book) && getOrderCount(book) * WINDOW_NANOS > HOT_ORDER_COUNT * getElapsedNanos(book);
    }

    public double getOrderCount(int book, int site) {
        return getValue(book, ORDER_COUNTS + site);
    }

    /** Returns the mean quantity of the book's orders, or 0 if it has had none. */
    public double getMeanOrderQuantity(int book) {
        long address = getAddress(book);
        return getAverage(address, QUANTITY) / Math.max(1, sumOrderCounts(address));
    }

    /** Returns the quantity that the orders at {@code site} are expected to ask for within {@code durationNanos}. */
    long forecastQuantity(int book, int site, long durationNanos) {
        // A fraction of an order is no order: it would deny a block that needs all of a quiet book.
        double quantity = Math.floor(getOrderCount(book, site) * durationNanos / getElapsedNanos(book))
                * getMeanOrderQuantity(book);
        return (long) Math.min(quantity, EngineSettings.MAX_QUANTITY);
    }

    /** Returns the quantity that {@code peer} is expected to fill within {@code durationNanos}. */
    long forecastFills(int book, int peer, long durationNanos) {
        return (long) (getValue(book, getFillColumn(peer)) * (durationNanos / getElapsedNanos(book)));
    }

    private int getFillColumn(int peer) {
        return FILLED_QUANTITIES + (peer < localSite ? peer : peer - 1);
    }

    private double getElapsedNanos(int book) {
        return Math.max(WINDOW_NANOS, getValue(book, ELAPSED_NANOS) + getNanosSinceLastOrder(book));
    }

    public double getOrderCount(int book) {
        return sumOrderCounts(getAddress(book));
    }

    private static double sumOrderCounts(long address) {
        return (double) getAverage(address, ORDER_COUNTS)
                + getAverage(address, ORDER_COUNTS + 1)
                + getAverage(address, ORDER_COUNTS + 2);
    }

    /** Returns whether this site has accepted or imported an order for the book later than {@code shardTimeNanos}. */
    public boolean hasOrderAfter(int book, long shardTimeNanos) {
        return Cells.get(getAddress(book), LAST_ORDER_NANOS) > shardTimeNanos;
    }

    float getNanosSinceLastOrder(int book) {
        return (float) (clock.getShardTimeNanos() - Cells.get(getAddress(book), LAST_ORDER_NANOS));
    }

    private float getValue(int book, int column) {
        return Float.intBitsToFloat(Cells.getInt(getAddress(book), column));
    }

    private static float getAverage(long address, int column) {
        return Float.intBitsToFloat(Cells.getInt(address, column));
    }

    private static void updateAverage(long address, int column, float decay, float addend) {
        Cells.setInt(address, column, Float.floatToRawIntBits(getAverage(address, column) * decay + addend));
    }

    private long getAddress(int book) {
        return books.getAddress(book, Books.GEOMETRY);
    }

    private long getWritableAddress(int book) {
        return books.getWritableAddress(book, Books.GEOMETRY);
    }
}
