package dev.mulberry.node.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses which node a replica asks for which missing events. Each node may lack other events, and some may be lost on
 * all of them.
 *
 * <p>A <em>round</em> offers the ranges, most urgent first, to every source. A refusal costs one round trip. A timeout
 * excludes its source for the rest of the round, and the next round asks that source for another range, so that one
 * unreadable range hides no other.
 */
final class SourceRotation {
    record Attempt(int sourceId, HistoryRange range) {}

    private final Set<Attempt> refusedAttempts = new HashSet<>();
    private final Set<Attempt> timedOutAttempts = new HashSet<>();
    private final Set<Integer> excludedSourceIds = new HashSet<>();

    /**
     * Returns the first of {@code ranges} that one of {@code sourceIds} may still supply, or nothing at the end of the
     * round.
     */
    Optional<Attempt> findNextAttempt(List<Integer> sourceIds, List<HistoryRange> ranges) {
        for (HistoryRange range : ranges) {
            for (int sourceId : sourceIds) {
                Attempt attempt = new Attempt(sourceId, range);
                if (!excludedSourceIds.contains(sourceId)
                        && !refusedAttempts.contains(attempt)
                        && !timedOutAttempts.contains(attempt)) {
                    return Optional.of(attempt);
                }
            }
        }
        return Optional.empty();
    }

    void recordRefusal(Attempt attempt) {
        refusedAttempts.add(attempt);
    }

    void recordTimeout(Attempt attempt) {
        timedOutAttempts.add(attempt);
        excludedSourceIds.add(attempt.sourceId());
    }

    /** Takes back the timeouts of a source whose page has arrived. */
    void recordPage(int sourceId) {
        excludedSourceIds.remove(sourceId);
        timedOutAttempts.removeIf(attempt -> attempt.sourceId() == sourceId);
    }

    /** Keeps only the timeouts that ended a source's last round before it was asked for all of {@code ranges}. */
    void startRound(List<HistoryRange> ranges) {
        Set<Integer> unfinishedSourceIds = new HashSet<>(excludedSourceIds);
        excludedSourceIds.clear();
        unfinishedSourceIds.removeIf(
                sourceId -> findNextAttempt(List.of(sourceId), ranges).isEmpty());
        timedOutAttempts.removeIf(
                attempt -> !unfinishedSourceIds.contains(attempt.sourceId()) || !ranges.contains(attempt.range()));
        refusedAttempts.clear();
    }
}
