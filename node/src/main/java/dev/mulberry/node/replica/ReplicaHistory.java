package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.EventBatch;
import dev.mulberry.storage.history.HistoryArchive;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.HistorySettings;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's history files in step with its state machine.
 *
 * <p>Every replica derives the same events, so it does not matter whether an event comes from the local state machine or
 * from a peer. The files may therefore be ahead of the state machine, during a state transfer, or behind it, and
 * damage leaves gaps in them. Events that are already there are skipped, and missing ones that the
 * command log does not replay are fetched from the group's other members.
 *
 * <p>A replica or a site that starts from a snapshot leaves all earlier events as a gap, and serves while it fetches them. See
 * journal/decisions/snapshot-first-recovery.md.
 */
final class ReplicaHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHistory.class);
    private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MAX_REPLAYED_EVENTS_PER_BLOCK = 1024;

    private static final int MIN_RANGE_EVENT_COUNT = 16_384;

    private record Deferral(List<IndexAndHash> positions, HistoryGap.Cause cause) {}

    private final Replica replica;
    private final FileSystem fileSystem;
    private final BackgroundExecutor executor;
    private final HistorySettings settings;
    private final HistoryArchive archive;
    private final HistoryFetcher fetcher;
    private final GapSchedule gapSchedule;

    /** The last index of each origin log that the files must reach. */
    private final long[] requiredIndexes;

    /** By origin, the applied events that belong in a gap and are not stored yet. */
    private final List<EventBatch> replayedGapEvents;

    private ShardHistory files;

    /** Waits until the files are open. */
    private @Nullable Deferral pendingDeferral;

    private int pendingOpenCount;
    private int pendingSyncCount;
    private boolean hasUnsyncedFetches;
    private boolean complete = true;
    private boolean started;

    /** False only while the files have no gap. It spares each poll a visit to every origin log. */
    private boolean mayHaveGaps = true;

    /** Opens the files and discards the events after {@code positions}. Blocks. */
    ReplicaHistory(Replica replica, ReplicaHost host, List<IndexAndHash> positions) throws IOException {
        this.replica = replica;
        this.fileSystem = host.getStorage().getFileSystem();
        this.executor = host.getHistoryExecutor();
        this.settings = host.getNodeContext().getSettings().createHistorySettings();
        this.archive = host.getArchive();
        this.fetcher = new HistoryFetcher(replica, host.getNodeContext());
        this.gapSchedule = new GapSchedule(
                positions.size(), host.getNodeContext().getSettings().scaleSize(MIN_RANGE_EVENT_COUNT, 16));
        this.requiredIndexes = new long[positions.size()];
        this.replayedGapEvents =
                Stream.generate(EventBatch::new).limit(positions.size()).toList();
        this.files = openFiles(positions);
    }

    ShardHistory getFiles() {
        return files;
    }

    boolean hasOrigin(int origin) {
        return origin < requiredIndexes.length;
    }

    /** Returns the last event of {@code origin} that was applied or required, or 0 if the group has no such log. */
    long getAppliedIndex(int origin) {
        return hasOrigin(origin) ? requiredIndexes[origin] : 0;
    }

    /** Returns whether the files reach the last event that was applied or {@linkplain #requirePositions required}. */
    boolean isComplete() {
        return complete;
    }

    /** Returns whether the files are complete and have no known gap, except one that the other sites keep for this whole site. */
    boolean isIntact() {
        return complete && !(hasGaps() && files.hasOwnGaps());
    }

    /** Returns the cause and the remedy of one gap, if there is one that an operator should know of. Damage comes first. */
    Optional<StorageFault> describeGap() {
        if (!hasGaps()) {
            return Optional.empty();
        }
        return IntStream.range(0, requiredIndexes.length)
                .boxed()
                .flatMap(origin ->
                        files.getLog(origin).getGaps().stream().flatMap(gap -> describeGap(origin, gap).stream()))
                .min(Comparator.comparing(StorageFault::kind));
    }

    /** Leaves the events up to {@code positions} that the files lack as gaps, for which neither Raft nor a leadership waits. */
    void deferEventsThrough(List<IndexAndHash> positions, HistoryGap.Cause cause) {
        pendingDeferral = new Deferral(positions, cause);
        appendDeferredGaps();
    }

    /** Defers the events before the site snapshot that the state machine has just adopted. The history is incomplete until that is durable. */
    void inheritEventsThrough(List<IndexAndHash> positions) {
        deferEventsThrough(positions, HistoryGap.Cause.INHERITED);
        hasUnsyncedFetches = true;
        requirePositions(positions);
    }

    void requirePositions(List<IndexAndHash> positions) {
        Arrays.setAll(requiredIndexes, origin -> positions.get(origin).index());
        updateCompleteness();
    }

    /** Like {@link #appendAppliedEvent} for each of the consecutive {@code events}. */
    void appendAppliedEvents(int origin, EventBatch events) {
        if (pendingOpenCount == 0
                && events.getFirstIndex() == files.getLog(origin).getLastIndex() + 1) {
            files.getLog(origin).appendAll(events);
            requiredIndexes[origin] =
                    Math.max(requiredIndexes[origin], files.getLog(origin).getLastIndex());
        } else {
            HistoryEvent event = new HistoryEvent();
            for (int row = 0; row < events.getEventCount(); row++) {
                appendAppliedEvent(origin, events.getEvent(row, event));
            }
        }
    }

    void appendAppliedEvent(int origin, HistoryEvent event) {
        requiredIndexes[origin] = Math.max(requiredIndexes[origin], event.getIndex());
        if (pendingOpenCount > 0) {
            return;
        }
        OriginLog log = files.getLog(origin);
        if (event.getIndex() == log.getLastIndex() + 1) {
            log.append(event);
        } else if (log.isInGap(event.getIndex())) {
            EventBatch batch = replayedGapEvents.get(origin);
            batch.add(event);
            if (!log.isInGap(event.getIndex() + 1) || batch.getEventCount() == MAX_REPLAYED_EVENTS_PER_BLOCK) {
                storeReplayedEvents(origin);
            }
        } else if (event.getIndex() == log.getLastIndex()) {
            verifyHash(origin, event, log.getRunningHash());
        }
    }

    /** Runs {@code callback} once the events that the files hold now are durable. */
    void sync(Runnable callback) {
        if (pendingOpenCount == 0) {
            IntStream.range(0, requiredIndexes.length).forEach(this::storeReplayedEvents);
            files.sync(() -> {});
        }
        executor.execute(() -> {}, callback);
    }

    void delete() {
        Arrays.fill(requiredIndexes, 0);
        pendingDeferral = null;
        reopenFiles(() -> {
            ShardHistory.delete(fileSystem, replica.getGroup(), requiredIndexes.length);
            return openFiles(Collections.nCopies(requiredIndexes.length, IndexAndHash.START));
        });
    }

    void onData(HistoryData data) {
        if (isOpen(data.origin())
                && gapSchedule.trySplitGap(
                        data.origin(),
                        files.getLog(data.origin()),
                        data.events().getFirst())) {
            fetcher.onProgress();
        }
        if (isOpen(data.origin())
                && fillGaps(data.origin(), data.events()::get, data.events().size())) {
            fetcher.resetArchiveRequestCount(data.origin());
            replica.incrementCounter("history_pages_fetched");
            fetcher.onProgress();
        }
        if (isExpected(data.origin(), data.events().getLast().getIndex())) {
            OriginLog log = files.getLog(data.origin());
            for (HistoryEvent event : data.events()) {
                if (event.getIndex() == log.getLastIndex() + 1) {
                    verifySuccessor(data.origin(), log.getRunningHash(), event);
                    log.append(event);
                }
            }
            replica.incrementCounter("history_pages_fetched");
            onProgress();
        }
    }

    void onExpired(int senderId, HistoryExpired expired) {
        if (!isOpen(expired.origin())) {
            return;
        }
        OriginLog log = files.getLog(expired.origin());
        if (!log.isVerifiedThrough(expired.start().index())) {
            log.verifyThrough(expired.start().index(), () -> {
                onExpired(senderId, expired);
                replica.requestPoll();
            });
            return;
        }
        gapSchedule.recordArchivedIndex(expired.origin(), expired.start().index());
        resolveExpiredGaps(senderId, expired.origin(), expired.start());
        if (isExpected(expired.origin(), expired.start().index())
                && log.getGaps().isEmpty()) {
            if (log.getLastIndex() > 0) {
                warnOfSkippedEvents(
                        expired.origin(),
                        log.getLastIndex() + 1,
                        expired.start(),
                        "expired on the peers before this node stored them");
            }
            log.skipTo(expired.start());
            mayHaveGaps = true;
            onProgress();
        }
    }

    void onArchiveMissing(int senderId, ArchiveMissing missing) {
        fetcher.onRefusal(senderId, missing.origin());
    }

    void onMissing(int senderId, HistoryMissing missing) {
        if (isOpen(missing.origin())) {
            fetcher.onMissing(senderId, missing);
            resolveUnknownStart(missing.origin());
        }
    }

    long poll(long nowNanos) {
        if (!started) {
            started = true;
            files.resumeArchiving();
        }
        if (!complete) {
            updateCompleteness();
        }
        if (pendingOpenCount > 0 || (!hasGaps() && (complete || !hasShortLog()))) {
            return Loop.NO_DEADLINE;
        }
        if (files.isBacklogged() || files.isRepairBacklogged()) {
            return nowNanos + BACKLOG_RETRY_NANOS;
        }
        if (nowNanos >= fetcher.getDeadlineNanos()) {
            fetcher.sendRequest(listRequests(), nowNanos);
            IntStream.range(0, requiredIndexes.length).forEach(this::resolveUnknownStart);
        }
        return fetcher.getDeadlineNanos();
    }

    private Optional<StorageFault> describeGap(int origin, HistoryGap gap) {
        String events = "events " + gap.getFirstIndex() + " to " + gap.last().index() + " of "
                + ShardHistory.formatDirectory(replica.getGroup(), origin);
        return switch (gap.cause()) {
            case DAMAGED ->
                describeDamage(origin, events)
                        .map(description -> new StorageFault(StorageFault.Kind.HISTORY_DAMAGED, description));
            case DEFERRED ->
                Optional.of(
                        new StorageFault(
                                StorageFault.Kind.HISTORY_INCOMPLETE,
                                events
                                        + " precede the snapshot that it started from, and it is fetching them. Until it has them, replace no other disk of the site."));
            case INHERITED ->
                Optional.of(
                        new StorageFault(
                                StorageFault.Kind.HISTORY_INCOMPLETE,
                                events
                                        + " precede the snapshot that its site started from, and it is fetching them. Until it has them, read older history at another site, and keep that site's disks."));
        };
    }

    private Optional<String> describeDamage(int origin, String events) {
        if (!files.getLog(origin).isStartUnknown()) {
            return Optional.of(
                    events
                            + " are damaged or missing, and it fetches them from its peers. If this lasts, no running peer has them: start the other nodes, or restore the file from a backup.");
        }
        List<String> awaitedNames = fetcher.listUnresponsivePeers(origin).stream()
                .map(NodeId::formatName)
                .toList();
        return awaitedNames.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        events
                                + " were archived by an earlier release or are missing, and history_retention_hours does not cover them. It waits for "
                                + String.join(" and ", awaitedNames)
                                + ", which may hold the only copy. Start each such node or, if it is lost, start it on an empty data directory or run `mulberry node remove` for it.");
    }

    private void appendDeferredGaps() {
        if (pendingDeferral == null || pendingOpenCount > 0) {
            return;
        }
        for (int origin = 0; origin < requiredIndexes.length; origin++) {
            IndexAndHash position = pendingDeferral.positions().get(origin);
            if (position.index() > files.getLog(origin).getLastIndex()) {
                files.getLog(origin).appendGap(position, pendingDeferral.cause());
                mayHaveGaps = true;
            }
        }
        pendingDeferral = null;
        replica.requestPoll();
    }

    private boolean isOpen(int origin) {
        return pendingOpenCount == 0 && hasOrigin(origin);
    }

    private boolean isExpected(int origin, long lastIndex) {
        return !complete && isOpen(origin) && lastIndex > files.getLog(origin).getLastIndex();
    }

    private void onProgress() {
        hasUnsyncedFetches = true;
        fetcher.onProgress();
    }

    private void storeReplayedEvents(int origin) {
        EventBatch batch = replayedGapEvents.get(origin);
        fillGaps(origin, row -> batch.getEvent(row, new HistoryEvent()), batch.getEventCount());
        batch.clear();
    }

    /** Stores the events with which a gap starts, and returns whether there were any. */
    private boolean fillGaps(int origin, IntFunction<HistoryEvent> eventsByRow, int eventCount) {
        OriginLog log = files.getLog(origin);
        boolean hasStoredEvents = false;
        for (HistoryGap gap : log.getGaps()) {
            EventBatch block = copyGapPrefix(origin, gap, eventsByRow, eventCount);
            if (block.getEventCount() > 0) {
                log.fillGap(gap, block);
                hasStoredEvents = true;
            }
        }
        return hasStoredEvents;
    }

    private EventBatch copyGapPrefix(
            int origin, HistoryGap gap, IntFunction<HistoryEvent> eventsByRow, int eventCount) {
        EventBatch block = new EventBatch();
        long runningHash = gap.previous().runningHash();
        for (int row = 0; row < eventCount; row++) {
            HistoryEvent event = eventsByRow.apply(row);
            if (event.getIndex() == gap.getFirstIndex() + block.getEventCount()
                    && event.getIndex() <= gap.last().index()) {
                verifySuccessor(origin, runningHash, event);
                if (event.getIndex() == gap.last().index()) {
                    verifyHash(origin, event, gap.last().runningHash());
                }
                runningHash = event.getRunningHash();
                block.add(event);
            }
        }
        return block;
    }

    /**
     * Repairs the gaps before a peer's start from the peers' archives, so that this node's is complete too. Failing that, it skips them.
     * A new replica skips them at once, because its peers keep the site's archive.
     */
    private void resolveExpiredGaps(int peerId, int origin, IndexAndHash peerStart) {
        OriginLog log = files.getLog(origin);
        for (HistoryGap gap : log.getGaps()) {
            if (gap.getFirstIndex() > peerStart.index()) {
                break;
            }
            IndexAndHash end = peerStart.index() < gap.last().index() ? peerStart : gap.last();
            if (!log.isStartUnknown() && gap.cause() != HistoryGap.Cause.DEFERRED) {
                if (gap.cause() == HistoryGap.Cause.INHERITED && !end.equals(gap.last())) {
                    log.splitGap(end);
                    fetcher.onProgress();
                    return;
                }
                if (fetcher.tryRequestFromArchive(
                        peerId,
                        new ArchiveRequest(origin, gap.getFirstIndex()),
                        gap.cause() == HistoryGap.Cause.INHERITED)) {
                    return;
                }
                warnOfSkippedEvents(
                        origin,
                        gap.getFirstIndex(),
                        end,
                        "are damaged or missing, and no peer's archive supplied them");
            }
            log.skipTo(end);
            fetcher.onProgress();
        }
        fetcher.resetArchiveRequestCount(origin);
    }

    private void warnOfSkippedEvents(int origin, long firstIndex, IndexAndHash last, String cause) {
        LOGGER.warn(
                "Events {} to {} of {} {}. This node's archive will lack them, so keep another node's copy",
                firstIndex,
                last.index(),
                ShardHistory.formatDirectory(replica.getGroup(), origin),
                cause);
    }

    /** Takes a log's first events for expired if no file says otherwise and no member is going to supply them. */
    private void resolveUnknownStart(int origin) {
        OriginLog log = files.getLog(origin);
        if (!log.isStartUnknown()) {
            return;
        }
        // This stores the events of a background batch, which can fill the gap.
        replica.acquireStateMachine();
        if (log.isStartUnknown()) {
            fetcher.findOldestStoredPosition(
                            origin, log.getGaps().getFirst().last(), replica.isUnknownPrefixExpired(origin))
                    .ifPresent(position -> {
                        log.skipTo(position);
                        fetcher.onProgress();
                    });
        }
    }

    /** Returns a request for each range of missing events. Those before a starting snapshot wait while a log is short. */
    private List<HistoryRequest> listRequests() {
        List<HistoryRequest> requests = new ArrayList<>();
        for (int origin = 0; origin < requiredIndexes.length; origin++) {
            OriginLog log = files.getLog(origin);
            if (log.getLastIndex() < requiredIndexes[origin]) {
                requests.add(new HistoryRequest(origin, log.getLastIndex() + 1));
            }
            for (HistoryGap gap : log.getGaps()) {
                if (gap.cause() == HistoryGap.Cause.DAMAGED) {
                    requests.add(new HistoryRequest(origin, gap.getFirstIndex()));
                }
            }
        }
        if (!hasShortLog()) {
            requests.addAll(gapSchedule.listRequests(files));
        }
        return requests;
    }

    private void updateCompleteness() {
        boolean hasAllEvents = pendingOpenCount == 0 && !hasShortLog();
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

    private boolean hasShortLog() {
        for (int origin = 0; origin < requiredIndexes.length; origin++) {
            if (files.getLog(origin).getLastIndex() < requiredIndexes[origin]) {
                return true;
            }
        }
        return false;
    }

    private void verifySuccessor(int origin, long previousHash, HistoryEvent event) {
        verifyHash(
                origin,
                event,
                RunningHash.extend(previousHash, event.getBuffer(), event.getOffset(), event.getLength()));
    }

    private void verifyHash(int origin, HistoryEvent event, long storedHash) {
        if (event.getRunningHash() != storedHash) {
            throw new IllegalStateException("the stored history of shard " + replica.getGroup() + ", origin "
                    + NodeId.formatSiteName(origin) + ", differs from the group's at index " + event.getIndex()
                    + "; start this node on an empty data directory");
        }
    }

    private boolean hasGaps() {
        mayHaveGaps = mayHaveGaps && files.hasGaps();
        return mayHaveGaps;
    }

    private void onDamage() {
        mayHaveGaps = true;
        replica.incrementCounter("history_damaged");
        replica.requestPoll();
    }

    private void reopenFiles(BackgroundExecutor.Task<ShardHistory> open) {
        if (pendingOpenCount++ == 0) {
            files.close();
        }
        complete = false;
        replica.requestPoll();
        executor.submit(open, opened -> {
            files = opened;
            mayHaveGaps = true;
            pendingOpenCount--;
            appendDeferredGaps();
            replica.requestPoll();
        });
    }

    private ShardHistory openFiles(List<IndexAndHash> positions) throws IOException {
        List<IndexAndHash> endPositions = new ArrayList<>(positions);
        for (int origin = 0; origin < positions.size(); origin++) {
            // The snapshot for which the events were synced is missing, so the command log may not reproduce them.
            if (positions.get(origin).index() == 0 && ShardHistory.wasSynced(fileSystem, replica.getGroup(), origin)) {
                endPositions.set(origin, IndexAndHash.UNKNOWN);
            }
        }
        return ShardHistory.open(
                fileSystem, executor, archive, settings, replica.getGroup(), endPositions, this::onDamage);
    }
}
