package dev.mulberry.engine.state;

/**
 * The work that may be done before yielding, counted in rows visited. Code that loops over rows reports them here, and
 * the owner starts no further step once the budget is exhausted. A step is never interrupted, so each must bound its
 * own rows.
 *
 * <p>An engine resets its budget for each entry, so it is not part of the state. It decides which entry logs an event,
 * so a count must follow from the replicated state alone: never from the shape of a tree, a hint or a query.
 */
public final class WorkBudget {
    /** Entries of earlier rules versions ignore the budget. */
    public static final int FIRST_RULES_VERSION = 4;

    /** The fixed cost of a step: finding its job, its row and that row's neighbours. */
    public static final int ROWS_PER_STEP = 8;

    /** The cost of logging and applying an event, and of each of its items. */
    public static final int ROWS_PER_EVENT = 4;

    /** The most rows that a loop visits in one step if a later step can continue it. */
    public static final int MAX_ROWS_PER_LOOP = 256;

    private long grantedRowCount;
    private long spentRowCount;

    /** Starts a new period with a budget of {@code rowCount}. */
    public void reset(long rowCount) {
        grantedRowCount = rowCount;
        spentRowCount = 0;
    }

    public void grantRows(long rowCount) {
        grantedRowCount += rowCount;
    }

    /** Raises the budget, if necessary, so that {@code rowCount} rows are left. */
    public void ensureRows(long rowCount) {
        grantedRowCount = Math.max(grantedRowCount, spentRowCount + rowCount);
    }

    public void spendRows(long rowCount) {
        spentRowCount += rowCount;
    }

    public boolean isExhausted() {
        return spentRowCount >= grantedRowCount;
    }

    /** Returns the rows spent since {@link #reset}. */
    public long getSpentRowCount() {
        return spentRowCount;
    }
}
