package dev.mulberry.node.replica;

import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistorySettings;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Keeps a replica's history files in step with its state machine.
 *
 * <p>Every replica derives the same events, so it does not matter whether an event comes from the local state machine or
 * from a peer. The files may therefore be ahead of the state machine, during a state transfer, or behind it, after
 * damage. Events that are already there are skipped, and missing ones are fetched from the group's other members.
 */
final class ReplicaHistory {
    private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Replica replica;
    private final FileSystem fileSystem;
    private final BackgroundExecutor executor;
    private final HistorySettings settings;

    /** The last index of each origin log that the files must reach. */
    private final long[] requiredIndexes;

    private ShardHistory files;
    private int pendingOpenCount;
    private int pendingSyncCount;
    private boolean hasUnsyncedFetches;
    private boolean complete = true;
    private int peerIndex;
    private boolean awaitingAnswer;
    private long requestDeadlineNanos;

    /** Opens the files and discards the events after {@code positions}. Blocks. */
    ReplicaHistory(Replica replica, ReplicaHost host, List<IndexAndHash> positions) throws IOException {
        this.replica = replica;
        this.fileSystem = host.getStorage().getFileSystem();
        this.executor = host.getLoopContext().getBackgroundExecutor();
        this.settings = HistorySettings.DEFAULT
                .withEncoding(
                        new HistoryPacker(), host.getNodeContext().getSettings().compressHistory())
                .scaleDown(host.getNodeContext().getSettings().bufferScale());
        this.requiredIndexes = new long[positions.size()];
        this.files = openFiles(positions);
    }

    ShardHistory getFiles() {
        return files;
    }

    boolean hasOrigin(int origin) {
        return origin < requiredIndexes.length;
    }

    /** Returns whether the files hold every event that was applied or {@linkplain #requirePositions required}. */
    boolean isComplete() {
        return complete;
    }

    void requirePositions(List<IndexAndHash> positions) {
        Arrays.setAll(requiredIndexes, origin -> positions.get(origin).index());
        updateCompleteness();
    }

    void appendAppliedEvent(int origin, HistoryEvent event) {
        requiredIndexes[origin] = Math.max(requiredIndexes[origin], event.getIndex());
        if (pendingOpenCount > 0) {
            return;
        }
        OriginLog log = files.getLog(origin);
        if (event.getIndex() == log.getLastIndex() + 1) {
            log.append(event);
        } else if (event.getIndex() == log.getLastIndex()) {
            verifyHash(origin, event, log.getRunningHash());
        }
    }

    /** Runs {@code callback} once the events that the files hold now are durable. */
    void sync(Runnable callback) {
        if (pendingOpenCount == 0) {
            files.sync(() -> {});
        }
        executor.execute(() -> {}, callback);
    }

    void delete() {
        Arrays.fill(requiredIndexes, 0);
        reopenFiles(() -> {
            ShardHistory.delete(fileSystem, replica.getGroup(), requiredIndexes.length);
            return openFiles(Collections.nCopies(requiredIndexes.length, IndexAndHash.START));
        });
    }

    void onData(HistoryData data) {
        if (isExpected(data.origin(), data.events().getLast().getIndex())) {
            OriginLog log = files.getLog(data.origin());
            for (HistoryEvent event : data.events()) {
                if (event.getIndex() == log.getLastIndex() + 1) {
                    verifyHash(
                            data.origin(),
                            event,
                            RunningHash.extend(
                                    log.getRunningHash(), event.getBuffer(), event.getOffset(), event.getLength()));
                    log.append(event);
                }
            }
            replica.incrementCounter("history_pages_fetched");
            onProgress();
        }
    }

    void onExpired(HistoryExpired expired) {
        if (isExpected(expired.origin(), expired.start().index())) {
            files.getLog(expired.origin()).skipTo(expired.start());
            onProgress();
        }
    }

    long poll(long nowNanos) {
        if (!complete) {
            updateCompleteness();
        }
        if (complete || pendingOpenCount > 0 || findIncompleteOrigin() < 0) {
            return Loop.NO_DEADLINE;
        }
        if (files.isBacklogged()) {
            return nowNanos + BACKLOG_RETRY_NANOS;
        }
        if (nowNanos >= requestDeadlineNanos) {
            requestMissingEvents();
            requestDeadlineNanos = nowNanos + StateTransfers.RETRY_NANOS;
        }
        return requestDeadlineNanos;
    }

    private boolean isExpected(int origin, long lastIndex) {
        return !complete
                && pendingOpenCount == 0
                && hasOrigin(origin)
                && lastIndex > files.getLog(origin).getLastIndex();
    }

    private void onProgress() {
        hasUnsyncedFetches = true;
        awaitingAnswer = false;
        requestDeadlineNanos = 0;
    }

    private void requestMissingEvents() {
        List<Integer> peerIds = replica.getPeerIds();
        if (peerIds.isEmpty()) {
            return;
        }
        peerIndex = (awaitingAnswer ? peerIndex + 1 : peerIndex) % peerIds.size();
        awaitingAnswer = true;
        int origin = findIncompleteOrigin();
        replica.sendTransferMessage(
                peerIds.get(peerIndex),
                new HistoryRequest(origin, files.getLog(origin).getLastIndex() + 1));
    }

    private void updateCompleteness() {
        boolean hasAllEvents = pendingOpenCount == 0 && findIncompleteOrigin() < 0;
        if (hasAllEvents && hasUnsyncedFetches) {
            // The command log cannot reproduce fetched events, so they count as a copy only once they are durable.
            hasUnsyncedFetches = false;
            pendingSyncCount++;
            sync(() -> {
                pendingSyncCount--;
                replica.requestPoll();
            });
        }
        complete = hasAllEvents && pendingSyncCount == 0;
    }

    private int findIncompleteOrigin() {
        for (int origin = 0; origin < requiredIndexes.length; origin++) {
            if (files.getLog(origin).getLastIndex() < requiredIndexes[origin]) {
                return origin;
            }
        }
        return -1;
    }

    private void verifyHash(int origin, HistoryEvent event, long storedHash) {
        if (event.getRunningHash() != storedHash) {
            throw new IllegalStateException("the stored history of shard " + replica.getGroup() + ", origin "
                    + NodeId.formatSiteName(origin) + ", differs from the group's at index " + event.getIndex()
                    + "; start this node on an empty data directory");
        }
    }

    private void onDamage() {
        replica.incrementCounter("history_damaged");
        List<IndexAndHash> positions = IntStream.range(0, requiredIndexes.length)
                .mapToObj(files::getLog)
                .map(log -> new IndexAndHash(log.getLastIndex(), log.getRunningHash()))
                .toList();
        reopenFiles(() -> openFiles(positions));
    }

    private void reopenFiles(BackgroundExecutor.Task<ShardHistory> open) {
        if (pendingOpenCount++ == 0) {
            files.close();
        }
        complete = false;
        replica.requestPoll();
        executor.submit(open, opened -> {
            files = opened;
            pendingOpenCount--;
            replica.requestPoll();
        });
    }

    private ShardHistory openFiles(List<IndexAndHash> positions) throws IOException {
        return ShardHistory.open(fileSystem, executor, settings, replica.getGroup(), positions, this::onDamage);
    }
}
