package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks the sources' archives for expired events of gaps, and records which sources cannot supply which gap. */
final class ArchiveRequester {
    /** A source that has the event with {@code index} neither in its history nor in its archive. */
    private record Refusal(int sourceId, int origin, long index) {}

    private final Replica replica;
    private final ReplicaHistory history;
    private final HistoryFetcher fetcher;
    private final Set<Refusal> refusals = new HashSet<>();
    private final Map<PeerLog, Long> requestedIndexes = new HashMap<>();

    /** The next request is for a later gap, so that one that no archive has hides no other. */
    private final Map<PeerLog, Long> lastRefusedIndexes = new HashMap<>();

    ArchiveRequester(Replica replica, ReplicaHistory history, HistoryFetcher fetcher) {
        this.replica = replica;
        this.history = history;
        this.fetcher = fetcher;
    }

    /** Asks the archive of {@code sourceId} for one of {@code gaps}, which are of one log and oldest first. */
    void requestGap(int sourceId, List<HistoryRange> gaps) {
        PeerLog sourceLog = new PeerLog(sourceId, gaps.getFirst().origin());
        HistoryRange range = gaps.stream()
                .filter(gap -> gap.fromIndex() > lastRefusedIndexes.getOrDefault(sourceLog, 0L))
                .findFirst()
                .orElse(gaps.getFirst());
        if (range.equals(gaps.getFirst())) {
            lastRefusedIndexes.remove(sourceLog);
        }
        requestedIndexes.put(sourceLog, range.fromIndex());
        fetcher.onArchiveRequested(sourceId, range);
        replica.sendTransferMessage(sourceId, new ArchiveRequest(range));
    }

    void onArchiveMissing(int sourceId, int origin) {
        PeerLog sourceLog = new PeerLog(sourceId, origin);
        Long index = requestedIndexes.remove(sourceLog);
        if (index != null) {
            lastRefusedIndexes.put(sourceLog, index);
            recordRefusal(sourceId, origin, index);
        }
        fetcher.onRefusal(sourceId, origin);
    }

    /** Keeps only the refusals of a gap's first event. */
    void recordRefusal(int sourceId, int origin, long index) {
        List<HistoryRange> gaps = history.listGaps();
        refusals.add(new Refusal(sourceId, origin, index));
        refusals.removeIf(refusal ->
                gaps.stream().noneMatch(gap -> gap.origin() == refusal.origin() && gap.fromIndex() == refusal.index()));
    }

    /** Returns whether each member, and each current source at another site, has refused the start of {@code gap}. */
    boolean isRefusedBySources(HistoryRange gap) {
        return fetcher.listSourceIds().stream().allMatch(sourceId -> isRefusedBy(sourceId, gap));
    }

    boolean isRefusedBy(int sourceId, HistoryRange gap) {
        return refusals.contains(new Refusal(sourceId, gap.origin(), gap.fromIndex()));
    }

    /** Like {@link #isRefusedBySources}, but false while a site that is not retired cannot be asked. */
    boolean isRefusedByEverySite(HistoryRange gap) {
        return (history.getOriginCount() == 1
                        || replica.getCrossSiteTransfers().getSources().includesEverySite())
                && isRefusedBySources(gap);
    }
}
