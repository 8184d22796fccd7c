package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import java.util.HashMap;
import java.util.Map;

/** Asks the peers' archives for expired events of a gap, and decides when none is going to supply them. */
final class ArchiveRequester {
    private static final int REQUESTS_PER_PEER = 4;

    private final Replica replica;
    private final HistoryFetcher fetcher;

    /**
     * A peer counts once in each of the fetcher's rounds, so that one that refuses quickly does not use up a silent
     * one's requests.
     */
    private final Map<Integer, Integer> requestCountsByOrigin = new HashMap<>();

    private final Map<PeerLog, Long> lastRequestRounds = new HashMap<>();

    /**
     * The peers whose archives were asked for the start of a gap, and whether each has said that it lacks the events.
     */
    private final Map<PeerLog, Boolean> refusals = new HashMap<>();

    ArchiveRequester(Replica replica, HistoryFetcher fetcher) {
        this.replica = replica;
        this.fetcher = fetcher;
    }

    /**
     * Asks a peer's archive for {@code range}, or returns false once too many such requests have brought no events.
     *
     * @param requiresRefusals whether to go on while an archive that was asked has not answered, because the site has
     *     no other copy
     */
    boolean tryRequestRange(int peerId, HistoryRange range, boolean requiresRefusals) {
        int origin = range.origin();
        PeerLog peerLog = new PeerLog(peerId, origin);
        refusals.putIfAbsent(peerLog, false);
        boolean awaitsAnswer = requiresRefusals
                && fetcher.listSourceIds().stream()
                        .anyMatch(sourceId -> !refusals.getOrDefault(new PeerLog(sourceId, origin), true));
        int peerCount = Math.max(
                replica.getPeerIds().size(),
                replica.getCrossSiteTransfers().getSourceIds().size());
        Long lastRound = lastRequestRounds.put(peerLog, fetcher.getRoundCount());
        boolean isRepeated = lastRound != null && lastRound == fetcher.getRoundCount();
        int requestCount = requestCountsByOrigin.merge(origin, isRepeated ? 0 : 1, Integer::sum);
        if (!awaitsAnswer && requestCount > REQUESTS_PER_PEER * peerCount) {
            return false;
        }
        fetcher.onArchiveRequested(peerId, range);
        replica.sendTransferMessage(peerId, new ArchiveRequest(range));
        return true;
    }

    void onRefusal(int peerId, int origin) {
        refusals.replace(new PeerLog(peerId, origin), true);
        fetcher.onRefusal(peerId, origin);
    }

    void resetRequests(int origin) {
        requestCountsByOrigin.remove(origin);
        refusals.keySet().removeIf(peerLog -> peerLog.origin() == origin);
    }
}
