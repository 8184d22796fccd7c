package dev.mulberry.storage.history;

import dev.mulberry.storage.history.RequestIndex.Range;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills the {@link RequestIndex} of a stored log, one short read at a time. Only background tasks call it. */
final class RequestIndexer {
    /** Whether the step found events to index, and the gaps that it found among them. */
    record Step(boolean hasWorked, List<HistoryGap> newGaps) {}

    private final StoredLog log;
    private final RequestIndex index;
    private final int leafEventCount;
    private @Nullable Range range;
    private IdRanges ids = new IdRanges();
    private long nextIndex;

    /** The log's start when {@link #range} was chosen. {@link #ids} omits the events up to it. */
    private long initialStartIndex;

    RequestIndexer(StoredLog log, RequestIndex index, int leafEventCount) {
        this.log = log;
        this.index = index;
        this.leafEventCount = leafEventCount;
    }

    /** Indexes some events. It starts no range among the last {@code lagEventCount} of the log. */
    Step runStep(RequestKeyReader keyReader, long lagEventCount) throws IOException {
        long startIndex = log.getStartPosition().index();
        if (range == null || startIndex < initialStartIndex) {
            initialStartIndex = startIndex;
            ids = new IdRanges();
            List<HistoryGap> gaps = log.getGaps();
            range = index.findMissingLeaf(
                            startIndex,
                            log.getLastPosition().index() - lagEventCount,
                            leafEventCount,
                            leaf -> gaps.stream()
                                    .noneMatch(gap -> gap.previous().index() < leaf.lastIndex()
                                            && gap.last().index() > leaf.previousIndex()))
                    .orElse(null);
            if (range == null) {
                return new Step(false, List.of());
            }
            nextIndex = range.previousIndex() + 1;
        }
        HistoryPage page =
                new HistoryPage(HistoryQuery.ofRange(Math.max(nextIndex, startIndex + 1), range.lastIndex(), 1)
                        .withCondition(event -> {
                            keyReader.readKeys(event, ids::addId);
                            return false;
                        }));
        List<HistoryGap> newGaps = log.fillPage(page);
        nextIndex = page.getNextIndex();
        if (page.getStatus() == HistoryPage.Status.OK
                && nextIndex > range.lastIndex()
                && range.lastIndex() > startIndex) {
            index.addRange(range, ids, startIndex);
        }
        if (page.getStatus() != HistoryPage.Status.OK || nextIndex > range.lastIndex()) {
            range = null;
        }
        return new Step(true, newGaps);
    }
}
