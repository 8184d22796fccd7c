package dev.mulberry.storage.history;

/** Consecutive events that a log must hold, but whose files are damaged or missing: those after {@code previous} through {@code last}. */
public record HistoryGap(IndexAndHash previous, IndexAndHash last) {
    public long getFirstIndex() {
        return previous.index() + 1;
    }

    boolean contains(long index) {
        return previous.index() < index && index <= last.index();
    }
}
