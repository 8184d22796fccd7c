package dev.mulberry.cli.export;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers the postings that close while a tombstone for their id is pending. The tombstone's total covers the
 * postings of that id from all sites, including one whose close precedes it in the history but had not reached its
 * site.
 */
final class ConcurrentCloses {
    /** The position of an event in its origin log. */
    record Position(int shard, String site, long index) {}

    private record Target(long accountId, long requestId, long instrumentId) {
        static Target of(ExportRow row, String requestColumn) {
            return new Target(
                    row.getNumber("account_id"), row.getNumber(requestColumn), row.getNumber("instrument_id"));
        }
    }

    private record Tombstone(String site, long requestId) {}

    private record Link(int shard, String importingSite, String originSite) {}

    private record ClosedPosting(Position posted, long filledQuantity, List<Position> closes) {}

    private record PendingTarget(Set<Tombstone> tombstones, List<ClosedPosting> closedPostings) {}

    private final Map<Link, Long> importedIndexes = new HashMap<>();
    private final Map<Target, PendingTarget> pendingTargets = new HashMap<>();

    void recordImport(Position event, String originSite, long importedIndex) {
        importedIndexes.put(new Link(event.shard, event.site, originSite), importedIndex);
    }

    void addTombstone(ExportRow row, Position event) {
        pendingTargets
                .computeIfAbsent(
                        Target.of(row, "target_request_id"), _ -> new PendingTarget(new HashSet<>(), new ArrayList<>()))
                .tombstones
                .add(new Tombstone(event.site, row.getNumber("request_id")));
    }

    void removeTombstone(ExportRow row, Position event) {
        pendingTargets.computeIfPresent(Target.of(row, "target_request_id"), (_, target) -> {
            target.tombstones.remove(new Tombstone(event.site, row.getNumber("request_id")));
            return target.tombstones.isEmpty() ? null : target;
        });
    }

    /** Adds a posting that {@code row} is the first to close. {@link #recordClose} must follow. */
    void addClosedPosting(ExportRow row, String requestColumn, Position posted, long filledQuantity) {
        PendingTarget target = pendingTargets.get(Target.of(row, requestColumn));
        if (target != null) {
            target.closedPostings.add(new ClosedPosting(posted, filledQuantity, new ArrayList<>()));
        }
    }

    void recordClose(ExportRow row, String requestColumn, Position event, List<String> postingSites) {
        listClosedPostings(row, requestColumn).stream()
                .filter(posting -> postingSites.contains(posting.posted.site))
                .forEach(posting -> posting.closes.add(event));
    }

    /** Returns the filled quantity of the closed postings that were still open at the site of {@code event}. */
    long sumConcurrentlyClosedFills(ExportRow row, String requestColumn, Position event) {
        return listClosedPostings(row, requestColumn).stream()
                .filter(posting -> isCauseOf(posting.posted, event)
                        && posting.closes.stream().noneMatch(close -> isCauseOf(close, event)))
                .mapToLong(ClosedPosting::filledQuantity)
                .sum();
    }

    private List<ClosedPosting> listClosedPostings(ExportRow row, String requestColumn) {
        PendingTarget target = pendingTargets.get(Target.of(row, requestColumn));
        return target == null ? List.of() : target.closedPostings;
    }

    private boolean isCauseOf(Position earlier, Position later) {
        return earlier.site.equals(later.site)
                || earlier.index <= importedIndexes.getOrDefault(new Link(later.shard, later.site, earlier.site), 0L);
    }
}
