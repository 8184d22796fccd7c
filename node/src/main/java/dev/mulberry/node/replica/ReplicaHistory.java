package dev.mulberry.node.replica;

import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's history files in step with its state machine.
 *
 * <p>Every replica derives the same events, so it does not matter whether an event comes from the local state machine
 * or from a peer. The files may therefore be ahead of the state machine, during a state transfer, or behind it, and
 * damage leaves gaps in them. Events that are already there are skipped, and {@link HistoryRepair} fetches the missing
 * ones that the command log does not replay.
 *
 * <p>A replica or a site that starts from a snapshot leaves all earlier events as a gap, and serves while it fetches
 * them. See journal/decisions/snapshot-first-recovery.md.
 */
final class ReplicaHistory {
    private static final int MAX_REPLAYED_EVENTS_PER_BLOCK = 1024;

    private record Deferral(List<IndexAndHash> positions, HistoryGap.Cause cause) {}

    private final Replica replica;
    private final FileSystem fileSystem;
    private final BackgroundExecutor executor;
    private final HistorySettings settings;
    private final HistoryArchive archive;
    private final boolean hasRetention;
    private final HistoryWriter writer;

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
        this.settings = host.getNodeContext().getHeapBudget().createHistorySettings();
        this.archive = host.getArchive();
        this.hasRetention =
                !host.getNodeContext().getSettings().historyRetention().isZero();
        this.writer = new HistoryWriter(replica.getGroup());
        this.requiredIndexes = new long[positions.size()];
        this.replayedGapEvents =
                Stream.generate(EventBatch::new).limit(positions.size()).toList();
        this.files = openFiles(positions);
    }

    ShardHistory getFiles() {
        return files;
    }

    int getOriginCount() {
        return requiredIndexes.length;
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

    /** Returns whether the node has a retention period. Without one it never skips an event. */
    boolean hasRetention() {
        return hasRetention;
    }

    /** Returns the ranges of events that the files hold. */
    List<HistoryRange> listStoredRanges() {
        List<HistoryRange> ranges = new ArrayList<>();
        for (int origin = 0; isOpen(origin); origin++) {
            OriginLog log = files.getLog(origin);
            long fromIndex = log.getStartPosition().index() + 1;
            for (HistoryGap gap : log.getGaps()) {
                ranges.add(new HistoryRange(origin, fromIndex, gap.previous().index()));
                fromIndex = gap.last().index() + 1;
            }
            ranges.add(new HistoryRange(origin, fromIndex, log.getLastIndex()));
        }
        ranges.removeIf(range -> range.toIndex() < range.fromIndex());
        return ranges;
    }

    List<HistoryRange> listArchivedRanges() {
        return IntStream.range(0, getOriginCount())
                .filter(this::isOpen)
                .mapToObj(origin -> new HistoryRange(
                        origin, 1, files.getLog(origin).getStartPosition().index()))
                .filter(range -> range.toIndex() > 0)
                .toList();
    }

    List<HistoryRange> listGaps() {
        return IntStream.range(0, getOriginCount())
                .boxed()
                .flatMap(origin -> files.getLog(origin).getGaps().stream().map(gap -> HistoryRange.ofGap(origin, gap)))
                .toList();
    }

    /** Returns the range after the last event of each log. */
    List<HistoryRange> listEnds() {
        return IntStream.range(0, getOriginCount())
                .mapToObj(
                        origin -> new HistoryRange(origin, files.getLog(origin).getLastIndex() + 1, Long.MAX_VALUE))
                .toList();
    }

    boolean hasGap(HistoryGap.Cause cause) {
        return IntStream.range(0, getOriginCount())
                .anyMatch(origin -> files.getLog(origin).getGaps().stream().anyMatch(gap -> gap.cause() == cause));
    }

    boolean isOpen(int origin) {
        return pendingOpenCount == 0 && hasOrigin(origin);
    }

    /** Returns whether the log of {@code origin} is short, and ends before {@code lastIndex}. */
    boolean isExpected(int origin, long lastIndex) {
        return !complete && isOpen(origin) && lastIndex > files.getLog(origin).getLastIndex();
    }

    /** Returns whether a log ends before the last event that was applied or required. */
    boolean hasShortLog() {
        for (int origin = 0; origin < requiredIndexes.length; origin++) {
            if (files.getLog(origin).getLastIndex() < requiredIndexes[origin]) {
                return true;
            }
        }
        return false;
    }

    boolean hasGaps() {
        mayHaveGaps = mayHaveGaps && files.hasGaps();
        return mayHaveGaps;
    }

    /**
     * Leaves the events up to {@code positions} that the files lack as gaps, for which neither Raft nor a leadership
     * waits.
     */
    void deferEventsThrough(List<IndexAndHash> positions, HistoryGap.Cause cause) {
        pendingDeferral = new Deferral(positions, cause);
        appendDeferredGaps();
    }

    /**
     * Defers the events before the site snapshot that the state machine has just adopted. The history is incomplete
     * until that is durable.
     */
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
            writer.verifyHash(origin, event, log.getRunningHash());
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

    /**
     * Appends those of the consecutive {@code events} that continue a short log, and returns whether there were any.
     */
    boolean appendFetchedEvents(int origin, List<HistoryEvent> events) {
        if (!isExpected(origin, events.getLast().getIndex())) {
            return false;
        }
        boolean hasAppended = writer.appendSuccessors(origin, files.getLog(origin), events);
        hasUnsyncedFetches |= hasAppended;
        return hasAppended;
    }

    /** Continues a short log after {@code position}, through which a peer has archived the events. */
    void deferExpiredEvents(int origin, IndexAndHash position) {
        files.getLog(origin).appendGap(position, HistoryGap.Cause.DEFERRED);
        mayHaveGaps = true;
        hasUnsyncedFetches = true;
    }

    void poll() {
        if (!started) {
            started = true;
            files.resumeArchiving();
            if (!hasRetention) {
                files.reopenSkippedEvents();
                mayHaveGaps = true;
            }
        }
        if (!complete) {
            updateCompleteness();
        }
    }

    /** Returns whether the files are open and lack events that only a peer can supply. */
    boolean needsFetch() {
        return pendingOpenCount == 0 && (hasGaps() || (!complete && hasShortLog()));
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

    private void storeReplayedEvents(int origin) {
        EventBatch batch = replayedGapEvents.get(origin);
        writer.fillGaps(
                origin, files.getLog(origin), row -> batch.getEvent(row, new HistoryEvent()), batch.getEventCount());
        batch.clear();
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
