package dev.mulberry.engine.site;

import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.Cells;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;

/**
 * Each protected dealer's limit, and the value that this shard has filled for it at this site. That count stops the
 * orders of one shard at once, whatever else fails. The nodes sum all shards and sites; see
 * journal/decisions/quote-protection.md.
 */
public final class QuoteProtections {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int MAX_VALUE = LAYOUT.addLong();
    private static final int INTERVAL_MILLIS = LAYOUT.addInt();
    private static final int TRIGGER_COUNT = LAYOUT.addInt();
    private static final int REPORTED_COUNT = LAYOUT.addInt();
    private static final int WINDOW = LAYOUT.addLongs(ValueWindow.CELL_COUNT);

    /** By account id. */
    private final Table rows;

    private final long[] window = new long[ValueWindow.CELL_COUNT];

    /** The accounts whose limits the current order has reached. Empty between orders, so not part of the state. */
    private final IntArrayList exhaustedAccountIds = new IntArrayList();

    private IntConsumer withdrawer = _ -> {};
    private int protectedCount;
    private boolean hasExhaustedAccount;

    QuoteProtections(StateStore store) {
        rows = store.createTable("quoteProtections.rows", LAYOUT.getWidth());
        store.addScalar("quoteProtections.protectedCount", () -> protectedCount, value -> protectedCount = (int) value);
    }

    /** Sets the action that withdraws all postings of an account. */
    public void setWithdrawer(IntConsumer newWithdrawer) {
        withdrawer = newWithdrawer;
    }

    /** Returns whether any account is protected. */
    public boolean isActive() {
        return protectedCount > 0;
    }

    public void prefetchAccount(int accountId, CacheLineLoader loader) {
        loader.addLines(rows.getAddress(accountId), Math.ceilDiv(LAYOUT.getWidth(), Table.LONGS_PER_CACHE_LINE));
    }

    public boolean hasLimit(int accountId, long maxValue, int intervalMillis) {
        return rows.get(accountId, MAX_VALUE) == maxValue && rows.getInt(accountId, INTERVAL_MILLIS) == intervalMillis;
    }

    /** Returns the number of the site's last trigger that this shard has applied. */
    public int getTriggerCount(int accountId) {
        return rows.getInt(accountId, TRIGGER_COUNT);
    }

    /** Returns the number of the last trigger that this shard has reported to the dealer. */
    public int getReportedCount(int accountId) {
        return rows.getInt(accountId, REPORTED_COUNT);
    }

    public void setReportedCount(int accountId, int triggerCount) {
        rows.setInt(accountId, REPORTED_COUNT, triggerCount);
    }

    /** A {@code maxValue} of 0 ends the protection. Another limit starts with an empty window. */
    public void setLimit(int accountId, long maxValue, int intervalMillis) {
        if (!hasLimit(accountId, maxValue, intervalMillis)) {
            protectedCount += Long.signum(maxValue) - Long.signum(rows.get(accountId, MAX_VALUE));
            rows.set(accountId, MAX_VALUE, maxValue);
            rows.setInt(accountId, INTERVAL_MILLIS, intervalMillis);
            clearWindow(accountId);
        }
    }

    /** Counts a fill of this site. The caller runs {@link #triggerExhaustedAccounts} after the order's match. */
    public void addFill(int accountId, long value, long nowNanos) {
        long maxValue = rows.get(accountId, MAX_VALUE);
        if (maxValue == 0) {
            return;
        }
        long address = rows.getAddress(accountId);
        for (int cell = 0; cell < ValueWindow.CELL_COUNT; cell++) {
            window[cell] = Cells.get(address, WINDOW + cell);
        }
        long sum = ValueWindow.addValue(window, nowNanos, rows.getInt(accountId, INTERVAL_MILLIS), value);
        saveWindow(accountId);
        if (sum >= maxValue && !exhaustedAccountIds.containsInt(accountId)) {
            exhaustedAccountIds.addInt(accountId);
            hasExhaustedAccount = true;
        }
    }

    /** Within a match, a withdrawal could leave the order below its minimum. */
    public void triggerExhaustedAccounts() {
        while (hasExhaustedAccount) {
            int accountId = exhaustedAccountIds.removeAt(0);
            hasExhaustedAccount = !exhaustedAccountIds.isEmpty();
            applyTrigger(accountId, getTriggerCount(accountId) + 1);
        }
    }

    /** Withdraws the account's postings, unless this shard has applied the trigger with this number or a later one. */
    public void applyTrigger(int accountId, int triggerCount) {
        if (triggerCount > getTriggerCount(accountId)) {
            rows.setInt(accountId, TRIGGER_COUNT, triggerCount);
            clearWindow(accountId);
            withdrawer.accept(accountId);
        }
    }

    private void clearWindow(int accountId) {
        ValueWindow.clearCells(window);
        saveWindow(accountId);
    }

    private void saveWindow(int accountId) {
        long address = rows.getWritableAddress(accountId);
        for (int cell = 0; cell < ValueWindow.CELL_COUNT; cell++) {
            Cells.set(address, WINDOW + cell, window[cell]);
        }
    }
}
