package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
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

    private final Replica replica;
    private final Map<PeerLog, IndexAndHash> firstStoredPositions = new HashMap<>();
    private final Map<Integer, Integer> archiveRequestCountsByOrigin = new HashMap<>();
    private long timeoutCount;
    private boolean awaitingAnswer;
    private long requestDeadlineNanos;

    HistoryFetcher(Replica replica) {
        this.replica = replica;
    }

    long getDeadlineNanos() {
        return requestDeadlineNanos;
    }

    /** Sends one of {@code requests}, if there is one. */
    void sendRequest(List<HistoryRequest> requests, long nowNanos) {
        requestDeadlineNanos = nowNanos + StateTransfers.RETRY_NANOS;
        List<Integer> peerIds = replica.getPeerIds();
        if (peerIds.isEmpty() || requests.isEmpty()) {
            return;
        }
        if (awaitingAnswer) {
            timeoutCount++;
        }
        awaitingAnswer = true;
        replica.sendTransferMessage(
                peerIds.get(Math.floorMod(timeoutCount, peerIds.size())),
                requests.get(Math.floorMod(timeoutCount / peerIds.size(), requests.size())));
    }

    void onProgress() {
        awaitingAnswer = false;
        requestDeadlineNanos = 0;
    }

    /** Asks a peer's archive for the start of a gap, or returns false once too many such requests have had no answer. */
    boolean tryRequestFromArchive(int peerId, ArchiveRequest request) {
        int requestCount = archiveRequestCountsByOrigin.merge(request.origin(), 1, Integer::sum);
        if (requestCount > ARCHIVE_REQUESTS_PER_PEER * replica.getPeerIds().size()) {
            return false;
        }
        replica.sendTransferMessage(peerId, request);
        return true;
    }

    void resetArchiveRequestCount(int origin) {
        archiveRequestCountsByOrigin.remove(origin);
    }

    void onMissing(int peerId, HistoryMissing missing) {
        firstStoredPositions.put(new PeerLog(peerId, missing.origin()), missing.firstStored());
    }

    /** Returns the position before the oldest event of {@code origin} that any member stores, once every member has said so. */
    Optional<IndexAndHash> findOldestStoredPosition(int origin, IndexAndHash ownPosition) {
        List<PeerLog> peerLogs = replica.getPeerIds().stream()
                .map(peerId -> new PeerLog(peerId, origin))
                .toList();
        if (!replica.getRaftGroup().isMember() || !firstStoredPositions.keySet().containsAll(peerLogs)) {
            return Optional.empty();
        }
        return Stream.concat(Stream.of(ownPosition), peerLogs.stream().map(firstStoredPositions::get))
                .min(Comparator.comparingLong(IndexAndHash::index));
    }
}
