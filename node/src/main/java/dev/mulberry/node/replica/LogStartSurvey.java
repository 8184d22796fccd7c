package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeStateSetting;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Collects where the members' logs start, for a log whose own {@linkplain OriginLog#isStartUnknown start is unknown}.
 */
final class LogStartSurvey {
    /** A peer is unresponsive after this many requests for a log's first event. */
    private static final int START_REQUESTS_PER_PEER = 8;

    private final Replica replica;
    private final NodeContext node;
    private final Map<PeerLog, Integer> startRequestCounts = new HashMap<>();
    private final Map<PeerLog, IndexAndHash> firstStoredPositions = new HashMap<>();

    LogStartSurvey(Replica replica, NodeContext node) {
        this.replica = replica;
        this.node = node;
    }

    void recordRequest(int peerId, HistoryRange range) {
        if (range.fromIndex() == 1) {
            startRequestCounts.merge(new PeerLog(peerId, range.origin()), 1, Integer::sum);
        }
    }

    void onMissing(int peerId, HistoryMissing missing) {
        firstStoredPositions.put(new PeerLog(peerId, missing.origin()), missing.firstStored());
    }

    /**
     * Returns the peers that have not said where their log of {@code origin} starts, or none until all of them have
     * timed out.
     */
    List<Integer> listUnresponsivePeers(int origin) {
        List<Integer> peerIds = listPeersWithoutAnswer(origin);
        boolean haveTimedOut = peerIds.stream()
                .allMatch(peerId ->
                        startRequestCounts.getOrDefault(new PeerLog(peerId, origin), 0) >= START_REQUESTS_PER_PEER);
        return haveTimedOut ? peerIds : List.of();
    }

    /**
     * Returns the position before the oldest event of {@code origin} that any member stores, once every member has said
     * so. An unresponsive member does not count if it is removed, or if it would itself archive the events.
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

    private List<Integer> listPeersWithoutAnswer(int origin) {
        return replica.getPeerIds().stream()
                .filter(peerId -> !firstStoredPositions.containsKey(new PeerLog(peerId, origin)))
                .toList();
    }
}
