package dev.mulberry.storage.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The disjoint gaps of one log, oldest first. */
final class GapList {
    private final List<HistoryGap> gaps = new ArrayList<>();

    List<HistoryGap> toList() {
        return List.copyOf(gaps);
    }

    boolean isEmpty() {
        return gaps.isEmpty();
    }

    boolean containsIndex(long index) {
        return gaps.stream().anyMatch(gap -> gap.contains(index));
    }

    /**
     * Returns the position before the first gap between {@code start} and {@code limit}, or {@code limit} if there is
     * none.
     */
    IndexAndHash findIntactEnd(IndexAndHash start, IndexAndHash limit) {
        return gaps.stream()
                .map(HistoryGap::previous)
                .filter(end -> end.index() >= start.index() && end.index() < limit.index())
                .findFirst()
                .orElse(limit);
    }

    void addAll(List<HistoryGap> newGaps) {
        gaps.addAll(newGaps);
        gaps.sort(Comparator.comparingLong(HistoryGap::getFirstIndex));
    }

    /** Divides the gap that spans {@code position}, if there is one. */
    void splitAt(IndexAndHash position) {
        for (int index = 0; index < gaps.size(); index++) {
            HistoryGap gap = gaps.get(index);
            if (gap.contains(position.index()) && gap.contains(position.index() + 1)) {
                gaps.set(index, new HistoryGap(gap.previous(), position, gap.cause()));
                gaps.add(index + 1, new HistoryGap(position, gap.last(), gap.cause()));
                return;
            }
        }
    }

    /** Removes the events after {@code previous} through {@code last}. No gap may span {@code previous}. */
    void removeRange(IndexAndHash previous, IndexAndHash last) {
        gaps.removeIf(
                gap -> gap.previous().index() >= previous.index() && gap.last().index() <= last.index());
        gaps.replaceAll(gap -> gap.contains(last.index()) ? new HistoryGap(last, gap.last(), gap.cause()) : gap);
    }
}
