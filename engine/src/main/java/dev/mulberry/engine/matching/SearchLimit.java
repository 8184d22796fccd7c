package dev.mulberry.engine.matching;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.WorkBudget;

/**
 * Bounds each walk over a book's postings during one search, and charges the visited rows to the work budget. A search
 * is the few walks with which one order matches and plans its request, or one grant moves quota. Valid during one step,
 * so not part of the state.
 */
public final class SearchLimit {
    /** Enough for almost every order, and so little that every command of an entry can have it. */
    public static final int SHORT_WALK_ROWS = 32;

    public static final int LONG_WALK_ROWS = Matcher.MAX_FILLS_TO_MINIMUM + Matcher.MAX_SKIPPED_POSTINGS;

    private final ShardState state;
    private final WorkBudget budget;
    private int maxWalkRows;
    private boolean reached;
    private int removedRowCount;

    public SearchLimit(ShardState state) {
        this.state = state;
        budget = state.budget();
    }

    public void beginSearch(boolean isLong) {
        maxWalkRows = isLong ? LONG_WALK_ROWS : SHORT_WALK_ROWS;
        reached = false;
        removedRowCount = 0;
    }

    /**
     * Returns whether a walk that has visited {@code visitedCount} rows may visit another, and charges that row if so.
     */
    public boolean tryVisitRow(int visitedCount) {
        if (visitedCount >= maxWalkRows && state.hasRowBudget()) {
            reached = true;
            return false;
        }
        budget.spendRows(1);
        return true;
    }

    void recordRemovedRow() {
        removedRowCount++;
    }

    /**
     * Returns how many visited rows this search took out of their book. They are another account's work, and are
     * visited once.
     */
    public int getRemovedRowCount() {
        return removedRowCount;
    }

    /** Returns whether a walk of this search stopped early. */
    public boolean isReached() {
        return reached;
    }

    /** Returns whether a later, long search would get further. */
    public boolean needsLongSearch() {
        return reached && (maxWalkRows == SHORT_WALK_ROWS || removedRowCount > 0);
    }
}
