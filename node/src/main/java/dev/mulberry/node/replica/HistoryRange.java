package dev.mulberry.node.replica;

import dev.mulberry.storage.history.HistoryGap;

/** The events of the log of {@code origin} from {@code fromIndex} through {@code toIndex}. */
record HistoryRange(int origin, long fromIndex, long toIndex) {
    static HistoryRange ofGap(int origin, HistoryGap gap) {
        return new HistoryRange(origin, gap.getFirstIndex(), gap.last().index());
    }

    boolean overlaps(HistoryRange other) {
        return origin == other.origin && fromIndex <= other.toIndex && other.fromIndex <= toIndex;
    }

    /** Returns whether both ranges end at one event, as a range and its unfetched remainder do. */
    boolean hasSameEnd(HistoryRange other) {
        return origin == other.origin && toIndex == other.toIndex;
    }
}
