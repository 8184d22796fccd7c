package dev.mulberry.storage.history;

/**
 * Consecutive events that a log must hold, but has no intact file for: those after {@code previous} through
 * {@code last}.
 */
public record HistoryGap(IndexAndHash previous, IndexAndHash last, Cause cause) {
    /** Why the events are not stored. The names are part of the disk format. */
    public enum Cause {
        /** Their files are damaged or missing. */
        DAMAGED,
        /** The replica started from a peer's snapshot that follows them. */
        DEFERRED,
        /** The replica's site started from another site's snapshot that follows them. */
        INHERITED
    }

    public HistoryGap(IndexAndHash previous, IndexAndHash last) {
        this(previous, last, Cause.DAMAGED);
    }

    public long getFirstIndex() {
        return previous.index() + 1;
    }

    public long getEventCount() {
        return last.index() - previous.index();
    }

    public boolean contains(long index) {
        return previous.index() < index && index <= last.index();
    }
}
