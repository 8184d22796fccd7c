package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeStateSetting;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses which peer a replica asks for which missing events. Each peer may lack other events, and some may be lost on all of
 * them, so unanswered requests rotate through every pair of a peer and a range.
 */
final class HistoryFetcher {
    private record PeerLog(int peerId, int origin) {}

    private static final int ARCHIVE_REQUESTS_PER_PEER = 4;
    private static final int MAX_REMOTE_BACKOFF_SHIFT = 2;

    /** A peer is unresponsive after this many requests for a log's first event. */
    private static final int START_REQUESTS_PER_PEER = 8;

    private final Replica replica;
    private final NodeContext node;
    private final Map<PeerLog, Integer> startRequestCounts = new HashMap<>();
    private final Map<PeerLog, IndexAndHash> firstStoredPositions = new HashMap<>();
    private final Map<Integer, Integer> archiveRequestCountsByOrigin = new HashMap<>();

    /** The peers whose archives were asked for the start of a gap, and whether each has said that it lacks the events. */
    private final Map<PeerLog, Boolean> archiveRefusals = new HashMap<>();

    private long timeoutCount;
    private int rangeCount;
    private int unansweredRemoteCount;
    private boolean awaitingAnswer;
    private long requestDeadlineNanos;

    HistoryFetcher(Replica replica, NodeContext node) {
        this.node = node;
        this.replica = replica;
    }

    long getDeadlineNanos() {
        return requestDeadlineNanos;
    }

    /** Sends one of {@code requests}, if there is one. */
    void sendRequest(List<HistoryRequest> requests, long nowNanos) {
        requestDeadlineNanos = nowNanos + StateTransfers.RETRY_NANOS;
        List<Integer> remoteIds = replica.getCrossSiteTransfers().getSourceIds();
        List<Integer> peerIds = listSourceIds();
        if (peerIds.isEmpty() || requests.isEmpty()) {
            return;
        }
        if (awaitingAnswer) {
            timeoutCount++;
        }
        awaitingAnswer = true;
        if (requests.size() < rangeCount) {
            // A range is complete, so the most urgent one is next.
            timeoutCount %= peerIds.size();
        }
        rangeCount = requests.size();
        int peerId = peerIds.get(Math.floorMod(timeoutCount, peerIds.size()));
        HistoryRequest request = requests.get(Math.floorMod(timeoutCount / peerIds.size(), requests.size()));
        if (remoteIds.contains(peerId)) {
            // On a congested link, a repeated request would add another window of pages to the queue.
            requestDeadlineNanos = nowNanos
                    + (CrossSiteTransfers.RETRY_NANOS << Math.min(unansweredRemoteCount++, MAX_REMOTE_BACKOFF_SHIFT));
        } else if (request.fromIndex() == 1) {
            startRequestCounts.merge(new PeerLog(peerId, request.origin()), 1, Integer::sum);
        }
        replica.sendTransferMessage(peerId, request);
    }

    /** Turns to the next peer without waiting for the timeout. */
    void onRefusal(int peerId, int origin) {
        archiveRefusals.replace(new PeerLog(peerId, origin), true);
        unansweredRemoteCount = 0;
        requestDeadlineNanos = 0;
    }

    void onProgress() {
        awaitingAnswer = false;
        unansweredRemoteCount = 0;
        requestDeadlineNanos = 0;
    }

    /**
     * Asks a peer's archive for the start of a gap, or returns false once too many such requests have brought no events.
     *
     * @param requiresRefusals whether to go on while an archive that was asked has not answered, because the site has no other copy
     */
    boolean tryRequestFromArchive(int peerId, ArchiveRequest request, boolean requiresRefusals) {
        archiveRefusals.putIfAbsent(new PeerLog(peerId, request.origin()), false);
        boolean awaitsAnswer = requiresRefusals
                && listSourceIds().stream()
                        .anyMatch(sourceId ->
                                !archiveRefusals.getOrDefault(new PeerLog(sourceId, request.origin()), true));
        int peerCount = Math.max(
                replica.getPeerIds().size(),
                replica.getCrossSiteTransfers().getSourceIds().size());
        int requestCount = archiveRequestCountsByOrigin.merge(request.origin(), 1, Integer::sum);
        if (!awaitsAnswer && requestCount > ARCHIVE_REQUESTS_PER_PEER * peerCount) {
            return false;
        }
        replica.sendTransferMessage(peerId, request);
        return true;
    }

    void resetArchiveRequestCount(int origin) {
        archiveRequestCountsByOrigin.remove(origin);
        archiveRefusals.keySet().removeIf(peerLog -> peerLog.origin() == origin);
    }

    void onMissing(int peerId, HistoryMissing missing) {
        firstStoredPositions.put(new PeerLog(peerId, missing.origin()), missing.firstStored());
    }

    /** Returns the peers that have not said where their log of {@code origin} starts, or none until all of them have timed out. */
    List<Integer> listUnresponsivePeers(int origin) {
        List<Integer> peerIds = listPeersWithoutAnswer(origin);
        boolean haveTimedOut = peerIds.stream()
                .allMatch(peerId ->
                        startRequestCounts.getOrDefault(new PeerLog(peerId, origin), 0) >= START_REQUESTS_PER_PEER);
        return haveTimedOut ? peerIds : List.of();
    }

    /**
     * Returns the position before the oldest event of {@code origin} that any member stores, once every member has said so. An
     * unresponsive member does not count if it is removed, or if it would itself archive the events.
     *
     * @param isPrefixExpired whether retention covers the events through {@code ownPosition}
     */
    Optional<IndexAndHash> findOldestStoredPosition(int origin, IndexAndHash ownPosition, boolean isPrefixExpired) {
        List<Integer> ignoredPeerIds = listUnresponsivePeers(origin).stream()
                .filter(peerId -> isPrefixExpired || NodeStateSetting.isRemoved(node, peerId))
                .toList();
        if (!replica.getRaftGroup().isMember() || !ignoredPeerIds.containsAll(listPeersWithoutAnswer(origin))) {
            return Optional.empty();
        }
        Stream<IndexAndHash> peerPositions = replica.getPeerIds().stream()
                .flatMap(peerId -> Stream.ofNullable(firstStoredPositions.get(new PeerLog(peerId, origin))));
        return Stream.concat(Stream.of(ownPosition), peerPositions).min(Comparator.comparingLong(IndexAndHash::index));
    }

    private List<Integer> listSourceIds() {
        return Stream.concat(replica.getPeerIds().stream(), replica.getCrossSiteTransfers().getSourceIds().stream())
                .toList();
    }

    private List<Integer> listPeersWithoutAnswer(int origin) {
        return replica.getPeerIds().stream()
                .filter(peerId -> !firstStoredPositions.containsKey(new PeerLog(peerId, origin)))
                .toList();
    }
}
