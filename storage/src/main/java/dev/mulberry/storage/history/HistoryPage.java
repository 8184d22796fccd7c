package dev.mulberry.storage.history;

/**
 * One step of a read: copies of the matching events from the query's first index up to {@link #getNextIndex}.
 *
 * <p>A step does bounded work, so a page may be short or empty although more events match. The read is complete when
 * the next index has passed the query's last index or the log's.
 */
public final class HistoryPage {
    /** Whether the read can continue at the next index. */
    public enum Status {
        OK,
        /** Retention has removed the event at the next index. */
        EXPIRED,
        /** This replica's copy of the event at the next index is damaged, or the history was closed. */
        UNAVAILABLE
    }

    private final EventBatch events = new EventBatch();
    private final HistoryEvent view = new HistoryEvent();
    private final HistoryQuery query;
    private long nextIndex;
    private Status status = Status.OK;

    HistoryPage(HistoryQuery query) {
        this.query = query;
        nextIndex = query.fromIndex();
    }

    public Status getStatus() {
        return status;
    }

    /** Returns the first index that was not examined. */
    public long getNextIndex() {
        return nextIndex;
    }

    public int getEventCount() {
        return events.getEventCount();
    }

    /** Returns a view of the event in {@code row}, counted from 0. The next call reuses the view. */
    public HistoryEvent getEvent(int row) {
        return events.getEvent(row, view);
    }

    HistoryQuery getQuery() {
        return query;
    }

    void setStatus(Status status) {
        this.status = status;
    }

    boolean isFinished() {
        return nextIndex > query.toIndex() || events.getSizeBytes() >= query.maxBytes();
    }

    /** Passes over the events up to {@code lastIndex}, none of which matches. */
    void skipThrough(long lastIndex) {
        nextIndex = Math.max(nextIndex, Math.min(lastIndex, query.toIndex()) + 1);
    }

    /** Copies the matching events of a block that starts at or before the next index. */
    void scanBlock(EventBatch block) {
        scanBlock(block, Long.MAX_VALUE);
    }

    void scanBlock(EventBatch block, long lastIndex) {
        long firstIndex = block.getFirstIndex();
        while (!isFinished()
                && nextIndex >= firstIndex
                && nextIndex <= lastIndex
                && nextIndex - firstIndex < block.getEventCount()) {
            if (query.matches(block.getEvent((int) (nextIndex - firstIndex), view))) {
                events.add(view);
            }
            nextIndex++;
        }
    }
}
