package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.CoverageAnswer;
import dev.mulberry.node.replica.TransferMessage.CoverageRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One replica's exchange of snapshots and history with its peers. It serves theirs, and fetches one snapshot at a time.
 */
final class StateTransfers {
    private final Replica replica;
    private final ReplicaHost host;
    private final ReplicatedStateMachine stateMachine;
    private final SnapshotFile snapshotFile;
    private final ReplicaHistory history;
    private final CoverageSurvey survey;
    private final HistoryRepair repair;
    private final TransferServer server;
    private final CrossSiteTransfers crossSite;
    private @Nullable SnapshotFetcher fetcher;

    StateTransfers(
            Replica replica,
            ReplicaHost host,
            ReplicatedStateMachine stateMachine,
            SnapshotFile snapshotFile,
            ReplicaHistory history) {
        this.replica = replica;
        this.host = host;
        this.stateMachine = stateMachine;
        this.snapshotFile = snapshotFile;
        this.history = history;
        this.repair = new HistoryRepair(replica, host.getNodeContext(), history);
        this.survey = repair.getSurvey();
        this.server = new TransferServer(replica, host, snapshotFile, history);
        this.crossSite = new CrossSiteTransfers(replica, host, snapshotFile);
    }

    CrossSiteTransfers getCrossSiteTransfers() {
        return crossSite;
    }

    CoverageSurvey getSurvey() {
        return survey;
    }

    Optional<StorageFault> describeHistoryGap() {
        return repair.describeGap();
    }

    boolean isFetchingSnapshot() {
        return fetcher != null || crossSite.hasDownload();
    }

    boolean isDownloading() {
        return isFetchingSnapshot() || repair.isAwaitingAnswer();
    }

    /**
     * Handles a message from another site. Anyone there may read this replica's state, but only a current source may
     * add to it.
     */
    void onRemoteMessage(int senderId, @Nullable TransferMessage message, long nowNanos) {
        if (message == null) {
            replica.incrementCounter("malformed_messages");
            return;
        }
        switch (message) {
            case SnapshotOffer _, SnapshotData _ -> crossSite.onSnapshotMessage(senderId, message, nowNanos);
            case SnapshotRequest _, HistoryRequest _, ArchiveRequest _ -> onMessage(senderId, message, nowNanos);
            case HistoryData _, HistoryUnavailable _, HistoryExpired _, ArchiveMissing _ -> {
                if (crossSite.getSourceIds().contains(senderId)) {
                    onMessage(senderId, message, nowNanos);
                }
            }
            case HistoryMissing _, CoverageRequest _, CoverageAnswer _ -> {}
        }
    }

    void onMessage(int senderId, @Nullable TransferMessage message, long nowNanos) {
        if (message == null) {
            replica.incrementCounter("malformed_messages");
            return;
        }
        switch (message) {
            case SnapshotRequest request -> server.onSnapshotRequest(senderId, request);
            case HistoryRequest request -> server.onHistoryRequest(senderId, request);
            case ArchiveRequest request -> server.onArchiveRequest(senderId, request);
            case ArchiveMissing missing -> repair.onArchiveMissing(senderId, missing);
            case HistoryData data -> repair.onData(senderId, data, nowNanos);
            case HistoryUnavailable unavailable -> repair.onUnavailable(senderId, unavailable);
            case HistoryExpired expired -> repair.onExpired(senderId, expired);
            case HistoryMissing missing -> repair.onMissing(senderId, missing);
            case CoverageRequest _ ->
                replica.sendTransferMessage(
                        senderId,
                        new CoverageAnswer(
                                history.listStoredRanges(), history.listArchivedRanges(), crossSite.getOwnSources()));
            case CoverageAnswer answer -> survey.onAnswer(senderId, answer, nowNanos);
            case SnapshotOffer _, SnapshotData _ -> {
                if (fetcher != null) {
                    fetcher.onMessage(senderId, message, nowNanos);
                }
            }
        }
    }

    void onSnapshotRequired(int leaderId, boolean majorityWaits) {
        if (fetcher == null && host.hasTransferCapacity(majorityWaits)) {
            fetcher = new SnapshotFetcher(replica, snapshotFile, history);
        }
        if (fetcher != null) {
            fetcher.onSnapshotRequired(leaderId, host.getNowNanos());
        }
    }

    long poll(long nowNanos) {
        return Math.min(Math.min(survey.poll(nowNanos), repair.poll(nowNanos)), pollSnapshotFetch(nowNanos));
    }

    void cancelFetch() {
        if (fetcher != null) {
            fetcher.cancel();
        }
    }

    private long pollSnapshotFetch(long nowNanos) {
        if (fetcher == null) {
            return crossSite.poll(nowNanos);
        }
        long deadlineNanos = fetcher.poll(nowNanos);
        if (fetcher.isFinished()) {
            fetcher = null;
            replica.acquireStateMachine();
            history.requirePositions(stateMachine.getHistoryPositions());
        }
        return deadlineNanos;
    }
}
