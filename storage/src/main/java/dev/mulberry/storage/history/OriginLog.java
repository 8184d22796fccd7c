package dev.mulberry.storage.history;

import dev.mulberry.storage.BackgroundExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One site's events in one shard, indexed from 1 without gaps. Confined to the shard's loop; no method blocks.
 *
 * <p>Events are appended to the <em>tail</em>, a few blocks in memory that also serve reads of recent events. A full
 * block is sealed and lent to a background task that compresses and writes it. The loop reuses a block only after that
 * task has completed. A background read therefore finds on disk every block that has left the tail.
 *
 * <p>Events whose files are damaged, missing or not yet fetched form {@linkplain #getGaps gaps}. All other events stay
 * readable, and appends continue.
 */
public final class OriginLog {
    private static final int MAX_UNWRITTEN_BLOCK_COUNT = 64;
    private static final int MAX_PENDING_REPAIR_COUNT = 8;

    /** Oldest first. The last block is open; the {@link #unwrittenBlockCount} before it are being written. */
    private final List<EventBatch> tail = new ArrayList<>();

    private final HistoryEvent view = new HistoryEvent();
    private final StoredLog storedLog;
    private final RequestIndexer requestIndexer;
    private final BackgroundExecutor executor;
    private final HistorySettings settings;
    private final HistoryArchive archive;
    private final ArchiveReader archiveReader;
    private final Runnable damageListener;
    private final Runnable backlogListener;

    /** The gaps of {@link #storedLog} as they will be once the submitted tasks have run. */
    private final GapList gaps = new GapList();

    /** The oldest segment when the log was opened. */
    private final @Nullable Segment initialSegment;

    private boolean isStartUnknown;
    private boolean isVerifying;
    private long verifiedIndex;
    private int pendingRepairCount;
    private EventBatch openBlock;
    private IndexAndHash startPosition;
    private long lastIndex;
    private long runningHash;
    private int unwrittenBlockCount;

    /** Background reads check it too, because one can run after the task that deletes the files. */
    private volatile boolean isClosed;

    OriginLog(
            StoredLog storedLog,
            BackgroundExecutor executor,
            HistoryArchive archive,
            HistorySettings settings,
            Runnable damageListener,
            Runnable backlogListener) {
        this.backlogListener = backlogListener;
        this.storedLog = storedLog;
        requestIndexer = storedLog.createRequestIndexer();
        this.executor = executor;
        this.settings = settings;
        this.damageListener = damageListener;
        this.archive = archive;
        archiveReader = archive.createReader(storedLog.getName(), settings.packer());
        gaps.addAll(storedLog.getGaps());
        isStartUnknown = !storedLog.isStartRecorded() && gaps.containsIndex(1);
        startPosition = storedLog.getStartPosition();
        initialSegment = storedLog.findFirstSegment();
        resetTail(storedLog.getLastPosition());
    }

    /** Returns the position before the oldest event that retention has kept. */
    public IndexAndHash getStartPosition() {
        return startPosition;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getRunningHash() {
        return runningHash;
    }

    /** Returns the ranges of events that must be fetched from a peer and passed to {@link #fillGap}, oldest first. */
    public List<HistoryGap> getGaps() {
        return gaps.toList();
    }

    /** Returns the last index before the first gap, or the last index if there is none. */
    public long getPrefixEndIndex() {
        return gaps.isEmpty() ? lastIndex : getGaps().getFirst().previous().index();
    }

    public boolean isInGap(long index) {
        return !gaps.isEmpty() && gaps.containsIndex(index);
    }

    /**
     * Returns whether the log lacks its first events and no file says whether they have expired, as in the data of
     * releases up to 0.5.0. They count as a gap until {@link #fillGap} or {@link #skipTo} decides.
     */
    public boolean isStartUnknown() {
        return isStartUnknown;
    }

    /**
     * Returns whether all events before the oldest segment of a log with an unknown start are within both limits of
     * {@link #archive}.
     */
    public boolean isUnknownPrefixWithin(long maxIndex, long maxTimestamp) {
        return initialSegment != null
                && initialSegment.previous().index() <= maxIndex
                && initialSegment.followsTimestampsUpTo(maxTimestamp);
    }

    /**
     * Continues the log after {@code position}, which is beyond its end, and leaves the events up to there as a gap.
     */
    public void appendGap(IndexAndHash position, HistoryGap.Cause cause) {
        if (position.index() <= lastIndex) {
            throw new IllegalArgumentException(position + " is not after lastIndex " + lastIndex);
        }
        HistoryGap gap = new HistoryGap(new IndexAndHash(lastIndex, runningHash), position, cause);
        sealBlock();
        resetTail(position);
        gaps.addAll(List.of(gap));
        submitRepair(() -> storedLog.appendGap(gap));
    }

    /** Divides the gap that spans {@code position}, so that its later part can be filled first. */
    public void splitGap(IndexAndHash position) {
        gaps.splitAt(position);
        executor.execute(() -> storedLog.splitGap(position), () -> {});
    }

    /** Stores {@code block}, which holds the first events of {@code gap} and which the caller must not change. */
    public void fillGap(HistoryGap gap, EventBatch block) {
        if (block.getFirstIndex() != gap.getFirstIndex()
                || !gap.contains(block.getLastPosition().index())) {
            throw new IllegalArgumentException("block at index " + block.getFirstIndex() + " is no prefix of " + gap);
        }
        gaps.removeRange(gap.previous(), block.getLastPosition());
        isStartUnknown &= gaps.containsIndex(1);
        submitRepair(() -> storedLog.fillGap(gap.previous(), block));
    }

    /** Copies the next event into the log. In steady state it allocates only the task that writes a full block. */
    public void append(HistoryEvent event) {
        requireNextIndex(event.getIndex());
        openBlock.add(event);
        lastIndex = event.getIndex();
        runningHash = event.getRunningHash();
        if (openBlock.getSizeBytes() >= settings.blockBytes()) {
            sealBlock();
        }
    }

    /** Like {@link #append} for each event of a non-empty batch, whose indexes must be consecutive. */
    public void appendAll(EventBatch events) {
        requireNextIndex(events.getFirstIndex());
        requireNextIndex(events.getLastPosition().index() - events.getEventCount() + 1);
        for (int row = 0; row < events.getEventCount(); ) {
            row = openBlock.addRows(events, row, settings.blockBytes());
            lastIndex = events.getEvent(row - 1, view).getIndex();
            runningHash = view.getRunningHash();
            if (openBlock.getSizeBytes() >= settings.blockBytes()) {
                sealBlock();
            }
        }
    }

    /** Points {@code event} at the event with {@code index} if that is in memory, and returns whether it is. */
    public boolean readRecent(long index, HistoryEvent event) {
        return readRecentRange(index, index, Integer.MAX_VALUE, event);
    }

    /**
     * Like {@link #readRecent}, but extends the bytes of {@code events} over the next events of the same block, until
     * they reach {@code maxBytes} or {@code maxIndex}. Its other fields are those of the last event.
     */
    public boolean readRecentRange(long index, long maxIndex, int maxBytes, HistoryEvent events) {
        for (int i = tail.size() - 1; i >= 0 && index <= lastIndex; i--) {
            EventBatch block = tail.get(i);
            long firstIndex = block.getFirstIndex();
            if (index >= firstIndex) {
                int maxRow = (int) Math.min(maxIndex - firstIndex, block.getEventCount() - 1);
                block.getEvents((int) (index - firstIndex), maxRow, maxBytes, events);
                return true;
            }
        }
        return false;
    }

    /** Reads one page from memory or disk. {@code callback} runs on the loop, after this call has returned. */
    public void read(HistoryQuery query, Consumer<HistoryPage> callback) {
        HistoryPage page = new HistoryPage(query);
        if (isClosed) {
            page.setStatus(HistoryPage.Status.UNAVAILABLE);
        } else if (query.fromIndex() > lastIndex || readRecent(query.fromIndex(), view)) {
            tail.forEach(page::scanBlock);
        } else if (query.fromIndex() <= startPosition.index()) {
            page.setStatus(HistoryPage.Status.EXPIRED);
        } else {
            executor.submitRead(
                    () -> {
                        if (isClosed) {
                            page.setStatus(HistoryPage.Status.UNAVAILABLE);
                            return List.<HistoryGap>of();
                        }
                        return storedLog.fillPage(page);
                    },
                    newGaps -> {
                        addGaps(newGaps);
                        callback.accept(page);
                    });
            return;
        }
        executor.submitRead(() -> page, callback);
    }

    /**
     * Adds a few blocks to the index that {@link HistoryQuery#withRequestId} uses, and tells {@code callback} whether
     * any were missing. It leaves the last {@code lagEventCount} events for later.
     */
    public void indexRequests(RequestKeyReader keyReader, long lagEventCount, Consumer<Boolean> callback) {
        executor.submit(
                () -> isClosed
                        ? new RequestIndexer.Step(false, List.of())
                        : requestIndexer.runStep(keyReader, lagEventCount),
                step -> {
                    addGaps(step.newGaps());
                    callback.accept(step.hasWorked());
                });
    }

    /** Reads one page of events that retention has moved to the archive, as far as their files are still there. */
    public void readArchived(HistoryQuery query, Consumer<HistoryPage> callback) {
        readArchived(query, startPosition, callback);
    }

    /** Like {@link #readArchived(HistoryQuery, Consumer)}, for files that lead to {@code end}, such as a gap's. */
    public void readArchived(HistoryQuery query, IndexAndHash end, Consumer<HistoryPage> callback) {
        HistoryPage page = new HistoryPage(query);
        archive.submitRead(() -> archiveReader.fillPage(page, end), () -> callback.accept(page));
    }

    /**
     * Reads the running hash at {@code index}, which is empty if that event is expired, unavailable or not yet here.
     */
    public void readRunningHash(long index, Consumer<OptionalLong> callback) {
        IndexAndHash start = index == 0 ? IndexAndHash.START : startPosition;
        if (index <= start.index()) {
            executor.submit(
                    () -> index == start.index() ? OptionalLong.of(start.runningHash()) : OptionalLong.empty(),
                    callback);
            return;
        }
        read(
                HistoryQuery.ofRange(index, index, 1),
                page -> callback.accept(
                        page.getEventCount() == 0
                                ? OptionalLong.empty()
                                : OptionalLong.of(page.getEvent(0).getRunningHash())));
    }

    /** Returns whether {@link #verifyThrough} has covered the retained events up to {@code maxIndex}. */
    public boolean isVerifiedThrough(long maxIndex) {
        return Math.max(verifiedIndex, startPosition.index()) >= Math.min(maxIndex, lastIndex);
    }

    /**
     * Turns damage up to {@code maxIndex} into gaps, one segment per task, and then runs {@code callback}. Does nothing
     * while an earlier call is unfinished.
     */
    public void verifyThrough(long maxIndex, Runnable callback) {
        if (isVerifying) {
            return;
        }
        isVerifying = true;
        sealBlock();
        long previousIndex = verifiedIndex;
        executor.submit(() -> storedLog.verifyNextSegment(previousIndex), verification -> {
            isVerifying = false;
            verifiedIndex = verification.lastIndex();
            addGaps(verification.newGaps());
            if (isClosed || isVerifiedThrough(maxIndex)) {
                callback.run();
            } else {
                verifyThrough(maxIndex, callback);
            }
        });
    }

    /**
     * Archives the events through {@code position}, when peers no longer retain those that this log lacks. The position
     * is in a gap or after the last event. Nothing repairs the archive, so the caller {@linkplain #verifyThrough
     * verifies} the events first.
     */
    public void skipTo(IndexAndHash position) {
        archiveReader.addVerifiedPosition(new IndexAndHash(lastIndex, runningHash));
        getGaps().forEach(gap -> archiveReader.addVerifiedPosition(gap.previous()));
        if (position.index() > lastIndex) {
            sealBlock();
            resetTail(position);
        } else if (!gaps.containsIndex(position.index())) {
            throw new IllegalArgumentException(position + " is neither in a gap nor after lastIndex " + lastIndex);
        }
        advanceStart(position);
        pendingRepairCount++;
        executor.execute(() -> storedLog.expireThrough(position), () -> {
            pendingRepairCount--;
            moveExpiredSegments();
        });
    }

    /**
     * Moves the oldest segment files to the {@code archive} directory, as far as all their events are within both
     * limits. {@code maxIndex} must not exceed the position of the latest durable snapshot.
     */
    public void archive(long maxIndex, long maxTimestamp) {
        executor.submit(() -> storedLog.expireSegments(maxIndex, maxTimestamp), expiry -> {
            if (expiry.start().index() > startPosition.index()) {
                advanceStart(expiry.start());
                moveExpiredSegments();
            }
            addGaps(expiry.newGaps());
            if (!expiry.isFinished() && !isClosed) {
                archive(maxIndex, maxTimestamp);
            }
        });
    }

    /**
     * Turns the events before the start into a gap, unless the archive has the last of them. The log
     * {@linkplain #hasGaps has gaps} until the archive has answered.
     */
    void reopenSkippedEvents() {
        IndexAndHash start = startPosition;
        if (start.index() == 0) {
            return;
        }
        pendingRepairCount++;
        readArchived(HistoryQuery.ofRange(start.index(), start.index(), 1), page -> {
            if (page.getEventCount() > 0 || isClosed) {
                pendingRepairCount--;
                return;
            }
            HistoryGap gap = new HistoryGap(IndexAndHash.START, start, HistoryGap.Cause.DEFERRED);
            executor.execute(() -> storedLog.prependGap(gap), () -> {
                pendingRepairCount--;
                startPosition = IndexAndHash.START;
                gaps.addAll(List.of(gap));
            });
        });
    }

    long estimateSizeBytes() {
        return (long) storedLog.getSegmentCount() * settings.segmentBytes();
    }

    void moveExpiredSegments() {
        if (startPosition.index() > 0 || storedLog.hadExpiredSegments()) {
            archive.moveExpiredSegments(storedLog.getName());
        }
    }

    boolean hasGaps() {
        return !gaps.isEmpty() || pendingRepairCount > 0;
    }

    boolean isRepairBacklogged() {
        return pendingRepairCount >= MAX_PENDING_REPAIR_COUNT;
    }

    boolean isBacklogged() {
        return unwrittenBlockCount >= MAX_UNWRITTEN_BLOCK_COUNT;
    }

    /** Returns the size of the blocks by which the tail has grown because they wait for the disk. */
    long getExcessTailBytes() {
        return (long) Math.max(0, unwrittenBlockCount + 1 - settings.tailBlockCount()) * settings.blockBytes();
    }

    void sync(Runnable callback) {
        sealBlock();
        executor.execute(storedLog::syncForSnapshot, callback);
    }

    void markClosed() {
        isClosed = true;
    }

    private void submitRepair(BackgroundExecutor.Action repair) {
        pendingRepairCount++;
        executor.execute(repair, () -> pendingRepairCount--);
    }

    private void requireNextIndex(long index) {
        if (isClosed || index != lastIndex + 1) {
            throw new IllegalStateException(
                    "cannot append index " + index + ": lastIndex=" + lastIndex + " isClosed=" + isClosed);
        }
    }

    private void advanceStart(IndexAndHash position) {
        startPosition = position;
        isStartUnknown = false;
        gaps.removeRange(IndexAndHash.START, position);
    }

    private void addGaps(List<HistoryGap> newGaps) {
        if (!newGaps.isEmpty() && !isClosed) {
            gaps.addAll(newGaps);
            // The read may have overtaken a task that expires the events.
            gaps.removeRange(IndexAndHash.START, startPosition);
            damageListener.run();
        }
    }

    private void sealBlock() {
        EventBatch block = openBlock;
        if (block.getEventCount() == 0) {
            return;
        }
        addUnwrittenBlocks(1);
        executor.execute(() -> storedLog.appendBlock(block), this::onBlockWritten);
        boolean canReuseOldest = tail.size() >= settings.tailBlockCount() && tail.size() > unwrittenBlockCount;
        openBlock = canReuseOldest ? tail.removeFirst() : block.createSuccessor();
        openBlock.clear();
        tail.add(openBlock);
    }

    private void onBlockWritten() {
        addUnwrittenBlocks(-1);
        while (tail.size() > Math.max(settings.tailBlockCount(), unwrittenBlockCount + 1)) {
            tail.removeFirst();
        }
    }

    private void addUnwrittenBlocks(int count) {
        boolean hadExcess = getExcessTailBytes() > 0;
        unwrittenBlockCount += count;
        if (hadExcess || getExcessTailBytes() > 0) {
            backlogListener.run();
        }
    }

    private void resetTail(IndexAndHash position) {
        lastIndex = position.index();
        runningHash = position.runningHash();
        tail.clear();
        openBlock = new EventBatch();
        tail.add(openBlock);
    }
}
